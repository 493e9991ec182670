package checker

import (
	"slices"

	"ringtalk/internal/handset"
)

// checkAnswer checks that a press is answered in time, and not accepted without a majority (P5).
func (a *analysis) checkAnswer(request *request) {
	wait := interval{request.pressTime, min(request.getAnswerTime(), request.cancelTime, a.endTime)}
	deadline := wait.start + answerTimeout
	if wait.end > deadline && !request.handset.isOfflineDuring(interval{wait.start, deadline}) {
		a.addViolation(ruleLateAnswer, deadline, "%v had no answer for %v; the limit is %v", request, wait.end-wait.start, answerTimeout)
	}
	acceptTime := min(request.queueTime, request.grantTime)
	for _, fault := range a.faults.quorumLosses {
		if request.pressTime > fault.Time+a.clockError && acceptTime+a.clockError < fault.EndTime &&
			slices.Contains(fault.NoQuorumGroups, request.group.name) {
			a.addViolation(ruleAcceptedWithoutQuorum, acceptTime, "%v was pressed and accepted while the %v left the group without a majority",
				request, fault)
		}
	}
}

// checkResumption checks that group does not still answer no_quorum after all faults ended (P5).
func (a *analysis) checkResumption(group *groupHistory) {
	if len(group.requests) == 0 {
		return
	}
	last := group.requests[len(group.requests)-1]
	if last.refusalReason != handset.ReasonNoQuorum {
		return
	}
	wait := interval{last.pressTime, last.refusalTime}
	cause := findLatest(a.faults.quorumLosses, interval{-never, wait.start})
	if cause != nil && findLatest(a.faults.scheduled, wait) == nil && !a.mayBeDisconnected(last.handset, wait) {
		a.addViolation(ruleNoResumption, last.refusalTime, "%v, the last of its group, was refused with no_quorum %v after the end of the %v",
			last, last.refusalTime-cause.EndTime, cause)
	}
}
