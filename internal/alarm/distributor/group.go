package distributor

import (
	"slices"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// ListGroupAlarms returns the sorted keys of the group's open alarms.
func (s *Service) ListGroupAlarms(group string) (keys []alarm.Key) {
	for _, open := range s.listOpenInGroup(group) {
		keys = append(keys, alarm.GetKey(open.record))
	}
	return keys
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
	var actions []*wire.AlarmAction
	for _, open := range s.listOpenInGroup(group) {
		for _, view := range open.record.Views {
			if view.Dispatcher == dispatcher.Name {
				actions = append(actions, newAcknowledgement(alarm.GetKey(open.record), view.Sequence))
			}
		}
	}
	s.commitActions(dispatcher, actions, func(err error) { done(len(s.listOpenInGroup(group)), err) })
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
