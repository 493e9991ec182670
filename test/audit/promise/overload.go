package promise

import (
	"slices"

	"ringtalk/test/audit/record"
)

const normalPriority = 1

func (c *checker) isOverloaded(r *request) bool {
	return slices.ContainsFunc(c.faults, func(fault Fault) bool {
		return fault.Severity == Overload && fault.affectsGroup(r.group) && fault.getInfluence().contains(r.endedAt)
	})
}

// checkOverload checks which requests were refused for load.
// The rules of P2, P3 and P6 check that it cost nothing else.
func (c *checker) checkOverload() {
	// Both are keyed by whether a press is preferred.
	pressCounts, refusalCounts := map[bool]int{}, map[bool]int{}
	for _, r := range c.requests {
		isShed, isEmergency := r.reason == "overloaded", r.priority == emergencyPriority
		isLockedOut := isEmergency && r.reason == "queue_full" &&
			c.countConcurrentPresses(r, emergencyPriority) < queueLimit
		if isLockedOut || isShed && (isEmergency || min(r.queuedAt, r.grantedAt) != never) {
			c.addViolation(RuleProtectedRequest, r.participant, r.endedAt,
				"request %d is an emergency or was acknowledged, and ended with the reason %s", r.id, r.reason)
		}
		if !isEmergency && c.isOverloaded(r) {
			isPreferred := r.priority > normalPriority || r.group == record.IncidentGroup
			if pressCounts[isPreferred]++; isShed {
				refusalCounts[isPreferred]++
			}
		}
	}
	if refusalCounts[true]*pressCounts[false] > refusalCounts[false]*pressCounts[true] {
		c.addViolation(RuleRefusalOrder, participant{"all handsets", "all groups"}, c.finishedAt,
			"%d of %d preferred presses were refused as overloaded, and only %d of %d others",
			refusalCounts[true], pressCounts[true], refusalCounts[false], pressCounts[false])
	}
}
