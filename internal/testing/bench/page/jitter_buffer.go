package page

import (
	"time"

	"ringtalk/client"
)

// The constants of web/src/audio/playout_delay.ts and jitter_buffer.ts, which have the reasons.
const (
	initialSpread     = 70 * time.Millisecond
	minSpread         = 50 * time.Millisecond
	spreadIncrease    = 10 * time.Millisecond
	spreadDecrease    = 100 * time.Microsecond
	pathSlackDecrease = time.Millisecond
	reserve           = 30 * time.Millisecond
	minTargetSlack    = 100 * time.Millisecond
	maxStartSlack     = 270 * time.Millisecond
	minHoldSlack      = 30 * time.Millisecond
	maxHoldPause      = 160 * time.Millisecond
	delayTolerance    = 25 * time.Millisecond
	// These are the means by which a scaled frame of real speech is longer or shorter.
	scalingStep       = 5 * time.Millisecond
	urgentScalingStep = 7 * time.Millisecond
)

// linkSpread is by how much frames arrive later than the fastest ones of their burst.
type linkSpread time.Duration

func (s *linkSpread) addSample(lateness time.Duration) {
	step := min(lateness-time.Duration(*s), spreadIncrease)
	if step <= 0 {
		step = -spreadDecrease
	}
	*s = max(*s+linkSpread(step), linkSpread(minSpread))
}

type bufferedFrame struct {
	client.Frame
	arrival, expiry client.Time
}

// computeSlack returns how much later than start the frame could start.
func (f *bufferedFrame) computeSlack(start client.Time) time.Duration {
	return f.expiry.Sub(start) - client.FrameDuration
}

// jitterBuffer plays the frames of one burst. Like an audio thread, it keeps its schedule when a timer is late.
type jitterBuffer struct {
	spread    *linkSpread
	pathSlack time.Duration
	queue     []bufferedFrame
	// outputEnd is when the latest started frame ends, and endedAt when the burst's end arrived. Both are zero until then.
	outputEnd, endedAt client.Time
}

func (b *jitterBuffer) addFrame(frame bufferedFrame) {
	slack := frame.computeSlack(frame.arrival)
	b.pathSlack = max(slack, b.pathSlack-pathSlackDecrease)
	b.spread.addSample(b.pathSlack - slack)
	b.queue = append(b.queue, frame)
}

// end declares that no further frame follows.
func (b *jitterBuffer) end(now client.Time) {
	if b.endedAt == 0 {
		b.endedAt = now
	}
}

// computeStart returns when the first frame of the queue starts, unless its successor or the end arrives sooner.
func (b *jitterBuffer) computeStart() client.Time {
	frame := &b.queue[0]
	latestStart := frame.expiry.Add(-client.FrameDuration)
	holdEnd := latestStart.Add(-minHoldSlack)
	if b.outputEnd != 0 {
		holdEnd = min(holdEnd, b.outputEnd.Add(maxHoldPause))
	}
	if len(b.queue) > 1 {
		holdEnd = min(holdEnd, b.queue[1].arrival)
	} else if b.endedAt != 0 {
		holdEnd = min(holdEnd, b.endedAt)
	}
	if b.outputEnd == 0 {
		return max(frame.arrival, holdEnd, latestStart.Add(-maxStartSlack))
	}
	return max(frame.arrival, holdEnd, b.outputEnd)
}

// startFrame removes the first frame of the queue, and reports whether it can play from start.
func (b *jitterBuffer) startFrame(start client.Time) (frame bufferedFrame, isPlayed bool) {
	frame, b.queue = b.queue[0], b.queue[1:]
	slack := frame.computeSlack(start)
	if slack < 0 {
		return frame, false
	}
	b.outputEnd = start.Add(client.FrameDuration)
	switch excessSlack := slack - max(b.pathSlack-time.Duration(*b.spread)-reserve, minTargetSlack); {
	case b.endedAt != 0:
		b.outputEnd = b.outputEnd.Add(-urgentScalingStep)
	case excessSlack > client.FrameDuration:
		b.outputEnd = b.outputEnd.Add(urgentScalingStep)
	case excessSlack < -delayTolerance && len(b.queue) > 1 && frame.Sequence%2 == 1:
		b.outputEnd = b.outputEnd.Add(-scalingStep)
	case excessSlack > 0:
		b.outputEnd = b.outputEnd.Add(scalingStep)
	}
	return frame, true
}
