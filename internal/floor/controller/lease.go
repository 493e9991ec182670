package controller

import (
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
)

const (
	// A user waits for a grant or a revocation, so the leader repeats them without a timeout, at
	// intervals that grow by noticeInterval. After the last copy, the handset's next poll or renewal
	// fetches them.
	noticeInterval = 5 * time.Millisecond
	noticeCount    = 5
	// revocationGrace is how long the frames of a revoked holder are still forwarded. It covers a
	// lost notice and the holder's next renewal.
	revocationGrace = time.Second
	// The first overdue poll goes to every parent, and gets an offer. From maxOverduePollCount on, no path seems to work.
	maxOverduePollCount = 2
	// overdueRenewalAge exceeds the interval of a holder's renewals.
	overdueRenewalAge = floor.LeaseDuration / 3
)

// notice is the grant or revocation that the leader is pushing to the holder.
type notice struct {
	token uint64
	phase wire.FloorPhase
	// request is, for a grant, a transmission that arrived before a majority confirmed the epoch.
	request        transmission
	remainingCount int
	nextSend       clock.Time
}

// getHeadTransmission returns the latest transmission of the head of the queue, if there is one.
func (a *arbiter) getHeadTransmission() transmission {
	if queue := a.getState().GetQueue(); len(queue) > 0 {
		if head := a.contacts[getRequester(queue[0])]; head != nil {
			return head.latest
		}
	}
	return transmission{}
}

// getLatestLeaseStart includes the start of the epoch, until which the previous leader may have renewed the lease.
func (a *arbiter) getLatestLeaseStart() clock.Time {
	return max(a.renewedAt, a.grantedAt, a.floors.leaderSince)
}

func (a *arbiter) isBlockedBySilentHolder() bool {
	return a.heldToken != 0 && len(a.getState().Queue) > 0 && a.getTime().Sub(a.getLatestLeaseStart()) > overdueRenewalAge
}

// isRenewable reports whether request belongs to a hold that is neither revoked nor ending. A hold
// of an earlier generation may continue but not start.
func (a *arbiter) isRenewable(request transmission) bool {
	return request.FloorRequest != nil && a.endingToken != a.heldToken &&
		(request.Holding || !floor.PrecedesGeneration(a.heldToken, a.floors.epoch.GetGeneration())) &&
		floor.GetStatus(a.getState(), request.Entry).Phase == wire.FloorPhase_FLOOR_PHASE_GRANTED
}

// checkHolderPermission is checkPermission for the grantee, whose hold also ends if another group has taken the name.
func (a *arbiter) checkHolderPermission(state *wire.FloorState) (permission, wire.Reason) {
	group := a.floors.service.directory.GetGroup(a.group)
	if group != nil && state.Burst.GetToken() == state.Token && !group.HadVersion(state.Burst.GetGroupVersion()) {
		return permission{}, wire.Reason_REASON_NO_SUCH_GROUP
	}
	return a.floors.checkPermission(a.group, state.Grantee)
}

// isGrantUndeliverable reports whether the holder has had no answer and its grant is of an earlier
// generation. It requires that the wait for this generation's first hold covers every lease of that grant.
func (a *arbiter) isGrantUndeliverable(request transmission) bool {
	generation := a.floors.epoch.Generation
	isCoveredByWait := a.floors.table.Generation() < generation && a.renewedAt == 0
	return !request.Acknowledged && floor.PrecedesGeneration(a.heldToken, generation) && isCoveredByWait
}

// deliverGrant runs when a command that may grant has committed. confirmed arrived before that
// command was proposed, so if it is the new holder's, its nonce needs no further confirmation.
func (a *arbiter) deliverGrant(confirmed transmission) {
	if a.heldToken == 0 || a.notice.token == a.heldToken {
		return
	}
	if a.isRenewable(confirmed) {
		a.startGrantNotice(confirmed)
	} else if holder := a.contacts[getRequester(a.getState().Grantee)]; holder != nil {
		a.renewLease(holder.latest)
	}
}

// renewLease grants a lease from the nonce of request, once a majority has confirmed the epoch.
func (a *arbiter) renewLease(request transmission) {
	if !a.isRenewable(request) || a.isAnsweredByNotice(request) {
		return
	}
	if !request.Holding && a.isOfferClosed(request) {
		// The lease of the last offer is covered by renewedAt. If it comes too late, the next poll is not overdue.
		offer := transmission{proto.CloneOf(request.FloorRequest), request.session}
		offer.Nonce = a.notice.request.Nonce
		a.startGrantNotice(offer)
		return
	}
	a.renewedAt = a.getTime()
	if request.Holding {
		a.notice.remainingCount, a.holdConfirmedAt = 0, a.renewedAt
	}
	confirmLeadership := a.floors.replica.ConfirmLeadership
	if request.Holding && !request.Overdue {
		confirmLeadership = a.floors.replica.ConfirmLeadershipThriftily
	}
	a.floors.confirmEpochWith(confirmLeadership, func() {
		if request.Holding {
			a.floors.service.stats.Renewals++
			a.sendGrant(request)
		} else if a.isRenewable(request) {
			a.startGrantNotice(request)
		}
	})
}

