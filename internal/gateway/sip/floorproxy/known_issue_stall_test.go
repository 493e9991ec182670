package floorproxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/testing/knownissue"
)

// After a stall beyond the lease, the hold ends before the gateway reads the packets that arrived within it.
func TestSpeechOfAStallBeyondTheLeaseReachesTheHandset(t *testing.T) {
	const packetCount = 85
	f := newFixture(consoleSession)
	f.acquireFloor()
	f.reportPress(client.EventFloorEnded, client.ReasonLeaseExpired)
	f.receiveAudio(packetCount)
	f.receiveMessage(mcptt.FloorRelease)
	f.advanceTime(5 * time.Second)
	knownissue.ExpectFailure(t, "clients-40", func(t knownissue.T) { assert.Equal(t, packetCount, f.frameCount) })
}
