package controller

import (
	"errors"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/mutation"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/floor/admission"
)

const (
	// grantLeadTime lets a grant commit while the previous burst's last frames expire.
	grantLeadTime = 40 * time.Millisecond
	// proposalRetryDelay applies when Raft drops a proposal, as during a leadership transfer.
	proposalRetryDelay = 30 * time.Millisecond
	importPollInterval = 100 * time.Millisecond
	// maxBurstGrace lets a handset end its burst at the maximum duration by itself.
	maxBurstGrace = floor.LeaseDuration
)

// arbiter adds time to one group's replicated floor. Every replica notes when it applied each
// change, so a new leader need not repeat a wait that has provably passed.
type arbiter struct {
	floors *rangeFloors
	group  wire.ID
	timer  *clock.Timer

	// heldToken is the token of the hold in progress when the state was last observed, or zero.
	heldToken     uint64
	frameLifetime time.Duration
	grantedAt     clock.Time
	// frameExpiryLimit bounds the expiry of the grantee's frames, should it ignore the end of its hold.
	frameExpiryLimit clock.Time
	// stampedExpiry is the latest expiry of a frame that this server has accepted from a talker.
	stampedExpiry clock.Time
	// nextHoldAt is when all frames of earlier holds have expired.
	nextHoldAt clock.Time

	leaderState
}

// leaderState is valid within one epoch.
type leaderState struct {
	contacts  map[requester]*contact
	renewedAt clock.Time
	// holdConfirmedAt is the time of the latest renewal by a handset that had received its grant.
	holdConfirmedAt clock.Time
	// endingToken is a hold whose end has been proposed. It is never renewed again, and has no
	// frame later than endingAt.
	endingToken uint64
	endingAt    clock.Time
	// isGrantWithheld means that the latest grant was committed in this epoch, and has not been sent.
	isGrantWithheld bool
	// isGrantDue lets the next grant follow the cancellation of a holder in the same round trip.
	isGrantDue    bool
	lastRequestAt clock.Time
	// nextProposalAt is clock.Never while a proposal of the arbiter's own is in progress.
	nextProposalAt                           clock.Time
	pendingQueueCount, pendingEmergencyCount int
	// pendingGrantCount counts the proposals among those that also grant the floor, of which one succeeds.
	pendingGrantCount int
	notice            notice
	// imminentToken is one more than the latest token at the last report of an imminent grant.
	imminentToken uint64
	// isImminentReportPending lasts from that report until its observer runs.
	isImminentReportPending bool
	// advice is that of the latest admitted burst.
	advice admission.Advice
	// ticket is that of the burst with ticketToken.
	ticket      []byte
	ticketToken uint64
	// isWaitingForCapacity means that the latest head of the queue was not admitted at its turn.
	isWaitingForCapacity bool
	inquiry              endInquiry
}

func newArbiter(floors *rangeFloors, group wire.ID) *arbiter {
	a := &arbiter{floors: floors, group: group}
	a.timer = floors.service.env.Scheduler.NewTimer(a.evaluate)
	return a
}

func (a *arbiter) getTime() clock.Time { return a.floors.service.env.Scheduler.Now() }

func (a *arbiter) getState() *wire.FloorState { return a.floors.table.GetFloor(a.group) }

func (a *arbiter) resetLeaderState() {
	if head := a.getHeadTransmission(); head.FloorRequest != nil {
		a.floors.sendStatus(head, floor.Status{})
	}
	a.leaderState = leaderState{}
	a.timer.ResetAfter(0)
}

// observeState notes the time of whatever command changed. command is nil after a snapshot.
func (a *arbiter) observeState(command *wire.FloorCommand) {
	now, state := a.getTime(), a.getState()
	if a.heldToken != 0 && (!state.Held || state.Token != a.heldToken) {
		endedAt := now
		if a.endingToken == a.heldToken {
			endedAt = a.endingAt
		}
		a.heldToken = 0
		if !endsUnusedHold(command, state) {
			a.postponeNextHold(endedAt, a.frameLifetime)
		}
	}
	if state.Held && a.heldToken == 0 {
		a.heldToken, a.grantedAt, a.frameExpiryLimit = state.Token, now, clock.Never
		a.frameLifetime = floor.GetFrameLifetime(state.Grantee)
		if a.floors.epoch != nil {
			a.isGrantWithheld = true
			a.floors.service.stats.Grants++
		}
	}
	if !state.Held {
		a.frameExpiryLimit = min(a.frameExpiryLimit, a.nextHoldAt)
	} else if state.Revocation != wire.Reason_REASON_UNSPECIFIED {
		a.frameExpiryLimit = min(a.frameExpiryLimit, now.Add(revocationGrace+a.frameLifetime))
	}
	if a.floors.epoch != nil {
		a.timer.ResetAt(now)
	}
}

