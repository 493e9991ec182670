package radio

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pion/opus"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/testing/gatewaytest"
)

// playSchedule queues a frame of a 200 Hz tone with an offset after each of intervals. It returns the audio from the
// first to the last sample of the tone, and how long that last sample followed the last frame.
func playSchedule(intervals []time.Duration) (samples []int16, lag time.Duration) {
	var o output
	tone := make([]int16, frameSampleCount)
	for index := range tone {
		tone[index] = int16(10000 + 5000*math.Sin(2*math.Pi*200*float64(index)/sampleRate))
	}
	var queuedAt, tickAt time.Duration
	for _, interval := range intervals {
		for queuedAt += interval; tickAt < queuedAt; tickAt += client.FrameDuration {
			samples = append(samples, o.generateFrame(jitterFrames).samples...)
		}
		o.queueLiveFrame(slices.Clone(tone), jitterFrames)
	}
	lag = tickAt - queuedAt + time.Duration(len(o.speech))*time.Second/sampleRate
	return append(samples[slices.IndexFunc(samples, func(sample int16) bool { return sample != 0 }):], o.speech...), lag
}

func TestLiveAudioFollowsTheDelayWithoutAGapOrAnotherPitch(t *testing.T) {
	for _, interval := range []time.Duration{17 * time.Millisecond, client.FrameDuration, 23 * time.Millisecond} {
		samples, lag := playSchedule(slices.Repeat([]time.Duration{interval}, 100))
		require.LessOrEqual(t, lag, (jitterFrames+3)*client.FrameDuration, "interval %v", interval)
		const period = sampleRate / 200
		for index := period; index < len(samples); index++ {
			require.InDelta(t, samples[index-period], samples[index], 2, "interval %v, sample %d", interval, index)
		}
		if interval == client.FrameDuration {
			require.Len(t, samples, 100*frameSampleCount)
		}
	}
}

func TestLiveSpeechIsShortenedOnlyByTheDelayOfAStall(t *testing.T) {
	speech := gatewaytest.SynthesizeSpeech(t)
	packets := gatewaytest.EncodeFrames(speech)
	const stallIndex = 10
	for _, stallFrameCount := range []int{0, 15} {
		r := &radio{codec: audio.NewCodec(opus.BandwidthWideband), playbackFrames: make(chan playbackFrame, playbackCapacity)}
		var played [][]int16
		var receivedCount, markCount int
		for tick := 0; tick < len(packets) || r.output.hasAudio(); tick++ {
			isStalled := tick >= stallIndex && tick < stallIndex+stallFrameCount
			for ; !isStalled && receivedCount < min(tick+1, len(packets)); receivedCount++ {
				r.handleLiveFrame(client.Frame{Group: "north", Token: 1, Payload: packets[receivedCount]})
			}
			frame := r.output.generateFrame(jitterFrames)
			played, markCount = append(played, frame.samples), markCount+len(frame.marks)
		}
		expected := gatewaytest.CountVoicedFrames(speech, gatewaytest.VoicedLevelDBFS)
		actual := gatewaytest.CountVoicedFrames(played, gatewaytest.VoicedLevelDBFS)
		t.Logf("%d of %d voiced frames after a stall of %d frames", actual, expected, stallFrameCount)
		require.Equal(t, len(packets), markCount)
		require.GreaterOrEqual(t, actual, expected-gatewaytest.MaxMissingFrames-stallFrameCount)
	}
}

func TestQueuedSpeechReachesTheDeviceBeforeTheEndOfItsBurstIsConfirmed(t *testing.T) {
	r := &radio{ctx: t.Context(), operations: make(chan func(), 2), playbackFrames: make(chan playbackFrame, playbackCapacity)}
	r.output.speech, r.output.liveGroups = slices.Repeat([]int16{1}, 5*frameSampleCount/2), []string{"north"}
	r.replay.Latest.Group = "north"
	endBurst := func(group string) {
		go func() {
			<-r.operations // The event's other effects need a handset.
			(<-r.operations)()
		}()
		r.postEvent(client.Event{Type: client.EventBurstEnded, Group: group})
	}
	endBurst("south")
	require.Empty(t, r.playbackFrames, "the end of an inaudible burst must not affect the speech")
	startedAt := time.Now()
	endBurst("north")
	require.Empty(t, r.output.speech)
	require.Len(t, r.playbackFrames, jitterFrames+3)
	require.GreaterOrEqual(t, r.output.dueAt.Sub(startedAt), (jitterFrames+3)*client.FrameDuration, "the next frame must wait for them")
}
