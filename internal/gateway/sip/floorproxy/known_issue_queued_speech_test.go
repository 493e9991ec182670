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
