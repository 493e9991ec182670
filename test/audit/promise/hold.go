package promise

import (
	"slices"
	"time"
)

const (
	emergencyPriority = 3
	// callbackTolerance covers the time from a handset's decision to its callback.
	callbackTolerance = 200 * time.Millisecond
	// preemptionTimeout covers lost notices and the holder's next renewal during a failover.
	preemptionTimeout = 2 * time.Second
)

// checkHolds checks the holds of one group, which are ordered by their start.
func (c *checker) checkHolds(holds []*request) {
	var longest *request
	for index, hold := range holds {
		if index > 0 && hold.token <= holds[index-1].token {
			c.addViolation(RuleTokenOrder, hold.participant, hold.grantedAt,
				"token %d follows token %d", hold.token, holds[index-1].token)
		}
		if longest != nil && hold.grantedAt < c.getTalkEnd(longest) {
			c.addViolation(RuleOneHolder, hold.participant, hold.grantedAt,
				"token %d starts while %s holds token %d", hold.token, longest.handset, longest.token)
		}
		if longest == nil || c.getTalkEnd(hold) > c.getTalkEnd(longest) {
			longest = hold
		}
		c.checkGrant(hold)
	}
}

// getTalkEnd returns the end of a hold, or the last frame that the library accepted if that is later.
func (c *checker) getTalkEnd(hold *request) time.Duration {
	if captureTimes := c.bursts[burstKey{hold.group, hold.token}].Times; len(captureTimes) > 0 {
		return max(hold.getHold().end, captureTimes[len(captureTimes)-1])
	}
	return hold.getHold().end
}

func (c *checker) checkGrant(hold *request) {
	for _, fault := range c.faults {
		outage := interval{fault.Start + injectionUncertainty, fault.End - injectionUncertainty}
		if fault.Severity == Outage && fault.affectsGroup(hold.group) && outage.contains(hold.grantedAt) {
			c.addViolation(RuleGrantInOutage, hold.participant, hold.grantedAt,
				"token %d was granted without a majority", hold.token)
		}
	}
	// A grant that was sent before an expulsion can still start a lease after it.
	member := c.findMembership(hold.participant, hold.grantedAt)
	if member == nil || member.isReceiveOnly || hold.grantedAt > member.expulsion.end+expulsionTimeout ||
		!member.isRevoked && hold.pressedAt > member.expulsion.end {
		c.addViolation(RuleTalkPermission, hold.participant, hold.grantedAt,
			"token %d was granted without the permission to talk", hold.token)
		return
	}
	span := hold.getHold()
	if span.end-span.start > member.maxBurst+callbackTolerance {
		c.addViolation(RuleMaxBurst, hold.participant, span.end,
			"token %d was held for %v; the limit is %v", hold.token, span.end-span.start, member.maxBurst)
	}
	if hold.endedAt != never && !c.isHoldEndJustified(hold, member) {
		c.addViolation(RuleHoldContinues, hold.participant, hold.endedAt,
			"token %d ended with the reason %s, for which there is no cause", hold.token, hold.reason)
	}
}

func (c *checker) isHoldEndJustified(hold *request, member *membership) bool {
	isMember := c.isMemberThroughout(hold.participant, interval{hold.pressedAt, hold.endedAt})
	switch hold.reason {
	case "released":
		return hold.releasedAt <= hold.endedAt
	case "max_burst":
		return hold.endedAt-hold.grantedAt >= member.maxBurst-callbackTolerance
	case "preempted":
		// An emergency that its handset has given up can still commit before its cancellation.
		return slices.ContainsFunc(c.presses[hold.group], func(other *request) bool {
			return other.priority == emergencyPriority &&
				hold.priority < emergencyPriority && other.pressedAt <= hold.endedAt &&
				(other.endedAt+answerTimeout >= hold.grantedAt ||
					c.findFault(hold.group, hold.getHold()).Severity >= QuorumLoss)
		})
	case "lease_expired":
		hasNoMajority := c.findFault(hold.group,
			interval{hold.endedAt - leaseDuration, hold.endedAt}).Severity >= QuorumLoss
		return (hasNoMajority || !isMember) && hold.endedAt >= hold.leaseEnd
	case "revoked":
		return !isMember
	}
	return false
}
