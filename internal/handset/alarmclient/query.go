package alarmclient

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
)

// A server's backlog omits an alarm that was acknowledged over an hour ago, so a console that was offline for that
// long must ask for it.
const (
	// An open alarm is queried queryDelay after its latest report, and then every queryRetryInterval.
	queryDelay         = 30 * time.Minute
	queryRetryInterval = 10 * time.Second
	// maxQueryCount bounds the alarms of one refresh.
	maxQueryCount = 32
)

func (c *Console) scheduleQuery(key alarm.Key) {
	if alarm.IsOpen(c.records[key]) {
		c.queryTimes[key] = c.env.Scheduler.Now().Add(queryDelay)
	} else {
		delete(c.queryTimes, key)
	}
}

// sendDueQueries asks every current server, because one may be cut off from the others.
func (c *Console) sendDueQueries() {
	if c.status != WatchCurrent {
		return
	}
	now := c.env.Scheduler.Now()
	var due []alarm.Key
	for key, dueAt := range c.queryTimes {
		if dueAt <= now {
			due = append(due, key)
		}
	}
	slices.SortFunc(due, func(a, b alarm.Key) int {
		return cmp.Or(cmp.Compare(c.queryTimes[a], c.queryTimes[b]), a.Compare(b))
	})
	for _, key := range due[:min(len(due), maxQueryCount)] {
		c.queryTimes[key] = now.Add(queryRetryInterval)
		for _, server := range c.servers {
			if server.status.GetIsCurrent() {
				server.session.SendProto(wire.KindAlarmAction, &wire.AlarmAction{Handset: key.Handset, Id: key.ID})
			}
		}
	}
}