// endsUnusedHold reports whether the hold that command ended has no frames, because its request was cancelled
// or pre-empted before the grant arrived. The cancellation of a holder's later request also ends its hold,
// which may have frames.
func endsUnusedHold(command *wire.FloorCommand, state *wire.FloorState) bool {
	isOfGrantee := command.GetEntry().GetRequest() == state.Grantee.GetRequest()
	return command.GetReason() == wire.Reason_REASON_CANCELLED && isOfGrantee ||
		command.GetOperation() == wire.FloorCommand_OPERATION_REQUEUE
}

func (a *arbiter) postponeNextHold(endedAt clock.Time, frameLifetime time.Duration) {
	a.nextHoldAt = max(a.nextHoldAt, addWithDrift(endedAt, frameLifetime))
}

// addWithDrift returns when duration has passed since start on every clock.
func addWithDrift(start clock.Time, duration time.Duration) clock.Time {
	return start.Add(duration + clock.MaxDrift(duration))
}

// getEarliestHold returns the first instant at which a new holder may learn of its grant.
func (a *arbiter) getEarliestHold() clock.Time {
	if a.floors.table.Generation() < a.floors.replica.TokenGeneration() && !mutation.IsRemoved(mutation.RestoreWait) {
		// After a forced recovery, a restore or the replacement of an overlay, a holder may exist that the log does not show.
		return addWithDrift(a.floors.leaderSince, floor.LeaseDuration+floor.MaxFrameLifetime+grantLeadTime)
	}
	return a.nextHoldAt
}

// checkOrArmDeadline reports whether deadline has passed, and otherwise arms the timer for it.
func (a *arbiter) checkOrArmDeadline(deadline clock.Time) bool {
	if a.getTime() >= deadline {
		return true
	}
	if deadline != clock.Never {
		a.timer.ResetIfEarlier(deadline)
	}
	return false
}

// evaluate takes the leader's actions that depend on time.
func (a *arbiter) evaluate() {
	if !a.floors.syncLeadership() {
		return
	}
	a.advanceInquiry()
	a.sendImminentReport()
	a.notifyHolder()
	a.removeEndedContacts()
	if !a.checkOrArmDeadline(a.nextProposalAt) {
		return
	}
	command := a.selectCommand()
	if command == nil {
		return
	}
	command.Group, a.nextProposalAt = a.group.Bytes(), clock.Never
	confirmable := a.getHeadTransmission()
	a.floors.propose(command, func(isCommitted bool) {
		a.nextProposalAt = 0
		if !isCommitted {
			a.nextProposalAt = a.getTime().Add(proposalRetryDelay)
		} else if command.Operation == wire.FloorCommand_OPERATION_GRANT {
			a.deliverGrant(confirmable)
		}
		a.timer.ResetAfter(0)
	})
}

