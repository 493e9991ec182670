// Package playout is the adaptive jitter buffer: it decides when each received frame is played.
package playout

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
)

const (
	// maxDelay is the age at which a frame is played even though its predecessor is missing.
	maxDelay = subscription.PlayoutDeadline - wire.FrameDuration
	// After a stall of this process, the first playable frame is always close to its deadline, where an
	// unusual error of the estimated capture time would make it late. stalledDeadline then applies.
	stalledDeadline = subscription.PlayoutDeadline - 15*time.Millisecond
	// maxPause is the longest that a missing frame delays a later one that has arrived. It keeps
	// the gap below the 200 ms that are promised during planned changes.
	maxPause = 190 * time.Millisecond
	// The timer that ends a pause may be as late as the recent ones. maxPauseMargin limits the allowance for that.
	maxPauseMargin = 50 * time.Millisecond
	// safeDelay is the delay from which any frame that meets its deadline also meets maxPause.
	safeDelay = subscription.PlayoutDeadline + wire.FrameDuration - maxPause
	// maxHoldDelay is the age until which a frame may wait for a missing successor.
	maxHoldDelay = maxDelay - wire.FrameDuration
	// holdMargin ends that wait before maxPause, since a timer may be later than any before it.
	holdMargin = 30 * time.Millisecond
	// holdExtension lets such a frame use part of the margin for late timers, since it risks only itself.
	holdExtension = 3 * wire.FrameDuration
	// earlyPause is how long the frame before a held one waits. An output bridges that much by stretching, and the
	// pause is shorter by it.
	earlyPause = 24 * time.Millisecond
	// startAdvance is how much of the allowance for jitter the first frame omits. The delay grows anyway.
	startAdvance = 8 * time.Millisecond
	// latenessFactor allows for a timer that is later than the recent ones.
	latenessFactor = 3
	// The delay changes by at most these steps per frame. Speech that is 15% shorter keeps its pitch and its spectrum.
	// growthStep builds the reserve although the talker's batches grow by 4 ms per frame too. tailStep applies only to
	// the last few frames, which need no reserve any more, and for which the next talker waits.
	catchUpStep = 3 * time.Millisecond
	growthStep  = 7 * time.Millisecond
	tailStep    = 8 * time.Millisecond
	// reorderAllowance lets the first datagram of a long retransmission arrive after the second.
	reorderAllowance = 15 * time.Millisecond
)

// Path describes the network path of a burst.
type Path interface {
	// ArrivalDelay returns the age by which nearly every frame arrives unless it is lost.
	ArrivalDelay() time.Duration
	// RepairTime returns how long one retransmission takes.
	RepairTime() time.Duration
	// HasStartRedundancy reports whether the first datagrams of the burst repeat the frames before them.
	HasStartRedundancy() bool
}

// Output receives what a Player plays. Its methods may call Player.Close.
type Output interface {
	StartBurst(burst *wire.FrameBatch)
	PlayFrame(token uint64, frame *subscription.Slot)
	// frameCount is zero unless the talker has stated the end of the burst.
	EndBurst(token uint64, frameCount int)
}

// History identifies the frames that an earlier player of the group may have played: those of Token before
// NextSequence, those of lower tokens, and those captured before MinCapture.
type History struct {
	Token        uint64
	NextSequence uint32
	MinCapture   clock.Time
}

// Player plays the frames of a subscription.Buffer in order and at most once.
//
// A burst starts as soon as jitter permits. Its delay then approaches a delayTarget, also after a repair
// has raised it, and falls once the last frame has arrived. The output should stretch or compress the
// audio accordingly. A missing frame is awaited until its deadline, or for maxPause.
type Player struct {
	scheduler *clock.Scheduler
	buffer    *subscription.Buffer
	// path is nil if frames are played as soon as they are in order.
	path      Path
	output    Output
	timer     *clock.Timer
	createdAt clock.Time
	isClosed  bool
	// outputDelay is how long a frame may need from the output to its listener.
	outputDelay time.Duration

	history History

	token     uint64
	isPlaying bool
	// hasStarted says that this player has started the burst of token at least once.
	hasStarted   bool
	nextSequence uint32
	delay        time.Duration
	target       delayTarget
	pauseEnd     clock.Time
}

