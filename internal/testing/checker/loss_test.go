package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/history"
)

var lossCases = []ruleCase{
	{"one gap without a fault", ruleLossWithoutFailure, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(selectValue[uint32](violates, 11, 10))
	}},
	{"every 50th frame plays", ruleLossWithoutFailure, func(b *historyBuilder, violates bool) {
		b.addPeriodicLoss(50, selectValue[uint32](violates, 49, 1))
	}},
	{"every 9th frame plays during a drain", ruleLossWithoutFailure, func(b *historyBuilder, violates bool) {
		b.addPeriodicLoss(9, selectValue[uint32](violates, 8, 0))
		b.addFault(0, 10_000, "drain")
	}},
	{"a short burst is lost wholly", ruleLossWithoutFailure, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 100, "a", 1).FrameCount = 5
		b.addRun("b", 0, 4)
		if !violates {
			b.addRun("c", 0, 3)
		}
	}},
	{"every burst loses a little", ruleLossWithoutFailure, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(10)
		b.addPressedHold(5000, 7000, "b", 2).FrameCount = 100
		for name, last := range map[string]uint32{"a": 99, "c": selectValue[uint32](violates, 95, 96)} {
			run := b.addRun(name, 0, last)
			run.Token, run.Time, run.EndTime = 2, run.Time+5*second, run.EndTime+5*second
		}
	}},
	{"a listener that joined just before plays nothing", ruleLossWithoutFailure, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(0)
		b.addRecord(history.TypeJoin, selectValue[history.Time](violates, -900, 3000), "d")
	}},
	{"a late entry takes too long", ruleLossWithoutFailure, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(0)
		b.addRecord(history.TypeJoin, 1000, "d")
		b.addRun("d", selectValue[uint32](violates, 111, 110), 199)
	}},
	{"a listener plays nothing until it leaves", ruleLossWithoutFailure, func(b *historyBuilder, violates bool) {
		b.addBurst()
		b.addRecord(history.TypeLeave, selectValue[history.Time](violates, 3900, 400), "c")
	}},
	{"a listener plays nothing after it was offline", ruleLossWithoutFailure, func(b *historyBuilder, violates bool) {
		b.addBurst()
		b.addRecord(history.TypeOffline, -1000, "c")
		b.addRecord(history.TypeOnline, selectValue[history.Time](violates, 2000, 3000), "c")
	}},
	{"nothing plays after the talker was offline", ruleLossWithoutFailure, func(b *historyBuilder, violates bool) {
		b.addBurst()
		b.addRun("c", 0, 49)
		b.addRecord(history.TypeOffline, 1000, "a").Suspended = true
		b.addRecord(history.TypeOnline, selectValue[history.Time](violates, 1100, 3000), "a")
	}},
	{"loss before the failure", ruleLossWithoutFailure, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(20)
		b.addFault(selectValue[history.Time](violates, 3000, 1000), 0, "kill")
	}},
	{"gaps of one failure add up", ruleAudioLoss, func(b *historyBuilder, violates bool) {
		b.addBurst()
		b.addFault(0, 0, "kill")
		b.addRun("c", 30, 99)
		b.addRun("c", selectValue[uint32](violates, 121, 120), 199)
	}},
	{"an earlier failure lends no allowance", ruleAudioLoss, func(b *historyBuilder, violates bool) {
		b.addLongBurst()
		b.addFault(selectValue[history.Time](violates, 500, 4500), 20_000, "kill")
		b.addFault(5000, 0, "kill")
		b.addRun("c", 0, 249)
		b.addRun("c", 340, 499)
	}},
	{"the return of one server lends no allowance to the failure of another", ruleAudioLoss, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(selectValue[uint32](violates, 51, 50))
		b.addFault(-8000, 1200, "kill")
		b.addFault(1000, 0, "kill")
	}},
	{"failures that are seconds apart share no limit after a silence", ruleAudioLoss, func(b *historyBuilder, violates bool) {
		b.addBurst()
		b.addFault(selectValue[history.Time](violates, -9000, -1000), 0, "kill")
		b.addFault(-100, 0, "kill")
		b.addRun("c", 75, 199)
	}},
	{"a failure explains no frame that was overdue before it", ruleLossWithoutFailure, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(45)
		b.addFault(selectValue[history.Time](violates, 1900, 1400), 0, "kill")
	}},
	{"a gap that begins before a failure has only its allowance", ruleAudioLoss, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(selectValue[uint32](violates, 51, 50))
		b.addFault(1500, 0, "kill")
	}},
	{"a failure that was overcome lends no allowance to the next", ruleAudioLoss, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(selectValue[uint32](violates, 51, 50))
		b.addFault(-2000, 0, "kill")
		b.addFault(2000, 0, "kill")
	}},
	{"another handset is cut off from a server", rulePlannedGap, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(15)
		b.addFault(900, 2000, "drain")
		b.addFault(900, 2000, "cut_access").CutHandsets = []string{selectValue(violates, "b", "c")}
	}},
	{"a server that stalls waives no limit", ruleAudioLoss, func(b *historyBuilder, violates bool) {
		b.addPeriodicLoss(50, selectValue[uint32](violates, 6, 5))
		b.addFault(0, 10_000, "stall")
	}},
	{"another group has no majority", ruleAudioLoss, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(100)
		b.addFault(1000, 0, "kill")
		b.addQuorumLoss(1000, 0, selectValue(violates, "other", "g"))
	}},
	{"the majority has returned", ruleAudioLoss, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(100)
		b.addFault(-9000, 0, "kill")
		b.addQuorumLoss(-9000, selectValue[history.Time](violates, -1000, 0), "g")
	}},
	{"a drain follows a failure", rulePlannedGap, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(15)
		b.addFault(selectValue[history.Time](violates, -1000, 500), 9000, "kill")
		b.addFault(900, 2000, "drain")
	}},
}

func TestLosslessLinksExcuseNoFrame(t *testing.T) {
	builder := newHistory()
	builder.addLossyBurst(1)
	report, err := builder.checkHistory(Options{HasLosslessLinks: true})
	require.NoError(t, err)
	assert.Equal(t, map[string]int{"loss_without_failure": 1}, report.ViolationsByRule)
}

func TestEarlyFramesCountFromTheirCapture(t *testing.T) {
	builder := newHistory()
	builder.addLossyBurst(0)
	builder.addRecord(history.TypeJoin, -1050, "d")
	builder.addRun("d", 5, 199)
	assert.EqualValues(t, 3, builder.requireReport(t).ExpectedPairs)
	builder.records[4].CaptureTime = -100 * millisecond
	assert.EqualValues(t, 2, builder.requireReport(t).ExpectedPairs)
}
