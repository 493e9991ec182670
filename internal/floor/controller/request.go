package controller

import (
	"cmp"
	"maps"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/floor"
	"ringtalk/internal/network/transport"
)

const (
	// maxContactCount bounds the requests in progress per group. Handsets retransmit the excess.
	maxContactCount = 4096
	// maxQueuedEmergencies is the queue limit of emergency requests, in every group.
	maxQueuedEmergencies = 256
)

// contact is the leader's means to reach one handset instance with an open request.
type contact struct {
	latest     transmission
	receivedAt clock.Time
	// overduePollCount counts the consecutive transmissions that say that no answer has arrived.
	overduePollCount int
	// proposed is the latest request with a proposal in progress, or nil.
	proposed *wire.FloorEntry
	// pendingEnqueueCount counts the requests that are about to enter the queue, where each replaces the one before.
	pendingEnqueueCount int
}

// isProposing suppresses duplicate log entries for retransmissions. A later request does not wait for the commit.
func (c *contact) isProposing(request *wire.FloorEntry) bool {
	return c.proposed != nil && request.Request <= c.proposed.Request
}

func (c *contact) completeProposal(request *wire.FloorEntry) {
	if c.proposed == request {
		c.proposed = nil
	}
}

// permission is what a group's definition allows one member.
type permission struct {
	maxPriority uint32
	maxBurst    time.Duration
	queueLimit  int
}

// checkPermission returns a reason if the handset of entry may not talk in the group.
func (f *rangeFloors) checkPermission(groupID wire.ID, entry *wire.FloorEntry) (permission, wire.Reason) {
	group := f.service.directory.GetGroup(groupID)
	if group == nil || !f.replica.MayGrant() {
		return permission{}, wire.Reason_REASON_NO_SUCH_GROUP
	}
	member, isMember := group.GetMember(wire.HandsetID(entry.Handset))
	switch {
	case !isMember:
		return permission{}, wire.Reason_REASON_NOT_MEMBER
	case member.ReceiveOnly, groupID.IsFallbackGroup() && f.service.talkPolicy.IsReceiveOnly(entry.Handset):
		return permission{}, wire.Reason_REASON_RECEIVE_ONLY
	}
	return permission{uint32(member.MaxPriority), group.MaxBurst, group.QueueLimit}, wire.Reason_REASON_UNSPECIFIED
}

// handleRequest answers a request as the leader.
func (f *rangeFloors) handleRequest(group wire.ID, request transmission) {
	if request.VoiceMessage != nil {
		f.handleVoiceMessage(group, request)
		return
	}
	if request.Seal != nil {
		f.handleSeal(group, request.FloorRequest)
		return
	}
	status := floor.GetStatus(f.table.GetFloor(group), request.Entry)
	if group.IsFallbackGroup() && f.awaitsTalkPolicy(group, request) && status.Phase == wire.FloorPhase_FLOOR_PHASE_UNKNOWN {
		return
	}
	allowed, refusal := f.checkPermission(group, request.Entry)
	isUnknown := status.Phase == wire.FloorPhase_FLOOR_PHASE_UNKNOWN
	if isUnknown {
		refusal = cmp.Or(refusal, f.service.findRefusal(group, request.Entry), f.service.checkQueuedSpeech(group, request.QueuedSpeech))
	}
	if isUnknown && !request.Release && f.service.directory.IsClosedCall(group) {
		refusal = cmp.Or(refusal, wire.Reason_REASON_NO_SUCH_GROUP)
	}
	switch {
	case status.Phase == wire.FloorPhase_FLOOR_PHASE_ENDED:
		f.sendStatus(request, status)
	case isUnknown && refusal != wire.Reason_REASON_UNSPECIFIED:
		f.refuseRequest(group, request, refusal)
	case isUnknown && request.Acknowledged:
		// The request ended so long ago that its outcome is no longer kept.
		f.refuseRequest(group, request, wire.Reason_REASON_LEASE_EXPIRED)
	default:
		f.getArbiter(group).handleOpenRequest(request, status, allowed, refusal)
	}
}

func (f *rangeFloors) sendStatus(request transmission, status floor.Status) {
	entry := request.Entry
	if status.Phase == wire.FloorPhase_FLOOR_PHASE_QUEUED {
		entry = floor.GetEntry(f.table.GetFloor(wire.ParseID(request.Group)), entry)
	}
	f.service.sendStatus(request, &wire.FloorStatus{
		Group: request.Group, Entry: entry, Epoch: f.epoch,
		Phase: status.Phase, Position: uint32(status.Position), Reason: status.Reason, Token: status.Token,
	})
}

