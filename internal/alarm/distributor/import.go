package distributor

import (
	"cmp"
	"fmt"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// ImportAlarms stores and adds the alarms of a backup, or none if one is malformed.
func (s *Service) ImportAlarms(alarms []alarm.Info, done func(error)) {
	records := make([]*wire.AlarmRecord, len(alarms))
	for index, info := range alarms {
		var err error
		if records[index], err = s.encodeImport(info); err != nil {
			message := fmt.Sprintf("alarm at index %d: %v", index, err)
			done(&apierror.Error{Code: apierror.CodeInvalid, Message: message})
			return
		}
	}
	s.commitRecords(func(wire.ID) []*wire.AlarmRecord { return records }, done)
}

// encodeImport omits the acknowledgement of an alarm that this server knows, because that may have become void.
func (s *Service) encodeImport(info alarm.Info) (*wire.AlarmRecord, error) {
	encodeTime := func(at time.Time) int64 { return min(max(at.UnixMilli(), 1), s.getWallMillis()) }
	err := cmp.Or(identity.ValidateName(info.Handset), alarm.Validate(info.EncodeReport()))
	record, handling := alarm.ExtractReport(info.Handset, info.EncodeReport()), &wire.AlarmRecord{}
	record.Press.ReceivedAtMs = encodeTime(info.ReceivedAt)
	if info.State == alarm.StateShown {
		handling.ShownSequence = info.Sequence
	}
	if info.IsAcknowledged() && len(s.FindRecord(alarm.GetKey(record)).GetAcknowledgements()) == 0 {
		err = cmp.Or(err, identity.ValidateName(info.AcknowledgedBy))
		// The backup has only valid acknowledgements, so no restriction from before this one applies to it.
		timeMillis := encodeTime(info.AcknowledgedAt)
		handling.Acknowledgements = []*wire.AlarmAcknowledgement{{
			Dispatcher: info.AcknowledgedBy, Sequence: info.Sequence, NeedsResolution: info.NeedsResolution,
			TimeMs: timeMillis, IssuedAtMs: timeMillis, AccessVersion: uint64(timeMillis) * 1000,
		}}
	}
	for _, note := range info.Notes {
		err = cmp.Or(err, identity.ValidateName(note.Dispatcher), alarm.ValidateNote(note.ID, note.Text))
		handling.Notes = append(handling.Notes, &wire.AlarmNote{
			Dispatcher: note.Dispatcher, Id: note.ID, TimeMs: encodeTime(note.Time), Text: note.Text,
		})
	}
	record, _ = alarm.Merge(record, handling)
	return record, err
}
