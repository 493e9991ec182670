// Package dispatcher is the user of a simulated console. It sees and acknowledges alarms, and records
// in the history which ones it has.
package dispatcher

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/handset/alarmclient"
	"ringtalk/internal/testing/history"
)

// FormatName returns the handset name of a site's dispatcher.
func FormatName(site int) string { return fmt.Sprintf("dispatcher-%d", site) }

// GetReactionTime returns how long a site's dispatcher takes to acknowledge. The sites differ, so
// that a later one acknowledges only what an earlier one could not.
func GetReactionTime(site int) time.Duration { return time.Duration(1+site) * time.Second }

// Dispatcher belongs to the goroutine of its console.
type Dispatcher struct {
	Console  *alarmclient.Console
	Recorder *history.Recorder
	// AfterReaction runs a function on that goroutine after the reaction time. If it is nil, the
	// dispatcher acknowledges nothing.
	AfterReaction func(func())
	// Alarms has the latest state of each alarm on the console.
	Alarms map[alarm.Key]alarm.Info
	Status alarmclient.WatchStatus

	senders map[string]*seenPresses
}

// seenPresses has the alarms of one handset by ID. They include every press up to the sequence number contiguous.
type seenPresses struct {
	contiguous uint64
	alarms     map[string]alarm.Info
}

// HandleChanges is the response to handset.EventAlarmsChanged.
func (d *Dispatcher) HandleChanges(now history.Time) {
	if d.Alarms == nil {
		d.Alarms, d.senders = map[alarm.Key]alarm.Info{}, map[string]*seenPresses{}
	}
	var changes []alarm.Info
	changes, d.Status = d.Console.TakeChanges()
	for _, info := range changes {
		key := alarm.Key{Handset: info.Handset, ID: info.ID}
		isNewPress := info.Sequence > d.Alarms[key].Sequence
		if d.Alarms[key] = info; !isNewPress {
			continue
		}
		d.recordPresses(now, info)
		// The console has the alarm, so neither call fails.
		_ = d.Console.MarkShown(key, info.Sequence)
		if d.AfterReaction != nil {
			d.AfterReaction(func() { _ = d.Console.Acknowledge(key, info.Sequence) })
		}
	}
}

// recordPresses records a sequence number only once the dispatcher also has every earlier one. The presses of
// two alarms can alternate, so that holds if the alarms that end at or before the number have as many presses.
func (d *Dispatcher) recordPresses(now history.Time, info alarm.Info) {
	if d.senders[info.Handset] == nil {
		d.senders[info.Handset] = &seenPresses{alarms: map[string]alarm.Info{}}
	}
	seen := d.senders[info.Handset]
	seen.alarms[info.ID] = info
	previous, pressCount := seen.contiguous, uint64(0)
	compareSequences := func(a, b alarm.Info) int { return cmp.Compare(a.Sequence, b.Sequence) }
	for _, known := range slices.SortedFunc(maps.Values(seen.alarms), compareSequences) {
		if pressCount += uint64(known.PressCount); pressCount >= known.Sequence {
			seen.contiguous = max(seen.contiguous, known.Sequence)
		}
	}
	if seen.contiguous > previous {
		d.Recorder.RecordAlarmSeen(now, info.Handset, seen.contiguous)
	}
}
