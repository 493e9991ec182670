package checker

import (
	"slices"

	"ringtalk/internal/handset"
)

// checkOutcome checks that a request has at most one outcome, that an acknowledged request has one,
// and that a refusal has a permitted reason (P2).
func (a *analysis) checkOutcome(request *request) {
	switch {
	case request.outcomeCount > 1:
		a.addViolation(ruleMultipleOutcomes, request.getOutcomeTime(), "%v was granted or refused %d times", request, request.outcomeCount)
	case request.outcomeCount == 0 && request.queueTime != never && a.canReceiveOutcome(request):
		a.addViolation(ruleLostRequest, request.queueTime, "%v was acknowledged, but neither granted nor refused by the end of the history at %v",
			request, a.endTime)
	case request.refusalTime != never && !a.isRefusalPermitted(request):
		a.addViolation(ruleRefusalReason, request.refusalTime, "%v (pressed at %v, acknowledged: %t) was refused with reason %q, which nothing in the history permits",
			request, request.pressTime, request.queueTime != never, request.refusalReason)
	}
}

// canReceiveOutcome reports whether the requester kept its state and is online at the end.
func (a *analysis) canReceiveOutcome(request *request) bool {
	return !slices.ContainsFunc(request.handset.resets, interval{request.pressTime, never}.overlaps) &&
		!request.handset.isOfflineDuring(interval{a.endTime + 1, never})
}

func (a *analysis) isRefusalPermitted(request *request) bool {
	wait := interval{request.pressTime, request.refusalTime}
	switch request.refusalReason {
	case handset.ReasonQueueFull, handset.ReasonReceiveOnly, handset.ReasonNotMember, handset.ReasonNoSuchGroup,
		handset.ReasonRevoked, handset.ReasonPreempted:
		return true
	case handset.ReasonNoQuorum, handset.ReasonOverloaded:
		return request.queueTime == never
	case handset.ReasonCancelled:
		requester := request.group.members[request.handset]
		hasLeft := requester != nil && !slices.ContainsFunc(requester.memberships, interval{wait.start, wait.end + 1}.isWithin)
		return request.cancelTime <= request.refusalTime || hasLeft
	case handset.ReasonOffline:
		return request.handset.isOfflineDuring(wait)
	case handset.ReasonLeaseExpired, handset.ReasonMaxBurst: // The grant ended before it reached the handset.
		return a.mayBeDisconnected(request.handset, wait)
	default:
		return false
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
			return other.queueTime == never || min(other.getOutcomeTime(), other.cancelTime) <= hold.grantTime+a.clockError
		})
		for _, other := range waiting {
			// The turn of a disconnected requester can pass without a record.
			mayHaveExpired := other.grantTime == never && a.mayBeDisconnected(other.handset, interval{other.pressTime, hold.grantTime})
			if !mayHaveExpired && other.refusalReason != handset.ReasonPreempted && a.isAhead(other, hold, group.getPreviousHold(index)) {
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
