package floorproxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

func TestSpeechWithoutAHoldIsReportedForSavingEveryFewFrames(t *testing.T) {
	m := &model{t: t}
	m.startProxy(true, nil)
	savedCount := 0
	m.proxy.OnSpeechQueued = func() { savedCount = len(m.proxy.ListBursts()[0].Frames) }
	m.proxy.RequestFloor(client.PriorityNormal)
	const frameCount, maxUnsavedCount = 99, 3
	for index := range frameCount {
		m.proxy.HandleFrame([]byte{1})
		m.proxy.Tick()
		require.LessOrEqual(t, index+1-savedCount, maxUnsavedCount)
		require.True(t, index >= maxUnsavedCount || savedCount == 0, "a prompt grant costs no write")
	}
	m.proxy.ReleaseFloor()
	for range releaseDelay / client.FrameDuration {
		m.proxy.Tick()
	}
	require.Equal(t, frameCount, savedCount)
}