// refuseRequest refuses a request that is not in the log. A deposed leader must not: its
// successor may have queued the request.
func (f *rangeFloors) refuseRequest(group wire.ID, request transmission, reason wire.Reason) {
	f.confirmEpoch(func() {
		if floor.GetStatus(f.table.GetFloor(group), request.Entry).Phase == wire.FloorPhase_FLOOR_PHASE_UNKNOWN {
			f.service.storeRefusal(group, request.Entry, reason)
			f.service.sendStatus(request, &wire.FloorStatus{
				Group: request.Group, Entry: request.Entry, Epoch: f.epoch,
				Phase:  wire.FloorPhase_FLOOR_PHASE_ENDED,
				Reason: reason, RefusesUnacknowledgedCopy: !request.Acknowledged,
			})
		}
	})
}

func (a *arbiter) handleOpenRequest(
	request transmission, status floor.Status, allowed permission, refusal wire.Reason,
) {
	sender := a.recordContact(request)
	a.lastRequestAt = a.getTime()
	isHolder := status.Phase == wire.FloorPhase_FLOOR_PHASE_GRANTED ||
		status.Phase == wire.FloorPhase_FLOOR_PHASE_REVOKED
	switch {
	case sender == nil:
		a.floors.service.endpoint.CountDrop(transport.DropOverloaded)
	case sender.isProposing(request.Entry):
	case request.Release:
		a.handleRelease(sender, request, isHolder)
	case isHolder && request.DeclinedToken == a.heldToken:
		a.proposeRequeue(sender, request)
	case status.Phase == wire.FloorPhase_FLOOR_PHASE_GRANTED && a.isGrantUndeliverable(request):
		a.markHoldEnding()
		a.proposeRequeue(sender, request)
	case status.Phase == wire.FloorPhase_FLOOR_PHASE_UNKNOWN:
		a.proposeEnqueue(sender, request, allowed)
	case status.Phase == wire.FloorPhase_FLOOR_PHASE_GRANTED:
		a.renewLease(request)
	case status.Phase == wire.FloorPhase_FLOOR_PHASE_QUEUED && refusal != wire.Reason_REASON_UNSPECIFIED:
		a.proposeEnd(sender, request, refusal)
	default:
		a.floors.sendStatus(request, status)
	}
}

func (a *arbiter) handleRelease(sender *contact, request transmission, isHolder bool) {
	if isHolder {
		a.isGrantDue = a.markHoldEnding() && !request.Holding
		silence := time.Duration(request.SilenceMs) * time.Millisecond
		a.endingAt = min(a.endingAt, a.getTime().Add(clock.MaxDrift(silence)-silence))
		a.timer.ResetAfter(0)
	}
	reason := wire.Reason_REASON_CANCELLED
	if request.Holding {
		reason = wire.Reason_REASON_RELEASED
	}
	a.proposeEnd(sender, request, reason)
}

// recordContact returns the contact of the request's sender, or nil if the table is full.
func (a *arbiter) recordContact(request transmission) *contact {
	key := getRequester(request.Entry)
	sender := a.contacts[key]
	if sender == nil {
		if len(a.contacts) >= maxContactCount {
			return nil
		}
		if a.contacts == nil {
			a.contacts = map[requester]*contact{}
		}
		sender = &contact{latest: request}
		a.contacts[key] = sender
	}
	if request.Entry.Request >= sender.latest.Entry.Request {
		if !request.Overdue || !request.Acknowledged {
			sender.overduePollCount = 0
		} else if request.Nonce > sender.latest.Nonce {
			sender.overduePollCount++
		}
		sender.latest, sender.receivedAt = request, a.getTime()
	}
	return sender
}

// removeEndedContacts forgets the handsets that have no open request.
func (a *arbiter) removeEndedContacts() {
	maps.DeleteFunc(a.contacts, func(_ requester, candidate *contact) bool {
		phase := floor.GetStatus(a.getState(), candidate.latest.Entry).Phase
		return candidate.proposed == nil &&
			(phase == wire.FloorPhase_FLOOR_PHASE_ENDED || phase == wire.FloorPhase_FLOOR_PHASE_UNKNOWN)
	})
	if len(a.contacts) == 0 && a.group.IsCall() {
		a.contacts = nil // An empty map keeps its slots, and most calls stay idle until they expire.
	}
}

