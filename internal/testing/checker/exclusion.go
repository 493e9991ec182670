package checker

// checkHolds checks that the holds of group do not overlap and that their tokens increase (P1).
func (a *analysis) checkHolds(group *groupHistory) {
	if len(group.holds) == 0 {
		return
	}
	lastEnding, highest := group.holds[0], group.holds[0]
	for _, hold := range group.holds[1:] {
		if hold.grantTime+a.clockError < lastEnding.endTime {
			a.addViolation(ruleOverlappingHolds, hold.grantTime, "%v got token %d while handset %s held token %d, from %v to %v",
				hold, hold.token, lastEnding.handset.name,
				lastEnding.token, lastEnding.grantTime, min(lastEnding.endTime, a.endTime))
		}
		if hold.endTime > lastEnding.endTime {
			lastEnding = hold
		}
		if hold.token > highest.token {
			highest = hold
		} else {
			a.addViolation(ruleTokenOrder, hold.grantTime, "%v got token %d, but token %d was granted at %v",
				hold, hold.token, highest.token, highest.grantTime)
		}
	}
}

// checkRunToken checks that run was played between the grant of its token and the next grant (P1).
func (a *analysis) checkRunToken(group *groupHistory, listener *member, run *playRun) {
	hold := group.holdsByToken[run.token]
	if hold == nil || run.start+a.clockError < hold.grantTime {
		a.addViolation(ruleUngrantedToken, run.start, "handset %s played token %d of group %s, which had not been granted",
			listener.handset.name, run.token, group.name)
	} else if next := hold.successor; next != nil && run.end >= next.grantTime+a.clockError {
		a.addViolation(ruleSupersededFrame, run.end, "handset %s played frame %d of token %d in group %s, %v after the hold of token %d started",
			listener.handset.name, run.lastSequence, run.token, group.name, run.end-next.grantTime, next.token)
	}
}
