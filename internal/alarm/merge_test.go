package alarm

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

func sampleRecord(random *rand.Rand) *wire.AlarmRecord {
	record := &wire.AlarmRecord{
		Handset: "alice", Id: "1", WithdrawnSequence: random.Uint64N(3), ShownSequence: random.Uint64N(3),
		Press: &wire.AlarmPress{
			Sequence: 1 + random.Uint64N(2), Count: 1, Group: []string{"", "north"}[random.IntN(2)], ReceivedAtMs: random.Int64N(3),
		},
	}
	if random.IntN(2) == 0 {
		record.Location = &wire.AlarmLocation{Latitude: float64(random.IntN(2)), MeasuredAtMs: random.Int64N(2)}
	}
	for _, dispatcher := range []string{"dana", "derek"}[random.IntN(3):] {
		record.Views = append(record.Views, &wire.AlarmView{Dispatcher: dispatcher, Sequence: random.Uint64N(3)})
		record.Acknowledgements = append(record.Acknowledgements, &wire.AlarmAcknowledgement{
			Dispatcher: dispatcher, Sequence: random.Uint64N(3), TimeMs: random.Int64N(2), IssuedAtMs: random.Int64N(2),
			IsVoid: random.IntN(2) == 0, NeedsResolution: random.IntN(2) == 0, Copies: sampleCopies(random),
		})
		record.Resolutions = append(record.Resolutions, &wire.AlarmAcknowledgement{
			Dispatcher: dispatcher, Sequence: 1, VoidCount: random.Uint32N(2), Copies: sampleCopies(random),
		})
		// These exceed maxMergedNoteCount in a merge.
		for range maxMergedNoteCount / 2 * random.IntN(2) {
			record.Notes = append(record.Notes, &wire.AlarmNote{
				Dispatcher: dispatcher, Id: strconv.Itoa(random.IntN(maxMergedNoteCount)), TimeMs: random.Int64N(3),
				Copies: sampleCopies(random),
			})
		}
	}
	return record
}

func sampleCopies(random *rand.Rand) *wire.AlarmCopies {
	return []*wire.AlarmCopies{nil, {Site: "east"}, {Site: "west"}, {IsConfirmed: true}}[random.IntN(4)]
}

func TestMergeDoesNotDependOnOrderOrRepetition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	merge := func(a, b *wire.AlarmRecord) *wire.AlarmRecord {
		merged, _ := Merge(a, b)
		return merged
	}
	for range 5000 {
		a, b, c := sampleRecord(random), sampleRecord(random), sampleRecord(random)
		original := proto.CloneOf(a)
		merged := merge(merge(a, b), c)
		require.True(t, proto.Equal(merged, merge(c, merge(b, a))))
		require.True(t, proto.Equal(merged, merge(a, merge(b, c))))
		_, isChanged := Merge(merged, b)
		require.False(t, isChanged)
		require.True(t, proto.Equal(original, a))
	}
}

func TestMalformedDetailsDoNotPreventAlarm(t *testing.T) {
	for _, location := range []*wire.AlarmLocation{
		{Latitude: math.NaN()}, {Longitude: 181}, {AccuracyMeters: math.Inf(1)}, {AccuracyMeters: -1}, {MeasuredAtMs: math.MaxInt64},
	} {
		report := ExtractReport("alice", &wire.AlarmRecord{
			Id: "1", Location: location, WithdrawnSequence: 9, ShownSequence: 9,
			Press: &wire.AlarmPress{Sequence: 2, Group: "two\nlines", RaisedAtMs: math.MaxInt64, ReceivedAtMs: 1},
		})
		expected := &wire.AlarmRecord{Handset: "alice", Id: "1", WithdrawnSequence: 2, Press: &wire.AlarmPress{Sequence: 2, Count: 1}}
		require.True(t, proto.Equal(expected, report), "%v", report)
	}
}
