package subscription

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
	"ringtalk/internal/media/repair"
	"ringtalk/internal/network/transport"
)

const (
	// answerAllowance is added to a round trip before a NACK counts as unanswered.
	answerAllowance = 8 * time.Millisecond
	// minRoundTime applies between servers and on local networks, where lateness is more often a busy peer.
	minRoundTime = 25 * time.Millisecond
	// maxRoundTime lets a second NACK follow one that an outage of the uplink has lost.
	maxRoundTime = 50 * time.Millisecond
	// maxPostponement keeps a short delay at the talker or a server from making every listener ask.
	maxPostponement = 25 * time.Millisecond
	// maxSourcePostponement applies to the parent that delivers the burst. It adds to the pause of every repair.
	maxSourcePostponement = 10 * time.Millisecond
	// minInitialSlack is the slack with which the first attempt still starts a whole final phase.
	minInitialSlack = 50 * time.Millisecond
	// standbyLead is how long before the final phase a standby is first asked, because the frames may expire
	// earlier on its path.
	standbyLead = 14 * time.Millisecond
	// sourceRoundCount is how many rounds the source gets to fill a hole before the other parents are asked.
	sourceRoundCount = 2
	// probeSilence is how long a burst may make no progress before the parents are probed.
	probeSilence = 250 * time.Millisecond
	// maxFirstNackDelay is the longest wait after a frame is overdue. On a fast link the playout delay is short, so
	// an answer in the final phase would end a pause of more than 200 ms.
	maxFirstNackDelay = 130 * time.Millisecond
	// retryReserve leaves time for a second NACK at the least intensity, since the first may be lost.
	retryReserve = 40 * time.Millisecond
	// queueGrowthAllowance is by how much a growing queue may lengthen the interval between two batches.
	queueGrowthAllowance = 100 * time.Millisecond
	// lackReportLifetime outlasts the interval between two reports of a parent that lacks the requested frames.
	lackReportLifetime = 110 * time.Millisecond
	// The player skips a hole of maxShortGapFrameCount frames before its gap reaches 200 ms.
	maxShortGapFrameCount = 8
)

type repairState struct {
	timer *clock.Timer
	token uint64
	// cursor is the lowest sequence number that may still need repair.
	cursor uint32
	// requested is the first frame of the latest NACK, and firstMissing that of the gap's first.
	requested, firstMissing uint32
	// overdueAt and deadline are those of the current gap.
	overdueAt, deadline clock.Time
	// lackReportedAt is when a parent last answered that it lacks the frames too.
	lackReportedAt clock.Time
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
		deadline := GetDeadline(&following.Frame).Add(-distance)
		if distance > 0 && deadline.Sub(now) > r.repairTime*3/4 {
			// Single frames are close enough together for jitter to reorder them.
			overdueAt := min(following.Arrival.Add(wire.FrameDuration),
				following.Capture.Add(r.ArrivalDelay()-distance))
			return gap{Span{*cursor, following.Sequence}, overdueAt, deadline, true}, true
		}
	}
	if buffer.HasEnded() && (*cursor >= buffer.nextSequence || now.Sub(buffer.lastArrival) > PlayoutDeadline) {
		return gap{}, false
	}
	if !buffer.HasEnded() {
		*cursor = buffer.nextSequence // The frames before it have expired.
	}
	deadline := buffer.lastDeadline.Add(wire.FrameDuration)
	overdueAt := buffer.lastCapture.Add(wire.FrameDuration + r.ArrivalDelay())
	// The allowance for jitter yields to the time that a repair needs.
	overdueAt = max(min(overdueAt, deadline.Add(-r.repairTime-minInitialSlack)),
		overdueAt.Add(-2*r.arrival.Deviation()))
	return gap{SpanFrom(*cursor), overdueAt, deadline, false}, now.Sub(buffer.lastArrival) < BurstTimeout
}

