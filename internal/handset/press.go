package handset

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/mutation"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/media/subscription"
)

const (
	// noQuorumTimeout is how long a request may go unacknowledged. The promise is 2 s.
	noQuorumTimeout = 1850 * time.Millisecond
	// pollInterval applies to a queued request, and half of it to the head of the queue, which a
	// new controller must hear from. A grant from the queue echoes the latest poll.
	pollInterval = time.Second
	// renewalInterval leaves the rest of the lease for a failover.
	renewalInterval = 700 * time.Millisecond
	// minInitialLease is the least of a lease that must remain for a hold to start.
	minInitialLease = 1500 * time.Millisecond
	// releaseTimeout is how long an unconfirmed release or cancellation is retransmitted. After
	// that the controller's lease expiry removes the request.
	releaseTimeout = time.Minute
	// expiryMargin covers clock drift, and samples that were slower than the least delay.
	expiryMargin = 10 * time.Millisecond
	// resumedEndTimeout is how long a resumed hold that the controller has ended waits for the frames in transit.
	resumedEndTimeout = 500 * time.Millisecond
	// maxPressCount bounds the presses per group whose release is unconfirmed. A newer request
	// ends all older ones at the controller.
	maxPressCount = 4
)

type pressPhase uint8

const (
	phaseRequesting pressPhase = iota
	phaseQueued
	phaseHolding
	// phaseStopped is a resumed press that has ended and waits for Handset.Release.
	phaseStopped
	phaseReleasing
)

// press is one floor request, from the button to the controller's confirmation of its end.
type press struct {
	// requestsOrder is FloorRequest.requests_order.
	requestsOrder bool
	// queuedSpeech is nil until Handset.MarkQueuedSpeech.
	queuedSpeech *queuedSpeech
	call         *call
	id           RequestID
	entry        *wire.FloorEntry
	timer        *clock.Timer

	phase      pressPhase
	phaseStart clock.Time
	position   int
	// openEpoch is that of the latest answer in which the request was queued or granted, or nil.
	openEpoch *wire.FloorEpoch
	// epoch is the highest that has answered.
	epoch         *wire.FloorEpoch
	token         uint64
	declinedToken uint64
	firstSequence uint32
	grantedAt     clock.Time
	leaseEnd      clock.Time
	maxBurstEnd   clock.Time
	// needsLargerBatches is that field of the grant.
	needsLargerBatches bool
	// lateGrantAt is when a grant first arrived with less than minInitialLease, or zero.
	lateGrantAt clock.Time
	// wasForgotten marks a press that was created again only to end it, and may have held the floor.
	wasForgotten bool
	// isResumed marks the press of a user behind a gateway; see Handset.Resume.
	isResumed bool
	// isEndReported says that a resumed hold has had its EventFloorEnded, and still takes the frames in transit.
	isEndReported bool
	// backlog is nil until Handset.SetBacklog.
	backlog *backlog

	exchange  *exchange.Exchange
	overdueAt clock.Time
	// nonces has those that could still start a lease. A grant may echo the nonce of another
	// handset that shares the request, which means nothing on this clock.
	nonces []clock.Time
}

func (c *call) addPress(id RequestID, priority Priority) *press {
	if earlier := c.findPress(id); earlier != nil {
		earlier.remove()
	}
	if len(c.presses) >= maxPressCount {
		c.presses[slices.IndexFunc(c.presses, func(candidate *press) bool { return !candidate.isOpen() })].remove()
	}
	p := &press{call: c, id: id, phaseStart: c.getTime(), entry: &wire.FloorEntry{
		Instance: c.handset.config.Instance, Request: uint64(id), Priority: uint32(priority),
		HasAlarm: priority == PriorityEmergency,
	}}
	if c.declinedGrant.request == id {
		p.declinedToken = c.declinedGrant.token
	}
	p.timer = c.handset.env.Scheduler.NewTimer(func() { p.checkDeadlines() })
	p.exchange = c.handset.exchanges.NewExchange(func() {
		if p.phase == phaseRequesting {
			p.updateFrameLifetime()
			c.handset.pool.ExpediteBootstrap()
		}
		p.sendRequest()
	})
	p.exchange.Start(0)
	c.presses = append(c.presses, p)
	return p
}

