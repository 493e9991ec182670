package alarmclient

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
)

// A console has its copy of an alarm checked in the two cases in which no feed corrects it. A backlog omits a
// resolution that is over an hour old, and a server that fails while it is cut off passes on no void one.
const (
	// An open alarm is checked checkDelay after its latest report, and then every checkInterval.
	checkDelay    = 30 * time.Minute
	checkInterval = 10 * time.Second
	// An acknowledged alarm is checked acknowledgedCheckCount times, since a check or its answer may be lost.
	acknowledgedCheckCount = 6
	// maxCheckCount bounds the alarms of one refresh.
	maxCheckCount = 32
)

// scheduleCheck follows each report of an alarm. isStageUnchanged says that the alarm was acknowledged before, and
// that report has not changed whether it is resolved.
func (c *Console) scheduleCheck(report *wire.AlarmRecord, isStageUnchanged bool) {
	key := alarm.GetKey(report)
	switch now := c.env.Scheduler.Now(); {
	case alarm.IsOpen(c.records[key]):
		c.checkTimes[key] = now.Add(checkDelay)
	case alarm.IsOpen(report), alarm.NeedsResolution(report) && alarm.IsResolved(c.records[key]):
		c.checkTimes[key] = min(cmp.Or(c.checkTimes[key], now.Add(checkInterval)), now.Add(checkInterval))
		c.remainingCheckCounts[key] = acknowledgedCheckCount
	case isStageUnchanged:
	case len(c.unreachableServers)+len(c.sampledServers) > 0:
		c.checkTimes[key], c.remainingCheckCounts[key] = now.Add(checkInterval), acknowledgedCheckCount
	default:
		c.finishChecks(key)
	}
}

// finishChecks ends the checks of a resolved alarm, and postpones those of one that needs a resolution.
func (c *Console) finishChecks(key alarm.Key) {
	if alarm.NeedsResolution(c.records[key]) {
		c.checkTimes[key], c.remainingCheckCounts[key] = c.env.Scheduler.Now().Add(checkDelay), acknowledgedCheckCount
		return
	}
	delete(c.checkTimes, key)
	delete(c.remainingCheckCounts, key)
}

// sendDueChecks asks every current server, because one may be cut off from the others.
func (c *Console) sendDueChecks() {
	if c.status != WatchCurrent {
		return
	}
	now := c.env.Scheduler.Now()
	var due []alarm.Key
	for key, dueAt := range c.checkTimes {
		if dueAt <= now {
			due = append(due, key)
		}
	}
	slices.SortFunc(due, func(a, b alarm.Key) int {
		return cmp.Or(cmp.Compare(c.checkTimes[a], c.checkTimes[b]), a.Compare(b))
	})
	for _, key := range due[:min(len(due), maxCheckCount)] {
		record := c.records[key]
		if c.checkTimes[key] = now.Add(checkInterval); !alarm.IsOpen(record) {
			if c.remainingCheckCounts[key]--; c.remainingCheckCounts[key] <= 0 {
				c.finishChecks(key)
			}
		}
		for _, server := range c.servers {
			if server.status.GetIsCurrent() && record != nil {
				server.session.SendProto(wire.KindAlarmCheck, alarm.OmitNotes(record))
			}
		}
	}
}