// requestRepair sends the NACKs that are due, and arms the timer for the next one.
func (r *Receiver) requestRepair() {
	now, state := r.env.Scheduler.Now(), &r.repair
	if r.env.Scheduler.HasStalled(timerAllowance) {
		state.timer.ResetAfter(timerAllowance) // The frames may be waiting in the socket.
		return
	}
	isNewGap := state.token != r.buffer.burst.Token
	if isNewGap {
		*state = repairState{timer: state.timer, token: r.buffer.burst.Token}
	}
	missing, isMissing := r.findGap(now)
	if !isMissing || r.isPassive {
		state.timer.Stop()
		r.silentBurstUntil = 0
		return
	}
	hasExpired := !isNewGap && missing.First != state.requested && now >= state.deadline &&
		!r.hasFrameIn(now, Span{state.requested, state.requested + 1})
	if hasExpired && r.config.Self.IsZero() { // At a server, the links of many talkers would add up.
		r.config.Link.ObserveFailedRepair()
	}
	isNewGap = isNewGap || missing.First != state.requested &&
		(!missing.hasSuccessor || r.hasFrameIn(now, Span{state.requested, missing.First}))
	if isNewGap {
		state.firstMissing = missing.First
	}
	state.requested, r.silentBurstUntil = missing.First, r.buffer.lastArrival.Add(BurstTimeout)
	state.overdueAt, state.deadline = missing.overdueAt, missing.deadline
	wakeAt := missing.overdueAt
	if now >= missing.overdueAt {
		wakeAt = now.Add(PlayoutDeadline)
	}
	for _, parent := range r.parents {
		if isNewGap {
			parent.repair.Restart()
		}
		if now >= missing.overdueAt && parent.hasSession() {
			wakeAt = min(wakeAt, r.sendDueNack(now, parent, missing))
		}
	}
	// A busy replica delays all of its listeners at once, and their probes would cost it more than their frames.
	maxSilence := probeSilence
	if r.getSourceIntensity() != repair.Full && !r.route.GetDelegated() || r.hasSourceBacklog() {
		maxSilence *= 2
	}
	if probeAt := r.buffer.lastArrival.Add(maxSilence); now < probeAt {
		wakeAt = min(wakeAt, probeAt)
	} else {
		r.ProbeSilence(r.buffer.lastArrival)
		wakeAt = min(wakeAt, r.checkSilentSource(now))
	}
	state.timer.ResetAt(wakeAt)
}

func (r *Receiver) getSourceIntensity() repair.Intensity {
	if source := r.findParent(r.source); source != nil {
		return source.GetIntensity()
	}
	return repair.Full
}

// getSourceStopTime returns until when the source's backlog explains a silence, or zero. A queue delays batches, but they keep arriving.
func (r *Receiver) getSourceStopTime() clock.Time {
	source := r.findParent(r.source)
	switch {
	case source == nil || !source.HasBacklog():
		return 0
	case r.env.Scheduler.HasBacklog():
		return clock.Never
	}
	interval := GetBatchingDelay(r.buffer.burst.FramesPerDatagram) + wire.FrameDuration
	if source.HasFullLink() {
		interval *= 2 // Such a server sends consecutive batches together.
	}
	return source.deliveredAt.Add(interval + maxArrivalExcess)
}

func (r *Receiver) hasSourceBacklog() bool {
	source := r.findParent(r.source)
	return source != nil && source.HasBacklog()
}

func (r *Receiver) hasFrameIn(now clock.Time, span Span) bool {
	first := r.buffer.FindPlayable(now, span.First)
	return first != nil && first.Sequence < span.End
}

