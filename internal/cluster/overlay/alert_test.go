package overlay

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/netem"
)

const meshServerCount = 24

// startMesh returns an idle ring in which every server watches every other.
func startMesh(t *testing.T, version wire.ProtocolVersion) *testRing {
	ring := startRingWithVersion(t, newTestNetwork(), meshServerCount, 16, version)
	for _, server := range ring.servers {
		for _, peer := range ring.servers {
			server.Watch(peer.SelfID())
		}
	}
	ring.network.RunFor(20 * time.Second)
	return ring
}

func (r *testRing) measurePingsPerServerSecond() float64 {
	const period = 2 * sparseInterval
	sumPings := func() (pingCount uint64) {
		for _, server := range r.servers {
			pingCount += server.Stats().PingsSent
		}
		return pingCount
	}
	initialCount := sumPings()
	r.network.RunFor(period)
	return float64(sumPings()-initialCount) / period.Seconds() / float64(len(r.servers))
}

func TestHeartbeatsAreSparseOnlyWithoutAlertAndOldVersion(t *testing.T) {
	assert.Greater(t, startMesh(t, wire.ProtocolVersion4).measurePingsPerServerSecond(), 0.9*(meshServerCount-1))

	ring := startMesh(t, wire.CurrentProtocolVersion)
	assert.Less(t, ring.measurePingsPerServerSecond(), 8.0)
	for _, server := range ring.servers {
		reachable, unreachable := server.AssessSites()
		assert.Len(t, reachable, 2)
		assert.Empty(t, unreachable)
	}

	// Delays above alertHopCost must not keep the alert circulating.
	ring.network.SiteDelay = 2 * alertHopCost
	ring.servers[0].raiseAlert(alertDuration)
	ring.network.RunFor(30 * time.Second)
	ring.waitForAll(time.Second, func(server *testServer) bool { return server.getAlertRemainingMs() == 0 })
	ring.network.SiteDelay = 15 * time.Millisecond
	ring.network.RunFor(time.Minute)
	assert.Less(t, ring.measurePingsPerServerSecond(), 8.0)
}

func TestRingTimeStepsOnAllServersWithinTheMarginOfAPeriod(t *testing.T) {
	ring := startMesh(t, wire.CurrentProtocolVersion)
	for range 4 {
		ring.network.RunFor(sparseInterval + 1700*time.Millisecond)
		for _, server := range ring.servers {
			server.host.StepWallClock(time.Hour)
		}
		ring.waitForAll(clockPeriodMargin, func(server *testServer) bool { return server.GetRingTime().Equal(server.host.WallClock()) })
	}
}

func TestEveryWatcherNoticesSilentFailureBetweenSparseHeartbeats(t *testing.T) {
	faults := map[string]func(ring *testRing, failed, other *testServer){
		"crash":        func(_ *testRing, failed, _ *testServer) { failed.host.Crash() },
		"inbound cut":  func(ring *testRing, failed, other *testServer) { ring.network.Block(other.host, failed.host) },
		"outbound cut": func(ring *testRing, failed, other *testServer) { ring.network.Block(failed.host, other.host) },
	}
	for name, injectFault := range faults {
		for index := range 3 {
			t.Run(fmt.Sprint(name, " ", index), func(t *testing.T) {
				ring := startMesh(t, wire.CurrentProtocolVersion)
				failed := ring.servers[index]
				ring.network.RunFor(time.Duration(index) * 1370 * time.Millisecond)
				for _, other := range ring.servers {
					if other != failed {
						injectFault(ring, failed, other)
					}
				}
				ring.waitForAll(time.Second, func(server *testServer) bool {
					if server == failed {
						return !server.IsAlive(ring.servers[index+1].SelfID())
					}
					if _, unreachable := server.AssessSites(); len(unreachable) > 0 {
						require.Fail(t, "one failed server made a site unreachable")
					}
					return !server.IsAlive(failed.SelfID())
				})
			})
		}
	}
}

func TestIdleFailedLinkGetsDetourWithinSparseInterval(t *testing.T) {
	ring := startMesh(t, wire.CurrentProtocolVersion)
	first, second := ring.servers[0], ring.servers[1]
	ring.network.Block(first.host, second.host)
	hasDetour := func() bool { return first.Stats().DetoursStarted > 0 && second.Stats().DetoursStarted > 0 }
	assert.True(t, ring.network.RunUntil(hasDetour, sparseInterval+time.Second))
}

func TestSlowLinkEndsSparseHeartbeats(t *testing.T) {
	ring := startMesh(t, wire.CurrentProtocolVersion)
	slow := ring.servers[0]
	slow.host.SetLink(netem.Profile{Delay: 130 * time.Millisecond})
	ring.network.RunFor(time.Second)
	for range 30 {
		ring.network.RunFor(time.Second)
		for _, peer := range ring.servers {
			require.True(t, slow.HasAnsweredWithin(peer.SelfID(), 3*heartbeatInterval))
		}
	}
}
