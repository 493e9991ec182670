package mumble

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/gateway/speechfile"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
	"ringtalk/internal/testing/knownissue"
)

// The file is what a crash leaves. A periodic save may coincide with one of the samples, but not with all.
func TestCrashLosesNoSpeechOfAQueuedTransmission(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	clustertest.AcquireFloor(t, f.crew, "north", f.events)
	countSavedFrames := func() (count int) {
		saved, err := speechfile.DecodeSpeech(f.gateway.loadStateFile(".speech"))
		require.NoError(t, err)
		for _, burst := range saved["north"] {
			count += len(burst.Frames)
		}
		return count
	}
	const sampleCount, sampleFrameCount, toleratedCount = 10, 20, 5
	maxUnsavedCount := 0
	for index := range sampleCount {
		app.holdKey(createFrames(byte(index), sampleFrameCount))
		maxUnsavedCount = max(maxUnsavedCount, (index+1)*sampleFrameCount-countSavedFrames())
	}
	gatewaytest.WaitUntil(t, "the transmission is saved", func() bool { return countSavedFrames() == sampleCount*sampleFrameCount })
	f.crew.Release("north")
	knownissue.ExpectFailure(t, "inv-speech-crash", func(t knownissue.T) { assert.LessOrEqual(t, maxUnsavedCount, toleratedCount) })
}
