package distributor

import (
	"fmt"
	"slices"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// AcknowledgeAlarm acknowledges the presses of an alarm up to sequence, for an authorized dispatcher.
// It is idempotent, and succeeds once the acknowledgement is stored. The result is still open if the
// alarm has a later press.
func (s *Service) AcknowledgeAlarm(
	dispatcher identity.Identity, key alarm.Key, sequence uint64, done func(alarm.Info, error),
) {
	known := s.table.entries[key]
	if !s.HasPress(key, sequence) {
		message := fmt.Sprintf("handset %q has no alarm %q with sequence %d", key.Handset, key.ID, sequence)
		done(alarm.Info{}, &apierror.Error{Code: apierror.CodeNotFound, Message: message})
		return
	}
	records := s.appendAcknowledged(nil, known.record, dispatcher, sequence)
	s.commitRecords(records, func(err error) { done(alarm.Describe(known.record), err) })
}

// appendAcknowledged appends record with an acknowledgement of sequence, unless it already has one.
func (s *Service) appendAcknowledged(
	records []*wire.AlarmRecord, record *wire.AlarmRecord, dispatcher identity.Identity, sequence uint64,
) []*wire.AlarmRecord {
	if alarm.FindAcknowledgement(record, sequence) != nil {
		return records
	}
	s.stats.Acknowledgements++
	acknowledged, _ := alarm.Merge(record, &wire.AlarmRecord{Acknowledgements: []*wire.AlarmAcknowledgement{{
		Dispatcher: dispatcher.Name, Sequence: sequence, TimeMs: s.getWallMillis(),
		IssuedAtMs: dispatcher.IssuedAt.UnixMilli(), AccessVersion: s.directory.GetAccessVersion(dispatcher),
	}}})
	return append(records, acknowledged)
}

// amendRecord merges the fields of amendment into the record of target.
func (s *Service) amendRecord(target *entry, amendment *wire.AlarmRecord) {
	amendment.Handset, amendment.Id = target.record.Handset, target.record.Id
	s.mergeRecord(amendment, wire.ID{})
}

// ListGroupHandsets returns the sorted names of the handsets with an open alarm in the group.
func (s *Service) ListGroupHandsets(group string) (handsets []string) {
	for _, open := range s.listOpenInGroup(group) {
		handsets = append(handsets, open.record.Handset)
	}
	return slices.Compact(handsets)
}

// ViewGroup is ListGroupHandsets, and records for AcknowledgeGroup that dispatcher gets the result.
func (s *Service) ViewGroup(dispatcher, group string) []string {
	for _, open := range s.listOpenInGroup(group) {
		view := &wire.AlarmView{Dispatcher: dispatcher, Sequence: open.record.Press.Sequence}
		s.amendRecord(open, &wire.AlarmRecord{Views: []*wire.AlarmView{view}})
	}
	return s.ListGroupHandsets(group)
}

// AcknowledgeGroup acknowledges the group's presses that ViewGroup has returned to dispatcher. It
// reports the number of alarms that remain open.
func (s *Service) AcknowledgeGroup(
	dispatcher identity.Identity, group string, done func(remainingCount int, err error),
) {
	var records []*wire.AlarmRecord
	for _, open := range s.listOpenInGroup(group) {
		for _, view := range open.record.Views {
			if view.Dispatcher == dispatcher.Name {
				records = s.appendAcknowledged(records, open.record, dispatcher, view.Sequence)
			}
		}
	}
	s.commitRecords(records, func(err error) { done(len(s.listOpenInGroup(group)), err) })
}

// listOpenInGroup returns the open alarms of the named group, ordered by key.
func (s *Service) listOpenInGroup(group string) (entries []*entry) {
	for _, open := range s.table.open {
		if open.record.Press.Group == group {
			entries = append(entries, open)
		}
	}
	slices.SortFunc(entries, compareEntries)
	return entries
}

func compareEntries(a, b *entry) int { return alarm.GetKey(a.record).Compare(alarm.GetKey(b.record)) }
