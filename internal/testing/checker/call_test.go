package checker

import "ringtalk/internal/testing/history"

// addCall adds a call of a to a handset that is in no group.
func (b *historyBuilder) addCall(start, end history.Time, reason string) {
	call := b.addRecord(history.TypeCall, start, "a")
	call.EndTime, call.Peer, call.Reason = end*millisecond, "callee", reason
}

var callCases = []ruleCase{
	{"a callee that was reached hears nothing", ruleLossWithoutFailure, func(b *historyBuilder, violates bool) {
		b.addCall(0, 1, "")
		b.addLossyBurst(0)
		if !violates {
			b.addRun("callee", 0, 199)
		}
	}},
	{"a call does not reach a connected callee", ruleFailedCall, func(b *historyBuilder, violates bool) {
		b.addCall(1000, 2850, history.CallUnreached)
		b.addFault(selectValue[history.Time](violates, 3000, 900), 4000, "kill")
	}},
	{"a call is refused during a fault", ruleFailedCall, func(b *historyBuilder, violates bool) {
		b.addCall(1000, 2850, selectValue(violates, "not permitted", history.CallNoQuorum))
		b.addFault(900, 4000, "kill")
	}},
	{"a call is answered late", ruleLateAnswer, func(b *historyBuilder, violates bool) {
		b.addCall(1000, selectValue[history.Time](violates, 3001, 3000), "")
	}},
}
