package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/history"
)

var reasonCases = []ruleCase{
	{"acknowledged request ends with no_quorum", ruleRefusalReason, func(b *historyBuilder, violates bool) {
		b.addQuorumLoss(0, 0, "g")
		b.addRecord(history.TypeRequest, 0, "a")
		if b.addRefusal(500, "no_quorum"); violates {
			b.addRecord(history.TypeQueued, 100, "a")
		}
	}},
	{"crashes that leave the group a majority cause no_quorum", ruleUnansweredPress, func(b *historyBuilder, violates bool) {
		b.addFault(0, 9000, "kill")
		b.addFault(100, 9000, "kill")
		b.addQuorumLoss(100, 9000, selectValue(violates, "other", "g"))
		b.addRecord(history.TypeRequest, 0, "a")
		b.addRefusal(1850, "no_quorum")
	}},
	{"cancelled without a cancel", ruleRefusalReason, func(b *historyBuilder, violates bool) {
		b.addQueuedPress(0, "a", 1)
		b.addRecord(history.TypeCancel, selectValue[history.Time](violates, 600, 400), "a")
		b.addRefusal(500, "cancelled")
	}},
	{"reason is not enumerated", ruleRefusalReason, func(b *historyBuilder, violates bool) {
		b.addRecord(history.TypeRequest, 0, "a")
		b.addRefusal(500, selectValue(violates, "handoff", "overloaded"))
	}},
	{"acknowledged member is refused as not_member", ruleRefusalReason, func(b *historyBuilder, violates bool) {
		b.addQueuedPress(0, "a", 1)
		b.addRefusal(500, "not_member")
		b.addRestriction(200, 0, history.ActionRemove, selectValue(violates, "b", "a"))
	}},
	{"established group does not exist", ruleRefusalReason, func(b *historyBuilder, violates bool) {
		b.addRecord(history.TypeRequest, selectValue[history.Time](violates, 0, -9000), "a")
		b.addRefusal(selectValue[history.Time](violates, 100, -8900), "no_such_group")
	}},
	{"queue is not full", ruleRefusalReason, func(b *historyBuilder, violates bool) {
		b.addFullQueue(selectValue(violates, 2, 1), 1, 1)
	}},
	{"emergency finds the queue full of ordinary requests", ruleOverloadRefusal, func(b *historyBuilder, violates bool) {
		b.addFullQueue(1, selectValue(violates, 1, 3), 3)
	}},
	{"emergency is overloaded", ruleOverloadRefusal, func(b *historyBuilder, violates bool) {
		b.addRecord(history.TypeRequest, 0, "a").Priority = selectValue(violates, 3, 2)
		b.addRefusal(100, "overloaded")
	}},
	{"acknowledged request is overloaded", ruleOverloadRefusal, func(b *historyBuilder, violates bool) {
		b.addRecord(history.TypeRequest, 0, "a")
		if b.addRefusal(500, "overloaded"); violates {
			b.addRecord(history.TypeQueued, 100, "a")
		}
	}},
	{"crash ends the call", ruleCallEnded, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 4000, "a", 1).Reason = "lease_expired"
		b.addFault(1000, 9000, "kill")
		b.addQuorumLoss(1000, 9000, selectValue(violates, "other", "g"))
	}},
	{"short outage ends the call", ruleCallEnded, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 4000, "a", 1).Reason = "lease_expired"
		b.addRecord(history.TypeOffline, 1000, "a").Suspended = true
		b.addRecord(history.TypeOnline, selectValue[history.Time](violates, 1100, 3500), "a")
	}},
	{"nobody revoked the hold", ruleCallEnded, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 4000, "a", 1).Reason = "revoked"
		b.addFault(3000, 9000, "kill")
		b.addRestriction(-500, selectValue[history.Time](violates, -200, 200), history.ActionRevokeHold, "")
	}},
	{"no restore ended the hold", ruleCallEnded, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 4000, "a", 1).Reason = "restored"
		b.addRestriction(3000, 5000, selectValue(violates, history.ActionRevokeHold, history.ActionRestore), "")
	}},
	{"a restore excuses no expired lease", ruleCallEnded, buildHoldEndDuringRestore("lease_expired")},
	{"a restore excuses no revocation", ruleCallEnded, buildHoldEndDuringRestore("revoked")},
	{"a restore excuses no lost turn of a request that it kept", ruleQueueOrder, func(b *historyBuilder, violates bool) {
		b.addQueuedPress(0, "a", 1)
		b.addRestriction(1000, 1500, history.ActionRestore, "")
		b.addPressedHold(2000, 3000, "b", 1)
		b.addRecord(history.TypeCancel, 3500, "a")
		b.addRefusal(3500, selectValue(violates, "cancelled", "restored"))
	}},
	{"no restore ended the request", ruleRefusalReason, func(b *historyBuilder, violates bool) {
		b.addQueuedPress(0, "a", 1)
		b.addRefusal(500, "restored")
		b.addRestriction(100, 900, selectValue(violates, history.ActionRevokeHold, history.ActionRestore), "").Group = ""
	}},
	{"no emergency pre-empted the hold", ruleCallEnded, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 4000, "a", 1).Reason = "preempted"
		b.addQueuedPress(3800, "b", selectValue(violates, 1, 3))
		b.addHold(4500, 5000, "b", 2)
	}},
	{"hold ends before the maximum burst", ruleCallEnded, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, selectValue[history.Time](violates, 4000, 60_000), "a", 1).Reason = "max_burst"
	}},
	{"online talker ends as offline", ruleCallEnded, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 4000, "a", 1).Reason = "offline"
		b.addRecord(history.TypeOffline, 4000, selectValue(violates, "b", "a"))
	}},
	{"hold exceeds the maximum burst", ruleMaxBurst, func(b *historyBuilder, violates bool) {
		b.addRecord(history.TypeGroupLimits, 0, "").MaxBurst = second
		b.addPressedHold(0, selectValue[history.Time](violates, 6001, 6000), "a", 1)
	}},
	{"removed member listens", ruleRemovedListener, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(0)
		b.addRestriction(selectValue[history.Time](violates, -1000, -800), 0, history.ActionExclude, "c")
	}},
	{"a server that is cut off excuses no late removal", ruleRemovedListener, buildLateExclusion("isolate", second, "g")},
	{"a server that is cut off excuses no late revocation", ruleRemovedListener, buildLateExclusion("isolate", second, "")},
	{"a server that stays down excuses no late revocation", ruleRemovedListener, buildLateExclusion("kill", 0, "")},
	{"a restart excuses no late revocation", ruleRemovedListener, buildLateExclusion("kill", second, "")},
	{"a revoked requester loses its turn", ruleQueueOrder, func(b *historyBuilder, violates bool) {
		b.addQueuedPress(0, "a", 1)
		b.addRestriction(1000, 0, history.ActionRemove, selectValue(violates, "c", "a"))
		b.addPressedHold(2000, 3000, "b", 1)
		b.addRecord(history.TypeOffline, 4000, "a")
	}},
	{"a cancellation waits for a majority", ruleRefusalReason, func(b *historyBuilder, violates bool) {
		b.addRecord(history.TypeGroupLimits, -9000, "").QueueLimit = 1
		b.addQueuedPress(0, "b", 1)
		b.addRecord(history.TypeCancel, 1000, "b")
		b.addRecord(history.TypeRefused, 1000, "b").Reason = "cancelled"
		b.addQuorumLoss(900, 6000, selectValue(violates, "other", "g"))
		b.addRecord(history.TypeRequest, 6000, "a")
		b.addRefusal(6100, "queue_full")
	}},
	{"removed member talks", ruleRemovedTalker, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 4000, "a", 1)
		b.addRestriction(-9000, selectValue[history.Time](violates, 1000, -200), history.ActionExclude, "a")
	}},
}

