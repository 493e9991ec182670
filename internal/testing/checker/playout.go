package checker

import (
	"slices"

	"ringtalk/internal/testing/history"
)

// checkListener checks and measures everything that listener played, or should have played, in group.
func (a *analysis) checkListener(group *groupHistory, listener *member) {
	for index := range listener.runs {
		run := &listener.runs[index]
		a.checkRunToken(group, listener, run)
		a.checkRunFrames(group, listener, run)
		if index > 0 {
			a.checkRunOrder(group, listener, &listener.runs[index-1], run)
		}
	}
	a.checkExclusions(group, listener)
	a.checkRecoveries(group, listener)
	listener.removals = a.listRestrictions(listener.handset, group, history.ActionRemove, history.ActionExclude)
	account := lossAccount{analysis: a, listener: listener, lastPlayed: -never}
	for _, hold := range group.holds {
		if hold.handset == listener.handset {
			continue
		}
		runs, capture := listener.findRuns(hold.token), interval{hold.captureTime, hold.endTime}
		a.measureRuns(hold, listener, runs)
		if hold.frameCount == 0 || !slices.ContainsFunc(listener.memberships, capture.overlaps) {
			continue
		}
		gaps := a.findGaps(hold, runs)
		if listener.isExpectedToHear(capture) {
			a.measurePair(hold, listener, runs, gaps)
		}
		if hold.isMissedWith(gaps) && listener.hasJoinedFor(capture) {
			a.checkCatchUp(hold, listener)
		}
		account.checkBurst(hold, runs, gaps)
	}
}

// checkRunFrames checks that the frames of run are timely and are those that the talker sent (P3).
func (a *analysis) checkRunFrames(group *groupHistory, listener *member, run *playRun) {
	report := func(violated rule, problem string) {
		a.addViolation(violated, run.start, "handset %s played frames %d to %d of token %d in group %s %s",
			listener.handset.name, run.firstSequence, run.lastSequence, run.token, group.name, problem)
	}
	hold := group.holdsByToken[run.token]
	if hold == nil {
		return
	}
	if a.isLate(run) {
		report(ruleLateFrame, "up to "+run.maxDelay.String()+" after capture")
	}
	if run.isCorrupt {
		report(ruleAlteredFrame, "with an altered payload")
	}
	if hold.endTime != never && int(run.lastSequence) >= hold.frameCount {
		report(ruleAlteredFrame, "although the talker captured fewer")
	}
}

// checkRunOrder checks that run repeats no frame of the previous run and follows it in order (P3).
func (a *analysis) checkRunOrder(group *groupHistory, listener *member, previous, run *playRun) {
	if previous.token == run.token && (run.firstSequence <= previous.lastSequence || run.start < previous.end) {
		a.addViolation(ruleFrameOrder, run.start, "handset %s played frames %d to %d of token %d in group %s, and frames %d to %d from %v to %v",
			listener.handset.name, run.firstSequence, run.lastSequence, run.token, group.name,
			previous.firstSequence, previous.lastSequence, previous.start, previous.end)
	}
}

func (a *analysis) isLate(run *playRun) bool {
	return run.maxDelay > history.MaxFrameDelay+a.clockError
}
