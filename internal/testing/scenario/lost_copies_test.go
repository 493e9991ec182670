package scenario

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// copyLosses has the ways in which a stopped server loses its recordings.
var copyLosses = map[string]func(*testing.T, *sim.Server){
	"empty store": func(_ *testing.T, server *sim.Server) { server.Recordings = archive.NewMemoryVolume() },
	"deleted audio": func(t *testing.T, server *sim.Server) {
		require.NoError(t, server.Recordings.RemoveSegmentsBefore("z"))
	},
	"damaged audio": func(_ *testing.T, server *sim.Server) { server.Recordings.DamageSegments() },
}

func failStore(_ *testing.T, server *sim.Server) {
	server.Recordings.SetFailure(errors.New("input/output error"))
}

func (f *recordingFixture) restartWithLoss(server *sim.Server, loseCopies func(*testing.T, *sim.Server)) {
	crash := f.InjectServerFault(workload.ActionKill, server)
	loseCopies(f.t, server)
	crash.End()
	f.RunFor(20 * time.Second)
}

// requireUnavailable requires that no server denies press, and that searches name both of its stores.
func (f *recordingFixture) requireUnavailable(press *sim.Press, first, second *sim.Server) {
	f.t.Helper()
	for _, server := range f.Servers {
		if server.IsRunning() {
			_, err := f.fetch(server, press.Token)
			require.ErrorContains(f.t, err, "do not answer", "through %s", server.Name())
			f.RunFor(time.Second)
		}
	}
	for _, search := range []query.Request{{}, {Group: f.group.Name}} {
		page, err := f.search(search)
		require.NoError(f.t, err)
		require.ElementsMatch(f.t, []string{first.Name(), second.Name()}, page.UnreachableServers)
	}
}

func TestStoreRemembersItsLostCopiesAfterARestart(t *testing.T) {
	for name, loseCopies := range copyLosses {
		t.Run(name, func(t *testing.T) {
			f, press, store, partner := startWithStoredBurst(t)
			outage := f.InjectServerFault(workload.ActionKill, partner)
			f.restartWithLoss(store, loseCopies)
			f.requireUnavailable(press, store, partner)
			f.InjectServerFault(workload.ActionKill, store).End()
			f.RunFor(20 * time.Second)
			f.requireUnavailable(press, store, partner)

			outage.End()
			f.RunFor(30 * time.Second)
			require.True(t, f.isInTwoSites(press))
			f.InjectServerFault(workload.ActionKill, partner)
			f.InjectServerFault(workload.ActionKill, store).End()
			f.RunFor(20 * time.Second)
			page, err := f.search(query.Request{})
			require.NoError(t, err)
			require.Len(t, page.Recordings, 1)
			require.Equal(t, []string{partner.Name()}, page.UnreachableServers)
		})
	}
}

func TestEmptiedStoreRemembersItsLostCopiesAfterItGotNewRecords(t *testing.T) {
	f, press, store, partner := startWithStoredBurst(t)
	f.InjectServerFault(workload.ActionKill, partner)
	f.restartWithLoss(store, copyLosses["empty store"])
	crash := f.InjectServerFault(workload.ActionKill, store)
	info := &wire.BurstInfo{Group: "other", Token: 1, ExpiresAtMs: math.MaxInt64 / 2}
	require.NoError(t, archive.New(store.Recordings).Apply([]*archive.Write{{Record: &wire.ArchiveRecord{Info: info}}}))
	crash.End()
	f.RunFor(20 * time.Second)
	f.requireUnavailable(press, store, partner)
}

func TestDrainWaitsForThePartnerOfLostCopies(t *testing.T) {
	for name, loseCopies := range copyLosses {
		t.Run(name, func(t *testing.T) {
			f, press, store, partner := startWithStoredBurst(t)
			outage := f.InjectServerFault(workload.ActionKill, partner)
			f.restartWithLoss(store, loseCopies)
			drain := f.DrainServer(store)
			require.False(t, f.WaitUntil(drain.IsEnded, time.Minute))
			f.requireUnavailable(press, store, partner)
			outage.End()
			f.requireWithin(time.Minute, drain.IsEnded)
			require.True(t, f.isInTwoSites(press))
		})
	}
}

