package distributor

import (
	"slices"

	"google.golang.org/protobuf/proto"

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
	t.updateHistory(alarm.GetKey(record))
}

// mergeTombstone retains the tombstone of a resolved alarm that has no entry.
func (s *Service) mergeTombstone(update *wire.AlarmRecord) {
	t, key := &s.table, alarm.GetKey(update)
	known := t.tombstones[key]
	merged, _ := alarm.Merge(known, update)
	if !alarm.IsResolved(merged) || alarm.GetResolutionTime(merged) <= t.forgottenUpToMs {
		return
	}
	if t.addTombstone(merged); !proto.Equal(known, t.tombstones[key]) {
		s.store.scheduleWrite(key, false)
		t.expiryTimer.ResetIfEarlier(s.env.Scheduler.Now().Add(expiryInterval))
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
	if len(s.table.tombstones) <= maxTombstoneCount {
		return
	}
	times := make([]int64, 0, len(s.table.tombstones))
	for _, tombstone := range s.table.tombstones {
		times = append(times, alarm.GetResolutionTime(tombstone))
	}
	slices.Sort(times)
	s.forgetTombstones(times[len(times)-maxTombstoneCount*7/8-1])
}

// forgetTombstones removes those that were resolved up to cutoffMillis. Peers adopt the cutoff, so that their histories agree.
func (s *Service) forgetTombstones(cutoffMillis int64) {
	t := &s.table
	if cutoffMillis == 0 || cutoffMillis <= t.forgottenUpToMs && len(t.tombstones) <= maxTombstoneCount {
		return
	}
	t.forgottenUpToMs = max(t.forgottenUpToMs, cutoffMillis)
	for key, tombstone := range t.tombstones {
		if isResolvedUpTo(tombstone, t.forgottenUpToMs) {
			delete(t.tombstones, key)
			t.updateHistory(key)
			s.store.scheduleWrite(key, false)
		}
	}
}
