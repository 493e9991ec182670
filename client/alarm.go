package client

import (
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/alarmclient"
)

// The events of alarms.
const (
	// EventAlarmChanged reports in Event.Alarm each change of one of the handset's own alarms.
	EventAlarmChanged = EventType(handset.EventAlarmChanged)
	// EventAlarmsChanged says that TakeAlarmChanges has news. It is not repeated before that call.
	EventAlarmsChanged = EventType(handset.EventAlarmsChanged)
	// EventAlarmActionRefused says in Err that a server has refused an acknowledgement, resolution or note for Event.Alarm.
	EventAlarmActionRefused = EventType(handset.EventAlarmActionRefused)
	// EventAlarmStoreFailed says in Err why alarms may not survive a restart. They are still sent.
	EventAlarmStoreFailed EventType = "alarm_store_failed"
)

// ErrUnknownAlarm is returned for an action on an alarm that TakeAlarmChanges has not returned.
var ErrUnknownAlarm = alarmclient.ErrUnknownAlarm

// AlarmState is the progress of an alarm's latest press.
type AlarmState string

// The states of an alarm. An acknowledged alarm opens again after a further press, and if the
// dispatcher's certificate turns out to have been revoked.
const (
	AlarmNotSent      = AlarmState(alarm.StateNotSent)      // No server has confirmed it; the handset keeps trying.
	AlarmStored       = AlarmState(alarm.StateStored)       // A server has it on disk.
	AlarmShown        = AlarmState(alarm.StateShown)        // A console displays it.
	AlarmAcknowledged = AlarmState(alarm.StateAcknowledged) // A dispatcher has acknowledged it.
)

// Alarm is an emergency of one handset. Presses in one group share an Alarm until it is acknowledged.
type Alarm struct {
	// Handset and ID identify the alarm. An ID is 1 to 32 digits or lowercase letters.
	Handset string `json:"handset"`
	ID      string `json:"id"`
	// Sequence numbers the handset's presses. The alarm covers PressCount of them, up to this one.
	Sequence   uint64 `json:"sequence"`
	PressCount int    `json:"pressCount"`
	// Group is that of the latest press, or empty. The handset need not be a member.
	Group string `json:"group"`
	// RaisedAt is the time of the latest press on the handset's clock, and ReceivedAt that of its
	// arrival on a server's clock. Either is zero if unknown.
	RaisedAt   time.Time `json:"raisedAt,omitzero"`
	ReceivedAt time.Time `json:"receivedAt,omitzero"`
	// Location is nil unless the device gave one.
	Location *Location  `json:"location,omitempty"`
	State    AlarmState `json:"state"`
	// IsWithdrawn means that the user has taken the alarm back. It still needs an acknowledgement.
	// IsWithdrawalStored means that a server has the withdrawal on disk.
	IsWithdrawn        bool `json:"isWithdrawn"`
	IsWithdrawalStored bool `json:"isWithdrawalStored"`
	// AcknowledgedBy and AcknowledgedAt are set in the state AlarmAcknowledged.
	AcknowledgedBy string    `json:"acknowledgedBy,omitempty"`
	AcknowledgedAt time.Time `json:"acknowledgedAt,omitzero"`
	// The remaining fields, and Notes, are set only for watched alarms.
	// NeedsResolution means that the alarm is acknowledged, and that consoles keep it until it is resolved.
	// AcknowledgedBy is its owner.
	NeedsResolution bool `json:"needsResolution,omitempty"`
	// ResolvedBy and ResolvedAt are empty for an alarm that counts as resolved because an earlier release
	// acknowledged it.
	ResolvedBy string    `json:"resolvedBy,omitempty"`
	ResolvedAt time.Time `json:"resolvedAt,omitzero"`
	// IsUnconfirmed means that the acknowledgement, the resolution or a note is not yet confirmed by a second site.
	// The loss of a disk could undo it.
	IsUnconfirmed bool `json:"isUnconfirmed,omitempty"`
	// notes is a pointer, so that Alarm is comparable.
	notes *[]alarm.Note
}

// Notes returns the dispatchers' notes on a watched alarm, oldest first.
func (a Alarm) Notes() (notes []AlarmNote) {
	if a.notes != nil {
		for _, note := range *a.notes {
			notes = append(notes, AlarmNote(note))
		}
	}
	return notes
}

// AlarmNote is a dispatcher's text about an alarm. Dispatcher and ID identify it.
type AlarmNote struct {
	Dispatcher string `json:"dispatcher"`
	ID         string `json:"id"`
	// Time is that of the note's arrival, on a server's clock.
	Time time.Time `json:"time"`
	Text string    `json:"text"`
}

// Location is a position in degrees of WGS 84.
type Location struct {
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
	// AccuracyMeters is the radius of uncertainty, or zero if unknown.
	AccuracyMeters float64 `json:"accuracyMeters"`
	// MeasuredAt orders the locations of an alarm. For SetLocation, zero means now.
	MeasuredAt time.Time `json:"measuredAt"`
}

// WatchStatus says whether a console's list of alarms can be trusted.
type WatchStatus string

// The values of WatchStatus.
const (
	WatchConnecting = WatchStatus(alarmclient.WatchConnecting) // Alarms may be missing.
	WatchCurrent    = WatchStatus(alarmclient.WatchCurrent)    // A server that has sent all it knows is answering.
	WatchRefused    = WatchStatus(alarmclient.WatchRefused)    // The handset is neither a dispatcher nor an operator.
)