func (a *arbiter) proposeEnd(sender *contact, request transmission, reason wire.Reason) {
	a.proposeAndAnswer(sender, request, &wire.FloorCommand{
		Operation: wire.FloorCommand_OPERATION_END, Entry: request.Entry, Reason: reason,
	})
}

func (a *arbiter) proposeRequeue(sender *contact, request transmission) {
	a.proposeAndAnswer(sender, request, &wire.FloorCommand{
		Operation: wire.FloorCommand_OPERATION_REQUEUE, Token: a.heldToken,
	})
}

func (a *arbiter) proposeAndAnswer(sender *contact, request transmission, command *wire.FloorCommand) {
	sender.proposed, command.Group = request.Entry, request.Group
	a.floors.propose(command, func(isCommitted bool) {
		sender.completeProposal(request.Entry)
		a.timer.ResetAfter(0)
		if isCommitted {
			a.sendStatusUnlessGranted(request)
		}
	})
}

// sendStatusUnlessGranted leaves grants to sendGrant, which applies the rules of the lease.
func (a *arbiter) sendStatusUnlessGranted(request transmission) {
	if status := floor.GetStatus(a.getState(), request.Entry); status.Phase != wire.FloorPhase_FLOOR_PHASE_GRANTED {
		a.floors.sendStatus(request, status)
	}
}

func (a *arbiter) proposeEnqueue(sender *contact, request transmission, allowed permission) {
	state := a.getState()
	requestedPriority := request.Entry.Priority
	request.Entry.Priority = min(max(request.Entry.Priority, 1), allowed.maxPriority)
	// A member that may not queue ahead of others may not outrank their selection either.
	request.Entry.IsOrder = request.RequestsOrder && request.Entry.Priority == floor.OrderPriority
	// Counting the proposals in progress keeps a flood of presses out of the log.
	waitingCount := floor.CountOtherQueued(state, request.Entry) + a.pendingQueueCount - min(sender.pendingEnqueueCount, 1)
	if a.pendingGrantCount > 0 && !state.GetHeld() {
		waitingCount--
	}
	isFull, emergencyCount, grantCount := waitingCount >= allowed.queueLimit, 0, 0
	if request.Entry.Priority >= floor.EmergencyPriority {
		// Only other emergencies can fill the queue for an emergency, whose alarm handleRequest has raised.
		isFull, emergencyCount = floor.CountQueuedEmergencies(state)+a.pendingEmergencyCount >= maxQueuedEmergencies, 1
		allowed.queueLimit, request.Entry.HasAlarm = directory.MaxQueueLimit+maxQueuedEmergencies, true
	}
	if isFull {
		delete(a.contacts, getRequester(request.Entry))
		a.floors.refuseRequest(a.group, request, wire.Reason_REASON_QUEUE_FULL)
		return
	}
	command := &wire.FloorCommand{
		Operation: wire.FloorCommand_OPERATION_ENQUEUE, Group: request.Group, Entry: request.Entry,
		QueueLimit: uint32(allowed.queueLimit), Token: state.GetToken(),
	}
	if !state.GetHeld() && a.getTime() >= a.getEarliestHold().Add(-grantLeadTime) {
		command.Operation, grantCount = wire.FloorCommand_OPERATION_ENQUEUE_AND_GRANT, 1
	}
	if !a.tryAdmitPress(request, requestedPriority, grantCount > 0) {
		return
	}
	sender.proposed = request.Entry
	if sender.pendingEnqueueCount++; sender.pendingEnqueueCount == 1 {
		a.pendingQueueCount++
	}
	a.pendingGrantCount += grantCount
	a.pendingEmergencyCount += emergencyCount
	a.floors.propose(command, func(isCommitted bool) {
		sender.completeProposal(request.Entry)
		if sender.pendingEnqueueCount--; sender.pendingEnqueueCount == 0 {
			a.pendingQueueCount--
		}
		a.pendingGrantCount -= grantCount
		a.pendingEmergencyCount -= emergencyCount
		a.timer.ResetAfter(0)
		if !isCommitted {
			return
		}
		a.sendStatusUnlessGranted(request)
		if command.Operation == wire.FloorCommand_OPERATION_ENQUEUE_AND_GRANT {
			a.deliverGrant(request)
		}
	})
}
