package scenario

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/recording"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func (f *fixture) waitUntilReady(server *sim.Server) {
	f.t.Helper()
	f.requireWithin(time.Minute, func() bool { return server.IsRunning() && server.Node.IsReady() })
}

func (f *recordingFixture) countPendingBytes() uint64 {
	return f.sumStats(func(stats recording.Stats) uint64 { return uint64(stats.PendingRepairBytes) })
}

func TestWipedServerIsReadyOnlyWithItsRecordings(t *testing.T) {
	for _, serverCount := range []int{3, 24} {
		t.Run(strconv.Itoa(serverCount), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: serverCount})
			presses := f.storeBursts(3)
			for _, wiped := range f.ListReplicas(f.group) {
				f.InjectServerFault(workload.ActionWipe, wiped).End()
				f.waitUntilReady(wiped)
				require.True(t, f.isInTwoSites(presses...))
			}
		})
	}
}

func TestServerIsNotReadyWhileItsPartnerCannotRestoreIt(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press := f.storeBurst(f.members[0])
	wiped, partner := f.listStorageServers(press)[0], f.listStorageServers(press)[1]
	partner.Recordings.SetStalled(true)
	f.InjectServerFault(workload.ActionWipe, wiped).End()
	wiped.Recordings.SetStalled(true)
	f.RunFor(30 * time.Second)
	require.False(t, f.isInTwoSites(press))
	require.Positive(t, partner.Node.Recordings.Stats().PendingRepairBytes)
	require.False(t, wiped.Node.IsReady())
	partner.Recordings.SetStalled(false)
	wiped.Recordings.SetStalled(false)
	f.waitUntilReady(wiped)
	require.True(t, f.isInTwoSites(press))
	f.requireWithin(5*time.Second, func() bool { return f.countPendingBytes() == 0 })
}

func TestStalledRecordingStoreDelaysReadinessOnlyUntilItCountsAsFailed(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	storageServers := f.listStorageServers(f.storeBurst(f.members[0]))
	f.InjectServerFault(workload.ActionKill, storageServers...).End()
	storageServers[0].Recordings.SetStalled(true)
	f.RunFor(65 * time.Second)
	require.Contains(t, storageServers[0].Node.Status.ListStoreFaults(), "recordings")
	for _, server := range f.Servers {
		require.NoError(t, server.Node.Status.CheckReadiness(), server.Name())
	}
}

func TestStopWaitsForTheCopiesThatAWipedPartnerLacks(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press := f.storeBurst(f.members[0])
	wiped, partner := f.listStorageServers(press)[0], f.listStorageServers(press)[1]
	f.InjectServerFault(workload.ActionWipe, wiped).End()
	f.RunFor(300 * time.Millisecond)
	partner.Call(partner.Node.Drain.BeginStop)
	f.requireWithin(10*time.Second, partner.Node.Drain.IsHandedOver)
	require.True(t, f.isInTwoSites(press))
}

func TestCopyThatIsCommittedAfterItsPartnerWasWipedIsPendingUntilRestored(t *testing.T) {
	for index := range 3 {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			f.RunFor(20 * time.Second)
			talker, stalled := f.members[0], f.Servers[index]
			stalled.Recordings.SetStalled(true)
			press := f.talk(talker)
			f.requireWithin(time.Second, func() bool { return len(f.listStorageServers(press)) > 0 })
			f.InjectServerFault(workload.ActionWipe, f.listStorageServers(press)[0]).End()
			f.RunFor(1500 * time.Millisecond)
			stalled.Recordings.SetStalled(false)
			f.requireEvent(talker, handset.EventBurstStored, press.Token, 10*time.Second)
			require.True(t, f.isInTwoSites(press) || f.countPendingBytes() > 0)
			f.requireWithin(3*time.Second, func() bool { return f.isInTwoSites(press) })
		})
	}
}

func TestWipedServerIsReadyOnlyWithTheOpenAlarmsOnItsDisk(t *testing.T) {
	f := startCluster(t, 24)
	raiseAtServer(f.Servers[0])
	f.RunFor(2 * time.Second)
	for _, wiped := range f.Servers {
		f.InjectServerFault(workload.ActionWipe, wiped).End()
		f.waitUntilReady(wiped)
		require.Positive(t, wiped.Disk.GetVolume("alarms").Clone().ByteCount(), wiped.Name())
	}
}