// NewPlayer returns an idle player. With a nil path it adds no delay, for an output that has its
// own jitter buffer.
func NewPlayer(scheduler *clock.Scheduler, buffer *subscription.Buffer, path Path, output Output) *Player {
	p := &Player{scheduler: scheduler, buffer: buffer, path: path, output: output, createdAt: scheduler.Now()}
	// An earlier player of the same buffer may have played what is in it.
	p.token, p.nextSequence = buffer.Burst().Token, buffer.NextSequence()
	p.timer = scheduler.NewTimer(p.Advance)
	return p
}

// NewGatewayPlayer returns a player that only puts frames in order, for listeners that are up to outputDelay away and
// have their own jitter buffers. It starts with the frames that are in buffer already.
func NewGatewayPlayer(
	scheduler *clock.Scheduler, buffer *subscription.Buffer, outputDelay time.Duration, output Output,
) *Player {
	p := NewPlayer(scheduler, buffer, nil, output)
	p.nextSequence, p.outputDelay = 0, outputDelay
	return p
}

// SetHistory makes the player skip the frames of history. Call it before the first Advance.
func (p *Player) SetHistory(history History) {
	if p.history = history; p.token == history.Token {
		p.nextSequence = max(p.nextSequence, history.NextSequence)
	}
}

// History returns what a later player must skip.
func (p *Player) History() History {
	if p.token < p.history.Token {
		return p.history
	}
	return History{Token: p.token, NextSequence: p.nextSequence, MinCapture: p.history.MinCapture}
}

// Close stops the player without a further call to its output.
func (p *Player) Close() {
	p.isClosed = true
	p.timer.Stop()
}

// Advance plays what is due. Call it after each insertion into the buffer.
func (p *Player) Advance() {
	for !p.isClosed {
		if next := p.step(p.scheduler.Now()); next == clock.Never {
			p.timer.Stop()
			return
		} else if next > p.scheduler.Now() {
			p.timer.ResetAt(next)
			return
		}
	}
}

// step makes at most one call to the output and returns now, or else returns when one is due.
func (p *Player) step(now clock.Time) clock.Time {
	if token := p.buffer.Burst().Token; token != p.token {
		if p.isPlaying {
			return p.endBurstAt(now, now)
		}
		p.token, p.nextSequence, p.hasStarted = token, 0, false
		p.SetHistory(p.history)
	}
	frame := p.buffer.FindPlayable(now, p.nextSequence)
	switch {
	case frame == nil && !p.isPlaying:
		return clock.Never
	case frame == nil:
		return p.endBurstAt(now, p.computeEndTime(now))
	case !p.isPlaying && (p.token < p.history.Token || frame.Capture < p.history.MinCapture):
		p.nextSequence = frame.Sequence + 1
		return now
	case !p.isPlaying:
		p.startBurst(now, frame)
		return now
	case now.Sub(frame.Capture) >= stalledDeadline && p.scheduler.HasStalled(subscription.PlayoutDeadline):
		p.nextSequence = frame.Sequence + 1
		return now
	}
	dueAt := p.computeDueTime(now, frame)
	dueAt = min(dueAt, frame.Expiry.Add(-wire.FrameDuration-p.outputDelay))
	if now < dueAt {
		return dueAt
	}
	p.nextSequence, p.pauseEnd = frame.Sequence+1, now.Add(maxPause-min(p.scheduler.PeakLateness(), maxPauseMargin))
	p.adaptDelay(frame, max(dueAt, frame.Arrival).Sub(frame.Capture))
	p.output.PlayFrame(p.token, frame)
	return now
}