// updateFrameLifetime applies the latest round trips, which a press directly after Join precedes. The controller
// stores the lifetime of one copy of the request, and the grant returns that.
func (p *press) updateFrameLifetime() {
	// Each hop shortens the lifetime by the uncertainty of its clock offset, which is its least delay.
	transitTime := max(p.call.uplink.EstimateMaxTransitTime(), p.call.handset.estimateRemoteTransitTime())
	frameLifetime := subscription.PlayoutDeadline + transitTime + expiryMargin
	p.entry.FrameLifetimeMs = uint32(frameLifetime.Milliseconds())
}

func (p *press) isOpen() bool { return p.phase <= phaseHolding }

func (p *press) remove() {
	p.timer.Stop()
	p.exchange.Stop()
	p.call.presses = slices.DeleteFunc(p.call.presses, func(candidate *press) bool { return candidate == p })
}

func (p *press) emitEvent(event Event) {
	event.Request, event.Token = p.id, cmp.Or(event.Token, p.token)
	event.Priority = cmp.Or(event.Priority, Priority(p.entry.Priority))
	if !p.isEndReported {
		p.call.handset.quality.countPressEvent(p, event)
		p.call.emitEvent(event)
	}
}

// checkDeadlines ends the press if its time is up, and reports whether it still has a request to send.
func (p *press) checkDeadlines() bool {
	now := p.call.getTime()
	switch {
	case p.mustWaitForRetry():
		p.endOverloaded()
		return false
	case p.phase == phaseRequesting && now.Sub(p.phaseStart) >= noQuorumTimeout:
		p.end(ReasonNoQuorum)
	case p.phase == phaseRequesting:
		p.timer.ResetAt(p.phaseStart.Add(noQuorumTimeout))
	case p.phase == phaseReleasing && now.Sub(p.phaseStart) >= releaseTimeout:
		p.remove()
		return false
	case p.checkHold():
		p.timer.ResetAt(min(p.leaseEnd, p.maxBurstEnd))
	}
	return p.phase != phaseStopped
}

// checkHold reports whether the handset may talk now, and ends a hold whose time is up.
func (p *press) checkHold() bool {
	switch now := p.call.getTime(); {
	case p.phase != phaseHolding:
	case now >= p.leaseEnd:
		p.end(ReasonLeaseExpired)
	case now >= p.maxBurstEnd && p.isResumed && !p.isEndReported:
		p.stopRemoteUser(ReasonMaxBurst)
	case now >= p.maxBurstEnd:
		p.end(ReasonMaxBurst)
	}
	return p.phase == phaseHolding
}

// end reports the outcome of an open press, which is final, and tells the controller.
func (p *press) end(reason Reason) {
	switch {
	case p.phase == phaseHolding:
		p.endHold(reason)
	case reason == ReasonReleased:
		p.emitEvent(Event{Type: EventRefused, Reason: ReasonCancelled})
	default:
		p.emitEvent(Event{Type: EventRefused, Reason: reason})
	}
	p.phase = phaseStopped
	if !p.isResumed {
		p.startRelease()
	}
}

func (p *press) endHold(reason Reason) {
	c, recordings := p.call, p.call.handset.recordings
	// Only its user's release ends a resumed burst, because the user may have frames that this handset lacks.
	endsBurst := !p.isResumed || reason == ReasonReleased
	isTruncated := endsBurst && reason != ReasonReleased
	holdEnd := min(c.getTime(), p.leaseEnd, p.maxBurstEnd)
	isBurstOpen := isTruncated && p.backlog.mayLackFrames(holdEnd)
	unsentFrames := p.backlog.listFramesFrom(c.sender.batch.FirstSequence)
	frameCount := c.sender.finish(endsBurst && !isBurstOpen && len(unsentFrames) == 0) + len(unsentFrames)
	if !p.isResumed {
		c.sender.requestSeal()
	}
	for _, payload := range unsentFrames {
		recordings.AddFrame(c.group, payload)
	}
	if isTruncated {
		recordings.MarkTruncated(c.group)
	}
	if isBurstOpen {
		c.openBurst = &openBurst{frameCount: frameCount, frameLimit: int(holdEnd.Sub(p.grantedAt) / wire.FrameDuration)}
	} else {
		recordings.EndHold(c.group, endsBurst)
	}
	p.emitEvent(Event{Type: EventFloorEnded, Reason: reason, FrameCount: frameCount, IsBurstOpen: isBurstOpen})
}

