package checker

import (
	"slices"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
)

// checkOutcome checks that a request has at most one outcome, that an acknowledged request has one,
// and that a refusal has a permitted reason (P2).
func (a *analysis) checkOutcome(request *request) {
	switch {
	case request.outcomeCount > 1:
		a.addViolation(ruleMultipleOutcomes, request.getOutcomeTime(),
			"%v was granted or refused %d times", request, request.outcomeCount)
	case request.outcomeCount == 0 && request.queueTime != never && a.canReceiveOutcome(request):
		a.addViolation(ruleLostRequest, request.queueTime, "%v was acknowledged, but neither granted nor refused by the end of the history at %v",
			request, a.endTime)
	case request.refusalTime != never:
		a.checkRefusal(request)
	}
}

// canReceiveOutcome reports whether the requester kept its state and is online at the end.
func (a *analysis) canReceiveOutcome(request *request) bool {
	return !slices.ContainsFunc(request.handset.resets, interval{request.pressTime, never}.overlaps) &&
		!request.handset.isOfflineDuring(interval{a.endTime + 1, never})
}

// checkQueueProgress checks that the floor does not stay idle while an acknowledged request waits (P2).
func (a *analysis) checkQueueProgress(waiting *request) {
	wait := interval{waiting.queueTime, min(waiting.getOutcomeTime(), waiting.cancelTime)}
	if waiting.queueTime == never || wait.end == never || wait.end-wait.start <= silentHolderTimeout {
		return
	}
	idleSince := wait.start
	for _, hold := range waiting.group.holds {
		if hold.grantTime >= wait.end {
			break
		}
		a.checkIdlePeriod(waiting, interval{idleSince, hold.grantTime})
		idleSince = max(idleSince, hold.endTime)
	}
	a.checkIdlePeriod(waiting, interval{idleSince, wait.end})
}

// checkIdlePeriod allows one lease for the previous holder, one for each new controller, and one
// for each request that was granted while its handset was unreachable.
func (a *analysis) checkIdlePeriod(waiting *request, idle interval) {
	if idle.end-idle.start <= silentHolderTimeout || a.overload.overlaps(idle) {
		return
	}
	removals := a.listRevocations(waiting.handset) // No server answers a revoked handset.
	if a.mayBeDisconnected(waiting, idle) || slices.ContainsFunc(removals, idle.overlaps) {
		return
	}
	recent, isWipe := idle.extend(recoveryAllowance, 0), func(fault *fault) bool { return fault.Action == "wipe" }
	// The replacement of a wiped replica is a handoff, and so has a new controller of its own.
	controllerCount := a.faults.countRecentChanges(recent, isServerFault) + a.faults.countRecentChanges(recent, isWipe)
	leaseCount := 1 + controllerCount + a.countWaiting(waiting, idle, func(other *request) bool {
		return a.mayBeDisconnected(other, interval{other.pressTime, idle.end}) || a.mayBeRestricted(other)
	})
	if idle.end-idle.start > history.Time(leaseCount)*silentHolderTimeout {
		a.addViolation(ruleIdleFloor, idle.start,
			"%v waited for %v while nobody held the floor", waiting, idle.end-idle.start)
	}
}

// checkQueueOrder checks that no grant overtakes a request that was certainly ahead of it (P2).
func (a *analysis) checkQueueOrder(group *groupHistory) {
	var waiting []*request
	unseen := group.requests
	for index, hold := range group.holds {
		for len(unseen) > 0 && unseen[0].pressTime < hold.grantTime {
			waiting, unseen = append(waiting, unseen[0]), unseen[1:]
		}
		waiting = slices.DeleteFunc(waiting, func(other *request) bool {
			return other.queueTime == never ||
				min(other.getOutcomeTime(), other.cancelTime) <= hold.grantTime+a.clockError
		})
		for _, other := range waiting {
			// The turn of a disconnected requester can pass without a record.
			mayHaveExpired := other.grantTime == never &&
				a.mayBeDisconnected(other, interval{other.pressTime, hold.grantTime})
			mayHaveLostTurn := mayHaveExpired || other.refusalReason == handset.ReasonPreempted ||
				other.refusalReason == handset.ReasonRestored
			isOvertaken := !mayHaveLostTurn && a.isAhead(other, hold, group.getPreviousHold(index))
			if isOvertaken && !a.mayBeRestricted(other, history.ActionRevokeHold) {
				a.addViolation(ruleQueueOrder, hold.grantTime, "%v (priority %d, pressed at %v) was granted before request %s (priority %d, acknowledged at %v)",
					hold, hold.priority, hold.pressTime, other.id, other.priority, other.queueTime)
			}
		}
	}
}

// isAhead reports whether waiting certainly preceded hold in the queue when hold was selected.
// A request commits between its press and its acknowledgement, and the selection follows both the
// press and the end of the previous hold.
func (a *analysis) isAhead(waiting, hold, previous *request) bool {
	latestCommit := waiting.queueTime + a.clockError
	if waiting.priority > hold.priority && previous != nil && latestCommit < min(previous.endTime, hold.grantTime) {
		return true
	}
	return waiting.priority >= hold.priority && latestCommit < hold.pressTime
}
