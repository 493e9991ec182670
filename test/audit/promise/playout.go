package promise

import (
	"time"

	"ringtalk/test/audit/record"
)

const (
	frameDuration = 20 * time.Millisecond
	maxFrameDelay = 400 * time.Millisecond
)

// checkPlayedFrames checks what one handset played of one token. It reports each rule at most once.
func (c *checker) checkPlayedFrames(key playoutKey, playouts []record.Entry) {
	listener, burst := participant{key.handset, key.group}, c.bursts[key.burstKey]
	supersededAt, previousSequence := c.findSupersessionTime(key.burstKey), -1
	talker := c.findMembership(participant{burst.Handset, key.group}, burst.Time)
	isReported := map[Rule]bool{}
	for _, playout := range playouts {
		for index, playedAt := range playout.Times {
			sequence := int(playout.Sequences[index])
			requireRule := func(rule Rule, isKept bool, problem string) {
				if !isKept && !isReported[rule] {
					isReported[rule] = true
					c.addViolation(rule, listener, playedAt,
						"frame %d of token %d was played %s", sequence, key.token, problem)
				}
			}
			member, wasSent := c.findMembership(listener, playedAt), sequence < len(burst.Times)
			requireRule(RuleSupersededFrame, playedAt < supersededAt, "after the next hold started")
			requireRule(RuleFrameOrder, sequence > previousSequence, "twice or out of order")
			requireRule(RuleAuthenticFrames, wasSent && burst.Handset != key.handset,
				"although no other handset sent it")
			requireRule(RuleFrameDelay, !wasSent || playedAt-burst.Times[sequence] <= maxFrameDelay,
				"more than 400 ms after its capture")
			requireRule(RuleListenPermission,
				member != nil && playedAt <= c.getExpulsionDeadline(listener.group, member), "without a membership")
			requireRule(RuleListenPermission, talker == nil ||
				playedAt <= c.getExpulsionDeadline(listener.group, talker), "after its talker's expulsion")
			previousSequence = sequence
		}
	}
}

func (c *checker) findSupersessionTime(burst burstKey) time.Duration {
	for _, hold := range c.holds[burst.group] {
		if hold.token > burst.token {
			return hold.grantedAt
		}
	}
	return never
}
