package promise

import (
	"time"
)

const (
	answerTimeout = 2 * time.Second
	leaseDuration = 3 * time.Second
	queueLimit    = 32
	// idleFloorTimeout covers a failover, the lease of a grantee that is gone, and the turnover wait.
	idleFloorTimeout = 6 * time.Second
)

func (c *checker) checkRequest(r *request) {
	answeredAt := min(r.queuedAt, r.grantedAt, r.endedAt)
	impact := c.report.getImpact(c.findFault(r.group, interval{r.pressedAt, r.pressedAt}))
	impact.PressCount++
	impact.MaxAnswerTime = max(impact.MaxAnswerTime, answeredAt-r.pressedAt)
	if answeredAt-r.pressedAt > answerTimeout {
		c.addViolation(RuleAnswerTime, r.participant, r.pressedAt,
			"request %d had no answer within %v", r.id, answerTimeout)
	}
	if r.endedAt == never {
		c.addViolation(RuleOutcome, r.participant, r.pressedAt, "request %d has no outcome", r.id)
	} else if r.grantedAt == never && !c.isRefusalJustified(r) {
		c.addViolation(RuleRefusalReason, r.participant, r.endedAt,
			"request %d was refused with the reason %s, for which there is no cause", r.id, r.reason)
	}
	if r.queuedAt != never {
		c.report.Counts["queued"]++
		c.checkQueueOrder(r)
		c.checkQueueProgress(r)
	}
}

func (c *checker) isRefusalJustified(r *request) bool {
	isMember := c.isMemberThroughout(r.participant, interval{r.pressedAt, r.endedAt})
	member := c.findMembership(r.participant, r.endedAt)
	isRevoked := member != nil && member.isRevoked && !isMember
	switch r.reason {
	case "cancelled":
		return r.releasedAt <= r.endedAt
	case "no_quorum":
		return r.queuedAt == never &&
			(isRevoked || c.findFault(r.group, interval{r.pressedAt, r.endedAt}).Severity >= QuorumLoss)
	case "lease_expired":
		return isRevoked || c.findFault(r.group, interval{r.endedAt - leaseDuration, r.endedAt}).Severity >= QuorumLoss
	case "not_member", "no_such_group", "revoked":
		return !isMember
	case "receive_only":
		return member != nil && member.isReceiveOnly
	case "queue_full":
		return r.queuedAt == never && c.countConcurrentPresses(r, 0) >= queueLimit
	case "overloaded":
		return c.isOverloaded(r)
	}
	return false
}

func (c *checker) countConcurrentPresses(r *request, minPriority int) (count int) {
	for _, other := range c.presses[r.group] {
		span := interval{other.pressedAt, other.endedAt + answerTimeout}
		if other != r && other.priority >= minPriority && span.overlaps(interval{r.pressedAt, r.endedAt}) {
			count++
		}
	}
	return count
}

// checkQueueOrder compares a queued request with each hold during its wait.
func (c *checker) checkQueueOrder(waiting *request) {
	wait := waiting.getWait()
	for _, hold := range c.holds[waiting.group] {
		span := hold.getHold()
		if hold == waiting || !span.overlaps(wait) {
			continue
		}
		// A grant reaches its handset within a lease, so without a loss of the majority it committed
		// after a request that was acknowledged that much earlier.
		isDecidedLater := wait.start+leaseDuration < span.start &&
			c.findFault(hold.group, interval{wait.start, span.start}).Severity < QuorumLoss
		isAhead := waiting.priority >= hold.priority && wait.start < hold.pressedAt ||
			waiting.priority > hold.priority && isDecidedLater
		// Any other refusal may have been decided before the handset learned of it.
		wasStillQueued := waiting.grantedAt != never ||
			waiting.reason == "cancelled" && c.isMemberThroughout(waiting.participant, wait)
		if isAhead && wasStillQueued {
			c.addViolation(RuleQueueOrder, waiting.participant, span.start,
				"request %d was overtaken by token %d of %s", waiting.id, hold.token, hold.handset)
		}
		contention := interval{max(wait.start, span.start), min(wait.end, span.end)}
		mayPreempt := waiting.priority == emergencyPriority && hold.priority < emergencyPriority
		if mayPreempt && contention.end-contention.start > preemptionTimeout &&
			c.findFault(hold.group, contention).Severity < QuorumLoss {
			c.addViolation(RulePreemption, waiting.participant, contention.start,
				"emergency request %d did not end token %d", waiting.id, hold.token)
		}
	}
}

// checkQueueProgress detects a lost request by a floor that stays idle while the request waits.
func (c *checker) checkQueueProgress(waiting *request) {
	wait := waiting.getWait()
	checkIdleTime := func(idle interval) {
		if fault := c.findFault(waiting.group, idle); fault.Severity >= QuorumLoss {
			idle.start = fault.End + recoveryTimeout
		}
		if idle.end-idle.start > idleFloorTimeout && c.isMemberThroughout(waiting.participant, wait) {
			c.addViolation(RuleQueueProgress, waiting.participant, idle.start,
				"request %d waited %v for an idle floor", waiting.id, idle.end-idle.start)
		}
	}
	idleSince := wait.start
	for _, hold := range c.holds[waiting.group] {
		if span := hold.getHold(); span.overlaps(wait) {
			checkIdleTime(interval{idleSince, span.start})
			idleSince = span.end
		}
	}
	checkIdleTime(interval{idleSince, wait.end})
}
