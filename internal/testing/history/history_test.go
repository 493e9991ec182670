package history

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
)

type recordList []Record

func (l *recordList) Add(record *Record) { *l = append(*l, *record) }

func (l recordList) encodeLines() []byte {
	var text []byte
	for index := range l {
		text = l[index].AppendLine(text)
	}
	return text
}

var sampleRecords = recordList{
	{Type: TypeJoin, Handset: "crew \"é\"\n", Group: "g", Incident: true, CatchUp: true},
	{Type: TypeOffline, Time: 1, Handset: "a", Suspended: true},
	{Type: TypeRequest, Time: 2, Handset: "a", Group: "g", Request: "r", Priority: 3},
	{Type: TypeGranted, Time: 3, Request: "r", Token: 1 << 63, CaptureTime: 2},
	{Type: TypeFloorEnd, Time: 4, Request: "r", Reason: "released", FrameCount: 9},
	{Type: TypePlay, Time: 5, EndTime: 6, Handset: "b", Group: "g", Token: 7, LastSequence: 8, MaxDelay: 9, RelayedFrames: 2, Corrupt: true},
	{Type: TypePlay, Handset: "b", Group: "g", LastSequence: 2, Delays: DelayCounts{{150, 2}, {180, 1}}, PauseCount: 1},
	{Type: TypeFault, Time: 6, EndTime: 7, Action: "kill", Targets: []string{"s"}, Churn: true, NoQuorumGroups: []string{"g"}},
	{Type: TypeRecovered, Time: 7, Handset: "b", Group: "g", Token: 7, FrameCount: 9},
	{Type: TypeAlarmRaised, Time: 8, Handset: "a", Sequence: 2},
	{Type: TypeAlarmSeen, Time: 9, Handset: "a", Sequence: 2, Dispatcher: "d"},
	{Type: TypeQuorumLoss, Time: 10, EndTime: 11, Groups: []string{"g"}, Certain: true},
	{Type: TypeRestriction, Time: 11, EndTime: 12, Handset: "a", Group: "g", Action: ActionRemove},
	{Type: TypeGroupLimits, Group: "g", MaxBurst: 13, QueueLimit: 14},
}

func TestFilesPreserveRecords(t *testing.T) {
	for _, name := range []string{"history.jsonl", "history.jsonl.gz", "history.jsonl.zst"} {
		path := filepath.Join(t.TempDir(), name)
		writer, err := Create(path)
		require.NoError(t, err)
		var expected, actual recordList
		for index := range batchLineCount + 10 {
			MultiSink{writer, &expected}.Add(&sampleRecords[index%len(sampleRecords)])
		}
		require.NoError(t, writer.Close())
		require.NoError(t, ReadFile(path, &actual))
		assert.Equal(t, expected, actual)
	}
}

func TestZeroFieldsOfTheTypeAreWritten(t *testing.T) {
	record := Record{Type: TypePlay, Handset: "b", Group: "g"}
	assert.JSONEq(t, `{"type":"play","t":0,"handset":"b","group":"g","token":0,"first_seq":0,"last_seq":0,"end_t":0,"max_delay_us":0}`,
		string(record.AppendLine(nil)))
}

func TestReadNamesInvalidLine(t *testing.T) {
	for _, line := range []string{`{`, `{"type":"other"}`, `{"type":"join"}`, `{"type":"play","handset":"a","group":"g","first_seq":1}`} {
		err := Read(strings.NewReader(`{"type":"online","handset":"a"}`+"\n\n"+line), new(recordList))
		assert.ErrorContains(t, err, "line 3")
	}
}

func TestRecorderSplitsRuns(t *testing.T) {
	var records recordList
	recorder := NewRecorder("a", &records)
	now := Time(0)
	playFrame := func(sequence uint32, interval Time, delay time.Duration) {
		now += interval
		recorder.RecordFrame(now, handset.Frame{Group: "g", Token: 1, Sequence: sequence}, delay, true)
	}
	playFrame(0, 0, 0)
	playFrame(1, 60_000, 0)
	playFrame(3, 20_000, 0)           // Skip.
	playFrame(3, 20_000, 0)           // Repeat.
	playFrame(4, 60_001, 0)           // Pause.
	playFrame(5, 20_000, time.Second) // Late.
	recorder.Flush()
	var runs [][2]uint32
	for _, record := range records {
		runs = append(runs, [2]uint32{record.FirstSequence, record.LastSequence})
	}
	assert.Equal(t, [][2]uint32{{0, 1}, {3, 3}, {3, 3}, {4, 4}, {5, 5}}, runs)
}

