package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func sumServerCounts(cluster *sim.Cluster, getCount func(*sim.Server) uint64) (total uint64) {
	for _, server := range cluster.Servers {
		total += getCount(server)
	}
	return total
}

func TestRingOnSharedCoresRecoversFromAConnectionSurge(t *testing.T) {
	const serverCount, handsetCount, triggerDuration = 60, 1500, 10 * time.Second
	for name, busyLoopCount := range map[string]int{"alone": 0, "with_busy_loops": 100} {
		t.Run(name, func(t *testing.T) {
			f := startConfiguredCluster(t, sim.Config{
				ServerCount: serverCount, RangeCount: 4 * serverCount, SiteCoreCount: 1,
				Acceleration: sim.Acceleration{StubsCryptography: true},
			})
			groups, err := f.StoreCrews(handsetCount)
			require.NoError(t, err)
			f.LimitServers(350)
			require.Less(t, f.MeasureCPULoad(3*time.Second), 0.5)
			getElectionCount := func(server *sim.Server) uint64 { return server.Node.Host.Stats().Elections }
			electionCount := sumServerCounts(f.Cluster, getElectionCount)

			f.StarveCPUs(busyLoopCount, triggerDuration, groups)
			f.StartCrews(groups, triggerDuration)
			f.RunFor(triggerDuration + sim.OverloadRecoveryTime)

			assert.Less(t, sumServerCounts(f.Cluster, getElectionCount)-electionCount, uint64(serverCount/2))
			for _, group := range groups[:3] {
				require.NoError(t, f.VerifyBurst(group))
			}
			assert.EqualValues(t, handsetCount, f.requirePromises().Reconnect.Count)
		})
	}
}

func TestMassFailureFreezesPlacementUntilServersAreRemoved(t *testing.T) {
	const holdDown, refutationTime = 3 * time.Second, 5 * time.Second
	f := startConfiguredCluster(t, sim.Config{
		ServerCount: 15, SiteCount: 5, RangeCount: 64, HoldDown: holdDown,
		Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	survivors, failed := f.Servers[:7], f.Servers[7:]
	countChanges := func() uint64 {
		return sumServerCounts(f.Cluster, func(server *sim.Server) uint64 {
			return server.Node.Host.Stats().ConfigurationChanges
		})
	}
	f.InjectServerFault(workload.ActionKill, failed...)
	f.RunFor(holdDown + refutationTime + 15*time.Second)
	require.True(t, survivors[0].Node.Overlay.IsMassFailure())
	require.Zero(t, countChanges())

	for _, removed := range failed[:2] {
		require.NoError(t, survivors[0].Node.Overlay.RemoveMember(removed.ID))
	}
	f.RunFor(10 * time.Second)
	require.False(t, survivors[1].Node.Overlay.IsMassFailure())
	require.Positive(t, countChanges())
}

// BenchmarkMassConnection starts all handsets within one second. The servers' cores need over 30 s for their handshakes.
func BenchmarkMassConnection(b *testing.B) {
	cluster, err := sim.NewCluster(sim.Config{
		Seed: *defaultSeed, ServerCount: 100, SiteCount: 5, RangeCount: 400, SiteCoreCount: 1, SiteDelay: 20 * time.Millisecond,
		HandsetLink: sim.StormLink, Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	require.NoError(b, err)
	groups, err := cluster.StoreCrews(12_000)
	require.NoError(b, err)
	cluster.RunFor(time.Minute) // The sessions of the provisioning expire.
	cluster.LimitServers(600)
	cluster.StartCrews(groups, time.Second)
	duration := time.Second
	cluster.RunFor(duration)
	isUnconnected := func(member *sim.Handset) bool { return !member.IsReceiving() }
	for ; slices.ContainsFunc(cluster.Handsets, isUnconnected); duration += time.Second {
		require.Less(b, duration, 5*time.Minute)
		cluster.RunFor(time.Second)
	}
	b.ReportMetric(duration.Seconds(), "simulated-s")
}

// BenchmarkBackgroundLoad reports what a server watches and sends, with 20 handsets per server that never talk.
func BenchmarkBackgroundLoad(b *testing.B) {
	for _, serverCount := range []int{30, 100, 300, 1000} {
		b.Run(fmt.Sprint(serverCount), func(b *testing.B) {
			cluster, err := sim.NewCluster(sim.Config{
				ServerCount: serverCount, SiteCount: 5, RangeCount: 4 * serverCount, SiteDelay: 15 * time.Millisecond,
				HandsetLink: wideAreaLink, Acceleration: sim.Acceleration{IsParallel: true, StubsCryptography: true},
			})
			require.NoError(b, err)
			groups, err := cluster.StoreCrews(20 * serverCount)
			require.NoError(b, err)
			cluster.StartCrews(groups, 5*time.Second)
			maxWatchedCount := 0
			for range 6 {
				cluster.RunFor(time.Second)
				for _, server := range cluster.Servers {
					maxWatchedCount = max(maxWatchedCount, countWatchedPeers(cluster, server))
				}
			}
			cluster.RunFor(time.Minute)
			traffic := cluster.MeasureTraffic(func() { cluster.RunFor(12 * time.Second) })
			b.ReportMetric(float64(maxWatchedCount), "max-watched-peers")
			b.ReportMetric(traffic.ServerPacketRate, "mean-packets/s")
			b.ReportMetric(traffic.ServerPacketRate*traffic.BusiestServerRatio, "max-packets/s")
		})
	}
}