func TestDrainEndsOnceThePartnerOfLostCopiesIsRemoved(t *testing.T) {
	f, _, store, partner := startWithStoredBurst(t)
	f.InjectServerFault(workload.ActionKill, partner)
	f.restartWithLoss(store, copyLosses["empty store"])
	drain := f.DrainServer(store)
	f.removeMember(partner)
	f.requireWithin(time.Minute, drain.IsEnded)
}

func TestEmptiedStoreDeniesNoBurstOfAFailedStore(t *testing.T) {
	f, press, store, partner := startWithStoredBurst(t)
	crash := f.InjectServerFault(workload.ActionKill, store, partner)
	partner.Recordings.SetFailure(errors.New("input/output error"))
	store.Recordings = archive.NewMemoryVolume()
	crash.End()
	f.RunFor(time.Minute)
	f.requireUnavailable(press, store, partner)
	f.InjectServerFault(workload.ActionKill, store)
	f.removeMember(store)
	f.requireUnavailable(press, store, partner)
}

func TestStoreThatFailsWhileRunningHasItsCopiesReplaced(t *testing.T) {
	f, _, removed, failed := startWithStoredBurst(t)
	failed.Recordings.SetFailure(errors.New("input/output error"))
	f.RunFor(2 * time.Minute)
	f.InjectServerFault(workload.ActionKill, removed)
	f.removeMember(removed)
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 1)
	require.Equal(t, []string{failed.Name()}, page.UnreachableServers)
}

func TestStoreWithAnOldDiskDeniesNoBurstWhileItsPartnerIsDown(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, HoldDown: 5 * time.Second})
	f.storeBursts(6)
	for _, server := range f.Servers {
		require.False(t, server.Recordings.HasNoAudio())
		server.SaveDiskCopy()
	}
	press := f.storeBurst(f.members[0])
	f.flushCaches()
	stores := f.listStorageServers(press)
	outage := f.InjectServerFault(workload.ActionKill, stores[1])
	f.InjectServerFault(workload.ActionRollback, stores[0]).End()
	f.RunFor(20 * time.Second)
	f.requireUnavailable(press, stores[0], stores[1])
	outage.End()
	f.requireWithin(time.Minute, func() bool { return f.isInTwoSites(press) })
}

func TestRebootedStoreAwaitsNoServerThatHadFailedBefore(t *testing.T) {
	f, _, store, partner := startWithStoredBurst(t)
	f.InjectServerFault(workload.ActionKill, partner)
	f.RunFor(time.Minute)
	f.InjectServerFault(sim.ActionPowerLoss, store).End()
	f.RunFor(20 * time.Second)
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Equal(t, []string{partner.Name()}, page.UnreachableServers)
}

func TestEmptiedStoreDeniesNoBurstAfterItsWitnessesHaveRestarted(t *testing.T) {
	f, press, store, partner := startWithStoredBurst(t)
	f.InjectServerFault(workload.ActionKill, partner)
	f.restartWithLoss(store, func(_ *testing.T, server *sim.Server) {
		server.Recordings = archive.NewMemoryVolume()
		server.Recordings.SetFailure(errors.New("input/output error"))
	})
	for _, server := range f.Servers {
		if server != store && server != partner {
			f.InjectServerFault(workload.ActionKill, server).End()
		}
	}
	f.RunFor(10 * time.Second)
	store.Recordings.SetFailure(nil)
	f.RunFor(20 * time.Second)
	f.requireUnavailable(press, store, partner)
}

func TestRestartOfAStoreWithoutRecordsIsNoLoss(t *testing.T) {
	f, _, _, failed := startWithStoredBurst(t)
	f.restartWithLoss(failed, failStore)
	f.RunFor(time.Minute)
	added, addition := f.AddServer(0)
	f.requireWithin(time.Minute, addition.IsEnded)
	f.InjectServerFault(sim.ActionRestart, added).EndAfter(5 * time.Second)
	f.RunFor(30 * time.Second)
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Equal(t, []string{failed.Name()}, page.UnreachableServers)
	f.requireWithin(time.Minute, f.DrainServer(failed).IsEnded)
}

