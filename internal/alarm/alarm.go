// Package alarm defines the record of an emergency alarm, and how its copies merge without
// consensus. Package distributor runs on the servers, and package alarmclient on the handsets.
// docs/alarms.md describes the protocol.
package alarm

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"regexp"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// MaxOpenPerHandset bounds the unacknowledged alarms of one handset. Repeated presses share one.
const MaxOpenPerHandset = 64

// State is the progress of an alarm's latest press.
type State string

// The states, in order of progress.
const (
	StateNotSent      State = "not_sent"
	StateStored       State = "stored"
	StateShown        State = "shown"
	StateAcknowledged State = "acknowledged"
)

// Key identifies an alarm.
type Key struct{ Handset, ID string }

// GetKey returns the identity of record.
func GetKey(record *wire.AlarmRecord) Key { return Key{record.GetHandset(), record.GetId()} }

// Compare orders keys by handset, then by ID.
func (k Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(k.Handset, other.Handset), cmp.Compare(k.ID, other.ID))
}

// Location is a position that a device reported, in degrees of WGS 84.
type Location struct {
	Latitude       float64   `json:"latitude"`
	Longitude      float64   `json:"longitude"`
	AccuracyMeters float64   `json:"accuracy_meters"`
	MeasuredAt     time.Time `json:"measured_at"`
}

// String returns the coordinates in the form that map programs accept, and the accuracy if known.
func (l Location) String() string {
	if l.AccuracyMeters == 0 {
		return fmt.Sprintf("%.5f,%.5f", l.Latitude, l.Longitude)
	}
	return fmt.Sprintf("%.5f,%.5f within %.0f m", l.Latitude, l.Longitude, l.AccuracyMeters)
}

// Info describes an alarm. client.Alarm documents the fields.
type Info struct {
	Handset            string    `json:"handset"`
	ID                 string    `json:"id"`
	Sequence           uint64    `json:"sequence"`
	PressCount         int       `json:"press_count"`
	Group              string    `json:"group"`
	RaisedAt           time.Time `json:"raised_at,omitzero"`
	ReceivedAt         time.Time `json:"received_at,omitzero"`
	Location           *Location `json:"location,omitempty"`
	State              State     `json:"state"`
	IsWithdrawn        bool      `json:"is_withdrawn"`
	IsWithdrawalStored bool      `json:"-"`
	AcknowledgedBy     string    `json:"acknowledged_by,omitempty"`
	AcknowledgedAt     time.Time `json:"acknowledged_at,omitzero"`
	NeedsResolution    bool      `json:"needs_resolution,omitempty"`
	ResolvedBy         string    `json:"resolved_by,omitempty"`
	ResolvedAt         time.Time `json:"resolved_at,omitzero"`
	Notes              []Note    `json:"notes,omitempty"`
	IsUnconfirmed      bool      `json:"is_unconfirmed,omitempty"`
}

// IsAcknowledged reports whether a dispatcher has acknowledged the latest press.
func (i Info) IsAcknowledged() bool { return i.State == StateAcknowledged }

// IsResolved reports whether the alarm has left the consoles.
func (i Info) IsResolved() bool { return i.IsAcknowledged() && !i.NeedsResolution }

// Describe converts a record that a server has.
func Describe(record *wire.AlarmRecord) Info {
	press := record.Press
	info := Info{
		Handset: record.Handset, ID: record.Id, Sequence: press.Sequence, PressCount: int(press.Count),
		Group: press.Group, RaisedAt: decodeTime(press.RaisedAtMs), ReceivedAt: decodeTime(press.ReceivedAtMs),
		State: StateStored, IsWithdrawn: record.WithdrawnSequence >= press.Sequence,
	}
	info.IsWithdrawalStored = info.IsWithdrawn
	if location := record.Location; location != nil {
		info.Location = &Location{
			location.Latitude, location.Longitude, location.AccuracyMeters, decodeTime(location.MeasuredAtMs),
		}
	}
	if acknowledgement := FindAcknowledgement(record, press.Sequence); acknowledgement != nil {
		info.State = StateAcknowledged
		info.AcknowledgedBy, info.AcknowledgedAt = acknowledgement.Dispatcher, decodeTime(acknowledgement.TimeMs)
		resolution := FindResolution(record, press.Sequence)
		info.ResolvedBy, info.ResolvedAt = resolution.GetDispatcher(), decodeTime(resolution.GetTimeMs())
	} else if record.ShownSequence >= press.Sequence {
		info.State = StateShown
	}
	info.NeedsResolution, info.IsUnconfirmed = NeedsResolution(record), IsUnconfirmed(record)
	for _, note := range record.Notes {
		info.Notes = append(info.Notes, Note{note.Dispatcher, note.Id, decodeTime(note.TimeMs), note.Text})
	}
	return info
}

// EncodeReport converts the part of i that its handset decides. It does not validate it.
func (i Info) EncodeReport() *wire.AlarmRecord {
	location := EncodeLocation(i.Location)
	report := &wire.AlarmRecord{Handset: i.Handset, Id: i.ID, Location: location, Press: &wire.AlarmPress{
		Sequence: i.Sequence, Count: uint32(max(i.PressCount, 1)), Group: i.Group, RaisedAtMs: i.RaisedAt.UnixMilli(),
	}}
	if i.IsWithdrawn {
		report.WithdrawnSequence = i.Sequence
	}
	return report
}