// HandleLinkProbe records that server has sent the frame sequence before a probe that has just arrived.
func (r *Receiver) HandleLinkProbe(server wire.ID, sequence uint32) {
	sender := r.findParent(server)
	if sender != nil && sender.repair.NextAttempt != 0 && sequence+1 == r.repair.requested {
		r.repair.lackReportedAt = r.env.Scheduler.Now()
	}
	if sender != nil && sender.repair.NextAttempt != 0 && sequence >= r.repair.requested {
		now := r.env.Scheduler.Now()
		sender.repair.ProveLoss(now, r.config.Link.GetBudget(path.Downlink))
		// Copies are rare by now. If the standby's were lost, the next one could follow a second later.
		if now.Sub(r.buffer.lastArrival) > maxHiddenSilence {
			r.activateStandby(now, sender)
		}
		r.requestRepair()
	}
}

// sendDueNack follows the schedule of one parent, and returns when its next NACK is due.
//
// A parent that has been delivering the burst is asked at once. The others are asked later and less often:
// they are needed only if the source has failed or lacks the frames, or the talker has left it.
func (r *Receiver) sendDueNack(now clock.Time, target *parent, missing gap) clock.Time {
	link, episode, roundTrip := r.config.Link, &target.repair, target.RoundTrip()
	if target.HasFullLink() && (!missing.hasSuccessor || episode.NextAttempt != 0) {
		return clock.Never // Each NACK displaces a frame, so a proven loss gets one and a silence none.
	}
	if stopAt := r.getSourceStopTime(); now < stopAt && !missing.hasSuccessor && target.Peer() != r.source {
		return min(stopAt, now.Add(maxRoundTime))
	}
	isStandby := target.requestedMode == ModeStandby
	isSource := target.Peer() == r.source ||
		!isStandby && r.buffer.lastArrival.Sub(target.deliveredAt) < maxDeliveryInterval
	situation := repair.Situation{
		Slack: missing.deadline.Sub(now) - roundTrip, RoundTrip: roundTrip,
		RoundTime: min(computeRoundTime(roundTrip), maxRoundTime), TimerLateness: r.env.Scheduler.PeakLateness(),
		IsPrecaution: !isSource, Intensity: max(target.GetIntensity(), r.getSourceIntensity()),
		IsRequest: true, LossRunLength: link.GetLossRunLength(),
	}
	if r.GetMaxRepairAge != nil {
		situation.GapSlack = situation.Slack + r.GetMaxRepairAge(missing.First) - PlayoutDeadline
		situation.HasRecoveryPhase = r.mayBeInRunOfLosses(now, missing) && !target.IsClearlyOvertaken() && !target.ReportsStalls()
	}
	// Without any loss on this link, the queue that has delayed the latest batch explains a silence.
	isQueued := (r.isLatestBatchLate || link.IsMostlyLate()) && situation.LossRunLength == 0 && !missing.hasSuccessor
	if isQueued {
		situation.IsQueueUncertain = situation.Intensity == repair.Full
		situation.Intensity = repair.Minimal
	}
	budget, dueAt := link.GetBudget(path.Downlink), now.Add(situation.GetTimeUntilFinalPhase())
	if !isSource && !isStandby {
		if situation.Intensity != repair.Full && !missing.hasSuccessor {
			return clock.Never // If the talker has moved there, its next batch shows that.
		}
		unspent := *budget // Such a parent rarely has the frames, so its answers are not counted.
		budget = &unspent
	}
	if missing.hasSuccessor && target.nackedAt < r.buffer.lastArrival && (episode.NextAttempt == 0 || now >= dueAt) {
		episode.ProveLoss(now, budget)
	}
	switch {
	case episode.NextAttempt != 0:
		dueAt = episode.NextAttempt
	case isSource && (situation.Intensity == repair.Full || missing.hasSuccessor):
		// The first answer must still be able to prevent the final phase.
		dueAt = min(dueAt.Add(-computeRoundTime(roundTrip)), missing.overdueAt.Add(maxSourcePostponement))
	case isStandby && r.isSpare(target):
		dueAt = missing.deadline // The answers of the other two are overdue by then.
	case isStandby:
		dueAt = dueAt.Add(-standbyLead)
	}
	if episode.NextAttempt == 0 && (missing.hasSuccessor && !r.isSpare(target) || isStandby && r.isPrimarySilent()) {
		// The source delivers later frames but not these, so it may lack them too; or it may have failed.
		// On a fast link, the player skips the gap before the last useful instant.
		dueAt = min(dueAt, missing.overdueAt.Add(maxPostponement+sourceRoundCount*computeRoundTime(r.repairTime)))
	}
	// On a link that loses datagrams, only a server's backlog makes a queue likelier than a loss.
	mayBeQueued := isQueued || target.HasBacklog() || target.HasFullLink()
	if episode.NextAttempt == 0 && !mayBeQueued && (isSource || situation.Intensity == repair.Full && !r.isSpare(target)) {
		dueAt = min(dueAt, missing.overdueAt.Add(maxFirstNackDelay))
		if situation.Intensity == repair.Minimal && situation.LossRunLength > 0 {
			dueAt = min(dueAt, missing.overdueAt.Add(maxFirstNackDelay-retryReserve))
		}
	}
	if isQueued && episode.NextAttempt == 0 {
		batchInterval := GetBatchingDelay(r.buffer.burst.FramesPerDatagram) + wire.FrameDuration
		dueAt = max(dueAt, r.buffer.lastArrival.Add(batchInterval+queueGrowthAllowance))
	}
	if now < dueAt {
		return dueAt
	}
	attempt := episode.PlanAttempt(now, situation, budget)
	if r.env.Scheduler.HasBacklog() {
		// The frames probably wait for this process, and so would each probe. Only a NACK without a copy needs one.
		attempt.ProbeCount, attempt.RequestCount = 1-int(min(attempt.FrameCount, 1)), 1
	}
	r.sendNacks(target.Session(), missing.Span, attempt)
	target.nackedAt = now
	return episode.NextAttempt
}

