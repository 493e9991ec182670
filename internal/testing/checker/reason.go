package checker

import (
	"slices"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
)

// checkHoldEnd checks that the history shows the cause of the end of hold, so that no failure ended
// the call of a connected talker (P3), and that the hold ended at the maximum burst.
func (a *analysis) checkHoldEnd(hold *request) {
	a.checkMaxBurst(hold)
	if hold.endTime != never && !a.isHoldEndPermitted(hold) {
		a.addViolation(ruleCallEnded, hold.endTime, "%v lost token %d with reason %q, which nothing in the history permits",
			hold, hold.token, hold.endReason)
	}
}

// checkMaxBurst counts from the last instant at which a replica can have started, because a new
// controller may not know when the hold began. A disconnected or revoked talker cannot be told to stop.
func (a *analysis) checkMaxBurst(hold *request) {
	group, held := hold.group, interval{hold.grantTime, min(hold.endTime, a.endTime)}
	if held.end-held.start <= group.maxBurst+maxBurstExcess {
		return
	}
	restarts := append(a.listDisconnections(hold), a.listRevocations(hold.handset)...)
	for _, fault := range a.faults.scheduled {
		if isServerFault(fault) && fault.isPlanned() {
			restarts = append(restarts, fault.window)
		} else if isServerFault(fault) {
			restarts = append(restarts, interval{fault.EndTime, fault.EndTime + electionAllowance})
		}
	}
	deadline := findFreePeriod(restarts, max(held.start, group.limitsTime-group.maxBurst),
		group.maxBurst+maxBurstExcess).end
	if held.end > deadline {
		a.addViolation(ruleMaxBurst, deadline, "%v held token %d for %v; the maximum burst is %v",
			hold, hold.token, held.end-held.start, group.maxBurst)
	}
}

func (a *analysis) isHoldEndPermitted(hold *request) bool {
	switch hold.endReason {
	case handset.ReasonReleased:
		return true
	case handset.ReasonPreempted:
		return a.mayBePreempted(hold, hold.endTime)
	case handset.ReasonRevoked:
		return a.mayBeRestricted(hold, history.ActionRevokeHold)
	case handset.ReasonRestored:
		return a.mayBeRestored(hold)
	case handset.ReasonMaxBurst: // The controller counts from its decision, which a disconnection may have withheld.
		return hold.endTime-hold.captureTime >= hold.group.maxBurst-second ||
			(hold.endTime-hold.pressTime >= hold.group.maxBurst && a.mayBeDisconnected(hold, hold.getLifetime()))
	case handset.ReasonOffline:
		return hold.handset.isOfflineDuring(interval{hold.endTime, hold.endTime + millisecond})
	case handset.ReasonLeaseExpired:
		var disconnectedTime history.Time
		for _, period := range a.listDisconnections(hold) {
			disconnectedTime += period.measureOverlap(interval{hold.endTime - silentHolderTimeout, hold.endTime})
		}
		// The hold would not have survived such a pause, whatever preceded it.
		isInLongPause := slices.ContainsFunc(hold.handset.offline, func(pause interval) bool {
			return pause.start <= hold.endTime && hold.endTime <= pause.end && pause.end-pause.start >= silentHolderTimeout
		})
		return disconnectedTime >= minLeaseOutage || isInLongPause || a.mayBeRestricted(hold, history.ActionRevokeHold)
	default:
		return false
	}
}

// mayBePreempted reports whether a request of higher priority was waiting between the press of
// preempted and endTime.
func (a *analysis) mayBePreempted(preempted *request, endTime history.Time) bool {
	mayBeLowered := a.mayBeRestricted(preempted)
	return a.countWaiting(preempted, interval{preempted.pressTime, endTime}, func(other *request) bool {
		return other.priority > preempted.priority || (mayBeLowered && other.isEmergency())
	}) > 0
}

// countWaiting returns the number of other requests that satisfy isSelected and may have been in
// the controller's queue during period.
func (a *analysis) countWaiting(own *request, period interval, isSelected func(*request) bool) int {
	period = period.extend(a.clockError, a.clockError)
	return countElements(own.group.requests, func(other *request) bool {
		return other != own && a.getQueuePeriod(other).overlaps(period) && isSelected(other)
	})
}

// checkRefusal checks that the history shows the cause of a refusal (P2, P5 and P8).
func (a *analysis) checkRefusal(request *request) {
	if a.isRefusalPermitted(request) {
		return
	}
	violated, reason := ruleRefusalReason, request.refusalReason
	isUnanswered := reason == handset.ReasonNoQuorum && request.queueTime == never
	switch {
	case reason == handset.ReasonOverloaded, reason == handset.ReasonQueueFull && request.isEmergency():
		violated = ruleOverloadRefusal
	case isUnanswered && request.group.mayLackQuorum(interval{-never, request.pressTime}):
		violated = ruleNoResumption
	case isUnanswered:
		violated = ruleUnansweredPress
	}
	a.addViolation(violated, request.refusalTime,
		"%v (priority %d, pressed at %v, acknowledged: %t) was refused with reason %q, which nothing in the history permits",
		request, request.priority, request.pressTime, request.queueTime != never, reason)
}

func (a *analysis) isRefusalPermitted(refused *request) bool {
	wait, isAcknowledged := interval{refused.pressTime, refused.refusalTime}, refused.queueTime != never
	switch refused.refusalReason {
	case handset.ReasonQueueFull:
		return !isAcknowledged && refused.group.queueLimit <= a.countWaiting(refused, wait, func(other *request) bool {
			return !refused.isEmergency() || other.isEmergency()
		})
	case handset.ReasonReceiveOnly, handset.ReasonNotMember, handset.ReasonNoSuchGroup:
		// The group or the membership may not be stored yet when a user asks to join.
		mayBeNew := !isAcknowledged && !refused.isByMemberDuring(wait.extend(recoveryAllowance, 0))
		return mayBeNew || a.mayBeRestricted(refused)
	case handset.ReasonRevoked:
		return a.mayBeRestricted(refused, history.ActionRevokeHold)
	case handset.ReasonRestored:
		return a.mayBeRestored(refused)
	case handset.ReasonPreempted:
		return a.mayBePreempted(refused, refused.refusalTime)
	case handset.ReasonOverloaded:
		return !isAcknowledged && (!refused.isEmergency() || a.mayBeRestricted(refused))
	case handset.ReasonNoQuorum: // A revoked handset gets no answer.
		return !isAcknowledged && (a.mayBeDisconnected(refused, wait) || a.mayBeRestricted(refused))
	case handset.ReasonCancelled:
		return refused.cancelTime <= refused.refusalTime || !refused.isByMemberDuring(wait.extend(0, 1))
	case handset.ReasonOffline:
		return refused.handset.isOfflineDuring(wait)
	case handset.ReasonLeaseExpired: // The grant ended before it reached the handset.
		return a.mayBeDisconnected(refused, wait) || a.mayBeRestricted(refused, history.ActionRevokeHold)
	default:
		return false
	}
}

func (r *request) isByMemberDuring(period interval) bool {
	requester := r.group.members[r.handset]
	return requester != nil && slices.ContainsFunc(requester.memberships, period.isWithin)
}
