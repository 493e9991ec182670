package subscription

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
	"ringtalk/internal/media/repair"
)

const (
	// answerAllowance is added to a round trip before a NACK counts as unanswered.
	answerAllowance = 8 * time.Millisecond
	// minRoundTime applies between servers and on local networks, where lateness is more often a busy peer.
	minRoundTime = 25 * time.Millisecond
	// maxPostponement keeps a short delay at the talker or a server from making every listener ask.
	maxPostponement = 25 * time.Millisecond
	// standbyLead is how long before its last useful instant a standby is first asked. That one NACK must
	// suffice despite jitter, and the frames may expire earlier on the standby's path.
	standbyLead = repair.FinalPhase + 28*time.Millisecond
	// sourceRoundCount is how many rounds the source gets to fill a hole before the other parents are asked.
	sourceRoundCount = 2
	// alternativeInterval separates the NACKs to a parent that has not been delivering the burst.
	alternativeInterval = 20 * time.Millisecond
	// probeSilence is how long a burst may make no progress before the parents are probed.
	probeSilence = 250 * time.Millisecond
)

type repairState struct {
	timer *clock.Timer
	token uint64
	// cursor is the lowest sequence number that may still need repair.
	cursor uint32
	// requested is the first frame of the latest NACK.
	requested uint32
}

// gap is a run of missing frames.
type gap struct {
	Span
	// overdueAt is when the first frame should have arrived, and deadline when it becomes useless.
	overdueAt, deadline clock.Time
	hasSuccessor        bool
}

// findGap returns the first hole that a retransmission can still fill, or else the frames that are
// expected next. It returns false when the burst is complete or abandoned.
func (r *Receiver) findGap(now clock.Time) (gap, bool) {
	buffer, cursor := r.buffer, &r.repair.cursor
	for ; *cursor < buffer.nextSequence; *cursor++ {
		following := buffer.FindPlayable(now, *cursor)
		if following == nil {
			break
		}
		*cursor = max(*cursor, following.Sequence-min(following.Sequence, slotCount))
		distance := time.Duration(following.Sequence-*cursor) * wire.FrameDuration
		if deadline := GetDeadline(&following.Frame).Add(-distance); distance > 0 && deadline.Sub(now) > r.repairTime*3/4 {
			// Single frames are close enough together for jitter to reorder them.
			overdueAt := min(following.Arrival.Add(wire.FrameDuration), following.Capture.Add(r.ArrivalDelay()-distance))
			return gap{Span{*cursor, following.Sequence}, overdueAt, deadline, true}, true
		}
	}
	if buffer.HasEnded() && (*cursor >= buffer.nextSequence || now.Sub(buffer.lastArrival) > PlayoutDeadline) {
		return gap{}, false
	}
	overdueAt := buffer.lastCapture.Add(wire.FrameDuration + r.ArrivalDelay())
	return gap{SpanFrom(*cursor), overdueAt, buffer.lastDeadline.Add(wire.FrameDuration), false}, now.Sub(buffer.lastArrival) < BurstTimeout
}

// requestRepair sends the NACKs that are due, and arms the timer for the next one.
func (r *Receiver) requestRepair() {
	now, state := r.env.Scheduler.Now(), &r.repair
	isNewGap := state.token != r.buffer.burst.Token
	if isNewGap {
		*state = repairState{timer: state.timer, token: r.buffer.burst.Token}
	}
	missing, isMissing := r.findGap(now)
	if !isMissing || r.isPassive {
		state.timer.Stop()
		return
	}
	isNewGap = isNewGap || missing.First != state.requested && (!missing.hasSuccessor || r.hasFrameIn(now, Span{state.requested, missing.First}))
	state.requested = missing.First
	wakeAt := missing.overdueAt
	if now >= missing.overdueAt {
		wakeAt = now.Add(PlayoutDeadline)
	}
	for _, parent := range r.parents {
		if isNewGap {
			parent.nextNack = 0
		}
		if now >= missing.overdueAt && parent.hasSession() {
			wakeAt = min(wakeAt, r.sendDueNack(now, parent, missing))
		}
	}
	state.timer.ResetAt(wakeAt)
	// A busy replica delays all of its listeners at once, and their probes would cost it more than their frames.
	condition := r.config.Link.Condition()
	isReplicaBusy := (condition == path.Delayed || condition == path.Congested) && !r.route.GetDelegated()
	if now.Sub(r.buffer.lastArrival) > probeSilence && !isReplicaBusy {
		r.ProbeParents()
	}
}

