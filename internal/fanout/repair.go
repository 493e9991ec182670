package fanout

import (
	"time"

	"ringtalk/internal/clock"
	"ringtalk/internal/wire"
)

// Losses come in bursts, so a round that cannot be repeated before the deadline sends many
// datagrams, and earlier rounds send few. See journal/loss-repair.md.
const (
	lastRoundNackCount = 7
	nackSpacing        = 3 * time.Millisecond
	// roundAllowance is added to a round trip before a round has failed.
	roundAllowance   = 8 * time.Millisecond
	minRoundInterval = 25 * time.Millisecond
	// maxNackPostponement applies when several rounds fit, so that a scheduling delay at the
	// talker or the server does not make every listener ask at once.
	maxNackPostponement = 20 * time.Millisecond
	// parentProbeSilence is how long a parent may be silent during repair before it is probed.
	parentProbeSilence = 250 * time.Millisecond
)

type repairState struct {
	timer *clock.Timer
	token uint64
	// cursor is the lowest sequence number that may still need repair.
	cursor uint32
	// requested is the first frame of the latest round.
	requested      uint32
	roundCount     int
	nextRound      clock.Time
	remainingNacks int
	nextNack       clock.Time
	copyCount      uint8
}

// gap is the first missing frame that is worth requesting.
type gap struct {
	sequence uint32
	// overdueAt is when the frame should have arrived, and deadline when it becomes useless.
	overdueAt, deadline clock.Time
}

// getRepairTarget returns the parent that should be delivering the burst, or nil.
func (r *Receiver) getRepairTarget() *parent {
	if source := r.findParent(r.source); source != nil && source.requestedMode != ModeStandby {
		return source
	}
	return r.getPrimary(r.env.Scheduler.Now())
}

// findGap returns the first hole that a retransmission can still fill, or else the frame that is
// expected next. It returns false when the burst is complete or abandoned.
func (r *Receiver) findGap(now clock.Time, roundTrip time.Duration) (gap, bool) {
	buffer, cursor := r.buffer, &r.repair.cursor
	for ; *cursor < buffer.nextSequence; *cursor++ {
		following := buffer.FindPlayable(now, *cursor)
		if following == nil {
			break
		}
		*cursor = max(*cursor, following.Sequence-min(following.Sequence, slotCount))
		distance := time.Duration(following.Sequence-*cursor) * wire.FrameDuration
		if deadline := following.Capture.Add(PlayoutDeadline - distance); distance > 0 && deadline.Sub(now) > roundTrip*3/4 {
			// Single frames are close enough together for jitter to reorder them.
			overdueAt := min(following.Arrival.Add(wire.FrameDuration), following.Capture.Add(r.ArrivalDelay()-distance))
			return gap{*cursor, overdueAt, deadline}, true
		}
	}
	if buffer.HasEnded() && (*cursor >= buffer.nextSequence || now.Sub(buffer.lastArrival) > PlayoutDeadline) {
		return gap{}, false
	}
	capture := buffer.lastCapture.Add(wire.FrameDuration)
	return gap{*cursor, capture.Add(r.ArrivalDelay()), capture.Add(PlayoutDeadline)}, now.Sub(buffer.lastArrival) < BurstTimeout
}

// requestRepair sends the NACK that is due, if any, and arms the timer for the next one.
func (r *Receiver) requestRepair() {
	now, state, roundTrip := r.env.Scheduler.Now(), &r.repair, r.RepairTime()
	if state.token != r.buffer.burst.Token {
		*state = repairState{timer: state.timer, token: r.buffer.burst.Token}
	}
	missing, isMissing := r.findGap(now, roundTrip)
	if !isMissing {
		state.timer.Stop()
		return
	}
	if state.roundCount > 0 {
		if repaired := r.buffer.FindPlayable(now, state.requested); repaired != nil && repaired.Sequence < missing.sequence {
			state.roundCount, state.remainingNacks = 0, 0
		}
	}
	if state.remainingNacks == 0 {
		roundTime := max(roundTrip+roundAllowance, minRoundInterval)
		if state.roundCount == 0 {
			slack := missing.deadline.Sub(missing.overdueAt) - 4*roundTime
			state.nextRound = missing.overdueAt.Add(min(max(slack, 0), maxNackPostponement))
		}
		if now < state.nextRound {
			state.timer.ResetAt(state.nextRound)
			return
		}
		state.startRound(now, missing, roundTime, r.waitLimit)
	}
	if now >= state.nextNack {
		r.sendNack(missing.sequence)
		state.remainingNacks--
		state.nextNack = now.Add(nackSpacing)
	}
	state.timer.ResetAt(state.nextNack)
}

func (s *repairState) startRound(now clock.Time, missing gap, roundTime, waitLimit time.Duration) {
	remainingTime := missing.deadline.Sub(now)
	if awaited := remainingTime - (PlayoutDeadline - waitLimit); awaited > roundTime/2 {
		remainingTime = awaited
	}
	s.requested, s.nextNack, s.nextRound = missing.sequence, now, now.Add(roundTime)
	s.remainingNacks, s.copyCount = 2, 2
	switch {
	case remainingTime < 0:
		// The talker is probably silent. The interval doubles with each round.
		s.remainingNacks, s.nextRound = 1, s.nextRound.Add(-remainingTime)
	case remainingTime < 2*roundTime-roundAllowance && remainingTime > roundTime/2:
		s.remainingNacks = lastRoundNackCount
	case remainingTime >= 3*roundTime:
		s.remainingNacks, s.copyCount = 1, uint8(min(s.roundCount+1, 2))
	}
	s.roundCount++
}

// sendNack asks for everything from sequence on. After a failed round it asks the other parents
// too, though less often, since the usual one may have failed.
func (r *Receiver) sendNack(sequence uint32) {
	state, target := &r.repair, r.getRepairTarget()
	nack := wire.FrameRange{Group: r.config.Group, Token: state.token, First: sequence, End: SpanFrom(sequence).End, CopyCount: state.copyCount}
	isTargetSilent := target == nil || target.lastFrames < r.burstStartedAt
	asksEveryParent := (state.roundCount > 1 || state.remainingNacks > 2) && state.remainingNacks%3 == 1 || isTargetSilent
	for _, parent := range r.parents {
		if session := parent.getSession(); session != nil && (parent == target || asksEveryParent) {
			SendRange(session, wire.KindNack, nack)
		}
	}
	if r.env.Scheduler.Since(r.buffer.lastArrival) > parentProbeSilence {
		r.ProbeParents(parentProbeSilence)
	}
}
