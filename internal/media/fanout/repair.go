package fanout

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// Losses come in bursts, so the last round that can meet the deadline sends many datagrams. It is
// as late as possible, because a frame that is only delayed makes every listener ask. Earlier rounds
// send one NACK. See journal/loss-repair.md and journal/overload.md.
const (
	lastRoundNackCount = 6
	congestedNackCount = 2
	followUpNackCount  = 2
	// lastRoundMargin covers the jitter of a round trip, and the spacing of the NACKs.
	lastRoundMargin = 28 * time.Millisecond
	// maxFollowUpDelay keeps the pause below 200 ms if the last round is lost.
	maxFollowUpDelay = 70 * time.Millisecond
	// MaxCopyCount is the most datagrams that answer one NACK.
	MaxCopyCount = 3
	nackSpacing  = 2 * time.Millisecond
	// roundAllowance is added to a round trip before a round has failed.
	roundAllowance   = 8 * time.Millisecond
	minRoundInterval = 25 * time.Millisecond
	// maxNackPostponement keeps a short delay at the talker or the server from making every
	// listener ask at once.
	maxNackPostponement = 25 * time.Millisecond
	// parentProbeSilence is how long a parent may be silent during repair before it is probed.
	parentProbeSilence    = 250 * time.Millisecond
	congestedProbeSilence = 2 * parentProbeSilence
)

type repairState struct {
	timer *clock.Timer
	token uint64
	// cursor is the lowest sequence number that may still need repair.
	cursor uint32
	// requested is the first frame of the latest round.
	requested uint32
	deadline  clock.Time
	// abandoned is one more than the latest frame that has had its last round.
	abandoned      uint32
	roundCount     int
	nextRound      clock.Time
	remainingNacks int
	sentNackCount  int
	nextNack       clock.Time
	copyCount      uint8
}

// gap is the first missing frame that is worth requesting.
type gap struct {
	sequence uint32
	// overdueAt is when the frame should have arrived, and deadline when it becomes useless.
	overdueAt, deadline clock.Time
	hasSuccessor        bool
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
			return gap{*cursor, overdueAt, deadline, true}, true
		}
	}
	if buffer.HasEnded() && (*cursor >= buffer.nextSequence || now.Sub(buffer.lastArrival) > PlayoutDeadline) {
		return gap{}, false
	}
	capture := buffer.lastCapture.Add(wire.FrameDuration)
	overdueAt := capture.Add(r.ArrivalDelay())
	if r.IsCongested() {
		overdueAt = max(overdueAt, buffer.lastArrival.Add(getBatchingDelay(buffer.burst.FramesPerDatagram)+congestedSilence))
	}
	return gap{*cursor, overdueAt, capture.Add(PlayoutDeadline), false}, now.Sub(buffer.lastArrival) < BurstTimeout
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
			// The answer to the first round must still be able to prevent the last.
			slack := r.getRemainingTime(missing.overdueAt, missing, roundTime) - roundTime - r.repairTime - lastRoundMargin
			state.nextRound = missing.overdueAt.Add(min(max(slack, 0), maxNackPostponement))
		}
		if now < state.nextRound {
			state.timer.ResetAt(state.nextRound)
			return
		}
		r.startRound(now, missing, roundTime)
	}
	if now >= state.nextNack {
		r.sendNack(missing.sequence)
		state.remainingNacks--
		state.nextNack = now.Add(nackSpacing)
	}
	state.timer.ResetAt(state.nextNack)
}

// getRemainingTime returns how long after now playback waits for missing. If no round fits into
// that time, it returns the time until the deadline.
func (r *Receiver) getRemainingTime(now clock.Time, missing gap, roundTime time.Duration) time.Duration {
	remainingTime := missing.deadline.Sub(now)
	if awaited := remainingTime - (PlayoutDeadline - r.waitLimit); awaited > roundTime/2 {
		return awaited
	}
	return remainingTime
}