func (p *press) startRelease() {
	if p.phase != phaseReleasing {
		p.phase, p.phaseStart = phaseReleasing, p.call.getTime()
		p.exchange.Start(0)
	}
}

// handleRouteChange makes a request known to a new controller without waiting for the next poll.
func (p *press) handleRouteChange() {
	if p.epoch != nil && p.exchange.AttemptCount() == 0 && p.call.subscription.Route().GetEpoch().Compare(p.epoch) > 0 {
		p.exchange.Start(0)
	}
}

func (p *press) handleStatus(status *wire.FloorStatus) {
	if status.Reason == wire.Reason_REASON_OVERLOADED {
		p.handleOverloaded(status)
		return
	}
	if status.Phase == wire.FloorPhase_FLOOR_PHASE_UNKNOWN && p.exchange.AttemptCount() == 0 {
		p.exchange.Start(0)
	}
	if status.Epoch.Compare(p.epoch) < 0 && !mutation.IsRemoved(mutation.EpochFence) {
		return
	}
	if status.Token != 0 && status.Token <= p.declinedToken {
		return
	}
	if p.isOutdatedRefusal(status) {
		return
	}
	if p.isUndoneByRestore(status) {
		p.end(ReasonRestored)
	}
	p.epoch = status.Epoch
	p.checkHold()
	switch status.Phase {
	case wire.FloorPhase_FLOOR_PHASE_QUEUED:
		p.openEpoch = status.Epoch
		p.handleQueued(int(status.Position), Priority(status.Entry.Priority))
	case wire.FloorPhase_FLOOR_PHASE_GRANTED:
		p.openEpoch = status.Epoch
		p.handleGrant(status)
	case wire.FloorPhase_FLOOR_PHASE_REVOKED, wire.FloorPhase_FLOOR_PHASE_ENDED:
		switch isRevoked := status.Phase == wire.FloorPhase_FLOOR_PHASE_REVOKED; {
		case p.phase < phaseHolding && status.Reason == wire.Reason_REASON_PREEMPTED && !p.isResumed:
			p.declineGrant(status.Token)
		case p.phase < phaseHolding && status.Reason == wire.Reason_REASON_PREEMPTED && isRevoked:
			// The user may have this grant from another gateway, so only it can decline; see Handset.DeclineGrant.
			p.emitEvent(Event{Type: EventRefused, Reason: ReasonPreempted, Token: status.Token})
			p.phase = phaseStopped
		case p.isResumed && p.phase == phaseHolding && isRevoked:
			p.stopRemoteUser(convertReason(status.Reason))
		case p.isOpen():
			p.end(convertReason(status.Reason))
		}
		if status.Phase == wire.FloorPhase_FLOOR_PHASE_ENDED {
			p.remove()
		}
	}
}

// stopRemoteUser reports the end of a resumed hold. Its burst ends with Handset.Release, because the user
// talks until the event reaches it.
func (p *press) stopRemoteUser(reason Reason) {
	if p.isEndReported {
		return
	}
	p.call.handset.recordings.MarkTruncated(p.call.group)
	p.emitEvent(Event{Type: EventFloorEnded, Reason: reason, FrameCount: p.call.sender.finish(false)})
	p.isEndReported, p.maxBurstEnd = true, p.call.getTime().Add(resumedEndTimeout)
	p.timer.ResetIfEarlier(p.maxBurstEnd)
}

// isOutdatedRefusal reports whether status refuses an earlier copy of a request that has been accepted since.
func (p *press) isOutdatedRefusal(status *wire.FloorStatus) bool {
	return status.RefusesUnacknowledgedCopy && (p.phase == phaseQueued || p.phase == phaseHolding)
}

// isUndoneByRestore reports whether the first answer of a new generation lacks the request, which a controller reports
// as an expired lease, or has returned its hold to the queue or to an earlier grant. The servers then no longer forward
// its frames.
func (p *press) isUndoneByRestore(status *wire.FloorStatus) bool {
	if !p.isOpen() || p.openEpoch == nil || status.Epoch.GetGeneration() <= p.openEpoch.GetGeneration() {
		return false
	}
	isOtherGrant := status.Phase == wire.FloorPhase_FLOOR_PHASE_GRANTED && status.Token != p.token
	return status.Reason == wire.Reason_REASON_LEASE_EXPIRED ||
		p.phase == phaseHolding && (status.Phase == wire.FloorPhase_FLOOR_PHASE_QUEUED || isOtherGrant)
}

