package alarm

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"ringtalk/internal/base/wire"
)

const (
	// MaxNoteBytes bounds the text of a note.
	MaxNoteBytes = 500
	// MaxNoteCount is the number of notes from which an alarm accepts no further one.
	MaxNoteCount = 32
	// maxMergedNoteCount leaves room for concurrent notes, and keeps a record within one message to a console.
	maxMergedNoteCount = 2 * MaxNoteCount
)

// ErrTooManyNotes means that an alarm has MaxNoteCount notes.
var ErrTooManyNotes = errors.New("the alarm has the maximum number of notes")

// Note is a dispatcher's text about an alarm. client.AlarmNote documents the fields.
type Note struct {
	Dispatcher string    `json:"dispatcher"`
	ID         string    `json:"id"`
	Time       time.Time `json:"time"`
	Text       string    `json:"text"`
}

// NeedsResolution reports whether record is acknowledged and stays on the consoles.
// An alarm that only earlier releases have acknowledged counts as resolved.
func NeedsResolution(record *wire.AlarmRecord) bool {
	sequence := record.GetPress().GetSequence()
	isPending := func(acknowledgement *wire.AlarmAcknowledgement) bool {
		return acknowledgement.NeedsResolution && isCovering(acknowledgement, sequence)
	}
	return slices.ContainsFunc(record.GetAcknowledgements(), isPending) && FindResolution(record, sequence) == nil
}

// IsResolved reports whether record is not nil, and neither open nor in need of a resolution.
func IsResolved(record *wire.AlarmRecord) bool {
	return record != nil && !IsOpen(record) && !NeedsResolution(record)
}

// FindResolution returns the earliest valid resolution that covers sequence, or nil.
func FindResolution(record *wire.AlarmRecord, sequence uint64) *wire.AlarmAcknowledgement {
	return findEarliestCovering(record.GetResolutions(), sequence)
}

// GetResolutionTime returns the Unix milliseconds since which IsResolved holds for record, or 0.
func GetResolutionTime(record *wire.AlarmRecord) int64 {
	if !IsResolved(record) {
		return 0
	}
	return max(GetAcknowledgementTime(record), FindResolution(record, record.Press.Sequence).GetTimeMs())
}

// HasNote reports whether record has the note of dispatcher with id.
func HasNote(record *wire.AlarmRecord, dispatcher, id string) bool {
	return slices.ContainsFunc(record.GetNotes(), func(note *wire.AlarmNote) bool {
		return note.Dispatcher == dispatcher && note.Id == id
	})
}

// ValidateNote checks the ID and the text of a note.
func ValidateNote(id, text string) error {
	if !idPattern.MatchString(id) {
		return fmt.Errorf("note ID is %.40q, expected 1 to 32 digits or lowercase letters", id)
	}
	if strings.TrimSpace(text) == "" || len(text) > MaxNoteBytes {
		return fmt.Errorf("note has %d bytes, expected 1 to %d that are not all spaces", len(text), MaxNoteBytes)
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("note is %.40q, expected one line of UTF-8 without control characters", text)
	}
	return nil
}

// OmitNotes returns record without the notes, which only dispatchers may read.
func OmitNotes(record *wire.AlarmRecord) *wire.AlarmRecord {
	if len(record.Notes) == 0 {
		return record
	}
	omitted, _ := Merge(record, &wire.AlarmRecord{})
	omitted.Notes = nil
	return omitted
}

// IsUnconfirmed reports whether only one site is known to store the acknowledgement, the resolution or a note.
func IsUnconfirmed(record *wire.AlarmRecord) bool {
	hasOneCopy := func(copies *wire.AlarmCopies) bool { return copies != nil && !copies.IsConfirmed }
	isUnconfirmed := func(actions []*wire.AlarmAcknowledgement) (result bool) {
		for _, action := range actions {
			if isCovering(action, record.Press.Sequence) {
				if result = hasOneCopy(action.Copies); !result {
					break
				}
			}
		}
		return result
	}
	return isUnconfirmed(record.GetAcknowledgements()) || isUnconfirmed(record.GetResolutions()) ||
		slices.ContainsFunc(record.GetNotes(), func(note *wire.AlarmNote) bool { return hasOneCopy(note.Copies) })
}
