package floorproxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/testing/knownissue"
)

func TestOvertakenSpeechKeepsNormalPriorityInTheNextCall(t *testing.T) {
	f := overtakeWithdrawnSpeech([]byte{0xf8, 1, 2})
	f.reportPress(client.EventGranted, "")
	f.advanceTime(time.Second)
	withdrawnSpeech := f.FlushAudio()
	require.Len(t, withdrawnSpeech, 20)

	next := newFixture(phoneSession)
	next.alarms = f.alarms
	require.True(t, next.ResumeQueuedSpeech(withdrawnSpeech))
	knownissue.ExpectFailure(t, "fix-231", func(t knownissue.T) {
		assert.Equal(t, []client.Priority{client.PriorityNormal}, next.presses)
	})
}

func TestEmergencyRequestEndsTheHoldOfWithdrawnSpeech(t *testing.T) {
	f := queueWithdrawnSpeech(400)
	f.reportPress(client.EventGranted, "")
	releaseCount := f.releaseCount
	f.HandleKey('9')
	f.advanceTime(time.Second)
	knownissue.ExpectFailure(t, "fix-240", func(t knownissue.T) { assert.Greater(t, f.releaseCount, releaseCount) })
}

func TestRedialKeepsTheRestOfWithdrawnSpeech(t *testing.T) {
	const frameCount = 400
	f := queueWithdrawnSpeech(frameCount)
	f.reportPress(client.EventGranted, "")
	f.advanceTime(time.Second)
	sentCount := f.frameCount
	f.RequeueEmergencyBacklog()
	queuedSpeech := f.FlushAudio()
	knownissue.ExpectFailure(t, "fix-242", func(t knownissue.T) { assert.Equal(t, frameCount, sentCount+len(queuedSpeech)) })
}
