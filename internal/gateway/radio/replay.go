package radio

import (
	"slices"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/proxyset"
)

type replayState struct {
	proxyset.ReplayList
	// requested bursts are replayed in turn.
	requested []proxyset.BurstID
	// recording is the first of requested, once it has been fetched.
	recording             *client.Recording
	isFetching, isPlaying bool
}

// handleMissedBurst requests a burst that the radio itself has suppressed, because a donor radio's users have no replay
// key.
func (s *replayState) handleMissedBurst(event client.Event) {
	if burst := (proxyset.BurstID{Group: event.Group, Token: event.Token}); event.Reason == client.ReasonSoundOff {
		s.requested = appendOnce(s.requested, burst)
	} else {
		s.AddMissed(burst)
	}
}

// finishReplay follows the last frame of burst, which may still be queued. An interrupted replay stays requested.
func (r *radio) finishReplay(burst proxyset.BurstID) {
	s := &r.replay
	if !s.isPlaying || s.requested[0] != burst {
		return
	}
	if frameCount := len(slices.DeleteFunc(slices.Clone(s.recording.Frames), func(frame []byte) bool { return frame == nil })); frameCount > 0 {
		r.output.addMark(outputMark{burst: burst, isReplay: true, replayedFrameCount: frameCount})
	}
	s.requested, s.recording, s.isPlaying = s.requested[1:], nil, false
}

func appendOnce(bursts []proxyset.BurstID, added proxyset.BurstID) []proxyset.BurstID {
	if slices.Contains(bursts, added) {
		return bursts
	}
	return append(bursts, added)
}

// requestReplay selects the oldest missed burst, or else the latest one.
func (r *radio) requestReplay() {
	if burst, isFound := r.replay.TakeNext(); isFound {
		r.replay.requested = appendOnce(r.replay.requested, burst)
	} else {
		r.output.queueTone(floorproxy.ToneRefused)
	}
}

func (r *radio) updateReplay() {
	switch s := &r.replay; {
	case len(s.requested) == 0 || s.isFetching:
	case s.recording == nil:
		s.isFetching = true
		go r.fetchRecording(s.requested[0])
	case r.isOutputBlocked():
		r.interruptReplay()
	case !s.isPlaying && r.talk.proxy == nil && !r.output.isActive() && !r.output.hasAudio() && !r.isInSquelchTail():
		s.isPlaying = r.handset.Replay(*s.recording) == nil
		r.output.speech = toneReplay.SynthesizeSamples(sampleRate)
	}
}

func (r *radio) fetchRecording(burst proxyset.BurstID) {
	recording, err := r.handset.FetchRecording(r.ctx, burst.Group, burst.Token)
	r.post(func() {
		s := &r.replay
		if s.isFetching = false; err == nil {
			s.recording = &recording
			return
		}
		s.requested = s.requested[1:]
		r.logger.Warn("cannot replay the burst", "group", burst.Group, "token", burst.Token, "error", err)
		r.output.queueTone(floorproxy.ToneRefused)
	})
}

// interruptReplay makes the recording start again later.
func (r *radio) interruptReplay() {
	if r.replay.isPlaying {
		r.handset.StopReplay()
		r.replay.isPlaying = false
	}
}

func (r *radio) handleReplayFrame(frame client.ReplayFrame) {
	if r.replay.isPlaying && frame.Payload != nil {
		r.output.speech = append(r.output.speech, r.codec.DecodePacket(frame.Payload)...)
		r.output.addMark(outputMark{burst: proxyset.BurstID{Group: frame.Group, Token: frame.Token}, isReplay: true})
	}
}
