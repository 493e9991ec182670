package distributor

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// A resolved alarm is kept for retention, or until there are maxResolvedCount newer ones, and
	// then leaves a tombstone. An unresolved alarm is never removed.
	retention        = 7 * 24 * time.Hour
	maxResolvedCount = 16384
	expiryInterval   = time.Minute
)

// entry is one alarm on this server.
type entry struct {
	record *wire.AlarmRecord
	// changeIndex is the position of the record's latest change in table.changes.
	changeIndex uint64
	// source is a server that is known to have this version of the record, or zero.
	source wire.ID
	// stored is the version on disk, or nil.
	stored *wire.AlarmRecord
	// reporter is the session on which the alarm's handset last reported it, or nil.
	reporter *transport.Session
	// isCommitting is set while a console's action is being stored.
	isCommitting bool
	// isFromHistory means that the latest change is the copy of an old resolution, which is no news to any feed.
	isFromHistory bool
}

// getRecord returns nil for a nil entry.
func (e *entry) getRecord() *wire.AlarmRecord {
	if e == nil {
		return nil
	}
	return e.record
}

// change is superseded once its entry has another changeIndex.
type change struct {
	index uint64
	entry *entry
	// mergedAt is zero for a record that was loaded from disk.
	mergedAt clock.Time
}

func (c change) isSuperseded() bool { return c.entry.changeIndex != c.index }

// table holds the records, and numbers their changes so that each peer needs only a position.
type table struct {
	entries, open map[alarm.Key]*entry
	tombstones    map[alarm.Key]*wire.AlarmRecord
	// openCounts has the number of open alarms of each handset that has any.
	openCounts map[string]int
	// changes is ordered by index.
	changes   []change
	lastIndex uint64
	// removedUpToMs is the latest resolution time of a record that was removed for lack of capacity.
	removedUpToMs int64
	// forgottenUpToMs is the same for the tombstones.
	forgottenUpToMs int64
	history         historyIndex
	expiryTimer     *clock.Timer
}

func newTable() table {
	return table{
		entries: map[alarm.Key]*entry{}, open: map[alarm.Key]*entry{}, openCounts: map[string]int{},
		tombstones: map[alarm.Key]*wire.AlarmRecord{},
	}
}

// listChanges returns the changes with an index in (after, last], superseded ones included.
func (t *table) listChanges(after, last uint64) []change {
	findPosition := func(index uint64) int {
		position, _ := slices.BinarySearchFunc(t.changes, index, func(candidate change, index uint64) int {
			return cmp.Compare(candidate.index, index)
		})
		return position
	}
	return t.changes[findPosition(after+1):findPosition(last+1)]
}

// putRecord replaces or adds a record.
func (s *Service) putRecord(record *wire.AlarmRecord, mergedAt clock.Time) *entry {
	t, key := &s.table, alarm.GetKey(record)
	target := t.entries[key]
	if target == nil {
		target = &entry{}
		t.entries[key] = target
		delete(t.tombstones, key)
	}
	if isOpen := alarm.IsOpen(record); isOpen != alarm.IsOpen(target.record) {
		t.setOpen(key, target, isOpen)
	}
	t.lastIndex++
	target.record, target.changeIndex, target.isFromHistory = record, t.lastIndex, false
	t.updateHistory(key)
	t.changes = append(t.changes, change{t.lastIndex, target, mergedAt})
	if len(t.changes) > 2*len(t.entries) {
		t.changes = slices.DeleteFunc(t.changes, change.isSuperseded)
	}
	t.expiryTimer.ResetIfEarlier(s.env.Scheduler.Now().Add(expiryInterval))
	return target
}

func (t *table) setOpen(key alarm.Key, target *entry, isOpen bool) {
	if isOpen {
		t.open[key] = target
		t.openCounts[key.Handset]++
		return
	}
	delete(t.open, key)
	if t.openCounts[key.Handset]--; t.openCounts[key.Handset] == 0 {
		delete(t.openCounts, key.Handset)
	}
}

// isResolvedBefore reports whether record was resolved more than age ago.
func (s *Service) isResolvedBefore(record *wire.AlarmRecord, age time.Duration) bool {
	return alarm.IsResolved(record) && alarm.GetResolutionTime(record) < s.getWallMillis()-age.Milliseconds()
}

func (s *Service) isExpired(record *wire.AlarmRecord) bool {
	return alarm.IsResolved(record) && isResolvedUpTo(record, s.computeCutoffMillis())
}

func (s *Service) computeCutoffMillis() int64 {
	return max(s.table.removedUpToMs, s.getExpiryTime().Add(-retention).UnixMilli())
}

func isResolvedUpTo(record *wire.AlarmRecord, cutoffMillis int64) bool {
	return alarm.IsResolved(record) && alarm.GetResolutionTime(record) <= cutoffMillis
}

// sweepRecords removes the expired records, and confirms the actions that no hub has confirmed.
func (s *Service) sweepRecords() {
	var unconfirmed []*entry
	for _, candidate := range s.table.entries {
		if alarm.IsUnconfirmed(candidate.record) {
			unconfirmed = append(unconfirmed, candidate)
		}
	}
	slices.SortFunc(unconfirmed, compareEntries)
	for _, target := range unconfirmed {
		s.confirmStoredActions(target)
	}
	s.removeExpired()
}

func (s *Service) removeExpired() {
	t, now := &s.table, s.env.Scheduler.Now()
	maps.DeleteFunc(s.bucketsFullAt, func(_ string, fullAt clock.Time) bool { return fullAt <= now })
	if len(t.entries)-len(t.open) > maxResolvedCount {
		var times []int64
		for _, candidate := range t.entries {
			times = append(times, alarm.GetResolutionTime(candidate.record))
		}
		// The unresolved alarms come first, with time 0.
		slices.Sort(times)
		t.removedUpToMs = max(t.removedUpToMs, times[len(times)-maxResolvedCount-1])
	}
	cutoffMillis := s.computeCutoffMillis()
	for key, candidate := range t.entries {
		if isResolvedUpTo(candidate.record, cutoffMillis) {
			candidate.changeIndex = 0
			delete(t.entries, key)
			t.addTombstone(candidate.record)
			s.store.scheduleWrite(key, false)
		}
	}
	s.removeOldestTombstones()
	t.changes = slices.DeleteFunc(t.changes, change.isSuperseded)
	if len(t.entries) > len(t.open) {
		t.expiryTimer.ResetAfter(expiryInterval)
	}
}
