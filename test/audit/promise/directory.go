package promise

import (
	"slices"
	"time"
)

const (
	// expulsionTimeout is how long a removed or revoked handset may still be served.
	expulsionTimeout = 5 * time.Second
	// A new member joins within joinTimeout, or within joinTimeoutAfterFailure if a server has failed.
	joinTimeout             = 10 * time.Second
	joinTimeoutAfterFailure = 25 * time.Second
)

// getExpulsionDeadline allows for a majority that is cut off from range 0: it learns of a revocation
// when it reconnects.
func (c *checker) getExpulsionDeadline(group string, member *membership) time.Duration {
	if member.expulsion.end == never {
		return never
	}
	fault := c.findFault(group, interval{member.expulsion.end, member.expulsion.end + expulsionTimeout})
	if member.isRevoked && fault.Severity >= QuorumLoss {
		return max(member.expulsion.end, fault.End) + expulsionTimeout
	}
	return member.expulsion.end + expulsionTimeout
}

func (c *checker) checkDirectory() {
	for member := range c.isListed {
		if c.memberships[member] == nil {
			c.addViolation(RuleDurableDirectory, member, c.finishedAt, "is listed and was never added")
		}
	}
	for member, memberships := range c.memberships {
		latest := memberships[len(memberships)-1]
		if isExpected := latest.expulsion.start == never || latest.isRevoked; c.isListed[member] != isExpected {
			c.addViolation(RuleDurableDirectory, member, c.finishedAt,
				"is listed: %t; expected %t after the confirmed changes", !isExpected, isExpected)
		}
		for _, period := range memberships {
			c.checkJoin(member, period)
		}
	}
}

// checkJoin also keeps a handset that never connects from escaping checkCompleteness.
func (c *checker) checkJoin(member participant, period *membership) {
	admittedAt := period.admission.end
	deadline := admittedAt + joinTimeout
	fault := c.findFault("", interval{admittedAt - joinTimeoutAfterFailure, deadline})
	if fault.Severity >= QuorumLoss {
		deadline = max(admittedAt, fault.End) + joinTimeoutAfterFailure
	} else if fault.Severity == Failure {
		deadline = admittedAt + joinTimeoutAfterFailure
	}
	hasJoined := slices.ContainsFunc(c.connections[member], func(connection interval) bool {
		return interval{period.admission.start, deadline}.contains(connection.start)
	})
	if !hasJoined && deadline < min(period.expulsion.start, c.finishedAt) {
		c.addViolation(RuleJoin, member, admittedAt, "did not join within %v of its admission", deadline-admittedAt)
	}
}
