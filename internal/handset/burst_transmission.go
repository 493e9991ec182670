package handset

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
	"ringtalk/internal/media/repair"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

const (
	// repeatInterval is how often unacknowledged frames are sent again. A loss on the uplink delays
	// every listener, so only frames with slack wait until their acknowledgement is due.
	repeatInterval = 28 * time.Millisecond
	// ackAllowance is added to a round trip before the acknowledgement of a batch is due.
	ackAllowance = 25 * time.Millisecond
	// listenerAllowance is the time that frames are assumed to need from a server to the listeners.
	listenerAllowance = 40 * time.Millisecond
	// Listeners build a reserve during the first frames of a burst. A repair may miss its deadline by that reserve before
	// their gap reaches 200 ms.
	reservePerFrame    = 5 * time.Millisecond
	maxListenerReserve = 110 * time.Millisecond
	// maxBacklogFrameCount frames of a typical codec fit one datagram.
	maxBacklogFrameCount = 3 * steadyFramesPerDatagram
)

// selectPaths returns the paths that must carry the frames, and how many suffice if all is well.
func (s *burstSender) selectPaths() (targets []path.Candidate, requiredCount int) {
	// A replica that is cut off from the fan-out servers would still acknowledge, so a delegated
	// group's frames always enter in two sites.
	requiredCount = 1
	if s.call.subscription.Route().GetDelegated() && !s.call.handset.config.UseHomeServer {
		requiredCount = 2
	}
	if s.buffer.HasEnded() {
		return s.call.uplink.SelectTailPaths(requiredCount), requiredCount
	}
	return s.call.uplink.SelectTalkPaths(requiredCount), requiredCount
}

// transmit sends each path the frames that it lacks, repeats those that are unacknowledged if that is due,
// and returns the time until it should run again.
func (s *burstSender) transmit(now clock.Time, flags wire.BatchFlags) time.Duration {
	targets, requiredCount := s.selectPaths()
	if len(targets) == 0 {
		return repeatInterval
	}
	link, best := s.call.handset.link, targets[0]
	deadline := s.estimateCapture(s.acknowledgedEnd).Add(subscription.PlayoutDeadline)
	situation := repair.Situation{
		Slack: deadline.Sub(now) - best.RoundTrip()/2 - listenerAllowance, RoundTrip: best.RoundTrip(),
		RoundTime: repeatInterval, TimerLateness: s.call.handset.env.Scheduler.PeakLateness(),
		IsUrgent: true, Intensity: best.GetIntensity(), LossRunLength: link.GetLossRunLength(),
	}
	situation.HasRecoveryPhase = link.MayDropRuns() && !best.IsOvertaken() && !best.ReportsStalls()
	situation.GapSlack = situation.Slack + min(time.Duration(s.acknowledgedEnd)*reservePerFrame, maxListenerReserve)
	untilOverdue := min(s.computeAckDueTime(best.RoundTrip()).Sub(now), situation.GetTimeUntilFinalPhase())
	isOverdue := best.IsOverdue() || untilOverdue <= 0
	if isOverdue {
		flags |= wire.BatchRequestsAck
	}
	// Both ends of a burst, late frames, and frames with further hops ahead have no time to spare.
	isMidBurst := s.acknowledgedEnd > 0 && !s.buffer.HasEnded()
	hasSlack := isMidBurst && !isOverdue && len(targets) == 1 && !s.call.subscription.Route().GetDelegated()
	if link.IsStalled() {
		requiredCount = 1
	}
	completeCount := 0
	for index, target := range targets {
		// The budget limits only substitutes for overdue paths. A partial path does not reach every listener.
		isRequired := index < requiredCount || !target.IsPartial && completeCount < requiredCount
		if !target.IsPartial {
			completeCount++
		}
		span, spanFlags := s.findUnsentFrames(target.Session())
		if span.IsEmpty() {
			continue
		}
		// Silent parents take turns as the best one, and the backlog of each would wait in the same queue.
		// The repetitions to a stopped server must not use up what its first substitute needs.
		isRequired = isRequired || index == requiredCount && spanFlags != 0 && !link.IsQueueing()
		isOptional := !isRequired || spanFlags != 0 && link.IsStalled()
		if isOptional && !link.GetBudget(path.Uplink).TryCharge(span.End-span.First) {
			if now > deadline { // Without frames, a substitute cannot answer and show that the best path has failed.
				s.call.subscription.ProbeSilence(s.estimateCapture(s.acknowledgedEnd))
			}
			if !isRequired {
				continue
			}
			span.First = max(span.First, span.End-min(span.End, steadyFramesPerDatagram))
		}
		if !isOverdue && !link.IsProneToStalls() {
			span.First = min(span.First, s.acknowledgedEnd) // This repeats them without a further datagram.
		} else if target.HasBacklog() {
			span.First = min(span.First, max(s.acknowledgedEnd, span.End-min(span.End, maxBacklogFrameCount)))
		}
		s.sendFrames(target.Session(), span, flags|spanFlags, transport.SendOptions{IsDeferrable: hasSlack})
	}
	// The next path must start as soon as the last one is overdue.
	interval := repeatInterval
	if last := targets[len(targets)-1]; !last.IsOverdue() {
		interval = min(interval, last.GetOverdueTime().Sub(now))
	} else if stopTime := last.GetStopTime(); stopTime > now {
		interval = min(interval, stopTime.Sub(now))
	}
	switch isNewBatch := flags&wire.BatchIsRepair == 0; {
	case hasSlack:
		s.repair.Restart()
		return min(untilOverdue, interval)
	case best.HasBacklog() && !s.buffer.HasEnded() && (situation.GetTimeUntilFinalPhase() > 0):
		return min(repeatInterval, situation.GetTimeUntilFinalPhase()) // The next batch repeats the frames.
	case isNewBatch && !isOverdue:
		s.repair.Restart()
		s.repair.NextAttempt = now.Add(repeatInterval)
	case now >= s.repair.NextAttempt:
		situation.IsPrecaution = !isOverdue
		s.repeatFrames(targets, s.repair.PlanAttempt(now, situation, link.GetBudget(path.Uplink)),
			flags|wire.BatchIsRepair)
	}
	return min(s.repair.NextAttempt.Sub(now), interval)
}

