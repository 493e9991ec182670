package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func startSharedCores(t *testing.T) *fixture {
	f := startConfiguredCluster(t, sim.Config{
		ServerCount: 3, RangeCount: 64, SiteCoreCount: 1, Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	f.LimitServers(50_000)
	return f
}

// takeCores starts programs that make every server wait for its core, although the servers' own utilization stays low.
func (f *fixture) takeCores() {
	for _, cpu := range f.CPUs {
		cpu.StartBusyLoops(6)
	}
}

const connectingHandsetCount = 200

// connectHandsets lets handsets connect for 2 s, and returns a counter of their handshakes. Each needs three.
func (f *fixture) connectHandsets(t *testing.T, disturbServers func()) (countHandshakes func() int) {
	crews, err := f.StoreCrews(connectingHandsetCount)
	require.NoError(t, err)
	disturbServers()
	f.RunFor(5 * time.Second)
	getCount := func(server *sim.Server) uint64 { return server.Node.Endpoint.Stats().HandshakesCompleted }
	initialCount := sumServerCounts(f.Cluster, getCount)
	f.StartCrews(crews, 100*time.Millisecond)
	f.RunFor(2 * time.Second)
	return func() int { return int(sumServerCounts(f.Cluster, getCount) - initialCount) }
}

func TestHandshakesYieldToContentionAndComplete(t *testing.T) {
	f := startSharedCores(t)
	countHandshakes := f.connectHandsets(t, f.takeCores)
	assert.Less(t, countHandshakes(), 2*connectingHandsetCount)
	f.requireWithin(time.Minute, func() bool { return countHandshakes() >= 3*connectingHandsetCount })
}

// Fewer handshakes would shorten no stall.
func TestHandshakesDoNotYieldToStallsOfIdleHosts(t *testing.T) {
	f := startSharedCores(t)
	var stallServers func()
	stallServers = func() {
		for _, server := range f.Servers {
			server.Stall(30 * time.Millisecond)
		}
		f.AfterFunc(50*time.Millisecond, stallServers)
	}
	assert.GreaterOrEqual(t, f.connectHandsets(t, stallServers)(), 3*connectingHandsetCount)
}

func TestReturnOfAServerYieldsToContentionAndCompletes(t *testing.T) {
	f := startSharedCores(t)
	f.RunFor(5 * time.Second)
	returning := f.Servers[0]
	leaderCount := returning.Node.Host.Stats().LeaderCount
	require.Greater(t, leaderCount, 5)
	outage := f.InjectServerFault(workload.ActionKill, returning)
	f.RunFor(12 * time.Second)
	f.takeCores()
	outage.End()
	f.RunFor(2500 * time.Millisecond)
	hasHandoff := func(server *sim.Server) bool { return server.Node.Host.Stats().HandoffCount > 0 }
	assert.False(t, slices.ContainsFunc(f.Servers, hasHandoff), "a promotion has waited")
	f.RunFor(2500 * time.Millisecond)
	assert.Less(t, returning.Node.Host.Stats().LeaderCount, leaderCount/2)
	f.requireWithin(time.Minute, func() bool {
		return !slices.ContainsFunc(f.Servers, hasHandoff) && returning.Node.Host.Stats().LeaderCount == leaderCount
	})
}