// Equal reports whether a user would see no difference between i and other.
func (i Info) Equal(other Info) bool { return reflect.DeepEqual(i, other) }

// CompareByAge orders alarms by the arrival of their latest press, the oldest first.
func CompareByAge(a, b Info) int {
	return cmp.Or(a.ReceivedAt.Compare(b.ReceivedAt), Key{a.Handset, a.ID}.Compare(Key{b.Handset, b.ID}))
}

// FindAcknowledgement returns the earliest valid acknowledgement that covers sequence, or nil.
func FindAcknowledgement(record *wire.AlarmRecord, sequence uint64) *wire.AlarmAcknowledgement {
	return findEarliestCovering(record.GetAcknowledgements(), sequence)
}

func isCovering(action *wire.AlarmAcknowledgement, sequence uint64) bool {
	return !action.IsVoid && action.Sequence >= sequence
}

func findEarliestCovering(actions []*wire.AlarmAcknowledgement, sequence uint64) (earliest *wire.AlarmAcknowledgement) {
	for _, candidate := range actions {
		if isCovering(candidate, sequence) && (earliest == nil || candidate.TimeMs < earliest.TimeMs) {
			earliest = candidate
		}
	}
	return earliest
}

// GetAcknowledgementTime returns the Unix milliseconds at which record was acknowledged, or 0 if it is open.
func GetAcknowledgementTime(record *wire.AlarmRecord) int64 {
	return FindAcknowledgement(record, record.Press.Sequence).GetTimeMs()
}

// IsOpen reports whether record is not nil and its latest press is unacknowledged.
func IsOpen(record *wire.AlarmRecord) bool {
	return record != nil && FindAcknowledgement(record, record.Press.Sequence) == nil
}

// GenerateID returns the ID of a new alarm. An alarm has an identity of its own, so that no earlier
// acknowledgement can cover it, even if its handset has lost its sequence number.
func GenerateID(random *rand.Rand) string { return fmt.Sprintf("%016x", random.Uint64()) }

var idPattern = regexp.MustCompile(`^[0-9a-z]{1,32}$`)

// Validate checks the fields without which record cannot be merged.
func Validate(record *wire.AlarmRecord) error {
	if !idPattern.MatchString(record.GetId()) {
		return fmt.Errorf("alarm ID is %q, expected 1 to 32 digits or lowercase letters", record.GetId())
	}
	if record.Press.GetSequence() == 0 {
		return fmt.Errorf("alarm %s has sequence 0, expected at least 1", record.Id)
	}
	return nil
}

// ExtractReport returns the part of record that its handset decides, for the named handset. It
// omits a malformed group or location, because neither is a reason to lose an alarm.
func ExtractReport(handset string, record *wire.AlarmRecord) *wire.AlarmRecord {
	press := record.Press
	report := &wire.AlarmRecord{
		Handset: handset, Id: record.Id, WithdrawnSequence: min(record.WithdrawnSequence, press.Sequence),
		Press: &wire.AlarmPress{Sequence: press.Sequence, Count: max(press.Count, 1)},
	}
	if isValidTime(press.RaisedAtMs) {
		report.Press.RaisedAtMs = press.RaisedAtMs
	}
	if identity.ValidateName(press.Group) == nil {
		report.Press.Group = press.Group
	}
	if location := record.Location; location != nil && ValidateLocation(location) == nil {
		report.Location = &wire.AlarmLocation{
			Latitude: location.Latitude, Longitude: location.Longitude,
			AccuracyMeters: location.AccuracyMeters, MeasuredAtMs: location.MeasuredAtMs,
		}
	}
	return report
}

// ValidateLocation checks that every field of location is finite and within its range.
func ValidateLocation(location *wire.AlarmLocation) error {
	isOnEarth := math.Abs(location.Latitude) <= 90 && math.Abs(location.Longitude) <= 180
	hasAccuracy := location.AccuracyMeters >= 0 && !math.IsInf(location.AccuracyMeters, 1)
	if !isOnEarth || !hasAccuracy || !isValidTime(location.MeasuredAtMs) {
		return fmt.Errorf("location has latitude %v, longitude %v, accuracy %v m and Unix time %d ms; "+
			"expected -90 to 90, -180 to 180, a finite distance and a time between the years 1970 and 9999",
			location.Latitude, location.Longitude, location.AccuracyMeters, location.MeasuredAtMs)
	}
	return nil
}

// EncodeLocation converts location, which may be nil.
func EncodeLocation(location *Location) *wire.AlarmLocation {
	if location == nil {
		return nil
	}
	return &wire.AlarmLocation{
		Latitude: location.Latitude, Longitude: location.Longitude,
		AccuracyMeters: location.AccuracyMeters, MeasuredAtMs: max(location.MeasuredAt.UnixMilli(), 0),
	}
}

// isValidTime reports whether JSON can represent the time.
func isValidTime(unixMillis int64) bool {
	const endOfYear9999Millis = 253402300800000
	return unixMillis >= 0 && unixMillis < endOfYear9999Millis
}

func decodeTime(unixMillis int64) time.Time {
	if unixMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMillis).UTC()
}

// MaxUnreachableServerCount bounds the servers that a console watches because their peers do not reach them.
const MaxUnreachableServerCount = 8