// computeAckDueTime returns when the oldest unacknowledged frame should be acknowledged.
func (s *burstSender) computeAckDueTime(roundTrip time.Duration) clock.Time {
	batchingDelay := subscription.GetBatchingDelay(max(s.batch.FramesPerDatagram, maxFramesPerAck))
	requestedAt := min(s.estimateCapture(s.acknowledgedEnd).Add(batchingDelay+s.inputDelay), s.lastFlush)
	if s.call.subscription.Route().GetDelegated() {
		roundTrip += subscription.ProxyAllowance
	}
	return requestedAt.Add(roundTrip + ackAllowance)
}

// findUnsentFrames returns the frames that the peer of session needs and has not been sent, and their flags.
func (s *burstSender) findUnsentFrames(session *transport.Session) (subscription.Span, wire.BatchFlags) {
	span := subscription.Span{First: s.paths[getForwarderID(session)].end, End: s.sentEnd}
	if span.First >= s.acknowledgedEnd {
		return span, 0
	}
	// A substitute also gets the last acknowledged batch, so that it can repair that one.
	span.First = s.acknowledgedEnd - min(s.acknowledgedEnd, steadyFramesPerDatagram)
	return span, wire.BatchRequestsAck | wire.BatchIsRepair
}

// proveLoss runs when a server has answered a datagram that followed the frame sequence.
func (s *burstSender) proveLoss(sequence uint32) {
	if link := s.call.handset.link; sequence >= s.acknowledgedEnd {
		link.ObserveUplinkLoss()
		s.repair.ProveLoss(s.call.getTime(), link.GetBudget(path.Uplink))
		s.timer.ResetIfEarlier(s.repair.NextAttempt)
	}
}

// maxBacklogProbeCount limits the probes of one attempt while the server's link has a queue.
const maxBacklogProbeCount = 2

// repeatFrames makes an attempt. The paths take turns, so that their number does not multiply the bytes.
func (s *burstSender) repeatFrames(targets []path.Candidate, attempt repair.Attempt, flags wire.BatchFlags) {
	s.attemptCount++
	best, session := targets[0].Session(), targets[s.attemptCount%len(targets)].Session()
	session.Flush()
	if targets[0].HasBacklog() { // That queue delays the acknowledgements of all talkers at once.
		attempt.ProbeCount = min(attempt.ProbeCount, maxBacklogProbeCount)
	}
	for range attempt.ProbeCount {
		subscription.SendLinkProbe(session, wire.NewLinkProbe(s.batch.Group, s.acknowledgedEnd))
	}
	span := subscription.Span{First: s.acknowledgedEnd, End: s.sentEnd}.SelectCopy(attempt)
	if span.IsEmpty() {
		return
	}
	s.sendFrames(session, span, flags, transport.SendOptions{})
	// After an outage of the uplink, the best path is still the fastest, and the last frames last longest on it.
	budget := s.call.handset.link.GetBudget(path.Uplink)
	if session != best && attempt.ProbeCount > 0 && (s.buffer.HasEnded() || budget.TryCharge(span.End-span.First)) {
		s.sendFrames(best, span, flags, transport.SendOptions{})
	}
}

func (s *burstSender) sendFrames(
	session *transport.Session, span subscription.Span, flags wire.BatchFlags, sendOptions transport.SendOptions,
) {
	forwarder := getForwarderID(session)
	s.paths[forwarder] = pathProgress{max(span.End, s.paths[forwarder].end), s.sentExpiry}
	// Only this end of the session knows that the server's estimate of the capture time may be late.
	options := subscription.EncodeOptions{
		Flags: flags, AddedAge: session.EstimateSendBias(), MaxExpiry: s.getMaxExpiry(forwarder),
	}
	s.call.handset.codec.EncodeSpan(s.call.getTime(), &s.buffer, span, options, func(message []byte) {
		session.SendWithOptions(wire.KindTalk, message, sendOptions)
		if flags&wire.BatchRequestsAck != 0 {
			s.call.uplink.ExpectTalkAck(forwarder.server, s.buffer.Burst().AckEnd())
		}
	})
}
