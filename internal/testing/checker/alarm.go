package checker

import (
	"cmp"
	"maps"
	"slices"

	"ringtalk/internal/testing/history"
)

// alarmEvent is an alarm_raised, alarm_stored or alarm_seen record.
type alarmEvent struct {
	time     history.Time
	sequence uint64
}

// alarmHistory is the alarms of one sender.
type alarmHistory struct {
	raised, stored []alarmEvent
	// seen is indexed by dispatcher.
	seen map[*handsetHistory][]alarmEvent
	// pressCount counts the sender's floor requests of emergency priority.
	pressCount int
	// serverOutages are the periods in which the sender knows the address of no server that answers.
	serverOutages []interval
}

func (c *Checker) addAlarmRecord(record *history.Record) {
	alarms, event := &c.getHandset(record.Handset).alarms, alarmEvent{record.Time, record.Sequence}
	switch record.Type {
	case history.TypeAlarmRaised:
		alarms.raised = append(alarms.raised, event)
		return
	case history.TypeAlarmStored:
		alarms.stored = append(alarms.stored, event)
		return
	}
	if alarms.seen == nil {
		alarms.seen = map[*handsetHistory][]alarmEvent{}
	}
	dispatcher := c.getHandset(record.Dispatcher)
	dispatcher.isDispatcher, alarms.seen[dispatcher] = true, append(alarms.seen[dispatcher], event)
}

// checkAlarms checks that every emergency press reaches every dispatcher in time (P6).
func (a *analysis) checkAlarms(handsets map[string]*handsetHistory) {
	senders := slices.SortedFunc(maps.Values(handsets), func(a, b *handsetHistory) int {
		return cmp.Compare(a.name, b.name)
	})
	dispatchers := slices.DeleteFunc(slices.Clone(senders), func(candidate *handsetHistory) bool {
		return !candidate.isDispatcher
	})
	for _, sender := range senders {
		missingCount := sender.alarms.pressCount - len(sender.alarms.raised)
		if missingCount > 0 && len(dispatchers) > 0 {
			a.report.LostAlarmCount += missingCount
			a.addViolation(ruleLostAlarm, a.endTime,
				"%d emergency presses of handset %s raised no alarm", missingCount, sender.name)
		}
		for _, raised := range sender.alarms.raised {
			a.checkAlarm(sender, raised, dispatchers)
		}
		for _, dispatcher := range dispatchers {
			a.checkSeenAlarms(sender, dispatcher)
		}
	}
}

func (a *analysis) checkAlarm(sender *handsetHistory, raised alarmEvent, dispatchers []*handsetHistory) {
	a.report.AlarmCount++
	isLost := len(dispatchers) == 0
	for _, dispatcher := range dispatchers {
		seenTime := never
		for _, seen := range sender.alarms.seen[dispatcher] {
			if seen.sequence >= raised.sequence {
				seenTime = min(seenTime, seen.time)
			}
		}
		deadline := a.computeAlarmDeadline(raised, sender, dispatcher)
		if seenTime == never {
			isLost = isLost || deadline < never
			continue
		}
		a.alarmDelays.addSample(seenTime-raised.time, 1)
		overlapsTransit := func(fault *fault) bool { return fault.window.overlaps(interval{raised.time, seenTime}) }
		if !slices.ContainsFunc(a.faults.scheduled, overlapsTransit) {
			a.alarmDelaysOutsideFaults.addSample(seenTime-raised.time, 1)
		}
		if seenTime > deadline+a.clockError {
			a.addViolation(ruleLateAlarm, deadline, "dispatcher %s saw alarm %d of handset %s %v after the press",
				dispatcher.name, raised.sequence, sender.name, seenTime-raised.time)
		}
	}
	if isLost {
		a.report.LostAlarmCount++
		a.addViolation(ruleLostAlarm, raised.time, "alarm %d of handset %s did not reach all of the %d dispatchers",
			raised.sequence, sender.name, len(dispatchers))
	}
}

// computeAlarmDeadline returns when dispatcher must have seen an alarm: maxAlarmDistribution after a server has
// confirmed it, and maxAlarmDelay after the press. Both periods must be free of obstacles. A partition between
// servers is none, because the sender crosses it. The result is at least never if there is no such period.
func (a *analysis) computeAlarmDeadline(raised alarmEvent, sender, dispatcher *handsetHistory) history.Time {
	// A shorter stall fits into the time that maxAlarmDelay allows for reaching a server.
	pending, minStall := interval{raised.time, never}, maxAlarmDelay/4
	obstacles := slices.Concat(a.listStalls(sender, pending, minStall), a.listStalls(dispatcher, pending, minStall))
	for _, absence := range slices.Concat(sender.offline, dispatcher.offline, a.listRevocations(sender), a.serverOutages) {
		obstacles = append(obstacles, absence.extend(0, recoveryAllowance))
	}
	deadline := never
	for _, stored := range sender.alarms.stored {
		if stored.sequence == raised.sequence {
			deadline = min(deadline, findFreePeriod(obstacles, stored.time, maxAlarmDistribution).end)
		}
	}
	for _, outage := range sender.alarms.serverOutages {
		obstacles = append(obstacles, outage.extend(0, recoveryAllowance))
	}
	for _, fault := range a.faults.scheduled {
		// The sender needs time to notice that its server has failed. A server that stalls waives no limit.
		if fault.isServerFailure() && fault.Action != "stall" {
			obstacles = append(obstacles, interval{fault.Time, fault.Time + electionAllowance})
		}
	}
	return min(deadline, findFreePeriod(obstacles, raised.time, maxAlarmDelay).end)
}

func isServerFault(fault *fault) bool { return len(fault.handsets) == 0 }

// checkSeenAlarms checks that dispatcher saw no alarm of sender before it was raised.
func (a *analysis) checkSeenAlarms(sender, dispatcher *handsetHistory) {
	for _, seen := range sender.alarms.seen[dispatcher] {
		isRaised := slices.ContainsFunc(sender.alarms.raised, func(raised alarmEvent) bool {
			return raised.sequence >= seen.sequence && raised.time <= seen.time+a.clockError
		})
		if !isRaised {
			a.addViolation(ruleUnraisedAlarm, seen.time, "dispatcher %s saw alarm %d of handset %s, which had not been raised",
				dispatcher.name, seen.sequence, sender.name)
		}
	}
}
