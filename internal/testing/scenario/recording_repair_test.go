package scenario

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/recording"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func (f *recordingFixture) storeBursts(count int) (presses []*sim.Press) {
	for index := range count {
		presses = append(presses, f.storeBurst(f.members[index%3]))
	}
	return presses
}

func TestRestartChecksOnlyTheRecordsThatDiffer(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	f.storeBursts(12)
	f.flushCaches()
	countChecked := func() uint64 { return f.sumStats(func(stats recording.Stats) uint64 { return stats.RecordsChecked }) }
	for _, server := range f.Servers {
		f.InjectServerFault(workload.ActionKill, server).EndAfter(time.Second)
		f.RunFor(8 * time.Second)
		require.Zero(t, f.sumStats(func(stats recording.Stats) uint64 { return uint64(stats.PendingRepairCount) }))
		require.Zero(t, countChecked())
		server.SaveDiskCopy()
	}
	press := f.storeBurst(f.members[0])
	f.InjectServerFault(workload.ActionRollback, f.listStorageServers(press)[0]).EndAfter(time.Second)
	f.requireWithin(10*time.Second, func() bool { return f.isInTwoSites(press) })
	assert.LessOrEqual(t, int(countChecked()), 2, "the burst and its report")
}

func TestDeletedSegmentIsRestoredWithoutARead(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	presses := f.storeBursts(3)
	require.NoError(t, f.listStorageServers(presses[0])[0].Recordings.RemoveSegmentsBefore("z"))
	require.False(t, f.isInTwoSites(presses...))
	f.requireWithin(2*time.Minute, func() bool { return f.isInTwoSites(presses...) })
}

func TestDrainFillsTheEmptiestServer(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	presses, draining := f.storeBursts(9), f.Servers[0]
	listBursts := func(server *sim.Server) []*sim.Press {
		return slices.DeleteFunc(slices.Clone(presses), func(press *sim.Press) bool {
			return !slices.Contains(f.listStorageServers(press), server)
		})
	}
	expectedCount := len(listBursts(draining))
	require.Positive(t, expectedCount)
	added, addition := f.AddServer(0)
	f.requireWithin(time.Minute, addition.IsEnded)
	f.RunFor(2 * time.Minute)
	drain := f.DrainServer(draining)
	f.requireWithin(time.Second, func() bool { return draining.Node.Recordings.Stats().PendingRepairBytes > 0 })
	f.requireWithin(time.Minute, drain.IsEnded)
	assert.Equal(t, expectedCount, len(listBursts(added)))
}

func TestFaultyStoreIsReportedAndBypassed(t *testing.T) {
	for name, injectFault := range map[string]func(*sim.Server){
		"failed":  func(server *sim.Server) { server.Recordings.SetFailure(errors.New("input/output error")) },
		"stalled": func(server *sim.Server) { server.Recordings.SetStalled(true) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			talker, faulty := f.members[0], f.Servers[0]
			injectFault(faulty)
			f.requireEvent(talker, handset.EventBurstStored, f.talk(talker).Token, 5*time.Second)
			assert.NotEmpty(t, faulty.Node.Recordings.Stats().Fault)
			for _, press := range f.storeBursts(3) {
				assert.True(t, f.isInTwoSites(press))
			}
			f.requireEveryFrame()
		})
	}
}

func TestTalkerGetsAnOutcomeWhenNoStoreOpens(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker, outage := f.members[0], f.InjectServerFault(workload.ActionKill, f.Servers...)
	for _, server := range f.Servers {
		server.Recordings.SetFailure(errors.New("read-only file system"))
	}
	outage.End()
	f.RunFor(15 * time.Second)
	event := f.requireEvent(talker, handset.EventBurstNotStored, f.talk(talker).Token, time.Second)
	assert.EqualValues(t, recordingclient.ReasonStorageFailed, event.Reason)
	for _, server := range f.Servers {
		server.Recordings.SetFailure(nil)
	}
	f.RunFor(6 * time.Second)
	f.storeBurst(talker)
	assert.Empty(t, f.Servers[0].Node.Recordings.Stats().Fault)
}

