package radio

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/gateway/proxyset"
)

func TestSquelchTailStartsNoBurst(t *testing.T) {
	now := time.Now()
	r := &radio{config: Config{Transmitter: &Line{}, TalkTimeout: time.Minute}, talk: talkState{keys: map[string]*heldKey{}}}
	r.output.endedAt, r.now = now, now
	r.handleKey("carrier", actionCarrier, true)
	for ; r.now.Sub(now) < 500*time.Millisecond; r.now = r.now.Add(client.FrameDuration) {
		require.NotPanics(t, r.updateTalk, "it has used the handset")
		r.handleCapturedFrame(make([]int16, frameSampleCount))
	}
	require.Greater(t, time.Duration(len(r.talk.preRoll))*client.FrameDuration, audio.PreRollTime, "speech keeps its start")
	r.now = now.Add(squelchTailTime)
	require.False(t, r.isInputBlocked())
	require.NotPanics(t, r.updateTalk, "a silent carrier has started a burst")
	r.handleCapturedFrame(synthesizeMessage(0, 1)[0])
	require.False(t, r.isRepeaterHang(r.talk.keys["carrier"]))
}

func TestStuckVoiceDetectorStaysStuckDuringOutput(t *testing.T) {
	r := &radio{config: Config{VoiceThresholdDBFS: -40}, logger: slog.New(slog.DiscardHandler)}
	r.talk = talkState{keys: map[string]*heldKey{}, detector: audio.VoiceDetector{ThresholdDBFS: -40}}
	for index, frame := range synthesizeMessage(0, 200) {
		if r.handleCapturedFrame(frame); index == 10 {
			r.talk.keys[voiceSource].isStuck, r.output.remainingHang = true, 1
		} else if index == 100 {
			r.output.remainingHang = 0
		}
	}
	require.True(t, r.talk.keys[voiceSource].isStuck)
}

func TestDroppedEvdevEventsReleaseAKeyOfUnknownState(t *testing.T) {
	f := &fixture{T: t, directory: t.TempDir()}
	device, readState := f.createFIFO("keyboard"), newEvdevReader(183)
	var dropped bytes.Buffer
	require.NoError(t, binary.Write(&dropped, binary.NativeEndian, evdevEvent{Type: evdevSyncType, Code: evdevDroppedCode}))
	f.writeDevice(device, slices.Concat(encodeKeyEvent(183, 1), dropped.Bytes(), encodeKeyEvent(183, 1)))
	for _, expected := range []bool{true, false, true} {
		isActive, err := readState(device)
		require.NoError(t, err)
		require.Equal(t, expected, isActive)
	}
}

func TestEndOfABurstPassesOnItsWholeBacklog(t *testing.T) {
	r := &radio{playbackFrames: make(chan playbackFrame, playbackCapacity)}
	r.replay.Latest, r.output.liveGroups = proxyset.BurstID{Group: "north", Token: 1}, []string{"north"}
	frames := synthesizeMessage(0, maxQueuedSamples/frameSampleCount)
	for _, frame := range frames {
		r.output.speech = append(r.output.speech, frame...)
		r.output.addMark(outputMark{burst: r.replay.Latest})
	}
	r.flushLiveSpeech("north")
	require.False(t, r.isOutputBlocked())
	var written [][]int16
	markCount := 0
	for len(r.playbackFrames) > 0 {
		frame := <-r.playbackFrames
		written, markCount = append(written, frame.samples), markCount+len(frame.marks)
	}
	require.Equal(t, frames, written[jitterFrames:])
	require.Equal(t, len(frames), markCount)
}
