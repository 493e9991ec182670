package distributor

import (
	"fmt"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// AcknowledgeAlarm acknowledges the presses of an alarm up to sequence. See ApplyAction.
func (s *Service) AcknowledgeAlarm(
	dispatcher identity.Identity, key alarm.Key, sequence uint64, done func(alarm.Info, error),
) {
	s.ApplyAction(dispatcher, newAcknowledgement(key, sequence), done)
}

func newAcknowledgement(key alarm.Key, sequence uint64) *wire.AlarmAction {
	return &wire.AlarmAction{
		Handset: key.Handset, Id: key.ID, Sequence: sequence, IsAcknowledgement: true, NeedsResolution: true,
	}
}

// ApplyAction stores the acknowledgement, resolution or note of an authorized dispatcher. It is idempotent,
// and succeeds once the change is on a disk. The result is still open if the alarm has a later press.
func (s *Service) ApplyAction(dispatcher identity.Identity, action *wire.AlarmAction, done func(alarm.Info, error)) {
	key := alarm.Key{Handset: action.Handset, ID: action.Id}
	if err := s.checkAction(dispatcher, key, action); err != nil {
		done(alarm.Info{}, err)
		return
	}
	known := s.table.entries[key]
	s.commitActions(dispatcher, []*wire.AlarmAction{action}, func(err error) { done(alarm.Describe(known.record), err) })
}

func (s *Service) checkAction(dispatcher identity.Identity, key alarm.Key, action *wire.AlarmAction) error {
	if !s.HasPress(key, action.Sequence) {
		message := fmt.Sprintf("handset %q has no alarm %q with sequence %d", key.Handset, key.ID, action.Sequence)
		return &apierror.Error{Code: apierror.CodeNotFound, Message: message}
	}
	record, note := s.table.entries[key].record, action.Note
	if note == nil || alarm.HasNote(record, dispatcher.Name, note.Id) {
		return nil
	}
	if err := alarm.ValidateNote(note.Id, note.Text); err != nil {
		return &apierror.Error{Code: apierror.CodeInvalid, Message: err.Error()}
	}
	if len(record.Notes) >= alarm.MaxNoteCount {
		message := fmt.Sprintf("%v, %d", alarm.ErrTooManyNotes, alarm.MaxNoteCount)
		return &apierror.Error{Code: apierror.CodeConflict, Message: message}
	}
	return nil
}

// commitActions stores those of actions that change their alarms. HasPress must hold for each.
func (s *Service) commitActions(dispatcher identity.Identity, actions []*wire.AlarmAction, done func(error)) {
	var records, amendments []*wire.AlarmRecord
	for _, action := range actions {
		record := s.table.entries[alarm.Key{Handset: action.Handset, ID: action.Id}].record
		amendment := s.buildAmendment(dispatcher, record, action)
		if _, isChanged := alarm.Merge(record, amendment); isChanged {
			records, amendments = append(records, record), append(amendments, amendment)
			s.stats.Acknowledgements += uint64(len(amendment.Acknowledgements))
		}
	}
	s.commitRecords(func(server wire.ID) []*wire.AlarmRecord {
		amended, copies := make([]*wire.AlarmRecord, len(records)), s.describeFirstCopy(server)
		for index, record := range records {
			amended[index], _ = alarm.Merge(record, withCopies(amendments[index], copies))
		}
		return amended
	}, done)
}

// buildAmendment returns what action adds to record. A resolution includes an acknowledgement.
func (s *Service) buildAmendment(
	dispatcher identity.Identity, record *wire.AlarmRecord, action *wire.AlarmAction,
) *wire.AlarmRecord {
	amendment, needsResolution := &wire.AlarmRecord{}, alarm.NeedsResolution(record)
	if action.IsAcknowledgement && alarm.FindAcknowledgement(record, action.Sequence) == nil {
		added := s.stampAction(dispatcher, action.Sequence, record.Acknowledgements)
		added.NeedsResolution = action.NeedsResolution
		amendment.Acknowledgements, needsResolution = append(amendment.Acknowledgements, added), added.NeedsResolution
	}
	if action.IsResolution && needsResolution && alarm.FindResolution(record, action.Sequence) == nil {
		added := s.stampAction(dispatcher, action.Sequence, record.Resolutions)
		amendment.Resolutions = append(amendment.Resolutions, added)
	}
	if note := action.Note; note != nil && !alarm.HasNote(record, dispatcher.Name, note.Id) {
		amendment.Notes = append(amendment.Notes, &wire.AlarmNote{
			Dispatcher: dispatcher.Name, Id: note.Id, TimeMs: s.getWallMillis(), Text: note.Text,
		})
	}
	return amendment
}

// stampAction returns dispatcher's acknowledgement or resolution of sequence, which follows those in earlier.
func (s *Service) stampAction(
	dispatcher identity.Identity, sequence uint64, earlier []*wire.AlarmAcknowledgement,
) *wire.AlarmAcknowledgement {
	stamped := &wire.AlarmAcknowledgement{
		Dispatcher: dispatcher.Name, Sequence: sequence, TimeMs: s.getWallMillis(),
		IssuedAtMs: dispatcher.IssuedAt.UnixMilli(), AccessVersion: s.directory.GetAccessVersion(dispatcher),
	}
	for _, replaced := range earlier {
		if replaced.Dispatcher == dispatcher.Name && replaced.Sequence == sequence {
			stamped.VoidCount = replaced.VoidCount + 1
		}
	}
	return stamped
}

// amendRecord merges the fields of amendment into the record of target.
func (s *Service) amendRecord(target *entry, amendment *wire.AlarmRecord) {
	amendment.Handset, amendment.Id = target.record.Handset, target.record.Id
	s.mergeRecord(amendment, wire.ID{})
}