// AlarmChanges is the result of TakeAlarmChanges.
type AlarmChanges struct {
	// Alarms replace those with the same Handset and ID. They are ordered by ReceivedAt.
	Alarms []Alarm     `json:"alarms"`
	Status WatchStatus `json:"status"`
}

// RaiseAlarm raises an alarm without requesting the floor. group may be empty. Like an emergency
// Press, it returns once the alarm is in Config.AlarmStore, and EventAlarmChanged follows.
func (h *Handset) RaiseAlarm(group string) (raised Alarm, err error) {
	defer h.finishAlarmChange()
	err = h.callInline(func() (err error) {
		raised, err = h.inline.RaiseAlarm(group)
		return err
	})
	return raised, err
}

// WithdrawAlarms tells the dispatchers that the handset's latest alarm and its open ones are over.
func (h *Handset) WithdrawAlarms() error {
	defer h.finishAlarmChange()
	return h.callInline(h.inline.WithdrawAlarms)
}

// FlushAlarms returns after an attempt to write the earlier changes of alarms to Config.AlarmStore.
func (h *Handset) FlushAlarms() { h.inline.alarmSaver.flush() }

func (h *Handset) finishAlarmChange() {
	if !h.defersAlarmWrites {
		h.FlushAlarms()
	}
}

// SetLocation sets the location that alarms carry, or none for nil. It is sent only with an alarm,
// and updates an open one at most every 5 s.
func (h *Handset) SetLocation(location *Location) error {
	return h.callInline(func() error { return h.inline.SetLocation(location) })
}

// OwnAlarms returns the handset's open alarms and those acknowledged within the last hour.
func (h *Handset) OwnAlarms() (alarms []Alarm) {
	h.runOnLoop(func() { alarms = h.inline.OwnAlarms() })
	return alarms
}

// ResumeAlarm sends an alarm that a gateway's user numbers and keeps, and which Config.AlarmStore
// therefore does not get. It is idempotent, and only follows an alarm whose State is AlarmAcknowledged.
// With IsWithdrawn it also withdraws an alarm of the handset itself, which is saved.
// Unless it precedes an emergency Resume, a server raises a separate alarm.
func (h *Handset) ResumeAlarm(resumed Alarm) error {
	return h.callInline(func() error { return h.inline.ResumeAlarm(resumed) })
}

// WatchAlarms makes a dispatcher's or operator's handset receive the alarms of all handsets, whatever
// their groups. EventAlarmsChanged follows.
func (h *Handset) WatchAlarms() error { return h.callInline(h.inline.WatchAlarms) }

// TakeAlarmChanges returns the watched alarms that changed since the previous call. They start with
// the unresolved alarms and those resolved within the last hour.
func (h *Handset) TakeAlarmChanges() AlarmChanges {
	changes := AlarmChanges{Status: WatchConnecting}
	h.runOnLoop(func() { changes = h.inline.TakeAlarmChanges() })
	return changes
}

// MarkAlarmShown tells the sender of a watched alarm that a dispatcher can now see it.
func (h *Handset) MarkAlarmShown(shown Alarm) error {
	return h.callInline(func() error { return h.inline.MarkAlarmShown(shown) })
}

// AcknowledgeAlarm acknowledges the presses of a watched alarm up to displayed.Sequence, and no later
// one. It is repeated until the change arrives, or the servers refuse the handset's certificate or role.
func (h *Handset) AcknowledgeAlarm(displayed Alarm) error {
	return h.callInline(func() error { return h.inline.AcknowledgeAlarm(displayed) })
}

// ResolveAlarm removes a watched alarm from the consoles, unless it has a press after displayed.Sequence.
// It also acknowledges the alarm if nobody has, and is repeated like AcknowledgeAlarm.
func (h *Handset) ResolveAlarm(displayed Alarm) error {
	return h.callInline(func() error { return h.inline.ResolveAlarm(displayed) })
}

// AddAlarmNote adds one line of up to 500 bytes to a watched alarm with NeedsResolution, which takes 32 notes.
// It is repeated like AcknowledgeAlarm. The note is stored once Alarm.Notes returns it.
func (h *Handset) AddAlarmNote(displayed Alarm, text string) error {
	return h.callInline(func() error { return h.inline.AddAlarmNote(displayed, text) })
}

func convertAlarm(info *alarm.Info) *Alarm {
	if info == nil {
		return nil
	}
	converted := &Alarm{
		Handset: info.Handset, ID: info.ID, Sequence: info.Sequence, PressCount: info.PressCount, Group: info.Group,
		RaisedAt: info.RaisedAt, ReceivedAt: info.ReceivedAt, State: AlarmState(info.State),
		IsWithdrawn: info.IsWithdrawn, IsWithdrawalStored: info.IsWithdrawalStored,
		AcknowledgedBy: info.AcknowledgedBy, AcknowledgedAt: info.AcknowledgedAt,
		NeedsResolution: info.NeedsResolution, ResolvedBy: info.ResolvedBy, ResolvedAt: info.ResolvedAt,
		IsUnconfirmed: info.IsUnconfirmed,
	}
	if len(info.Notes) > 0 {
		converted.notes = new(info.Notes)
	}
	if info.Location != nil {
		converted.Location = new(Location(*info.Location))
	}
	return converted
}

func convertAlarms(infos []alarm.Info) (alarms []Alarm) {
	for _, info := range infos {
		alarms = append(alarms, *convertAlarm(&info))
	}
	return alarms
}