// computeDueTime returns when frame, the first one that can play, should do so.
func (p *Player) computeDueTime(now clock.Time, frame *subscription.Slot) clock.Time {
	dueAt := frame.Capture.Add(p.delay)
	switch {
	case frame.Sequence != p.nextSequence:
		return p.computeSkipTime(frame)
	case p.mayPauseTooLong(now, frame):
		dueAt = max(dueAt, p.computeHoldEnd(frame))
	case p.expectsPause(now, frame):
		dueAt = max(dueAt, frame.Capture.Add(min(p.delay+earlyPause, p.getDelayLimit())))
	}
	if frame.Arrival < p.pauseEnd {
		return min(dueAt, p.pauseEnd) // A corrected clock offset can make consecutive capture times jump.
	}
	return dueAt
}

// computeSkipTime returns when frame plays although frames before it are missing.
func (p *Player) computeSkipTime(frame *subscription.Slot) clock.Time {
	skipAt := max(p.pauseEnd, frame.Arrival.Add(reorderAllowance))
	missingDuration := time.Duration(frame.Sequence-p.nextSequence) * wire.FrameDuration
	if (frame.Arrival > p.pauseEnd || missingDuration > maxPause) && p.path != nil {
		// The pause is too long already, and an outage has just ended. One repair saves its last frames.
		skipAt = frame.Arrival.Add(p.path.RepairTime() + repairAllowance)
	}
	if p.outputDelay > 0 {
		// The listeners' own buffers bridge the pause, so the missing frames are awaited while the first can reach them.
		skipAt = max(skipAt, frame.Capture.Add(subscription.PlayoutDeadline-p.outputDelay-missingDuration))
	}
	return min(skipAt, frame.Capture.Add(maxDelay-p.outputDelay))
}

// mayPauseTooLong reports whether the successor of frame is missing on a path whose repairs can
// exceed maxPause. Holding frame back then divides that pause in two, and lets the successor use its whole deadline.
func (p *Player) mayPauseTooLong(now clock.Time, frame *subscription.Slot) bool {
	isLastFrame := p.buffer.HasEnded() && frame.Sequence+1 == p.buffer.NextSequence()
	if p.path == nil || p.path.RepairTime() < wire.FrameDuration || isLastFrame {
		return false
	}
	if p.pauseEnd == clock.Never && (3*p.path.RepairTime() < maxPause || frame.Sequence == 0 && p.path.HasStartRedundancy()) {
		return false // The wait would delay the start of every burst.
	}
	successor := p.buffer.FindPlayable(now, frame.Sequence+1)
	return successor == nil || successor.Sequence != frame.Sequence+1
}

// GetMaxRepairAge returns the age of the missing frame sequence by which it or a later one must arrive, so that no pause
// exceeds maxPause.
func (p *Player) GetMaxRepairAge(sequence uint32) time.Duration {
	predecessorDelay := p.delay
	switch {
	case sequence == 0, p.path == nil:
		predecessorDelay = maxHoldDelay // Only the lost frames count.
	case p.path.RepairTime() < wire.FrameDuration:
	case sequence == 1:
		predecessorDelay = safeDelay
	default:
		predecessorDelay = min(max(p.delay+maxPause-holdMargin-wire.FrameDuration, safeDelay), maxHoldDelay)
	}
	return predecessorDelay + maxPause - wire.FrameDuration
}

// expectsPause reports whether the frame after the successor of frame is overdue. The successor will then be held.
func (p *Player) expectsPause(now clock.Time, frame *subscription.Slot) bool {
	missing := frame.Sequence + 2
	if p.path == nil || p.path.RepairTime() < wire.FrameDuration || p.delay < p.path.ArrivalDelay()+minReserve ||
		p.buffer.HasEnded() && missing >= p.buffer.NextSequence() {
		return false
	}
	found := p.buffer.FindPlayable(now, missing)
	return found == nil || found.Sequence != missing
}