// isOfferClosed reports whether a grantee that does not hold the floor gets no further lease, because it has had
// one lease to take its grant, or receives no answers. spec/grant.pml is the model.
func (a *arbiter) isOfferClosed(request transmission) bool {
	if a.notice.token != a.heldToken {
		return false
	}
	sender := a.contacts[getRequester(request.Entry)]
	return a.getTime().Sub(max(a.grantedAt, a.floors.leaderSince, a.holdConfirmedAt)) > floor.LeaseDuration ||
		sender != nil && sender.overduePollCount >= maxOverduePollCount
}

// isAnsweredByNotice reports whether request is an eager copy of one whose grant is still being pushed.
func (a *arbiter) isAnsweredByNotice(request transmission) bool {
	return !request.Acknowledged && !request.Overdue && a.notice.token == a.heldToken && a.notice.remainingCount > 0
}

func (a *arbiter) startGrantNotice(confirmed transmission) {
	count := noticeCount
	if a.notice.token == a.heldToken && a.notice.remainingCount == 0 {
		count = 1 // The handset is retransmitting.
	}
	a.notice = notice{a.heldToken, wire.FloorPhase_FLOOR_PHASE_GRANTED, confirmed, count, a.getEarliestHold()}
	a.notifyHolder()
}

func (a *arbiter) sendGrant(confirmed transmission) {
	if !a.isRenewable(confirmed) {
		return
	}
	state := a.getState()
	allowed, refusal := a.checkHolderPermission(state)
	if refusal != wire.Reason_REASON_UNSPECIFIED {
		a.timer.ResetAfter(0) // evaluate revokes the hold.
		return
	}
	status := &wire.FloorStatus{
		Group: confirmed.Group, Entry: state.Grantee, Epoch: a.floors.epoch, Phase: wire.FloorPhase_FLOOR_PHASE_GRANTED,
		Token: state.Token, Nonce: confirmed.Nonce, MaxBurstMs: uint32(allowed.maxBurst.Milliseconds()),
	}
	if !confirmed.Holding {
		status.Ticket, status.NeedsLargerBatches = a.getTicket(), a.advice.NeedsLargerBatches
		if !a.advice.Replica.IsZero() {
			status.Replica = a.advice.Replica.Bytes()
		}
	}
	if a.isGrantWithheld = false; a.inquiry.token != state.Token {
		a.inquiry = endInquiry{} // The end of an earlier burst no longer bounds nextHoldAt.
	}
	a.floors.service.sendStatus(confirmed, status)
}

// notifyHolder sends the copy of a grant or revocation that is due.
func (a *arbiter) notifyHolder() {
	if a.heldToken == 0 || a.endingToken == a.heldToken {
		return
	}
	state := a.getState()
	if a.isGrantWithheld && a.pendingEmergencyCount > 0 && state.Grantee.Priority < floor.EmergencyPriority {
		return // The emergency's commit will pre-empt the grant.
	}
	if a.isWithheldGrantOutranked(state) {
		return // evaluate returns the grant to the queue.
	}
	needsNotice := a.notice.token != a.heldToken || a.notice.phase != wire.FloorPhase_FLOOR_PHASE_REVOKED
	if state.Revocation != wire.Reason_REASON_UNSPECIFIED && needsNotice {
		holder := a.contacts[getRequester(state.Grantee)]
		if holder != nil && holder.latest.Entry.Request == state.Grantee.Request {
			a.notice = notice{a.heldToken, wire.FloorPhase_FLOOR_PHASE_REVOKED, holder.latest, noticeCount, 0}
		}
	}
	for a.notice.token == a.heldToken && a.notice.remainingCount > 0 && a.checkOrArmDeadline(a.notice.nextSend) {
		a.notice.remainingCount--
		a.notice.nextSend = a.getTime().Add(noticeInterval * time.Duration(noticeCount-a.notice.remainingCount))
		if a.notice.phase == wire.FloorPhase_FLOOR_PHASE_GRANTED {
			a.sendGrant(a.notice.request)
		} else {
			a.floors.sendStatus(a.notice.request, floor.GetStatus(state, state.Grantee))
		}
	}
}
