package checker

import (
	"slices"

	"ringtalk/internal/testing/history"
)

// listRestrictions returns the periods of the restrictions of handset in group that have one of actions.
func (a *analysis) listRestrictions(handset *handsetHistory, group *groupHistory, actions ...string) []interval {
	var periods []interval
	for index := range a.restrictions {
		record := &a.restrictions[index]
		coversHandset := record.Handset == "" || record.Handset == handset.name
		coversGroup := record.Group == "" || record.Group == group.name
		if coversHandset && coversGroup && slices.Contains(actions, record.Action) {
			periods = append(periods, newInterval(record))
		}
	}
	return periods
}

// listRevocations returns the periods in which handset may have been removed from all groups.
func (a *analysis) listRevocations(handset *handsetHistory) []interval {
	return a.listRestrictions(handset, &groupHistory{}, history.ActionRemove)
}

// mayBeRestricted reports whether the requester may have lacked the permission to talk during the
// lifetime of request, or was subject to one of otherActions.
func (a *analysis) mayBeRestricted(request *request, otherActions ...string) bool {
	period := request.getLifetime()
	if request.getOutcomeTime() == never { // A revoked handset never learns the outcome.
		period.end = never
	}
	actions := append([]string{history.ActionMute, history.ActionRemove, history.ActionExclude}, otherActions...)
	return slices.ContainsFunc(a.listRestrictions(request.handset, request.group, actions...), period.overlaps)
}

// mayBeRestored reports whether a restore of its group overlaps the lifetime of request.
func (a *analysis) mayBeRestored(request *request) bool {
	restores := a.listRestrictions(request.handset, request.group, history.ActionRestore)
	return slices.ContainsFunc(restores, request.getLifetime().overlaps)
}

// checkExclusions checks that a removed member neither listens nor talks.
func (a *analysis) checkExclusions(group *groupHistory, removed *member) {
	for _, exclusion := range a.listRestrictions(removed.handset, group, history.ActionExclude) {
		forbidden := interval{exclusion.start + maxRemovalDelay + a.clockError, exclusion.end - a.clockError}
		if forbidden.start > forbidden.end {
			continue
		}
		isForbidden := func(run playRun) bool { return run.overlaps(forbidden) }
		if index := slices.IndexFunc(removed.runs, isForbidden); index >= 0 {
			run := &removed.runs[index]
			a.addViolation(ruleRemovedListener, run.end, "handset %s played token %d of group %s, although its removal was confirmed at %v",
				removed.handset.name, run.token, group.name, exclusion.start)
		}
		for _, hold := range group.holds {
			if hold.handset == removed.handset && forbidden.overlaps(interval{hold.grantTime, hold.endTime}) {
				a.addViolation(ruleRemovedTalker, hold.grantTime, "%v held token %d, although its removal was confirmed at %v",
					hold, hold.token, exclusion.start)
			}
		}
	}
}