func TestRaisedRetentionKeepsStoredBursts(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
	f.changeGroup(directory.GroupChange{Retention: new(directory.Retention(60))})
	press, server := f.storeBurst(f.members[0]), f.Servers[0]
	requireRetention := func(expected time.Duration) {
		t.Helper()
		fetched, err := f.fetch(server, press.Token)
		require.NoError(t, err)
		require.Equal(t, expected, fetched.ExpiresAt.Sub(fetched.StartedAt))
		require.Equal(t, receipt.OutcomeLive, f.fetchDelivery(press.Token, f.members[1].Name()).Outcome)
	}
	f.RunFor(20 * time.Second)
	f.changeGroup(directory.GroupChange{Retention: new(directory.Retention(600))})
	unreachable, err := awaitCall(f.fixture, server.Call, func(done func([]string, error)) {
		server.Node.Recordings.Store.ExtendRetention(f.group.Name, done)
	})
	require.NoError(t, err)
	require.Empty(t, unreachable)
	requireRetention(10 * time.Minute)

	// No store is told of this change, so each learns of it before it would delete the burst.
	f.changeGroup(directory.GroupChange{Retention: new(directory.Retention(70 * 60))})
	f.RunFor(63 * time.Minute)
	requireRetention(70 * time.Minute)
	f.RunFor(time.Hour)
	for _, server := range f.Servers {
		assert.True(t, server.Recordings.HasNoAudio(), server.Name())
	}
}

func TestReportsSurviveTheDrainOfEveryServer(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press := f.storeBurst(f.members[0])
	f.RunFor(20 * time.Second)
	for site, founder := range slices.Clone(f.Servers) {
		added, addition := f.AddServer(site)
		f.requireWithin(time.Minute, addition.IsEnded)
		f.requireWithin(time.Minute, f.DrainServer(founder).IsEnded)
		deliveries, err := awaitCall(f.fixture, added.Call, func(done func([]receipt.Delivery, error)) {
			added.Node.Recordings.Receipts.FetchDeliveries(f.group.Name, press.Token, done)
		})
		require.NoError(t, err)
		require.Len(t, deliveries, len(f.members))
		for _, delivery := range deliveries[1:] {
			require.Equal(t, receipt.OutcomeLive, delivery.Outcome, delivery.Explanation)
		}
	}
}

func TestHandsetKilledAfterItsFirstBurstWasNotOnAnotherGroup(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	added := f.AddHandset(sim.HandsetConfig{Name: "added"})
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers("added")})
	_, err := f.CreateGroup("south", false, []*sim.Handset{added})
	require.NoError(t, err)
	f.RunFor(15 * time.Second)
	added.JoinGroup(f.group)
	f.RunFor(500 * time.Millisecond)
	press := f.talk(f.members[0])
	require.Positive(t, added.PlayedFrames)
	f.InjectHandsetFault(workload.ActionKill, added)
	f.flushCaches()
	assert.Equal(t, receipt.OutcomeUnknown, f.fetchDelivery(press.Token, "added").Outcome)
}

func TestCopyIsRestoredIfItsPartnerIsWipedBeforeTheCommit(t *testing.T) {
	for index := range 3 { // One of the servers is the talker's replica, which confirms the burst.
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			f.RunFor(20 * time.Second)
			talker, stalled := f.members[0], f.Servers[index]
			stalled.Recordings.SetStalled(true)
			press := f.talk(talker)
			f.requireWithin(time.Second, func() bool { return len(f.listStorageServers(press)) > 0 })
			f.InjectServerFault(workload.ActionWipe, f.listStorageServers(press)[0]).End()
			f.RunFor(1500 * time.Millisecond) // The restart's repair pass runs before the stalled commit completes.
			stalled.Recordings.SetStalled(false)
			f.requireEvent(talker, handset.EventBurstStored, press.Token, 10*time.Second)
			f.requireWithin(20*time.Second, func() bool { return f.isInTwoSites(press) })
		})
	}
}