func TestLossAfterTheReplacementOfAFailedStoresCopiesDoesNotBlockItsDrain(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionKill, sim.ActionPowerLoss, workload.ActionWipe} {
		t.Run(string(action), func(t *testing.T) {
			f, press, partner, failed := startWithStoredBurst(t)
			f.restartWithLoss(failed, failStore)
			added, addition := f.AddServer(0)
			f.requireWithin(time.Minute, addition.IsEnded)
			f.RunFor(time.Minute)
			for _, server := range []*sim.Server{added, partner} {
				f.InjectServerFault(action, server).End()
				f.RunFor(30 * time.Second)
			}
			page, err := f.search(query.Request{})
			require.NoError(t, err)
			require.Equal(t, []string{failed.Name()}, page.UnreachableServers)
			f.requireWithin(time.Minute, f.DrainServer(failed).IsEnded)
			_, err = f.fetch(added, press.Token)
			require.NoError(t, err)
		})
	}
}

func TestRebootedStoreAwaitsNoServerOfItsSite(t *testing.T) {
	f, _, store, _ := startWithStoredBurst(t)
	var neighbor *sim.Server
	for _, server := range f.Servers {
		if server != store && server.Node.Overlay.Self().Site == store.Node.Overlay.Self().Site {
			neighbor = server
		}
	}
	f.InjectServerFault(sim.ActionPowerLoss, neighbor)
	f.InjectServerFault(sim.ActionPowerLoss, store).EndAfter(25 * time.Second)
	f.RunFor(time.Minute)
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Equal(t, []string{neighbor.Name()}, page.UnreachableServers)
	f.requireWithin(time.Minute, f.DrainServer(store).IsEnded)
}

func TestNewDiskOfADrainedServerIsNoLoss(t *testing.T) {
	f, _, replaced, failed := startWithStoredBurst(t)
	f.requireWithin(time.Minute, f.DrainServer(replaced).IsEnded)
	f.RunFor(5 * time.Second)
	replacement := f.InjectServerFault(workload.ActionWipe, replaced)
	f.InjectServerFault(workload.ActionKill, failed)
	f.RunFor(30 * time.Second)
	replacement.End()
	for _, expected := range [][]string{{failed.Name()}, {failed.Name(), replaced.Name()}} {
		f.RunFor(30 * time.Second)
		require.True(t, replaced.IsRunning())
		page, err := f.search(query.Request{})
		require.NoError(t, err)
		require.ElementsMatch(t, expected, page.UnreachableServers)
		f.InjectServerFault(workload.ActionWipe, replaced).End()
	}
}

func TestStoreWithAnOldRecordingDirectoryIsUnreachableWhileItsPartnerIsDown(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, HoldDown: 5 * time.Second})
	snapshots := f.storeBurstsAndCloneVolumes(6)
	stores := f.listStorageServers(f.storeBurst(f.members[0]))
	f.InjectServerFault(workload.ActionKill, stores[1])
	f.restartWithLoss(stores[0], func(_ *testing.T, server *sim.Server) { server.Recordings = snapshots[server] })
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 6)
	require.Contains(t, page.UnreachableServers, stores[0].Name())
}

func TestStoreWithAnOldDiskWithoutALineageIsUnreachableWhileItsPartnerIsDown(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, HoldDown: 5 * time.Second})
	f.storeBursts(6)
	for _, server := range f.Servers { // This commit leaves the index without a lineage, like one of f440436.
		require.NoError(t, archive.New(server.Recordings).Apply([]*archive.Write{{Action: archive.ActionSetAwaitedPeers}}))
	}
	f.storeBursts(6)
	for _, server := range f.Servers {
		server.SaveDiskCopy()
	}
	stores := f.listStorageServers(f.storeBurst(f.members[0]))
	f.InjectServerFault(workload.ActionKill, stores[1])
	f.InjectServerFault(workload.ActionRollback, stores[0]).End()
	f.RunFor(20 * time.Second)
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 12)
	require.Contains(t, page.UnreachableServers, stores[0].Name())
}

func TestOldRecordingDirectoryAwaitsAPartnerThatFailedAfterTheCopy(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, HoldDown: 5 * time.Second})
	snapshots := f.storeBurstsAndCloneVolumes(6)
	press := f.storeBurst(f.members[0])
	f.flushCaches()
	stores := f.listStorageServers(press)
	f.InjectServerFault(workload.ActionKill, stores[1])
	f.restartWithLoss(stores[0], failStore)
	f.restartWithLoss(stores[0], func(_ *testing.T, server *sim.Server) { server.Recordings = snapshots[server] })
	f.requireUnavailable(press, stores[0], stores[1])
}

func (f *recordingFixture) storeBurstsAndCloneVolumes(burstCount int) map[*sim.Server]*archive.MemoryVolume {
	f.storeBursts(burstCount)
	snapshots := map[*sim.Server]*archive.MemoryVolume{}
	for _, server := range f.Servers {
		require.False(f.t, server.Recordings.HasNoAudio())
		snapshots[server] = server.Recordings.Clone()
	}
	return snapshots
}

