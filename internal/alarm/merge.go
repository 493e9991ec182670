package alarm

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// Merge returns the combination of two copies of one alarm, and whether it differs from known,
// which may be nil. It is commutative, associative and idempotent. update may omit any field if
// known is not nil. Records are immutable, so the result shares their parts.
func Merge(known, update *wire.AlarmRecord) (merged *wire.AlarmRecord, isChanged bool) {
	if known == nil {
		return update, true
	}
	merged = &wire.AlarmRecord{
		Handset: known.Handset, Id: known.Id,
		Press:             mergePress(known.Press, update.Press),
		Location:          selectLater(known.Location, update.Location, compareLocations),
		WithdrawnSequence: max(known.WithdrawnSequence, update.WithdrawnSequence),
		ShownSequence:     max(known.ShownSequence, update.ShownSequence),
		Acknowledgements:  mergeByDispatcher(known.Acknowledgements, update.Acknowledgements, compareAcknowledgements),
		Views:             mergeByDispatcher(known.Views, update.Views, compareViews),
		Resolutions:       mergeByDispatcher(known.Resolutions, update.Resolutions, compareAcknowledgements),
		Notes:             mergeNotes(known.Notes, update.Notes),
	}
	return merged, !proto.Equal(merged, known)
}

// selectLater returns the greater of two values, either of which may be nil.
func selectLater[T any](a, b *T, compare func(a, b *T) int) *T {
	if a == nil || b != nil && compare(a, b) < 0 {
		return b
	}
	return a
}

// mergePress keeps the earliest arrival of the latest press. Only some servers know the group's name
// when they raise an alarm from a floor request.
func mergePress(a, b *wire.AlarmPress) *wire.AlarmPress {
	if a.GetSequence() != b.GetSequence() {
		return selectLater(a, b, func(a, b *wire.AlarmPress) int { return cmp.Compare(a.Sequence, b.Sequence) })
	}
	return &wire.AlarmPress{
		Sequence: a.Sequence, Count: max(a.Count, b.Count), Group: max(a.Group, b.Group),
		RaisedAtMs:   selectEarliestTime(a.RaisedAtMs, b.RaisedAtMs),
		ReceivedAtMs: selectEarliestTime(a.ReceivedAtMs, b.ReceivedAtMs),
	}
}

// selectEarliestTime treats zero as unknown.
func selectEarliestTime(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// mergeByDispatcher keeps the greatest element of each dispatcher, sorted by dispatcher.
func mergeByDispatcher[T interface{ GetDispatcher() string }](a, b []T, compare func(a, b T) int) []T {
	merged := slices.Concat(a, b)
	slices.SortFunc(merged, func(a, b T) int {
		return cmp.Or(cmp.Compare(a.GetDispatcher(), b.GetDispatcher()), compare(b, a))
	})
	return slices.CompactFunc(merged, func(a, b T) bool { return a.GetDispatcher() == b.GetDispatcher() })
}

func compareLocations(a, b *wire.AlarmLocation) int {
	return cmp.Or(cmp.Compare(a.MeasuredAtMs, b.MeasuredAtMs), cmp.Compare(a.Latitude, b.Latitude),
		cmp.Compare(a.Longitude, b.Longitude), cmp.Compare(a.AccuracyMeters, b.AccuracyMeters))
}

func compareViews(a, b *wire.AlarmView) int { return cmp.Compare(a.Sequence, b.Sequence) }

// compareAcknowledgements ranks one made with a newer certificate above one that may be void.
func compareAcknowledgements(a, b *wire.AlarmAcknowledgement) int {
	return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.IssuedAtMs, b.IssuedAtMs),
		cmp.Compare(a.TimeMs, b.TimeMs), compareFlags(a.IsVoid, b.IsVoid),
		compareFlags(a.NeedsResolution, b.NeedsResolution), cmp.Compare(a.VoidCount, b.VoidCount),
		compareCopies(a.Copies, b.Copies))
}

func compareCopies(a, b *wire.AlarmCopies) int {
	return cmp.Or(compareFlags(a.GetIsConfirmed(), b.GetIsConfirmed()),
		cmp.Compare(a.GetSite(), b.GetSite()), cmp.Compare(a.GetServer(), b.GetServer()))
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

// mergeNotes keeps the earliest copy of each note, oldest first.
func mergeNotes(a, b []*wire.AlarmNote) []*wire.AlarmNote {
	notes := slices.Concat(a, b)
	slices.SortFunc(notes, func(a, b *wire.AlarmNote) int {
		return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.Dispatcher, b.Dispatcher),
			cmp.Compare(a.Id, b.Id), cmp.Compare(a.Text, b.Text), compareCopies(b.Copies, a.Copies))
	})
	merged := &wire.AlarmRecord{}
	for _, note := range notes {
		if len(merged.Notes) < maxMergedNoteCount && !HasNote(merged, note.Dispatcher, note.Id) {
			merged.Notes = append(merged.Notes, note)
		}
	}
	return merged.Notes
}