// computeHoldEnd returns until when frame may wait for its successor.
func (p *Player) computeHoldEnd(frame *subscription.Slot) clock.Time {
	if p.pauseEnd == clock.Never {
		return frame.Capture.Add(safeDelay) // A longer wait would delay the start of the burst.
	}
	holdDelay := min(maxHoldDelay, p.getDelayLimit()+holdExtension)
	return min(frame.Capture.Add(holdDelay), max(p.pauseEnd.Add(-holdMargin), frame.Capture.Add(safeDelay)))
}

func (p *Player) startBurst(now clock.Time, first *subscription.Slot) {
	p.isPlaying, p.pauseEnd = true, clock.Never
	if p.path != nil {
		p.delay = min(p.path.ArrivalDelay()-startAdvance, maxTargetDelay)
	}
	// A late entrant neither waits for earlier frames nor starts with ones that are about to expire.
	burstStart := first.Capture.Add(-time.Duration(first.Sequence) * wire.FrameDuration)
	if first.Sequence > p.nextSequence && burstStart < p.createdAt && !p.hasStarted {
		for frame := first; frame != nil && (frame == first ||
			now.Sub(frame.Capture) >= p.delay); frame = p.buffer.FindPlayable(now, frame.Sequence+1) {
			p.nextSequence = frame.Sequence
		}
	}
	p.hasStarted = true
	p.output.StartBurst(p.buffer.Burst())
}

// getDelayLimit returns the age until which a frame that could play may wait. The rest of its lifetime is
// the margin for a late timer.
func (p *Player) getDelayLimit() time.Duration {
	return max(maxDelay-latenessFactor*p.scheduler.PeakLateness(), safeDelay)
}

// adaptDelay moves from the current delay, which frame has had, toward the target.
func (p *Player) adaptDelay(frame *subscription.Slot, current time.Duration) {
	if p.path == nil {
		return
	}
	target := p.target.observeFrame(p.path, frame)
	p.delay = min(max(target, current-catchUpStep), current+growthStep, p.getDelayLimit())
	if p.hasRemainingFrames() {
		p.delay = min(p.delay, current-tailStep)
	}
}

// hasRemainingFrames reports whether every frame up to the end of the burst has arrived.
func (p *Player) hasRemainingFrames() bool {
	for sequence := p.nextSequence; p.buffer.HasEnded() && sequence < p.buffer.NextSequence(); sequence++ {
		if frame := p.buffer.FindPlayable(p.scheduler.Now(), sequence); frame == nil || frame.Sequence != sequence {
			return false
		}
	}
	return p.buffer.HasEnded()
}

// IsClosedThrough reports whether neither this player nor one with its History plays a further frame up to token.
func (p *Player) IsClosedThrough(token uint64) bool {
	return p.token == token && p.nextSequence == wire.SequenceLimit
}

// computeEndTime returns when the burst is over if no further frame arrives.
func (p *Player) computeEndTime(now clock.Time) clock.Time {
	switch {
	case !p.buffer.HasEnded():
		return p.buffer.LastArrival().Add(subscription.BurstTimeout)
	case p.nextSequence < p.buffer.NextSequence():
		return p.buffer.LastArrival().Add(subscription.PlayoutDeadline)
	}
	return now
}

func (p *Player) endBurstAt(now, endTime clock.Time) clock.Time {
	if now < endTime {
		return endTime
	}
	p.isPlaying = false
	frameCount := 0
	if p.buffer.HasEnded() && p.buffer.Burst().Token == p.token {
		frameCount = int(p.buffer.NextSequence())
		if p.nextSequence >= p.buffer.NextSequence() {
			p.nextSequence = wire.SequenceLimit
		}
	}
	p.output.EndBurst(p.token, frameCount)
	return now
}
