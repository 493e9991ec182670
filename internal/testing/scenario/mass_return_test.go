package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

// Home servers stand in for gateways: both subscribe to the replicas of all groups of their handsets.
func TestReturnOfASiteCostsEachUpstreamSubscriptionOneRequest(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{
		ServerCount: 9, UseHomeServer: true, Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	groups, err := f.StoreCrews(150)
	require.NoError(t, err)
	f.StartCrews(groups, time.Second)
	f.RunFor(5 * time.Second)
	isInFailedSite := func(server *sim.Server) bool { return server.Site() == f.Servers[0].Site() }
	survivors := slices.DeleteFunc(slices.Clone(f.Servers), isInFailedSite)
	failed := slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return !isInFailedSite(server) })
	outage := f.InjectServerFault(workload.ActionKill, failed...)
	f.RunFor(15 * time.Second)
	streamCount := sumServerCounts(f.Cluster, func(server *sim.Server) uint64 {
		if isInFailedSite(server) {
			return 0
		}
		return uint64(server.Node.Forwarder.Stats().StreamCount)
	})

	var requestCount, noticeCount float64
	f.Filter = func(packet simnet.Packet) bool {
		isSource := func(server *sim.Server) bool { return server.Host == packet.Source }
		isDestination := func(server *sim.Server) bool { return server.Host == packet.Destination }
		transport.VisitMessages(packet.Datagram, func(kind wire.Kind, _ []byte) {
			if kind == wire.KindSubscribe && slices.ContainsFunc(survivors, isSource) && slices.ContainsFunc(failed, isDestination) {
				requestCount++
			} else if kind == wire.KindRouteChanged && slices.ContainsFunc(f.Servers, isDestination) {
				noticeCount++
			}
		})
		return true
	}
	outage.End()
	f.RunFor(600 * time.Millisecond)
	assert.InDelta(t, 1.5, requestCount/float64(streamCount), 0.75, "streams that the returning home servers take over add some")
	assert.Less(t, noticeCount, float64(streamCount))
}

// joinDuringHandshakeBacklog returns the listeners that reach only f.Servers[0], while their handshakes with the other
// replicas are queued. The talker, f.members[0], has every session and prefers that server.
func joinDuringHandshakeBacklog(t *testing.T) (f *fixture, listeners []*sim.Handset) {
	f = startConfiguredCluster(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
	f.createGroup(false, f.AddHandsets(90, handset.RelayConfig{}))
	require.Equal(t, f.Servers[0].Site(), f.members[0].Site())
	outage := f.InjectHandsetFault(workload.ActionKill, f.members[1:]...)
	var throttle func()
	throttle = func() {
		for _, server := range f.Servers[1:] {
			server.Call(func() { server.Node.Endpoint.SetHandshakeRate(0.1) })
		}
		f.AfterFunc(time.Millisecond, throttle) // Admission control sets the rate in each sample.
	}
	throttle()
	outage.End()
	f.RunFor(2 * time.Second)
	press := f.startTalking(f.members[0])
	f.RunFor(time.Second)
	press.ReleaseButton()
	listeners = slices.DeleteFunc(slices.Clone(f.members[1:]), func(member *sim.Handset) bool { return member.PlayedFrames == 0 })
	require.Greater(t, len(listeners), 10)
	f.RunFor(time.Second)
	return f, listeners
}

// countFewestFrames returns the fewest frames that one of listeners plays while the simulation runs for duration.
func (f *fixture) countFewestFrames(listeners []*sim.Handset, duration time.Duration) int {
	for _, listener := range listeners {
		listener.PlayedFrames = 0
	}
	f.RunFor(duration)
	return slices.MinFunc(listeners, func(a, b *sim.Handset) int { return a.PlayedFrames - b.PlayedFrames }).PlayedFrames
}

func TestListenerWhoseOnlyServerFailsInABurstOvertakesTheHandshakeBacklog(t *testing.T) {
	f, listeners := joinDuringHandshakeBacklog(t)
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	f.InjectServerFault(workload.ActionKill, f.Servers[0])
	assert.Greater(t, f.countFewestFrames(listeners, 2*time.Second), 50)
}

// runMassReturn lets a site and a third of the handsets return together, 7 s into the load. The calls use a third of the
// cores, and the return saturates them.
func runMassReturn(t *testing.T, onPhase func(*sim.Cluster, sim.Phase)) *checker.Report {
	return runWorkload(t, parseWorkload(t, `{"name": "mass_return", "seed": %d, "duration_s": 11, "idle_s": 1, "finish_s": 1,
		"servers": 9, "sites": 3, "ranges": 32, "handsets": 900, "site_cores": 1, "server_packets_per_s": 11000,
		"groups": {"count": 200, "size_zipf": 0.4, "min_size": 3, "max_size": 60, "per_handset": 1.8},
		"talk": {"requests_per_s": 4, "activity_zipf": 0.6, "burst_ms_median": 3900, "burst_ms_p99": 16000, "frame_bytes": 60, "cancel_after_ms": 10000},
		"network": {"handset_delay_ms": 33, "handset_jitter_ms": 20, "handset_loss_percent": 1, "handset_loss_burst": 2, "site_delay_ms": 15},
		"faults": [{"at_s": 1, "action": "kill", "target": "site", "count": 1, "duration_s": 6},
			{"at_s": 1, "action": "kill", "target": "handset", "count": 300, "duration_s": 6}]}`, *defaultSeed), onPhase)
}

// The utilization of a server that shares its core stays low. Unless it announces the saturation before its frames are
// late, their repairs keep the core saturated.
func TestServersOnSharedCoresAnnounceTheSaturationByAMassReturnAtOnce(t *testing.T) {
	var countBefore, countAfter int
	var busyTime time.Duration
	report := runMassReturn(t, func(cluster *sim.Cluster, phase sim.Phase) {
		if phase != sim.PhaseLoad {
			return
		}
		countSaturated := func() int {
			return len(slices.DeleteFunc(slices.Clone(cluster.Servers), func(server *sim.Server) bool {
				return !server.IsRunning() || !server.Node.Admission.IsSaturated()
			}))
		}
		cluster.AfterFunc(6900*time.Millisecond, func() { countBefore, busyTime = countSaturated(), cluster.CPUs[0].GetBusyTime() })
		cluster.AfterFunc(7400*time.Millisecond, func() { countAfter = countSaturated() })
		cluster.AfterFunc(8900*time.Millisecond, func() { busyTime = cluster.CPUs[0].GetBusyTime() - busyTime })
	})
	assert.Zero(t, countBefore)
	assert.GreaterOrEqual(t, countAfter, 5)
	assert.Zero(t, report.Violations["P2"]+report.Violations["P8"], report.FormatSummary())
	expectMassReturnToSaturateTheCores(t, busyTime.Seconds()/2)
}
