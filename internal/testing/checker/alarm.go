package checker

import (
	"cmp"
	"maps"
	"slices"

	"ringtalk/internal/testing/history"
)

// alarmEvent is an alarm_raised or an alarm_seen record.
type alarmEvent struct {
	time     history.Time
	sequence uint64
}

// alarmHistory is the alarms of one sender.
type alarmHistory struct {
	raised []alarmEvent
	// seen is indexed by dispatcher.
	seen map[*handsetHistory][]alarmEvent
	// pressCount counts the sender's floor requests of emergency priority.
	pressCount int
}

func (c *Checker) addAlarmRecord(record *history.Record) {
	alarms, event := &c.getHandset(record.Handset).alarms, alarmEvent{record.Time, record.Sequence}
	if record.Type == history.TypeAlarmRaised {
		alarms.raised = append(alarms.raised, event)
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
		deadline := a.computeAlarmDeadline(raised.time, sender, dispatcher)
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

// computeAlarmDeadline returns the end of the first maxAlarmDelay from raiseTime in which sender and
// dispatcher are connected and no failure can separate them. It is at least never if there is none.
func (a *analysis) computeAlarmDeadline(raiseTime history.Time, sender, dispatcher *handsetHistory) history.Time {
	// A shorter stall fits into the time that maxAlarmDelay allows for reaching a server.
	pending, minStall := interval{raiseTime, never}, maxAlarmDelay/4
	obstacles := slices.Concat(a.listStalls(sender, pending, minStall), a.listStalls(dispatcher, pending, minStall))
	for _, offline := range slices.Concat(sender.offline, dispatcher.offline) {
		obstacles = append(obstacles, offline.extend(0, recoveryAllowance))
	}
	for _, removal := range a.listRevocations(sender) {
		obstacles = append(obstacles, removal.extend(0, recoveryAllowance))
	}
	for _, fault := range a.faults.scheduled {
		// One server that has stopped separates nobody, once its failure has been detected.
		isOneStoppedServer := len(fault.Targets) == 1 && (fault.Action == "kill" || fault.Action == "pause") &&
			a.faults.countRecentChanges(fault.window, isServerFault) == 1
		switch {
		case fault.Action == "stall": // It waives no limit.
		case fault.isServerFailure() && isOneStoppedServer:
			obstacles = append(obstacles, interval{fault.Time, fault.Time + electionAllowance})
		case fault.isServerFailure(), fault.Action == history.ActionRestart && len(fault.Targets) > 1:
			obstacles = append(obstacles, fault.window)
		}
	}
	return findFreePeriod(obstacles, raiseTime, maxAlarmDelay).end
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
