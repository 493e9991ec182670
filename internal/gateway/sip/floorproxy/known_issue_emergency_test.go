package floorproxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/testing/knownissue"
)

func TestSpeechAfterAHoldersEmergencyOutlastsALateGrant(t *testing.T) {
	const packetCount = 20
	countSentFrames := func(grantDelay time.Duration) int {
		f := newFixture(phoneSession)
		f.acquireFloor()
		f.HandleKey('9')
		f.advanceTime(releaseDelay)
		f.reportPress(client.EventFloorEnded, client.ReasonReleased)
		f.receiveAudio(packetCount)
		f.advanceTime(grantDelay)
		f.reportPress(client.EventGranted, "")
		f.advanceTime(time.Second)
		return f.frameCount
	}
	require.GreaterOrEqual(t, countSentFrames(9*time.Second), packetCount)
	frameCount := countSentFrames(11 * time.Second)
	knownissue.ExpectFailure(t, "fix-110", func(t knownissue.T) { assert.GreaterOrEqual(t, frameCount, packetCount) })
}
