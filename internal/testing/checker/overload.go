package checker

import (
	"maps"
	"slices"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
)

// listOverloadCauses returns the periods in which the history shows a reason for more load than the servers can carry.
// A failed server that never returns is one without end.
func (c *Checker) listOverloadCauses() []interval {
	causes := slices.Clone(c.declaredOverloads)
	for _, fault := range c.faults {
		switch {
		case fault.Churn:
		case fault.Action == history.ActionDrain:
			causes = append(causes, interval{fault.Time, never})
		default:
			causes = append(causes, newInterval(&fault.Record))
		}
	}
	return causes
}

// checkOverloadRecovery checks that no press is refused as overloaded maxOverloadRecovery after the causes have ended
// (P9). That applies only to the load that the servers carried before the first declared overload.
func (a *analysis) checkOverloadRecovery(c *Checker) {
	if len(c.declaredOverloads) == 0 {
		return
	}
	start, causes := mergeIntervals(c.declaredOverloads)[0].start, c.listOverloadCauses()
	if c.overload.start < start {
		return
	}
	for _, group := range c.groups {
		for _, listener := range group.sortedMembers {
			if group.isIncident && len(listener.memberships) > 0 && listener.memberships[0].start >= start {
				causes = append(causes, interval{listener.memberships[0].start, never})
			}
		}
	}
	causes = mergeIntervals(causes)
	for _, id := range slices.Sorted(maps.Keys(c.requests)) {
		refused := c.requests[id]
		recentPeriod := interval{refused.pressTime - maxOverloadRecovery, refused.refusalTime}
		if refused.refusalReason == handset.ReasonOverloaded && !slices.ContainsFunc(causes, recentPeriod.overlaps) {
			a.addViolation(ruleLastingOverload, refused.refusalTime,
				"%v was refused as overloaded more than %v after the last cause of an overload", refused, maxOverloadRecovery)
		}
	}
}

// checkReconnections measures how long each restarted handset needed until it received all of its groups, and checks
// that it did within maxOverloadRecovery of the last cause of an overload (P9). One that never did counts with the
// time for which it tried.
func (a *analysis) checkReconnections(c *Checker) {
	causes := mergeIntervals(c.listOverloadCauses())
	for _, name := range slices.Sorted(maps.Keys(c.handsets)) {
		restarted := c.handsets[name]
		for _, attempt := range restarted.listReconnections(a.endTime) {
			if len(a.listRevocations(restarted)) > 0 {
				continue
			}
			a.reconnections.addSample(attempt.end-attempt.start, 1)
			deadline := findFreePeriod(causes, attempt.start, maxOverloadRecovery).end
			if attempt.end > deadline && restarted.link == nil {
				a.addViolation(ruleNoReconnection, deadline,
					"handset %s, which started at %v, does not receive all of its groups", name, attempt.start)
			}
		}
	}
}

// listReconnections returns the periods from each restart until the handset was connected or offline again.
func (h *handsetHistory) listReconnections(endTime history.Time) (attempts []interval) {
	for _, restartTime := range h.restartTimes {
		attempt := interval{restartTime, endTime}
		for _, connectTime := range h.connectTimes {
			if connectTime >= restartTime {
				attempt.end = min(attempt.end, connectTime)
			}
		}
		for _, offline := range h.offline {
			if offline.start > restartTime {
				attempt.end = min(attempt.end, offline.start)
			}
		}
		attempts = append(attempts, attempt)
	}
	return attempts
}