func (r *Receiver) hasFrameIn(now clock.Time, span Span) bool {
	first := r.buffer.FindPlayable(now, span.First)
	return first != nil && first.Sequence < span.End
}

// sendDueNack follows the schedule of one parent, and returns when its next NACK is due.
//
// A parent that has been delivering the burst is asked at once. The others are asked later and less often:
// they are needed only if the source has failed or lacks the frames, or the talker has left it.
func (r *Receiver) sendDueNack(now clock.Time, target *parent, missing gap) clock.Time {
	roundTrip, condition := target.RoundTrip(), r.config.Link.Condition()
	if missing.hasSuccessor && condition != path.Queueing {
		condition = path.Lossy // A queue keeps the order, so this gap is a loss.
	}
	lastUsefulAt, roundTime := missing.deadline.Add(-roundTrip), max(roundTrip+answerAllowance, minRoundTime)
	isConcurrent := r.buffer.lastArrival.Sub(target.deliveredAt) < PlayoutDeadline && target.requestedMode != ModeStandby
	isSource := target.Peer() == r.source || isConcurrent
	isStandby := target.requestedMode == ModeStandby
	isDelayed := !missing.hasSuccessor && (condition == path.Queueing || condition != path.Lossy && target.Peer() != r.source)
	dueAt := lastUsefulAt.Add(-repair.FinalPhase)
	switch {
	case isDelayed && !isStandby:
		return clock.Never // The frames are on their way, unless the server has failed, which a probe shows.
	case target.nextNack != 0 && missing.hasSuccessor && target.nackedAt < r.buffer.lastArrival:
		dueAt = min(dueAt, target.nextNack) // The silence has ended, and so does the backoff.
	case target.nextNack != 0:
		dueAt = target.nextNack
	case isSource && (condition == path.Lossy || condition == path.Delayed || missing.hasSuccessor):
		// The first answer must still be able to prevent the final phase.
		dueAt = min(dueAt.Add(-roundTime), missing.overdueAt.Add(maxPostponement))
	case isStandby:
		dueAt = lastUsefulAt.Add(-standbyLead)
	}
	if target.nextNack == 0 && missing.hasSuccessor {
		// The source delivers later frames but not these, so it may lack them too. On a fast link, the
		// player skips the gap before the last useful instant.
		sourceRoundTime := max(r.repairTime+answerAllowance, minRoundTime)
		dueAt = min(dueAt, missing.overdueAt.Add(maxPostponement+sourceRoundCount*sourceRoundTime))
	}
	if now < r.peakExpiry && !missing.hasSuccessor && !isStandby {
		// A silence is no evidence of a loss until it exceeds the recent delays.
		peakAge := r.minArrival + r.peakExcess + GetBatchingDelay(r.buffer.burst.FramesPerDatagram) + r.relayDelay
		dueAt = max(dueAt, r.buffer.lastCapture.Add(wire.FrameDuration+peakAge+peakMargin))
	}
	if now < dueAt {
		return dueAt
	}
	attempt := repair.Schedule(lastUsefulAt.Sub(now), roundTime, condition)
	if !isSource {
		attempt.Interval = max(attempt.Interval, alternativeInterval)
	}
	if !isSource && isStandby {
		attempt.CopyCount = 1 // A standby always has the frames, also when the source's answer is on its way.
	}
	nack := wire.FrameRange{Group: r.config.Group, Token: r.repair.token, First: missing.First, End: missing.End, CopyCount: attempt.CopyCount}
	SendRange(target.Session(), wire.KindNack, nack)
	target.nackedAt, target.nextNack = now, now.Add(attempt.Interval)
	return target.nextNack
}
