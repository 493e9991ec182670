package distributor

import (
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
)

// auditChange records what current adds to previous, which may be nil. Several servers may record one event, at
// different times. The audit log lists it once, so a detail must identify its event and name no server's time.
func (s *Service) auditChange(previous, current *wire.AlarmRecord) {
	info := alarm.Describe(current)
	addEntry := func(at time.Time, actor, action, detail string) {
		s.directory.RecordAudit(audit.Entry{
			Time: at, Actor: actor, Action: audit.AlarmActionPrefix + action, Target: info.Handset,
			Detail: "alarm " + info.ID + ", " + detail,
		})
	}
	if info.Sequence > previous.GetPress().GetSequence() || info.Group != previous.GetPress().GetGroup() {
		detail := fmt.Sprintf("sequence %d%s%q", info.Sequence, audit.AlarmGroupPrefix, info.Group)
		addEntry(info.ReceivedAt, info.Handset, "raise", detail)
	}
	if location := info.Location; location != nil && !hasLocation(previous, *location) {
		detail := "location " + location.String()
		if !location.MeasuredAt.IsZero() {
			detail += ", measured at " + location.MeasuredAt.Format(time.RFC3339)
		}
		addEntry(s.env.WallClock(), info.Handset, "locate", detail)
	}
	if current.WithdrawnSequence > previous.GetWithdrawnSequence() {
		addEntry(s.env.WallClock(), info.Handset, "withdraw", fmt.Sprint("sequence ", current.WithdrawnSequence))
	}
	addActions := func(known, actions []*wire.AlarmAcknowledgement, name, voidName string) {
		for _, added := range actions {
			detail := fmt.Sprint("sequence ", added.Sequence)
			if added.VoidCount > 0 {
				detail += fmt.Sprint(", attempt ", added.VoidCount+1)
			}
			index := slices.IndexFunc(known, func(other *wire.AlarmAcknowledgement) bool {
				return other.Dispatcher == added.Dispatcher && other.Sequence == added.Sequence &&
					other.VoidCount == added.VoidCount && other.IssuedAtMs == added.IssuedAtMs
			})
			if index < 0 {
				addEntry(time.UnixMilli(added.TimeMs), added.Dispatcher, name, detail)
			}
			if added.IsVoid && (index < 0 || !known[index].IsVoid) {
				addEntry(time.UnixMilli(added.TimeMs), added.Dispatcher, voidName, detail)
			}
		}
	}
	addActions(previous.GetAcknowledgements(), current.Acknowledgements, "acknowledge", "void")
	addActions(previous.GetResolutions(), current.Resolutions, "resolve", "void_resolution")
	for _, note := range info.Notes {
		if !alarm.HasNote(previous, note.Dispatcher, note.ID) {
			addEntry(note.Time, note.Dispatcher, "note", fmt.Sprintf("note %s: %s", note.ID, note.Text))
		}
	}
}

// hasLocation ignores the time of the measurement, which a device at rest keeps updating.
func hasLocation(record *wire.AlarmRecord, location alarm.Location) bool {
	return record.GetLocation() != nil && alarm.Describe(record).Location.String() == location.String()
}
