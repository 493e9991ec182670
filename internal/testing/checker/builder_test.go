package checker

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/history"
)

// historyBuilder writes a history of group "g". Times are in milliseconds. Each handset presses at
// most once, and its request has the handset's name.
type historyBuilder struct{ records []*history.Record }

// newHistory returns a history in which handsets a, b and c joined 10 s before time zero.
func newHistory() *historyBuilder {
	builder := &historyBuilder{}
	for _, name := range []string{"a", "b", "c"} {
		builder.addRecord(history.TypeJoin, -10_000, name)
	}
	return builder
}

func (b *historyBuilder) addRecord(recordType history.Type, time history.Time, name string) *history.Record {
	record := &history.Record{Type: recordType, Time: time * millisecond, Handset: name, Request: name, Group: "g", Priority: 1}
	b.records = append(b.records, record)
	return record
}

func (b *historyBuilder) addQueuedPress(time history.Time, name string, priority int) {
	b.addRecord(history.TypeRequest, time, name).Priority = priority
	b.addRecord(history.TypeQueued, time+100, name)
}

// addRefusal refuses the request of handset a.
func (b *historyBuilder) addRefusal(time history.Time, reason string) {
	b.addRecord(history.TypeRefused, time, "a").Reason = reason
}

// addHold adds a hold without frames and returns its floor_end record.
func (b *historyBuilder) addHold(start, end history.Time, name string, token uint64) *history.Record {
	b.addRecord(history.TypeGranted, start, name).Token = token
	floorEnd := b.addRecord(history.TypeFloorEnd, end, name)
	floorEnd.Reason = "released"
	return floorEnd
}

// addPressedHold adds a hold that was pressed for 100 ms earlier.
func (b *historyBuilder) addPressedHold(start, end history.Time, name string, token uint64) *history.Record {
	b.addRecord(history.TypeRequest, start-100, name)
	return b.addHold(start, end, name, token)
}

// addLongBurst adds 500 frames of handset a with token 1 from time zero, all of which b plays.
func (b *historyBuilder) addLongBurst() {
	b.addPressedHold(0, 10_000, "a", 1).FrameCount = 500
	b.addRun("b", 0, 499)
}

// addPeriodicLoss adds the long burst, of which c loses the last lostCount frames of every period.
func (b *historyBuilder) addPeriodicLoss(period, lostCount uint32) {
	b.addLongBurst()
	for first := uint32(0); first < 500; first += period {
		b.addRun("c", first, min(first+period-lostCount, 500)-1)
	}
}

// addBurst adds 200 frames of handset a with token 1 from time zero, all of which b plays.
func (b *historyBuilder) addBurst() {
	b.addPressedHold(0, 4000, "a", 1).FrameCount = 200
	b.addRun("b", 0, 199)
}

// addRun plays frames of the burst 150 ms after their capture.
func (b *historyBuilder) addRun(name string, first, last uint32) *history.Record {
	run := b.addRecord(history.TypePlay, history.Time(first)*20+150, name)
	run.Token, run.FirstSequence, run.LastSequence, run.MaxDelay = 1, first, last, 150*millisecond
	run.EndTime = run.Time + history.Time(last-first)*frameDuration
	return run
}

// addLossyBurst adds the burst, of which c loses lostCount frames from frame 50.
func (b *historyBuilder) addLossyBurst(lostCount uint32) {
	b.addBurst()
	b.addRun("c", 0, 49)
	b.addRun("c", 50+lostCount, 199)
}

func (b *historyBuilder) addFault(start, end history.Time, action string) *history.Record {
	fault := b.addRecord(history.TypeFault, start, "")
	fault.Action, fault.Targets, fault.EndTime = action, []string{"server"}, end*millisecond
	return fault
}

// addQuorumLoss adds a period in which group may have no majority.
func (b *historyBuilder) addQuorumLoss(start, end history.Time, group string) {
	loss := b.addRecord(history.TypeQuorumLoss, start, "")
	loss.Groups, loss.EndTime = []string{group}, end*millisecond
}

func (b *historyBuilder) addRestriction(start, end history.Time, action, name string) *history.Record {
	restriction := b.addRecord(history.TypeRestriction, start, name)
	restriction.Action, restriction.EndTime = action, end*millisecond
	return restriction
}

// addAlarm raises an alarm of handset a. Each dispatcher sees it at its time, unless that is zero.
func (b *historyBuilder) addAlarm(time history.Time, sequence uint64, seenTimes ...history.Time) {
	b.addRecord(history.TypeAlarmRaised, time, "a").Sequence = sequence
	for index, seenTime := range seenTimes {
		dispatcher := fmt.Sprintf("dispatcher-%d", index)
		b.addRecord(history.TypeOnline, -10_000, dispatcher).Dispatcher = dispatcher
		if seenTime != 0 {
			seen := b.addRecord(history.TypeAlarmSeen, seenTime, "a")
			seen.Sequence, seen.Dispatcher = sequence, dispatcher
		}
	}
}

// addRecovery lets handset c obtain the burst.
func (b *historyBuilder) addRecovery(time history.Time, frameCount int) {
	recovered := b.addRecord(history.TypeRecovered, time, "c")
	recovered.Token, recovered.FrameCount = 1, frameCount
}

// checkHistory checks the records in a shuffled order.
func (b *historyBuilder) checkHistory(options Options) (*Report, error) {
	checker := New()
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(b.records)) {
		checker.Add(b.records[index])
	}
	return checker.Check(options)
}

func (b *historyBuilder) requireReport(t *testing.T) *Report {
	t.Helper()
	report, err := b.checkHistory(Options{})
	require.NoError(t, err)
	return report
}