func buildHoldEndDuringRestore(violatingReason string) func(*historyBuilder, bool) {
	return func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 4000, "a", 1).Reason = selectValue(violates, violatingReason, "restored")
		b.addRestriction(3000, 5000, history.ActionRestore, "")
	}
}

// addFullQueue refuses handset a with queue_full while handset b waits.
func (b *historyBuilder) addFullQueue(queueLimit, waitingPriority, refusedPriority int) {
	b.addRecord(history.TypeGroupLimits, 0, "").QueueLimit = queueLimit
	b.addQueuedPress(0, "b", waitingPriority)
	b.addHold(1000, 2000, "b", 1)
	b.addRecord(history.TypeRequest, 200, "a").Priority = refusedPriority
	b.addRefusal(300, "queue_full")
}

func TestHoldThatEndsDuringOverloadAlsoViolatesP8(t *testing.T) {
	builder := newHistory()
	builder.addPressedHold(0, 4000, "b", 1).Reason = "lease_expired"
	assert.Zero(t, builder.requireReport(t).Violations["P8"])
	builder.addRecord(history.TypeRequest, 2000, "a")
	builder.addRefusal(2100, "overloaded")
	assert.Equal(t, map[string]int{"call_ended": 1, "overload_cost": 1}, builder.requireReport(t).ViolationsByRule)
}

// buildLateExclusion excludes a listener from group, or from all groups if it is empty, during a server fault.
func buildLateExclusion(action string, faultEndTime history.Time, group string) func(*historyBuilder, bool) {
	return func(b *historyBuilder, violates bool) {
		b.addLossyBurst(0)
		b.addFault(-6000, 0, action).EndTime = faultEndTime
		b.addRestriction(selectValue[history.Time](violates, -1000, -800), 0, history.ActionExclude, "c")
		b.records[len(b.records)-1].Group = group
	}
}