func drainFailedStoreBesideAWipedOne(t *testing.T, action workload.Action, hasDurableMarker bool) (isDrained bool) {
	f, _, partner, failed := startWithStoredBurst(t)
	failed.HasDurableMarker = hasDurableMarker
	f.restartWithLoss(failed, failStore)
	f.RunFor(time.Minute)
	outage := f.InjectServerFault(action, failed)
	f.restartWithLoss(partner, copyLosses["empty store"])
	outage.End()
	f.RunFor(30 * time.Second)
	return f.WaitUntil(f.DrainServer(failed).IsEnded, time.Minute)
}

func TestFailedStoreDrainsAfterItRestartedTogetherWithAWipedOne(t *testing.T) {
	require.True(t, drainFailedStoreBesideAWipedOne(t, workload.ActionKill, false))
}

func TestFailedStoreWithADurableMarkerDrainsAfterItRebootedTogetherWithAWipedOne(t *testing.T) {
	require.True(t, drainFailedStoreBesideAWipedOne(t, sim.ActionPowerLoss, true))
}

func TestRebootedStoreWithADurableMarkerAwaitsNoServer(t *testing.T) {
	f, _, store, partner := startWithStoredBurst(t)
	store.HasDurableMarker = true
	f.InjectServerFault(sim.ActionPowerLoss, partner)
	f.InjectServerFault(sim.ActionPowerLoss, store).EndAfter(25 * time.Second)
	f.RunFor(time.Minute)
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Equal(t, []string{partner.Name()}, page.UnreachableServers)
}

// startWithOldUpgradedVolume returns the two stores of a burst, and an earlier release's copy of store's volume that lacks it.
func startWithOldUpgradedVolume(t *testing.T) (f *recordingFixture, store, partner *sim.Server, oldVolume *archive.MemoryVolume) {
	f = startRecordedGroup(t, sim.Config{ServerCount: 3, HoldDown: 5 * time.Second})
	snapshots := f.storeBurstsAndCloneVolumes(6)
	stores := f.listStorageServers(f.storeBurst(f.members[0]))
	snapshots[stores[0]].RemoveLineage()
	return f, stores[0], stores[1], snapshots[stores[0]]
}

func TestStoreThatIsUpgradedWithAnOldRecordingDirectoryIsUnreachableWhileItsPartnerIsDown(t *testing.T) {
	f, store, partner, oldVolume := startWithOldUpgradedVolume(t)
	f.InjectServerFault(workload.ActionKill, partner)
	f.restartWithLoss(store, func(_ *testing.T, server *sim.Server) { server.Recordings = oldVolume })
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 6)
	require.Contains(t, page.UnreachableServers, store.Name())
}

func TestUpgradedStoreAwaitsAFailedServerUntilItIsRemoved(t *testing.T) {
	f, store, partner, _ := startWithOldUpgradedVolume(t)
	f.InjectServerFault(workload.ActionKill, partner)
	f.RunFor(time.Minute)
	f.restartWithLoss(store, func(_ *testing.T, server *sim.Server) { server.Recordings.RemoveLineage() })
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 7)
	require.ElementsMatch(t, []string{store.Name(), partner.Name()}, page.UnreachableServers)

	store.Call(func() { require.NoError(t, store.Node.Overlay.RemoveMember(partner.ID)) })
	f.RunFor(20 * time.Second)
	page, err = f.search(query.Request{})
	require.NoError(t, err)
	require.Empty(t, page.UnreachableServers)
}

func TestStoreThatIsUpgradedWithAnOldRecordingDirectoryAwaitsAFailedPartnerWhoseCopiesWereNotReplaced(t *testing.T) {
	f, store, partner, oldVolume := startWithOldUpgradedVolume(t)
	third := f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool { return server != store && server != partner })]
	outage := f.InjectServerFault(workload.ActionKill, third)
	f.InjectServerFault(workload.ActionKill, partner)
	f.RunFor(time.Minute)
	f.restartWithLoss(store, func(_ *testing.T, server *sim.Server) { server.Recordings = oldVolume })
	outage.End()
	f.RunFor(20 * time.Second)
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 6)
	require.Contains(t, page.UnreachableServers, store.Name())
}
