package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/network/transport"
)

// measureTransition returns the time until watcher's observer learns that IsAlive(id) is isAlive.
func measureTransition(ring *testRing, watcher *testServer, id wire.ID, isAlive bool) time.Duration {
	start, isNotified := ring.network.Now(), false
	watcher.OnMemberChange(func(changed wire.ID) { isNotified = isNotified || (changed == id && watcher.IsAlive(id) == isAlive) })
	require.True(ring.t, ring.network.RunUntil(func() bool { return isNotified }, 5*time.Second))
	ring.t.Logf("IsAlive became %v after %v", isAlive, ring.network.Now()-start)
	return ring.network.Now() - start
}

// startPair returns two servers of a ring of three, in which all are neighbors and watch each other.
func startPair(t *testing.T) (ring *testRing, watcher, peer *testServer) {
	ring = startRing(t, newTestNetwork(), 3, 16)
	ring.network.RunFor(3 * time.Second)
	return ring, ring.servers[0], ring.servers[1]
}

func TestSuspicionGivesPromptDetectionAndRestartReversesIt(t *testing.T) {
	ring, watcher, peer := startPair(t)
	peer.host.Crash()
	watcher.Suspect(peer.SelfID())
	assert.Less(t, measureTransition(ring, watcher, peer.SelfID(), false), 250*time.Millisecond)
	assert.Contains(t, watcher.PlaceRange(0), peer.SelfID())
	assert.Empty(t, watcher.ListSuccessors(wire.ID{}, peer.config.Site, 1))
	ring.bootServer(peer)
	assert.Less(t, measureTransition(ring, watcher, peer.SelfID(), true), 150*time.Millisecond)
}

func TestHeartbeatsDetectOneWayPartitionOnBothSides(t *testing.T) {
	ring := startRingWithVersion(t, newTestNetwork(), 3, 16, wire.ProtocolVersion4) // It has no detours.
	ring.network.RunFor(3 * time.Second)
	watcher, peer := ring.servers[0], ring.servers[1]
	ring.network.Block(watcher.host, peer.host)
	ring.network.RunFor(2600 * time.Millisecond)
	assert.False(t, watcher.IsAlive(peer.SelfID()))
	assert.False(t, peer.IsAlive(watcher.SelfID()))

	// The third server reaches both, so each refutes the other's failure reports.
	for range 60 {
		ring.network.RunFor(time.Second)
		require.Zero(t, watcher.countFailedMembers()+ring.servers[2].countFailedMembers())
	}
	ring.network.Heal()
	assert.Less(t, measureTransition(ring, watcher, peer.SelfID(), true), 1500*time.Millisecond)
}

func TestPausedServerDoesNotDeclareItsPeersDown(t *testing.T) {
	ring, watcher, peer := startPair(t)
	peer.Suspect(watcher.SelfID())
	peer.host.Pause()
	assert.Less(t, measureTransition(ring, watcher, peer.SelfID(), false), 1700*time.Millisecond)
	peer.host.Resume()
	ring.network.RunFor(time.Second)
	assert.True(t, watcher.IsAlive(peer.SelfID()))
	assert.Zero(t, peer.Stats().DownDeclarations)
}

func TestLossAndWallClockStepsCauseNoDetection(t *testing.T) {
	ring, watcher, peer := startPair(t)
	peer.host.SetLink(netem.Profile{LossPercent: 2})
	watcher.host.StepWallClock(time.Hour)
	peer.host.StepWallClock(-time.Hour)
	ring.network.RunFor(600 * time.Second)
	assert.Zero(t, watcher.Stats().DownDeclarations+peer.Stats().DownDeclarations)
	assert.Less(t, watcher.Stats().PingsSent, uint64(2*600*1.3), "expected about one ping per peer and second")
}

func TestLateAnswersSlowDetectionUntilOverloadEnds(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 30, 16)
	watcher, peer := ring.servers[0], ring.servers[1]
	for _, server := range ring.servers {
		watcher.Watch(server.SelfID())
	}
	ring.network.RunFor(3 * time.Second)
	// Every second, each other server gets no CPU for 400 ms.
	for range 60 {
		for _, server := range ring.servers[1:] {
			delay := time.Duration(ring.network.Random().IntN(600)) * time.Millisecond
			ring.network.AfterFunc(delay, server.host.Pause)
			ring.network.AfterFunc(delay+400*time.Millisecond, server.host.Resume)
		}
		ring.network.RunFor(time.Second)
	}
	t.Logf("%d wrong detections in one minute", watcher.Stats().DownDeclarations)
	assert.Less(t, watcher.Stats().DownDeclarations, uint64(2*len(ring.servers)))

	ring.network.RunFor(time.Minute)
	peer.host.Crash()
	watcher.Suspect(peer.SelfID())
	assert.Less(t, measureTransition(ring, watcher, peer.SelfID(), false), 300*time.Millisecond)
}

func TestStalledDiskIsReportedAndReplacedAfterHoldDown(t *testing.T) {
	ring, watcher, peer := startPair(t)
	peer.SetDiskStalled(true)
	ring.network.RunFor(100 * time.Millisecond)
	assert.True(t, watcher.IsDiskStalled(peer.SelfID()))
	assert.True(t, watcher.IsAlive(peer.SelfID()))
	ring.network.RunFor(testHoldDown + refutationPeriod + time.Second)
	assert.NotContains(t, watcher.PlaceRange(0), peer.SelfID())
	peer.SetDiskStalled(false)
	ring.waitForAll(time.Second, func(server *testServer) bool {
		return slices.Contains(server.PlaceRange(0), peer.SelfID()) && !server.IsDiskStalled(peer.SelfID())
	})
}

func TestSendDialsOnDemandAndIdleLinksClose(t *testing.T) {
	const testKind = wire.Kind(255)
	ring := startRing(t, newTestNetwork(), 30, 16)
	sender, receivedCount := ring.servers[0], 0
	for _, server := range ring.servers {
		server.endpoint.Handle(testKind, transport.FromServers, func(*transport.Session, []byte) { receivedCount++ })
	}
	for round := 1; round <= 2; round++ {
		for _, server := range ring.servers {
			sender.Send(server.SelfID(), testKind, []byte("payload"))
		}
		ring.network.RunFor(200 * time.Millisecond)
		assert.Equal(t, round*len(ring.servers), receivedCount)
		ring.network.RunFor(2 * transport.IdleTimeout)
		assert.Less(t, sender.endpoint.Stats().SessionCount, 4*neighborCount)
		assert.Less(t, len(sender.links), 4*neighborCount)
	}
	assert.Nil(t, sender.GetSession(wire.ServerID("unknown")))
}