func (p *press) declineGrant(token uint64) {
	if token > p.declinedToken {
		p.declinedToken = token
		p.exchange.Start(0)
	}
}

func (p *press) handleQueued(position int, priority Priority) {
	if p.phase > phaseQueued {
		return
	}
	// Delayed answers to earlier polls must not postpone the next one, which may fetch the grant.
	if p.exchange.AttemptCount() > 0 {
		p.exchange.Start(time.Duration(min(position, 2)) * pollInterval / 2)
	}
	if position != p.position {
		p.phase, p.position = phaseQueued, position
		p.emitEvent(Event{Type: EventQueued, Position: position, Priority: priority})
	}
}

// handleLateGrant requests a new grant. If that one is late too, the link is too slow for a hold, and the press
// ends so that the next request need not wait for the lease.
func (p *press) handleLateGrant(now, nonce clock.Time, priority Priority) {
	if p.phase == phaseRequesting {
		p.handleQueued(1, priority) // The grant has acknowledged the request.
	}
	switch {
	case p.lateGrantAt == 0:
		p.lateGrantAt = now
		p.exchange.Start(0)
	case nonce >= p.lateGrantAt && slices.Contains(p.nonces, nonce):
		p.end(ReasonLeaseExpired)
	case now >= p.overdueAt || p.exchange.AttemptCount() == 0:
		p.exchange.Start(0) // A poll that is not overdue shows the controller that its answers arrive.
	}
}

func (p *press) handleGrant(status *wire.FloorStatus) {
	now, nonce := p.call.getTime(), clock.Time(status.Nonce)
	leaseEnd := nonce.Add(floor.LeaseDuration)
	if !p.isOpen() || leaseEnd <= p.leaseEnd {
		return
	}
	if p.phase != phaseHolding && leaseEnd.Sub(now) < minInitialLease {
		p.handleLateGrant(now, nonce, Priority(status.Entry.Priority))
		return
	}
	if !slices.Contains(p.nonces, nonce) {
		if p.exchange.AttemptCount() == 0 {
			p.exchange.Start(0)
		}
		return
	}
	p.leaseEnd = leaseEnd
	// After a stall many old grants arrive together, and the latest request stands for the renewal of each.
	p.exchange.Start(max(nonce.Add(renewalInterval), slices.Max(p.nonces).Add(retryInterval)).Sub(now))
	maxBurst := time.Duration(status.MaxBurstMs) * time.Millisecond
	if p.phase == phaseHolding {
		// The limit may have been lowered since the grant. The frames that were captured until now stay in the burst.
		// After stopRemoteUser, maxBurstEnd is instead the deadline of the user's last frames.
		if !p.isEndReported && !mutation.IsRemoved(mutation.MaxBurst) {
			p.maxBurstEnd = min(p.maxBurstEnd, max(p.grantedAt.Add(maxBurst), now))
			p.timer.ResetIfEarlier(p.maxBurstEnd)
		}
		p.emitEvent(Event{Type: EventLeaseRenewed, Lease: leaseEnd.Sub(now)})
		return
	}
	p.phase, p.token, p.entry, p.maxBurstEnd = phaseHolding, status.Token, status.Entry, now.Add(maxBurst)
	p.grantedAt, p.needsLargerBatches = now, status.NeedsLargerBatches
	p.timer.ResetIfEarlier(p.maxBurstEnd)
	p.call.handset.recordings.StartHold(p.call.name, p.token, status.Ticket, p.firstSequence)
	if p.entry.Priority >= floor.EmergencyPriority { // One server's memory has its only other copy.
		p.call.handset.recordings.ObserveTalkGap(p.call.group)
	}
	p.call.uplink.PreferReplica(wire.ParseID(status.Replica))
	p.call.startSender(p)
	p.emitEvent(Event{
		Type: EventGranted, Lease: leaseEnd.Sub(now), MaxBurst: maxBurst, Ticket: status.Ticket, IsOrder: p.entry.IsOrder,
	})
}