// selectCommand returns the grant, expiry or revocation that is due, or nil.
func (a *arbiter) selectCommand() *wire.FloorCommand {
	state := a.getState()
	if a.importEmergencies(state) {
		return &wire.FloorCommand{Operation: wire.FloorCommand_OPERATION_ACKNOWLEDGE_EMERGENCIES}
	}
	if state.GetHeld() && !a.isGrantDue {
		return a.selectHolderCommand(state)
	}
	a.isGrantDue = false
	if len(state.GetQueue()) > 0 && !a.isWaitingForCapacity {
		a.reportImminentGrant()
	}
	if len(state.GetQueue()) == 0 || !a.checkOrArmDeadline(a.getGrantProposalTime()) {
		return nil
	}
	_, reason := a.floors.checkPermission(a.group, state.Queue[0])
	silentSince := a.floors.leaderSince
	if head := a.contacts[getRequester(state.Queue[0])]; head != nil {
		silentSince = head.receivedAt
		if errors.Is(a.floors.service.authorizeRequester(head.latest.FloorRequest), identity.ErrRevoked) {
			reason = wire.Reason_REASON_LEASE_EXPIRED // No server would deliver the grant.
		}
	}
	if a.lastRequestAt.Sub(silentSince) > floor.LeaseDuration {
		// Others have reached this server for a whole lease in which the head has not.
		reason = wire.Reason_REASON_LEASE_EXPIRED
	}
	if reason != wire.Reason_REASON_UNSPECIFIED {
		return &wire.FloorCommand{Operation: wire.FloorCommand_OPERATION_END, Entry: state.Queue[0], Reason: reason}
	}
	if poll := a.getHeadTransmission().GetEntry(); poll != nil && floor.NeedsLongerFrameLifetime(state, poll) {
		// The link has become slower since the press.
		return &wire.FloorCommand{Operation: wire.FloorCommand_OPERATION_EXTEND_FRAME_LIFETIME, Entry: poll}
	}
	if !a.tryStartQueuedBurst(state.Queue[0]) {
		return nil
	}
	return &wire.FloorCommand{Operation: wire.FloorCommand_OPERATION_GRANT, Token: state.Token}
}

// importEmergencies raises the alarms of the emergencies that a controller without alarms listed in
// state. It reports whether they are stored, so that the list can be cleared.
func (a *arbiter) importEmergencies(state *wire.FloorState) bool {
	if len(state.GetEmergencies()) == 0 {
		return false
	}
	a.timer.ResetIfEarlier(a.getTime().Add(importPollInterval))
	return a.floors.service.alarms.ImportEmergencies(a.group, state.Emergencies)
}

func (a *arbiter) selectHolderCommand(state *wire.FloorState) *wire.FloorCommand {
	leaseDuration := floor.LeaseDuration
	if mutation.IsRemoved(mutation.LeaseWait) {
		leaseDuration /= 3
	}
	if a.checkOrArmDeadline(addWithDrift(a.getLatestLeaseStart(), leaseDuration)) {
		if a.markHoldEnding() {
			a.floors.service.stats.LeaseExpiries++
		}
		return &wire.FloorCommand{
			Operation: wire.FloorCommand_OPERATION_END, Entry: state.Grantee, Reason: wire.Reason_REASON_LEASE_EXPIRED,
		}
	}
	if a.isWithheldGrantOutranked(state) {
		// The grantee cannot have a lease, so the other request does not wait for its answer. spec/turnover.pml is the model.
		a.markHoldEnding()
		return &wire.FloorCommand{Operation: wire.FloorCommand_OPERATION_REQUEUE, Token: state.Token}
	}
	if state.Revocation != wire.Reason_REASON_UNSPECIFIED {
		return nil
	}
	revoke := &wire.FloorCommand{
		Operation: wire.FloorCommand_OPERATION_REVOKE, Token: state.Token, Reason: wire.Reason_REASON_REVOKED,
	}
	permission, reason := a.checkHolderPermission(state)
	if reason != wire.Reason_REASON_UNSPECIFIED {
		return revoke
	}
	// A grant that was withheld, or that committed just before the majority was lost, has started no hold until then.
	latestStart := max(a.grantedAt, a.getEarliestHold(), a.floors.replica.LeaderRegainedAt())
	maxBurstEnd := latestStart.Add(permission.maxBurst + maxBurstGrace)
	if a.checkOrArmDeadline(maxBurstEnd) && !mutation.IsRemoved(mutation.MaxBurst) {
		revoke.Reason = wire.Reason_REASON_MAX_BURST
		return revoke
	}
	return nil
}

// isWithheldGrantOutranked reports whether a request of a higher priority has committed since a grant that is unsent.
func (a *arbiter) isWithheldGrantOutranked(state *wire.FloorState) bool {
	isOutranked := state.Revocation == wire.Reason_REASON_UNSPECIFIED &&
		len(state.Queue) > 0 && state.Queue[0].Priority > state.Grantee.Priority
	return a.isGrantWithheld && (isOutranked || state.Revocation == wire.Reason_REASON_PREEMPTED)
}

// markHoldEnding stops renewals of the current hold, and reports whether they were still allowed.
func (a *arbiter) markHoldEnding() bool {
	if a.endingToken == a.heldToken {
		return false
	}
	a.endingToken, a.endingAt = a.heldToken, a.getTime()
	return true
}