func TestDrainWaitsUntilAnotherServerHasStoredItsAlarms(t *testing.T) {
	f := startCluster(t, 6)
	draining, others := f.Servers[0], slices.Clone(f.Servers[1:])
	for _, other := range others {
		other.Disk.GetVolume("alarms").SetFull(true)
	}
	raiseAtServer(draining)
	drain := f.DrainServer(draining)
	f.RunFor(time.Minute)
	require.False(t, drain.IsEnded())
	others[2].Disk.GetVolume("alarms").SetFull(false)
	f.requireWithin(10*time.Second, drain.IsEnded)
	f.InjectServerFault(workload.ActionKill, others...).End()
	f.requireOpenOnServers(5*time.Second, others, 1)
}

func TestDrainEndsWhileAlarmsKeepArriving(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{ServerCount: 6, DiskLatency: 40 * time.Millisecond})
	draining := f.Servers[0]
	drain, alarmCount := f.DrainServer(draining), 0
	for !f.WaitUntil(func() bool { return !draining.IsRunning() }, 310*time.Millisecond) {
		require.Less(t, alarmCount, 30)
		alarmCount++
		draining.Call(func() {
			draining.Node.Alarms.RaiseForRequest(wire.GroupID("north"), &wire.FloorEntry{Handset: strconv.Itoa(alarmCount)})
		})
	}
	f.requireWithin(10*time.Second, drain.IsEnded)
	f.requireOpenOnServers(5*time.Second, f.Servers[1:], alarmCount)
}

func TestWipedStoreWhosePartnerIsDownDeniesNoBurst(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	press := f.storeBurst(f.members[0])
	wiped, partner := f.listStorageServers(press)[0], f.listStorageServers(press)[1]
	f.flushCaches()
	outage := f.InjectServerFault(workload.ActionKill, partner)
	f.InjectServerFault(workload.ActionWipe, wiped).End()
	f.RunFor(20 * time.Second)
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Empty(t, page.Recordings)
	require.ElementsMatch(t, []string{wiped.Name(), partner.Name()}, page.UnreachableServers)
	outage.End()
	f.requireWithin(20*time.Second, func() bool { return f.isInTwoSites(press) })
	f.RunFor(10 * time.Second)
	f.InjectServerFault(workload.ActionKill, partner)
	page, err = f.search(query.Request{})
	require.NoError(t, err)
	require.Equal(t, []string{partner.Name()}, page.UnreachableServers)
}

func TestStoreThatGotANoticeAndANewPartnerStillListsItsBurst(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	press := f.storeBurst(f.members[0])
	f.storeBurst(f.members[0])
	f.flushCaches()
	store, draining := f.listStorageServers(press)[0], f.listStorageServers(press)[1]
	notice := &wire.BurstNotice{Group: wire.GroupID(f.group.Name).Bytes(), Token: press.Token, IsForWatchers: true}
	draining.Call(func() { draining.Node.Overlay.SendProto(wire.ServerID(store.Name()), wire.KindBurstNotice, notice) })
	f.RunFor(time.Second)
	f.requireWithin(20*time.Second, f.DrainServer(draining).IsEnded)
	f.RunFor(2 * time.Second)
	others := slices.DeleteFunc(f.listStorageServers(press), func(server *sim.Server) bool {
		return server == store || !server.IsRunning()
	})
	f.InjectServerFault(workload.ActionKill, others...)
	f.RunFor(3 * time.Second)
	reader := f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool { return server != store && server.IsHealthy() })]
	_, err := f.fetch(reader, press.Token)
	require.NoError(t, err)
}

func TestDamagedAudioIsReplacedWithoutARead(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
	press := f.storeBurst(f.members[0])
	damaged, partner := f.listStorageServers(press)[0], f.listStorageServers(press)[1]
	damaged.Recordings.DamageSegments()
	f.RunFor(15 * time.Minute)
	f.InjectServerFault(workload.ActionWipe, partner).End()
	f.RunFor(10 * time.Second)
	f.requireFetchThroughEveryServer(press)
}

func TestServersThatRestartTogetherBecomeReady(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	f.storeBurst(f.members[0])
	first, second := f.Servers[0], f.Servers[1]
	for delay := time.Duration(0); delay < time.Second; delay += 50 * time.Millisecond {
		f.InjectServerFault(workload.ActionKill, first).End()
		f.RunFor(delay)
		f.InjectServerFault(workload.ActionKill, second).End()
		f.waitUntilReady(first)
		f.waitUntilReady(second)
	}
}

func TestBurstIsStoredAsSoonAsTheDisksHaveSpaceAgain(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker := f.members[0]
	for _, server := range f.Servers {
		server.Recordings.SetFull(true)
	}
	f.requireEvent(talker, handset.EventBurstNotStored, f.talk(talker).Token, 3*time.Second)
	for _, server := range f.Servers {
		server.Recordings.SetFull(false)
	}
	f.storeBurst(talker)
}
