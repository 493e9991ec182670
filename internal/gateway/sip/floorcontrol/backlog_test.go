package floorcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/mcptt"
)

func TestSpeechOfAStallIsForwardedWhole(t *testing.T) {
	const packetCount = 190
	f := newFixture(consoleSession)
	f.acquireFloor()
	f.receiveAudio(packetCount)
	f.receiveMessage(mcptt.FloorRelease)
	f.advanceTime(5 * time.Second)
	require.Equal(t, packetCount, f.frameCount)
	require.Equal(t, 1, f.releaseCount)
}

func TestCallerIsToldWhenItsSpeechOverflowsTheQueue(t *testing.T) {
	f := newFixture(consoleSession)
	f.acquireFloor()
	f.receiveAudio(1000)
	f.Tick()
	f.requireSent(t, mcptt.FloorGranted, mcptt.FloorRevoke)
	f.advanceTime(10 * time.Second)
	require.Equal(t, 500, f.frameCount)
	require.Equal(t, 1, f.releaseCount)
}

func TestBacklogOutlastsAChangeOfPayloadType(t *testing.T) {
	f := newFixture(consoleSession)
	f.acquireFloor()
	f.receiveAudio(100)
	session := consoleSession
	session.PayloadType++
	f.SetSession(session)
	f.receiveMessage(mcptt.FloorRelease)
	f.advanceTime(5 * time.Second)
	require.Equal(t, 100, f.frameCount)
}

func TestCallerThatReleasedInAStallIsToldThatItsHoldEnded(t *testing.T) {
	for _, reason := range []client.Reason{client.ReasonLeaseExpired, client.ReasonPreempted, client.ReasonMaxBurst} {
		f := newFixture(consoleSession)
		f.acquireFloor()
		f.receiveMessage(mcptt.FloorRelease)
		f.reportPress(client.EventFloorEnded, reason)
		f.requireSent(t, mcptt.FloorGranted, mcptt.FloorRevoke, mcptt.FloorIdle)
	}
}

func TestEachTickBeforeTheFirstAudioDeclaresAnEmptyBacklog(t *testing.T) {
	const tickCount = 75
	f := newFixture(consoleSession)
	f.acquireFloor()
	f.emptyBacklogCount = 0
	f.advanceTime(tickCount * client.FrameDuration)
	require.Equal(t, tickCount, f.emptyBacklogCount)
}

// The hold can end between any two calls of the handset.
func TestBacklogIsDeclaredBeforeItsFirstFrameIsSent(t *testing.T) {
	f := newFixture(consoleSession)
	f.acquireFloor()
	f.receiveAudio(100)
	f.Tick()
	require.Equal(t, 100, f.backlogAtFirstFrame)
}