func TestRecorderCountsEachDelayAndPause(t *testing.T) {
	var records recordList
	recorder := NewRecorder("a", &records)
	for sequence, now := range []Time{100_000, 120_000, 165_000, 210_001} {
		delay := (now - Time(sequence)*20_000).Duration()
		recorder.RecordFrame(now, handset.Frame{Group: "g", Token: 1, Sequence: uint32(sequence)}, delay, true)
	}
	recorder.Flush()
	require.Len(t, records, 1)
	assert.Equal(t, DelayCounts{{100, 2}, {125, 1}, {151, 1}}, records[0].Delays)
	assert.EqualValues(t, 1, records[0].PauseCount)
}

func startHold(records *recordList) *Recorder {
	recorder := NewRecorder("a", records)
	recorder.RecordPress(0, "g", handset.PriorityNormal)
	recorder.RecordEvent(0, handset.Event{Type: handset.EventGranted, Group: "g", Token: 1, Lease: 3 * time.Second})
	recorder.CountCapturedFrame(0, "g")
	return recorder
}

func TestOfflineEndsHold(t *testing.T) {
	var records recordList
	startHold(&records).RecordOffline(5)
	assert.Contains(t, records, Record{Type: TypeFloorEnd, Time: 5, Request: "a/1", Reason: "offline", FrameCount: 1})
}

func TestHoldRecordsWhenItsTalkerFellBehind(t *testing.T) {
	var records recordList
	recorder := startHold(&records)
	for _, now := range []Time{25_000, 540_000, 561_000} {
		recorder.CountCapturedFrame(now, "g")
	}
	recorder.RecordOffline(600_000)
	assert.Equal(t, []CaptureLag{{FirstSequence: 2, Lag: 500_000}}, records[len(records)-1].CaptureLags)
}

func TestSuspendedHoldEndsAtLeaseDeadline(t *testing.T) {
	var records recordList
	recorder := startHold(&records)
	recorder.RecordSuspend(1)
	recorder.RecordOnline(2)
	require.NotNil(t, recorder.findPress("g"))
	recorder.RecordSuspend(3)
	recorder.RecordOnline(9_000_000)
	assert.Contains(t, records, Record{Type: TypeFloorEnd, Time: 3_000_000, Request: "a/1", Reason: "lease_expired", FrameCount: 1})
}

func TestHoldDoesNotEndBeforeItsGrant(t *testing.T) {
	var records recordList
	recorder := NewRecorder("a", &records)
	recorder.RecordPress(0, "g", handset.PriorityNormal)
	recorder.RecordEvent(12, handset.Event{Type: handset.EventGranted, Group: "g", Token: 1})
	recorder.RecordEvent(10, handset.Event{Type: handset.EventFloorEnded, Group: "g", Reason: handset.ReasonPreempted})
	assert.Contains(t, records, Record{Type: TypeFloorEnd, Time: 12, Request: "a/1", Reason: "preempted"})
}

func FuzzRead(f *testing.F) {
	f.Add(sampleRecords.encodeLines())
	f.Fuzz(func(t *testing.T, input []byte) {
		var parsed, reparsed recordList
		_ = Read(bytes.NewReader(input), &parsed)
		require.NoError(t, Read(bytes.NewReader(parsed.encodeLines()), &reparsed))
		require.Len(t, reparsed, len(parsed))
	})
}

func TestOnlyChangesOfTheFallbackAreRecorded(t *testing.T) {
	var records recordList
	recorder := NewRecorder("a", &records)
	recorder.RecordFallback(1, true)
	recorder.RecordFallback(2, true)
	recorder.RecordFallback(2, false)
	assert.Equal(t, recordList{
		{Type: TypeFallback, Time: 1, Handset: "a", InFallback: true}, {Type: TypeFallback, Time: 2, Handset: "a"},
	}, records)
}