func (r *Receiver) startRound(now clock.Time, missing gap, roundTime time.Duration) {
	state, remainingTime := &r.repair, r.getRemainingTime(now, missing, roundTime)
	state.requested, state.nextNack, state.nextRound = missing.sequence, now, now.Add(roundTime)
	state.remainingNacks, state.sentNackCount, state.copyCount = 1, 0, MaxCopyCount
	state.roundCount++
	state.deadline = now.Add(remainingTime)
	switch untilLastRound := remainingTime - r.repairTime - lastRoundMargin; {
	case untilLastRound > 0:
		state.nextRound = now.Add(min(roundTime, untilLastRound))
	case missing.hasSuccessor:
		// A later frame shows that this one is lost, and that the burst of losses is over.
		state.remainingNacks, state.copyCount = lastRoundNackCount, 1
	case r.IsCongested() && untilLastRound > -lastRoundMargin:
		// The full round follows only if the silence lasts, and then saves the later frames.
		state.remainingNacks, state.copyCount = congestedNackCount, 2
		state.nextRound = now.Add(min(roundTime, maxFollowUpDelay))
	case state.abandoned == missing.sequence+1 && remainingTime >= 0 && !r.IsCongested():
		// This round can still keep the pause below 200 ms.
		state.remainingNacks = followUpNackCount
	case state.abandoned == missing.sequence+1 || remainingTime < 0:
		// Only later frames can be saved. The talker may be silent, so the interval doubles.
		state.nextRound, state.copyCount = state.nextRound.Add(max(-remainingTime, 0)), 2
	default:
		state.abandoned, state.remainingNacks, state.copyCount = missing.sequence+1, lastRoundNackCount, 2
		state.nextRound = now.Add(min(roundTime, maxFollowUpDelay))
	}
}

// sendNack asks for everything from sequence on.
func (r *Receiver) sendNack(sequence uint32) {
	state, target := &r.repair, r.getRepairTarget()
	nack := wire.FrameRange{Group: r.config.Group, Token: state.token, First: sequence, End: SpanFrom(sequence).End, CopyCount: state.copyCount}
	isTargetSilent := target == nil || target.lastFrames < r.burstStartedAt
	for _, parent := range r.parents {
		if session := parent.getSession(); session != nil && (parent == target || isTargetSilent || r.needsNack(parent)) {
			SendRange(session, wire.KindNack, nack)
		}
	}
	state.sentNackCount++
	r.probeSilentParents(target)
}

// needsNack reports whether the next NACK also goes to other, a parent that is not the repair target.
// The target may have failed, or the talker may have left it.
func (r *Receiver) needsNack(other *parent) bool {
	state := &r.repair
	isRoundStart := state.sentNackCount == 0
	isLastChance := state.sentNackCount%2 == 0 && state.nextRound.Add(other.getRoundTripTime()+lastRoundMargin) > state.deadline
	switch {
	case isRoundStart && (state.remainingNacks > 1 || state.roundCount > 2):
		return true
	case r.route.GetDelegated():
		// Only NACKs activate a standby, whereas a talker moves to another replica by itself.
		return isRoundStart && state.roundCount > 1 || isLastChance
	case r.IsCongested():
		return false
	}
	// A talker that has used two replicas at once continues with either.
	isConcurrentSource := r.buffer.lastArrival.Sub(other.lastFrames) < getBatchingDelay(r.buffer.burst.FramesPerDatagram)+2*wire.FrameDuration
	return isConcurrentSource || isLastChance && state.sentNackCount+state.remainingNacks == lastRoundNackCount
}

// probeSilentParents checks whether a parent's failure is why no frames arrive. During congestion
// it waits longer and asks only target, since a server with a queue still sends something.
func (r *Receiver) probeSilentParents(target *parent) {
	now, lastArrival := r.env.Scheduler.Now(), r.buffer.lastArrival
	switch probeAt := lastArrival.Add(congestedProbeSilence); {
	case !r.IsCongested():
		if now.Sub(lastArrival) > parentProbeSilence {
			r.ProbeParents(parentProbeSilence)
		}
	case now < probeAt:
		r.repair.nextRound = min(r.repair.nextRound, probeAt)
	case target != nil:
		r.probeParent(target, parentProbeSilence)
	}
}
