package drain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// restartRemovedServer removes a server, which then restarts and reaches only a peer that has missed the removal.
// With hasOldDisk, it does not know of its drain.
func restartRemovedServer(t *testing.T, isDrained, hasOldDisk bool) (isStillRemoved bool) {
	f := startFixture(t)
	removed, uninformed := f.Servers[1], f.Servers[2]
	fetchRemovedServers := func() (servers map[string]time.Time) {
		f.callServer(func(server *sim.Server, finish func()) {
			server.Node.Status.FetchCluster(func(clusterStatus status.Cluster) {
				servers = clusterStatus.RemovedServers
				finish()
			})
		})
		return servers
	}
	oldMembers := removed.Node.Overlay.ListMembersToStore()
	if isDrained {
		removed.Call(func() { require.NoError(t, removed.Node.Drain.BeginDrain()) })
		require.True(t, f.WaitUntil(func() bool { return removed.Node.Overlay.Self().State == overlay.StateLeft }, time.Minute))
		if !hasOldDisk {
			removed.InitialState = overlay.StateLeft
		}
	}
	f.RunFor(5 * time.Second)
	outage := f.InjectServerFault(workload.ActionKill, removed, uninformed)
	if hasOldDisk {
		removed.SetStoredMembers(oldMembers)
	}
	f.RunFor(5 * time.Second)
	require.NoError(t, f.removeServer(f.Servers[0], removed))
	f.RunFor(2 * time.Second)
	require.Contains(t, fetchRemovedServers(), removed.Name())

	pause := f.InjectServerFault(workload.ActionPause, append([]*sim.Server{f.Servers[0]}, f.Servers[3:]...)...)
	outage.End()
	f.RunFor(8 * time.Second)
	f.InjectServerFault(workload.ActionKill, removed)
	pause.End()
	f.RunFor(15 * time.Second)
	_, isStillRemoved = fetchRemovedServers()[removed.Name()]
	for _, server := range slices.Concat(f.Servers[:1], f.Servers[2:]) {
		assert.NotContains(t, server.Node.Overlay.ListPeers(), removed.ID, server.Name())
	}
	return isStillRemoved
}

func TestDrainedAndRemovedServerStaysRemovedAfterItReachesAnUninformedPeer(t *testing.T) {
	assert.True(t, restartRemovedServer(t, true, false))
}

func TestUndrainedServerStaysRemovedAfterItReachesAnUninformedPeer(t *testing.T) {
	assert.True(t, restartRemovedServer(t, false, false))
}

func TestDrainedServerWithAnOldDiskStaysRemovedAfterItReachesAnUninformedPeer(t *testing.T) {
	assert.True(t, restartRemovedServer(t, true, true))
}
