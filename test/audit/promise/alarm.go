package promise

import (
	"slices"
	"time"

	"ringtalk/test/audit/record"
)

// alarmTimeout is 1 s for an alarm to reach a server, and 1 s for it to reach the dispatchers.
const alarmTimeout = 2 * time.Second

// checkAlarms checks that every dispatcher saw each emergency press of sender, and that the sender's
// screen claimed no more than had happened.
func (c *checker) checkAlarms(sender participant, entries []record.Entry) {
	pressCount := 0
	for _, entry := range entries {
		switch {
		case entry.Kind == record.Emergency:
			pressCount++
			c.checkAlarmDelivery(sender, entry.Time, pressCount, entries)
		case claimsDisplay(entry):
			wasSeen := slices.ContainsFunc(entries, func(seen record.Entry) bool {
				coversPresses := seen.Alarm == entry.Alarm && seen.PressCount >= entry.PressCount
				return seen.Kind == record.AlarmSeen && coversPresses && seen.Time <= entry.Time
			})
			if !wasSeen {
				c.addViolation(RuleAlarmState, sender, entry.Time,
					"alarm %s is %s, but no dispatcher has seen it", entry.Alarm, entry.Reason)
			}
		}
	}
}

func claimsDisplay(entry record.Entry) bool {
	return entry.Kind == record.AlarmChanged && (entry.Reason == "shown" || entry.Reason == "acknowledged")
}

// checkAlarmDelivery checks the press with the given number, which counts from 1.
func (c *checker) checkAlarmDelivery(
	sender participant, pressedAt time.Duration, pressNumber int, entries []record.Entry,
) {
	c.report.Counts["alarms"]++
	deadline := c.computeDeadline(pressedAt, alarmTimeout)
	member := c.findMembership(sender, deadline)
	if member != nil && member.isRevoked && member.expulsion.start <= deadline {
		return
	}
	wasTold := slices.ContainsFunc(entries, func(entry record.Entry) bool {
		return entry.Time >= pressedAt && claimsDisplay(entry)
	})
	if !wasTold && deadline+noticeTimeout < c.finishedAt && !c.isRevoked(sender) {
		c.addViolation(RuleAlarmState, sender, pressedAt, "was never told that a console showed emergency press %d", pressNumber)
	}
	for _, dispatcher := range c.dispatchers {
		switch seenAt := findDisplayTime(entries, dispatcher, pressNumber); {
		case seenAt == never && deadline < c.finishedAt:
			c.addViolation(RuleAlarmDelivery, sender, pressedAt,
				"%s never saw emergency press %d", dispatcher, pressNumber)
		case seenAt != never && seenAt > deadline:
			c.addViolation(RuleAlarmDelay, sender, pressedAt,
				"%s saw emergency press %d after %v", dispatcher, pressNumber, seenAt-pressedAt)
		}
	}
}

// findDisplayTime returns when the alarms that dispatcher had seen first covered pressCount presses, or never.
func findDisplayTime(entries []record.Entry, dispatcher string, pressCount int) time.Duration {
	countByAlarm, total := map[string]int{}, 0
	for _, entry := range entries {
		if entry.Kind == record.AlarmSeen && entry.Dispatcher == dispatcher {
			total += entry.PressCount - countByAlarm[entry.Alarm]
			if countByAlarm[entry.Alarm] = entry.PressCount; total >= pressCount {
				return entry.Time
			}
		}
	}
	return never
}
