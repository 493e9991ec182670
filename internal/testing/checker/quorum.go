package checker

// checkAnswer checks that a press is answered in time, and not accepted without a majority (P5).
func (a *analysis) checkAnswer(request *request) {
	wait := interval{request.pressTime, min(request.getAnswerTime(), request.cancelTime, a.endTime)}
	deadline := wait.start + answerTimeout
	if wait.end > deadline && !request.handset.isOfflineDuring(interval{wait.start, deadline}) {
		a.addViolation(ruleLateAnswer, deadline,
			"%v had no answer for %v; the limit is %v", request, wait.end-wait.start, answerTimeout)
	}
	acceptTime := min(request.queueTime, request.grantTime)
	for _, loss := range request.group.quorumLosses {
		if loss.isCertain && request.pressTime > loss.start+a.clockError && acceptTime+a.clockError < loss.end {
			a.addViolation(ruleAcceptedWithoutQuorum, acceptTime, "%v was pressed and accepted while the group had had no majority since %v",
				request, loss.start)
		}
	}
}
