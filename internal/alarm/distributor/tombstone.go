package distributor

import (
	"cmp"
	"maps"
	"slices"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
)

// maxTombstoneCount bounds the removed alarms whose resolution is remembered, at about 300 bytes each.
const maxTombstoneCount = 1 << 17

// addTombstone keeps of a removed alarm what resolves the copy of a server or handset that returns later.
func (t *table) addTombstone(record *wire.AlarmRecord) {
	t.tombstones[alarm.GetKey(record)] = &wire.AlarmRecord{
		Handset: record.Handset, Id: record.Id, Press: record.Press, WithdrawnSequence: record.WithdrawnSequence,
		Acknowledgements: record.Acknowledgements, Resolutions: record.Resolutions, IsTombstone: true,
	}
}

// restoreTombstone returns a removed alarm to the table if update is unresolved. Otherwise it returns nil.
func (s *Service) restoreTombstone(update *wire.AlarmRecord) *entry {
	tombstone := s.table.tombstones[alarm.GetKey(update)]
	if tombstone == nil || alarm.IsResolved(update) {
		return nil
	}
	record, _ := alarm.Merge(tombstone, &wire.AlarmRecord{})
	return s.putRecord(record, s.env.Scheduler.Now())
}

func (s *Service) removeOldestTombstones() {
	tombstones := s.table.tombstones
	if len(tombstones) <= maxTombstoneCount {
		return
	}
	oldestFirst := slices.SortedFunc(maps.Values(tombstones), func(a, b *wire.AlarmRecord) int {
		return cmp.Or(cmp.Compare(alarm.GetResolutionTime(a), alarm.GetResolutionTime(b)),
			alarm.GetKey(a).Compare(alarm.GetKey(b)))
	})
	for _, removed := range oldestFirst[:len(oldestFirst)-maxTombstoneCount*7/8] {
		delete(tombstones, alarm.GetKey(removed))
		s.store.scheduleWrite(alarm.GetKey(removed), false)
	}
}
