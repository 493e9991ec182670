package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestOutdatedServerHasNoPartInAnUpgradedOverlay(t *testing.T) {
	start := func(t *testing.T) (cluster *sim.Cluster, outdated *sim.Server, upgrade func(...*sim.Server)) {
		cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 4, RangeCount: 8, ProtocolVersion: wire.MinProtocolVersion})
		require.NoError(t, err)
		return cluster, cluster.Servers[3], func(servers ...*sim.Server) {
			for _, server := range servers {
				server.ProtocolVersion = wire.CurrentProtocolVersion
				cluster.InjectServerFault(workload.ActionKill, server).End()
				cluster.RunFor(5 * time.Second)
			}
		}
	}
	requireExcluded := func(t *testing.T, cluster *sim.Cluster, outdated *sim.Server) {
		cluster.RunFor(20 * time.Second)
		for _, server := range cluster.Servers[:3] {
			require.Equal(t, wire.CurrentProtocolVersion, server.Node.Overlay.ClusterVersion())
			require.True(t, server.Node.IsReady())
			require.False(t, server.Node.Overlay.IsAlive(outdated.ID) && server.Node.Overlay.GetSession(outdated.ID).IsEstablished())
		}
		require.False(t, outdated.Node.IsReady())
		for rangeID := range wire.RangeID(8) {
			require.NotEqual(t, outdated.ID, cluster.LocateRange(rangeID).Leader)
			var readErr error
			isDone := false
			outdated.Call(func() {
				outdated.Node.Host.Fetch(rangeID, wire.ModuleDirectory, nil, func(_ []byte, err error) { readErr, isDone = err, true })
			})
			require.True(t, cluster.RunUntil(func() bool { return isDone }, time.Minute))
			require.Error(t, readErr)
		}
	}

	t.Run("voter on a disk from before the upgrade", func(t *testing.T) {
		cluster, outdated, upgrade := start(t)
		outdated.SaveDiskCopy()
		upgrade(cluster.Servers...)
		outdated.ProtocolVersion = wire.MinProtocolVersion
		cluster.InjectServerFault(workload.ActionRollback, outdated).End()
		requireExcluded(t, cluster, outdated)

		// Only the disks know the cluster version now.
		outage := cluster.InjectServerFault(workload.ActionKill, cluster.Servers[:3]...)
		outage.End()
		for _, server := range cluster.Servers[:3] {
			require.Equal(t, wire.CurrentProtocolVersion, server.Node.Overlay.ClusterVersion())
		}
		upgrade(outdated)
		require.True(t, cluster.WaitUntil(outdated.Node.IsReady, time.Minute))
	})
	t.Run("drained", func(t *testing.T) {
		cluster, outdated, upgrade := start(t)
		outdated.Call(func() { require.NoError(t, outdated.Node.Drain.BeginDrain()) })
		require.True(t, cluster.WaitUntil(func() bool { return outdated.Node.Overlay.Self().State == overlay.StateLeft }, time.Minute))
		upgrade(cluster.Servers[:3]...)
		requireExcluded(t, cluster, outdated)

		upgrade(outdated)
		outdated.Call(func() { outdated.Node.Overlay.RequestDrain(false) })
		require.True(t, cluster.WaitUntil(outdated.Node.IsReady, time.Minute))
		require.Equal(t, overlay.StateActive, outdated.Node.Overlay.Self().State)
	})
	t.Run("current disk", func(t *testing.T) {
		cluster, outdated, upgrade := start(t)
		upgrade(cluster.Servers...)
		outdated.ProtocolVersion = wire.MinProtocolVersion
		require.PanicsWithError(t, "load replicas: the store has format version 5, and this release opens 1 to 1", func() {
			cluster.InjectServerFault(workload.ActionKill, outdated).End()
		})
	})
	t.Run("return before the last upgrade", func(t *testing.T) {
		cluster, outdated, upgrade := start(t)
		upgrade(cluster.Servers[1:]...)
		outdated.ProtocolVersion = wire.MinProtocolVersion
		cluster.InjectServerFault(workload.ActionKill, outdated).End()
		require.True(t, cluster.WaitUntil(outdated.Node.IsReady, time.Minute))
	})
}

func TestDrainOfTheLastOutdatedServerEndsAlthoughItsConfirmationIsLost(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{ServerCount: 4, RangeCount: 8, ProtocolVersion: wire.MinProtocolVersion})
	for _, server := range f.Servers[:3] {
		server.ProtocolVersion = wire.CurrentProtocolVersion
		f.InjectServerFault(workload.ActionKill, server).End()
		f.requireWithin(time.Minute, f.AreServersReady)
	}
	outdated := f.Servers[3]
	drain := f.DrainServer(outdated)
	require.True(t, f.RunUntil(func() bool { return outdated.Node.Overlay.Self().State == overlay.StateLeft }, time.Minute))
	f.InjectServerFault(sim.ActionIsolateInbound, outdated).EndAfter(time.Second)
	f.requireWithin(time.Minute, drain.IsEnded)
	f.requireWithin(15*time.Second, func() bool { return f.Servers[0].Node.Overlay.ClusterVersion() == wire.CurrentProtocolVersion })
}
