package distributor

import (
	"cmp"
	"slices"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
)

// This file serves the consoles that the server's own browser gateway has.

// WatchChanges makes this server count as one with consoles, and calls onChange at each change, until stop is called.
func (s *Service) WatchChanges(onChange func()) (stop func()) {
	table := s.consoles
	table.localWatchers = append(table.localWatchers, &onChange)
	s.mesh.keepaliveTimer.ResetAfter(0)
	return func() {
		isOwn := func(watcher *func()) bool { return watcher == &onChange }
		table.localWatchers = slices.DeleteFunc(table.localWatchers, isOwn)
	}
}

func (t *consoleTable) countWatchers() int { return len(t.list) + len(t.localWatchers) }

// hasPrimaryWatcher reports whether a console depends on this server while none has failed.
func (t *consoleTable) hasPrimaryWatcher() bool {
	return len(t.localWatchers) > 0 || slices.ContainsFunc(t.list, func(known *console) bool { return !known.isStandby })
}

// ListChanges returns up to maxCount alarms that have changed after afterIndex, and the index from which to
// continue. Zero selects the unresolved alarms and those resolved within backlogAge.
func (s *Service) ListChanges(afterIndex uint64, maxCount int) (alarms []alarm.Info, lastIndex uint64) {
	for _, next := range s.table.listChanges(afterIndex, s.table.lastIndex) {
		isRecent := next.mergedAt != 0 && afterIndex != 0 || s.isInBacklog(next)
		if next.isSuperseded() || !isRecent {
			continue
		}
		if alarms = append(alarms, alarm.Describe(next.entry.record)); len(alarms) == maxCount {
			return alarms, next.index
		}
	}
	return alarms, s.table.lastIndex
}

// FindRecord returns the record or the tombstone of an alarm, or nil. The caller must not modify it.
func (s *Service) FindRecord(key alarm.Key) *wire.AlarmRecord {
	return cmp.Or(s.table.entries[key].getRecord(), s.table.tombstones[key])
}

// HasPress reports whether the alarm's press with sequence has reached this server.
func (s *Service) HasPress(key alarm.Key, sequence uint64) bool {
	return sequence != 0 && sequence <= s.table.entries[key].getRecord().GetPress().GetSequence()
}

// MarkShown records that a console displays the alarm's presses up to sequence, for which HasPress must hold.
func (s *Service) MarkShown(key alarm.Key, sequence uint64) {
	if target := s.table.entries[key]; target.record.ShownSequence < sequence {
		s.amendRecord(target, &wire.AlarmRecord{ShownSequence: sequence})
	}
}
