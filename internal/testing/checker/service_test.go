package checker

import "ringtalk/internal/testing/history"

// serviceCases cover alarms and recordings.
var serviceCases = []ruleCase{
	{"one dispatcher never sees the alarm", ruleLostAlarm, func(b *historyBuilder, violates bool) {
		b.addAlarm(0, 1, 100, selectValue[history.Time](violates, 0, 200))
	}},
	{"a lost majority excuses no lost alarm", ruleLostAlarm, func(b *historyBuilder, violates bool) {
		b.addFault(-100, 0, "isolate")
		b.addQuorumLoss(-100, 0, "g")
		b.addAlarm(0, 1, selectValue[history.Time](violates, 0, 3000))
	}},
	{"the sender returns", ruleLostAlarm, func(b *historyBuilder, violates bool) {
		b.addAlarm(0, 1, 0)
		if b.addRecord(history.TypeOffline, 10, "a"); violates {
			b.addRecord(history.TypeOnline, 5000, "a")
		}
	}},
	{"an emergency press raises no alarm", ruleLostAlarm, func(b *historyBuilder, violates bool) {
		b.addRecord(history.TypeOnline, 0, "d").Dispatcher = "d"
		b.addQueuedPress(0, "a", selectValue(violates, 3, 2))
		b.addHold(200, 300, "a", 1)
	}},
	{"alarm is late", ruleLateAlarm, func(b *historyBuilder, violates bool) {
		b.addAlarm(0, 1, selectValue[history.Time](violates, 2001, 2000))
	}},
	{"alarm waits for one failed server", ruleLateAlarm, func(b *historyBuilder, violates bool) {
		b.addFault(0, 9000, "kill")
		b.addAlarm(0, 1, selectValue[history.Time](violates, 4001, 4000))
	}},
	{"alarm waits for a stalling server", ruleLateAlarm, func(b *historyBuilder, violates bool) {
		b.addFault(0, 9000, "stall")
		b.addAlarm(0, 1, selectValue[history.Time](violates, 2001, 2000))
	}},
	{"alarm waits for the end of a partition", ruleLateAlarm, func(b *historyBuilder, violates bool) {
		b.addFault(-3000, 9000, "isolate")
		b.addAlarm(0, 1, selectValue[history.Time](violates, 2001, 2000))
	}},
	{"alarm waits although some server runs", ruleLateAlarm, func(b *historyBuilder, violates bool) {
		b.addFault(-3000, 9000, "kill").Targets = []string{"server-1", "server-2"}
		if b.addAlarm(0, 1, 9000); !violates {
			b.addRecord(history.TypeServerOutage, -3000, "").EndTime = 9 * second
		}
	}},
	{"alarm waits although its sender knows a running server", ruleLateAlarm, func(b *historyBuilder, violates bool) {
		b.addRecord(history.TypeServerOutage, -3000, selectValue(violates, "b", "a")).EndTime = 9 * second
		b.addAlarm(0, 1, 9000)
	}},
	{"alarm is late after a server has confirmed it", ruleLateAlarm, func(b *historyBuilder, violates bool) {
		b.addRecord(history.TypeServerOutage, 0, "a").EndTime = 9 * second
		b.addFault(0, 9000, "kill")
		b.addRecord(history.TypeAlarmStored, 100, "a").Sequence = 1
		b.addAlarm(0, 1, selectValue[history.Time](violates, 1101, 1100))
	}},
	{"alarm was not raised", ruleUnraisedAlarm, func(b *historyBuilder, violates bool) {
		b.addAlarm(0, 1, 100)
		b.records[len(b.records)-1].Sequence = selectValue[uint64](violates, 2, 1)
	}},
	{"missed burst is never obtained", ruleUnrecoveredBurst, func(b *historyBuilder, violates bool) {
		b.records[2].CatchUp = true
		if b.addLossyBurst(5); !violates {
			b.addRecovery(5000, 200)
		}
	}},
	{"talker departs long after the burst", ruleUnrecoveredBurst, func(b *historyBuilder, violates bool) {
		b.records[2].CatchUp = true
		b.addLossyBurst(5)
		b.addRecord(history.TypeOffline, selectValue[history.Time](violates, 20_000, 4100), "a")
	}},
	{"talker is revoked, not only removed", ruleUnrecoveredBurst, func(b *historyBuilder, violates bool) {
		b.records[2].CatchUp = true
		b.addLossyBurst(5)
		b.addRestriction(4100, 0, history.ActionRemove, "a")
		b.records[len(b.records)-1].Group = selectValue(violates, "g", "")
	}},
	{"listener was offline when it asked to join", ruleUnrecoveredBurst, func(b *historyBuilder, violates bool) {
		b.records[2].CatchUp = true
		b.addBurst()
		b.addRecord(history.TypeOffline, selectValue[history.Time](violates, -8000, -11_000), "c").Suspended = true
		b.addRecord(history.TypeOnline, 5000, "c")
	}},
	{"recovered burst lacks frames", rulePartialRecovery, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(5)
		b.addRecovery(5000, selectValue(violates, 199, 200))
	}},
}
