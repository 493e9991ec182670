package client

import (
	"time"

	"ringtalk/internal/handset/talkgroup"
)

const (
	// replayHoldOff is how long after the last live frame a replay stays paused.
	replayHoldOff = 500 * time.Millisecond
	// rewindFrameCount frames are repeated after a pause, so that no word is cut in two.
	rewindFrameCount = 25
)

// ReplayFrame is 20 ms of a recording, delivered at the moment when it must be played.
type ReplayFrame struct {
	Group    string
	Token    uint64
	Sequence uint32
	// Payload is nil for a frame that the recording lacks.
	Payload []byte
}

// replayer paces one recording. It belongs to the loop's goroutine.
type replayer struct {
	timer     *Timer
	recording Recording
	nextIndex int
	dueAt     Time
	isPaused  bool
	// lastLiveFrame is when the latest live frame was queued, or zero.
	lastLiveFrame Time
}

// Replay passes the frames of recording to Config.OnReplayFrame in real time, and then yields
// EventReplayEnded. It replaces any replay in progress. Live audio and an open press take precedence:
// the replay pauses for them, and resumes half a second before where it stopped.
func (h *Handset) Replay(recording Recording) error {
	return h.callInline(func() error {
		r := &h.replayer
		if r.timer == nil {
			r.timer = h.inline.NewTimer(h.replayNextFrame)
		}
		r.recording, r.nextIndex, r.dueAt, r.isPaused = recording, 0, h.inline.Now(), false
		r.timer.ResetAt(r.dueAt)
		if recording.IsOrder {
			h.scanner.addOrder(recording.Group, recording.Token)
		}
		return nil
	})
}

// StopReplay ends the replay in progress, if any, without an event.
func (h *Handset) StopReplay() {
	h.runOnLoop(func() {
		if h.replayer.timer != nil {
			h.replayer.timer.Stop()
			h.replayer.recording = Recording{}
		}
	})
}

func (h *Handset) replayNextFrame() {
	r, now := &h.replayer, h.inline.Now()
	group, token := r.recording.Group, r.recording.Token
	if r.nextIndex == len(r.recording.Frames) {
		presentCount := 0
		for _, payload := range r.recording.Frames {
			if payload != nil {
				presentCount++
			}
		}
		r.recording = Recording{}
		if !h.scanner.talk.isReported {
			h.inline.core.Recordings().ReportReplayedFrames(group, token, presentCount)
		}
		h.queueEvent(Event{Type: EventReplayEnded, Group: group, Token: token})
		return
	}
	// After a stall the replay continues at its pace instead of catching up.
	r.dueAt = max(r.dueAt, now.Add(-FrameDuration)).Add(FrameDuration)
	r.timer.ResetAt(r.dueAt)
	hasLiveAudio := r.lastLiveFrame != 0 && now.Sub(r.lastLiveFrame) < replayHoldOff
	if hasLiveAudio || h.inline.core.HasOpenPress() {
		if !r.isPaused {
			r.isPaused, r.nextIndex = true, max(r.nextIndex-rewindFrameCount, 0)
		}
		return
	}
	r.isPaused = false
	if h.callbacks.pushReplayFrame(now, ReplayFrame{group, token, uint32(r.nextIndex), r.recording.Frames[r.nextIndex]}) {
		if r.nextIndex++; !h.scanner.talk.isReported {
			h.scanner.noteOutput(talkgroup.Burst{Group: group, Token: token, IsReplay: true})
		}
	}
}
