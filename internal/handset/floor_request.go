package handset

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

const (
	// A user waits for a request or a release, so it is sent eagerCopyCount times before the first
	// answer can be overdue: twice to the best parent, and then to the others, eagerInterval apart.
	// On a fast network the answer comes first.
	eagerCopyCount     = 4
	firstEagerInterval = 5 * time.Millisecond
	eagerInterval      = 15 * time.Millisecond
	// parentProbeDelay is how long a request is overdue before the silent parents are probed. If all
	// have failed during a silence, nothing else starts the search for another server.
	parentProbeDelay = 150 * time.Millisecond
	// commitAllowance is added to a round trip for forwarding and replication.
	commitAllowance = 50 * time.Millisecond
	// An overdue emergency is sent every retryInterval. The interval of another press also grows to
	// a backoffDivisor-th of the time for which it is overdue, and that of any other request by
	// retryIntervalStep each time.
	retryInterval     = 80 * time.Millisecond
	retryIntervalStep = 20 * time.Millisecond
	backoffDivisor    = 8
	// urgentLease is the remainder of a lease below which its renewal is sent every retryInterval too, unless the copies
	// would lengthen the queue of a full link. On a link that drops datagrams, it goes to every parent.
	urgentLease = 1500 * time.Millisecond
	// On such a link, it is sent every finalRenewalInterval for the last finalLease.
	finalLease           = time.Second
	finalRenewalInterval = 25 * time.Millisecond
	// While the link of a parent is full, only renewals and emergencies are repeated sooner than fullLinkInterval.
	fullLinkInterval = 500 * time.Millisecond
	// maxRetryInterval keeps an open request from expiring. A release backs off further.
	maxRetryInterval = time.Second
)

// sendRequest makes one attempt of the press's exchange.
func (p *press) sendRequest() {
	if !p.checkDeadlines() || p.postponeForSilentUser() {
		return
	}
	now := p.call.getTime()
	isRenewal := p.exchange.AttemptCount() == 0 && p.phase == phaseHolding
	if p.exchange.AttemptCount() == 0 {
		_, longestRoundTrip := p.call.uplink.GetRoundTripRange()
		if p.call.handset.feed.Feed != nil { // The round trip to its only parent includes no link between sites.
			longestRoundTrip += subscription.ProxyAllowance
		}
		p.overdueAt = now.Add(longestRoundTrip + commitAllowance)
	}
	if isRenewal {
		p.overdueAt = p.overdueAt.Add(machine.MaxDeferral)
	}
	if p.phase == phaseQueued {
		p.updateFrameLifetime()
	}
	p.exchange.CountAttempt()
	p.call.handset.endpoint.ExpediteHandshakes()
	isExpired := func(nonce clock.Time) bool { return now.Sub(nonce) > floor.LeaseDuration }
	p.nonces = append(slices.DeleteFunc(p.nonces, isExpired), now)
	request := &wire.FloorRequest{
		Group: p.call.group.Bytes(), Entry: p.entry, Nonce: int64(now), Overdue: now >= p.overdueAt,
		Release: p.phase == phaseReleasing, Acknowledged: p.position != 0 || p.token != 0,
		DeclinedToken: p.declinedToken, RequestsOrder: p.requestsOrder,
		IsReceiveOnly: p.call.handset.statesReceiveOnly(p.call.group),
	}
	// Another gateway may have held a resumed press.
	request.Holding = p.token != 0 || request.Release && (p.isResumed || p.wasForgotten)
	if !request.Holding && !request.Release {
		request.QueuedSpeech = p.queuedSpeech.encodeMessage(now)
		request.UsableReplicas, request.StallingReplicas = p.call.uplink.ListUsableReplicas()
	}
	var forwarder *transport.Session
	if sender := p.call.sender; request.Release && !p.isResumed && sender != nil && sender.batch.Token == p.token {
		forwarder = sender.completeRelease(now, request)
	}
	request.IsRedundant = p.getParentIndex() > 0 && !request.Overdue
	options := transport.SendOptions{IsDeferrable: isRenewal, IsProtected: request.Acknowledged || p.isEmergency()}
	switch {
	case forwarder != nil && !request.Overdue:
		forwarder.SendProtoWithOptions(wire.KindFloorRequest, request, options)
	case p.isRenewalUrgent(now) && p.isLinkLossy():
		p.call.uplink.BroadcastRequest(wire.KindFloorRequest, request, options)
	default:
		p.call.uplink.SendRequest(wire.KindFloorRequest, request, p.getParentIndex(), request.Overdue, options)
	}
	p.exchange.ScheduleNext(p.computeRetransmissionTime(now))
	if now.Sub(p.overdueAt) >= parentProbeDelay {
		p.call.subscription.ProbeParents()
	}
}

func (p *press) isRenewalUrgent(now clock.Time) bool {
	return p.phase == phaseHolding && p.leaseEnd.Sub(now) < urgentLease && !p.call.uplink.HasFullLink()
}

func (p *press) isLinkLossy() bool {
	return p.call.handset.link.GetLossRunLength() > 0 && !p.call.handset.link.IsQueueing()
}

func (p *press) isEager() bool { return p.phase == phaseRequesting || p.phase == phaseReleasing }

// getParentIndex returns which parent, from the best one on, gets the latest transmission.
func (p *press) getParentIndex() int {
	if p.isEager() {
		return max(p.exchange.AttemptCount()-2, 0)
	}
	return p.exchange.AttemptCount() - 1
}

func (p *press) computeRetransmissionTime(now clock.Time) clock.Time {
	attemptCount := p.exchange.AttemptCount()
	switch roundTrip, _ := p.call.uplink.GetRoundTripRange(); {
	case p.call.uplink.HasFullLink() && p.phase != phaseHolding && !p.isEmergency():
		if p.phase == phaseReleasing {
			return now.Add(p.call.handset.env.AddJitter(max(fullLinkInterval, now.Sub(p.overdueAt))))
		}
		return now.Add(p.call.handset.env.AddJitter(fullLinkInterval))
	case p.isEager() && attemptCount == 1 && roundTrip > eagerInterval:
		return now.Add(firstEagerInterval)
	case p.isEager() && attemptCount < eagerCopyCount:
		return now.Add(eagerInterval)
	case now < p.overdueAt:
		return p.overdueAt
	}
	interval := min(retryInterval+retryIntervalStep*time.Duration(attemptCount-1), maxRetryInterval)
	backoff := now.Sub(p.overdueAt) / backoffDivisor
	switch {
	case p.isRenewalUrgent(now) && p.leaseEnd.Sub(now) < finalLease && p.isLinkLossy() && !p.call.handset.link.IsMostlyLate():
		interval = finalRenewalInterval
	case p.phase == phaseRequesting && p.isEmergency(), p.isRenewalUrgent(now):
		interval = retryInterval
	case p.phase == phaseRequesting:
		interval = max(retryInterval, backoff)
	case p.phase == phaseReleasing:
		interval = max(interval, backoff)
	case p.phase == phaseQueued:
		interval = max(interval, pollInterval/4)
	}
	return now.Add(p.call.handset.env.AddJitter(interval))
}
