package history

import (
	"time"

	"ringtalk/internal/handset"
)

const (
	// MaxFrameDelay is the longest time from capture to playout for a frame that counts as played.
	MaxFrameDelay Time = 400_000
	// MinPause is the interval between two played frames of a burst above which it counts as a pause.
	MinPause Time = 45_000
	// maxFrameInterval is the longest time between two frames of one play record.
	maxFrameInterval Time = 60_000
	// typicalDelayCount exceeds the number of different delays in most runs.
	typicalDelayCount = 48
	// DiscoveryDuration is how long a handset may take to learn of a burst of which it received nothing.
	// A run with catch-up lasts at least that long after its last burst.
	DiscoveryDuration = 7 * time.Second
)

// openRun is a play record that the next frame of its group may extend.
type openRun struct {
	group                       string
	token                       uint64
	startTime, endTime          Time
	maxDelay                    Time
	firstSequence, lastSequence uint32
	relayedFrames               uint32
	pauseCount                  uint32
	delays                      DelayCounts
	isCorrupt                   bool
}

// RecordFrame records a played frame. delay is the true time since capture, not the handset's
// estimate, and isIntact says whether the payload is what the talker sent. Late frames get play
// records of their own, so that they do not make the frames around them count as lost.
func (r *Recorder) RecordFrame(now Time, frame handset.Frame, delay time.Duration, isIntact bool) {
	frameDelay := ConvertDuration(delay)
	run, isOpen := r.findRun(frame.Group)
	if !isOpen || run.token != frame.Token || run.lastSequence+1 != frame.Sequence ||
		now-run.endTime > maxFrameInterval || (run.maxDelay > MaxFrameDelay) != (frameDelay > MaxFrameDelay) {
		if isOpen {
			r.writeRun(run)
		}
		*run = openRun{
			group: frame.Group, token: frame.Token, startTime: now, firstSequence: frame.Sequence, delays: run.delays[:0],
		}
	} else if now-run.endTime > MinPause {
		run.pauseCount++
	}
	run.delays.Add(uint32((frameDelay+999)/1000), 1)
	run.endTime, run.lastSequence = now, frame.Sequence
	run.maxDelay = max(run.maxDelay, frameDelay)
	run.isCorrupt = run.isCorrupt || !isIntact
	if frame.Relayed {
		run.relayedFrames++
	}
}

// Flush writes the open play records. Call it at the end of the run.
func (r *Recorder) Flush() {
	for index := range r.runs {
		r.writeRun(&r.runs[index])
	}
	r.runs = r.runs[:0]
}

// findRun returns the open run of group, or else an appended zero run.
func (r *Recorder) findRun(group string) (run *openRun, isOpen bool) {
	for index := range r.runs {
		if r.runs[index].group == group {
			return &r.runs[index], true
		}
	}
	r.runs = append(r.runs, openRun{delays: make(DelayCounts, 0, typicalDelayCount)})
	return &r.runs[len(r.runs)-1], false
}

func (r *Recorder) writeRun(run *openRun) {
	r.play = Record{
		Type: TypePlay, Time: run.startTime, EndTime: run.endTime,
		Handset: r.handset, Group: run.group, Token: run.token,
		FirstSequence: run.firstSequence, LastSequence: run.lastSequence, MaxDelay: run.maxDelay,
		RelayedFrames: run.relayedFrames, Corrupt: run.isCorrupt, Delays: run.delays, PauseCount: run.pauseCount,
	}
	r.sink.Add(&r.play)
}
