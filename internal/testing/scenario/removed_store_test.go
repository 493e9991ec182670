package scenario

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func startWithStoredBurst(t *testing.T) (f *recordingFixture, press *sim.Press, first, second *sim.Server) {
	f = startRecordedGroup(t, sim.Config{ServerCount: 9, HoldDown: 5 * time.Second})
	press = f.storeBurst(f.members[0])
	f.flushCaches()
	return f, press, f.listStorageServers(press)[0], f.listStorageServers(press)[1]
}

func (f *recordingFixture) removeMember(removed *sim.Server) {
	server := f.findRunningServer()
	server.Call(func() { require.NoError(f.t, server.Node.Overlay.RemoveMember(wire.ServerID(removed.Name()))) })
	f.RunFor(20 * time.Second)
}

// requireUnreachable checks whether a search names removed as unreachable, before and after a restart of the running servers.
func (f *recordingFixture) requireUnreachable(removed *sim.Server, isExpected bool) {
	f.t.Helper()
	running := slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return !server.IsRunning() })
	for range 2 {
		page, err := f.search(query.Request{})
		require.NoError(f.t, err)
		require.NotEmpty(f.t, page.UnreachableServers)
		require.Equal(f.t, isExpected, slices.Contains(page.UnreachableServers, removed.Name()))
		f.InjectServerFault(workload.ActionKill, running...).End()
		f.RunFor(20 * time.Second)
	}
}

func TestRemovedStoreIsUnreachableWhileItsPartnerIsDown(t *testing.T) {
	f, press, removed, partner := startWithStoredBurst(t)
	f.InjectServerFault(workload.ActionKill, removed)
	outage := f.InjectServerFault(workload.ActionKill, partner)
	f.removeMember(removed)
	f.requireUnreachable(removed, true)

	outage.End()
	f.RunFor(20 * time.Second)
	require.True(t, f.isInTwoSites(press))
	f.InjectServerFault(workload.ActionKill, partner)
	f.requireUnreachable(removed, false)
}

func TestRemovedStoreIsUnreachableIfItsPartnerCouldNotReplaceIt(t *testing.T) {
	f, press, removed, partner := startWithStoredBurst(t)
	for _, server := range f.Servers {
		server.Recordings.SetFull(true)
	}
	f.InjectServerFault(workload.ActionKill, removed)
	f.removeMember(removed)
	require.False(t, f.isInTwoSites(press))
	f.InjectServerFault(workload.ActionKill, partner)
	f.requireUnreachable(removed, true)
}

func TestDrainedStoreIsNotUnreachable(t *testing.T) {
	f, _, drained, partner := startWithStoredBurst(t)
	f.InjectServerFault(workload.ActionKill, partner)
	f.RunFor(30 * time.Second)
	f.requireWithin(time.Minute, f.DrainServer(drained).IsEnded)
	f.RunFor(5 * time.Second) // The other servers learn that it has left.
	f.removeMember(drained)
	f.requireUnreachable(drained, false)
}

func TestRemovedStoreIsUnreachableOnlyIfItDependedOnAFailedStore(t *testing.T) {
	for name, isReplaced := range map[string]bool{"replaced": true, "not replaced": false} {
		t.Run(name, func(t *testing.T) {
			f, _, removed, partner := startWithStoredBurst(t)
			crash := f.InjectServerFault(workload.ActionKill, partner)
			partner.Recordings.SetFailure(errors.New("input/output error"))
			if crash.End(); isReplaced {
				f.RunFor(20 * time.Second)
			}
			f.InjectServerFault(workload.ActionKill, removed)
			f.RunFor(5 * time.Second)
			f.removeMember(removed)
			f.requireUnreachable(removed, !isReplaced)
		})
	}
}

func TestSearchIsCompleteAfterARemovalBesideAFailedStore(t *testing.T) {
	f, press, failed, removed := startWithStoredBurst(t)
	outage := f.InjectServerFault(workload.ActionKill, failed)
	failed.Recordings.SetFailure(errors.New("input/output error"))
	outage.End()
	f.RunFor(time.Minute)
	f.InjectServerFault(workload.ActionKill, removed)
	f.removeMember(removed)
	require.True(t, f.isInTwoSites(press))

	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.NotContains(t, page.UnreachableServers, removed.Name())
}

// This is the cause of seed 803420 at 0f73781.
func TestRepairEndsAfterTheRemovalOfAFailedLastServerOfASite(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 4})
	press := f.storeBurst(f.members[0])
	f.requireWithin(time.Minute, f.DrainServer(f.Servers[2]).IsEnded)
	f.InjectServerFault(workload.ActionKill, f.Servers[1])
	f.requireWithin(20*time.Minute, func() bool {
		member, _ := f.Servers[0].Node.Overlay.GetMember(f.Servers[1].ID)
		return member.IsFailed
	})
	f.RunFor(10 * time.Second)
	f.removeMember(f.Servers[1])
	for _, server := range []*sim.Server{f.Servers[0], f.Servers[3]} {
		require.Zero(t, server.Node.Recordings.Stats().PendingRepairCount)
		require.Contains(t, f.listStorageServers(press), server)
	}
	f.storeBurst(f.members[0])
}
