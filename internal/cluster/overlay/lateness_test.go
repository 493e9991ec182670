package overlay

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/netem"
)

// startWatchedRing returns 30 servers, of which the first watches all.
func startWatchedRing(t *testing.T) (ring *testRing, watcher *testServer) {
	ring = startRing(t, newTestNetwork(), 30, 16)
	for _, server := range ring.servers {
		ring.servers[0].Watch(server.SelfID())
	}
	ring.network.RunFor(3 * time.Second)
	return ring, ring.servers[0]
}

func TestOnePauseOrOneSlowPeerDoesNotDelayTheDetectionOfACrash(t *testing.T) {
	pause := func(ring *testRing, servers []*testServer) {
		for _, server := range servers {
			server.host.Pause()
			ring.network.AfterFunc(5*time.Second, server.host.Resume)
		}
	}
	for name, disturb := range map[string]func(*testRing){
		"own_pause":     func(ring *testRing) { pause(ring, ring.servers[:1]) },
		"pause_of_many": func(ring *testRing) { pause(ring, ring.servers[10:]) },
		"slow_peer":     func(ring *testRing) { ring.servers[2].host.SetLink(netem.Profile{Jitter: time.Second}) },
	} {
		t.Run(name, func(t *testing.T) {
			ring, watcher := startWatchedRing(t)
			disturb(ring)
			ring.network.RunFor(6 * time.Second)
			crashed := ring.servers[1]
			crashed.host.Crash()
			watcher.Suspect(crashed.SelfID())
			assert.Less(t, measureTransition(ring, watcher, crashed.SelfID(), false), 250*time.Millisecond)
		})
	}
}

func TestSustainedLatenessCausesNeitherVerdictsNorProbes(t *testing.T) {
	ring, watcher := startWatchedRing(t)
	// Each server waits up to 3 s for each turn on a processor.
	runStarved := func(duration time.Duration) Stats {
		for _, server := range ring.servers {
			for turnAt := time.Duration(0); turnAt < duration; {
				wait := time.Duration(ring.network.Random().Int64N(int64(3 * time.Second)))
				ring.network.AfterFunc(turnAt, func() { server.host.Stall(wait) })
				turnAt += wait + time.Millisecond
			}
		}
		ring.network.RunFor(duration)
		return watcher.Stats()
	}
	before := runStarved(20 * time.Second)
	after := runStarved(time.Minute)
	assert.Equal(t, before.DownDeclarations, after.DownDeclarations)
	assert.Less(t, after.PingsSent-before.PingsSent, uint64(60*len(ring.servers)))
	ring.network.RunFor(30 * time.Second)
	assert.Zero(t, watcher.GetExcessLateness())
}

func TestOverloadedServerDeclaresNoPeerDownUntilItHasRecovered(t *testing.T) {
	ring, watcher := startWatchedRing(t)
	const stallDuration, overloadDuration = 3 * time.Second, 90 * time.Second
	for turnAt := time.Duration(0); turnAt < overloadDuration; turnAt += stallDuration + time.Millisecond {
		ring.network.AfterFunc(turnAt, func() { watcher.host.Stall(stallDuration) })
	}
	ring.network.RunFor(30 * time.Second)
	require.True(t, watcher.IsOverloaded())
	crashed := ring.servers[1]
	crashed.host.Crash()
	ring.network.RunFor(overloadDuration - 30*time.Second)
	assert.Zero(t, watcher.Stats().DownDeclarations)
	ring.network.RunFor(20 * time.Second)
	assert.False(t, watcher.IsAlive(crashed.SelfID()))
}

func TestLatenessEstimateIsBoundedByItsSamplesAndByTheTicksThatHadAny(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		var estimator latenessEstimator
		largest, doublingBound := minLateness, minLateness
		for range 12 {
			sampleCount := random.IntN(3)
			for range sampleCount {
				sample := time.Duration(random.ExpFloat64() * float64(time.Second))
				estimator.addSample(wire.ID{byte(random.IntN(3))}, sample)
				largest = max(largest, sample)
			}
			estimator.endTick(0)
			doublingBound <<= min(sampleCount, 1)
			require.LessOrEqual(t, estimator.estimate, min(largest, doublingBound, maxLateness))
		}
	}
}

func TestFlappingDiskIsAnnouncedOnlyToWatchedPeersAndAtABoundedRate(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 30, 16)
	flapping := ring.servers[0]
	for _, server := range ring.servers {
		flapping.GetSession(server.SelfID())
	}
	ring.network.RunFor(3 * time.Second)
	pingCount := flapping.Stats().PingsSent
	for index := range 10 {
		flapping.SetDiskStalled(index%2 == 0)
	}
	assert.EqualValues(t, 2*neighborCount, flapping.Stats().PingsSent-pingCount)
}