// mayBeInRunOfLosses reports whether nothing but this node's own link explains a gap that can become too long.
func (r *Receiver) mayBeInRunOfLosses(now clock.Time, missing gap) bool {
	isShort := missing.hasSuccessor && missing.End-r.repair.firstMissing <= maxShortGapFrameCount
	mayBeQueued := r.isLatestBatchLate || !r.config.Link.MayDropRuns() || r.env.Scheduler.HasStalled(PlayoutDeadline)
	return !isShort && !mayBeQueued && now.Sub(r.repair.lackReportedAt) >= lackReportLifetime
}

// isPrimarySilent reports whether only a standby has sent the start of the burst.
func (r *Receiver) isPrimarySilent() bool {
	primary := r.getDeliverer()
	return primary != nil && primary.deliveredAt < r.burstStartedAt
}

// computeRoundTime returns how long a NACK needs to show its result.
func computeRoundTime(roundTrip time.Duration) time.Duration {
	return max(roundTrip+answerAllowance, minRoundTime)
}

// sendNacks asks the peer of session for the probes and then for the copy of attempt.
func (r *Receiver) sendNacks(session *transport.Session, missing Span, attempt repair.Attempt) {
	span := missing.SelectCopy(attempt)
	// With a fast answer, the frame before the span may still be in time.
	nack := wire.FrameRange{Group: r.config.Group, Token: r.repair.token, First: max(span.First, missing.First+1) - 1}
	nack.End = min(span.End, span.First+repair.ExtraCopyFrameCount)
	probeCount := attempt.ProbeCount
	for remainingCount := attempt.RequestCount; remainingCount > 1; remainingCount-- {
		nack.ProbeCount = uint8((probeCount + 1) / remainingCount)
		probeCount -= int(nack.ProbeCount)
		if remainingCount <= attempt.ExtraCopyCount+1 {
			nack.CopyCount = 1
		}
		SendRange(session, wire.KindNack, nack)
		session.Flush()
	}
	nack.End, nack.ProbeCount, nack.CopyCount = span.End, uint8(probeCount), uint8(min(attempt.FrameCount, 1))
	SendRange(session, wire.KindNack, nack)
}
