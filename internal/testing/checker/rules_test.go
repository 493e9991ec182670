package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/history"
)

func selectValue[T any](violates bool, violating, permitted T) T {
	if violates {
		return violating
	}
	return permitted
}

// ruleCase builds two histories, which differ only in the value that decides the rule.
type ruleCase struct {
	name     string
	expected rule
	build    func(b *historyBuilder, violates bool)
}

var ruleCases = slices.Concat(floorCases, lossCases, reasonCases, serviceCases, orderCases, callCases)

var floorCases = []ruleCase{
	{"holds overlap", ruleOverlappingHolds, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 1000, "a", 1)
		b.addPressedHold(selectValue[history.Time](violates, 999, 1000), 2000, "b", 2)
	}},
	{"token repeats", ruleTokenOrder, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 1000, "a", 5)
		b.addPressedHold(2000, 3000, "b", selectValue[uint64](violates, 5, 6))
	}},
	{"last frame plays after the next grant", ruleSupersededFrame, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(0)
		b.addPressedHold(selectValue[history.Time](violates, 4130, 4131), 5000, "b", 2)
	}},
	{"token was never granted", ruleUngrantedToken, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 20, "a", 1).FrameCount = 1
		b.addRun("b", 0, 0)
		if b.addRun("c", 0, 0); violates {
			b.addRun("c", 1, 1).Token = 2
		}
	}},
	{"acknowledged request has no outcome", ruleLostRequest, func(b *historyBuilder, violates bool) {
		b.addQueuedPress(0, "a", 1)
		b.addRecord(history.TypeOffline, 200, "a").Suspended = violates
		b.addRecord(history.TypeOnline, 300, "a")
	}},
	{"refused request is granted", ruleMultipleOutcomes, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 1000, "a", 1)
		if violates {
			b.addRefusal(-50, "no_quorum")
		}
	}},
	{"later request overtakes", ruleQueueOrder, func(b *historyBuilder, violates bool) {
		b.addQueuedPress(0, "a", 1)
		b.addQueuedPress(selectValue[history.Time](violates, 101, 99), "b", 1)
		b.addHold(1000, 2000, "b", 1)
		b.addHold(3000, 4000, "a", 2)
	}},
	{"lower priority overtakes", ruleQueueOrder, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 1000, "c", 1)
		b.addQueuedPress(100, "b", 1)
		b.addQueuedPress(selectValue[history.Time](violates, 800, 1100), "a", 2)
		b.addHold(1400, 2000, "b", 2)
		b.addHold(3000, 4000, "a", 3)
	}},
	{"floor stays idle", ruleIdleFloor, func(b *historyBuilder, violates bool) {
		b.addPressedHold(0, 1000, "b", 1)
		b.addQueuedPress(100, "a", 1)
		b.addHold(selectValue[history.Time](violates, 5001, 5000), 6000, "a", 2)
	}},
	{"frame repeats", ruleFrameOrder, func(b *historyBuilder, violates bool) {
		b.addBurst()
		b.addRun("c", 0, 49)
		b.addRun("c", selectValue[uint32](violates, 49, 50), 199)
	}},
	{"frame repeats across an interruption", ruleFrameOrder, func(b *historyBuilder, violates bool) {
		b.addBurst()
		b.addRun("c", 0, 49)
		b.addRecord(history.TypeOffline, 1130, "c").Suspended = true
		b.addRun("c", selectValue[uint32](violates, 49, 50), 199)
	}},
	{"frame repeats across a restart", ruleFrameOrder, func(b *historyBuilder, violates bool) {
		b.addBurst()
		b.addRun("c", 0, 49)
		b.addRecord(history.TypeOffline, 1130, "c")
		b.addRun("c", selectValue[uint32](violates, 49, 50), 199)
	}},
	{"frame is late", ruleLateFrame, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(1)
		b.addRun("c", 50, 50).MaxDelay = selectValue[history.Time](violates, 400_001, 400_000)
	}},
	{"frame is late during a planned change", ruleLateFrame, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(1)
		b.addRun("c", 50, 50).MaxDelay = selectValue[history.Time](violates, 400_001, 400_000)
		b.addFault(900, 2000, "drain")
	}},
	{"frame is late during a failure", ruleLateFrame, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(1)
		b.addRun("c", 50, 50).MaxDelay = selectValue[history.Time](violates, 400_001, 400_000)
		b.addFault(900, 2000, "kill")
	}},
	{"payload is altered", ruleAlteredFrame, func(b *historyBuilder, violates bool) {
		b.addBurst()
		b.addRun("c", 0, 199).Corrupt = violates
	}},
	{"frame was never captured", ruleAlteredFrame, func(b *historyBuilder, violates bool) {
		b.addBurst()
		b.addRun("c", 0, selectValue[uint32](violates, 200, 199))
	}},
	{"drain causes a gap", rulePlannedGap, func(b *historyBuilder, violates bool) {
		b.addLossyBurst(selectValue[uint32](violates, 10, 9))
		b.addFault(900, 2000, "drain")
	}},
	{"no_quorum is late", ruleLateAnswer, func(b *historyBuilder, violates bool) {
		b.addQuorumLoss(0, 0, "g")
		b.addRecord(history.TypeRequest, 0, "a")
		b.addRefusal(selectValue[history.Time](violates, 2001, 2000), "no_quorum")
	}},
	{"minority grants", ruleAcceptedWithoutQuorum, func(b *historyBuilder, violates bool) {
		b.addFault(selectValue[history.Time](violates, -200, -50), 5000, "kill").NoQuorumGroups = []string{"g"}
		b.addPressedHold(0, 1000, "a", 1)
	}},
	{"service does not resume", ruleNoResumption, func(b *historyBuilder, violates bool) {
		b.addQuorumLoss(0, selectValue[history.Time](violates, 5999, 6000), "g")
		b.addRecord(history.TypeRequest, 8000, "a")
		b.addRefusal(9500, "no_quorum")
	}},
}

func TestRules(t *testing.T) {
	for _, testCase := range ruleCases {
		t.Run(testCase.expected.promise+" "+testCase.name, func(t *testing.T) {
			violating, permitted := newHistory(), newHistory()
			testCase.build(violating, true)
			testCase.build(permitted, false)
			assert.Empty(t, permitted.requireReport(t).ViolationSamples)
			report := violating.requireReport(t)
			assert.Positive(t, report.Violations[testCase.expected.promise])
			assert.Equal(t, map[string]int{testCase.expected.name: report.CountViolations()}, report.ViolationsByRule)
			assert.Contains(t, report.FormatSummary(), testCase.expected.name)
		})
	}
}

func TestLateFramesAlsoCountAsLost(t *testing.T) {
	builder := newHistory()
	builder.addLossyBurst(51)
	builder.addRun("c", 50, 100).MaxDelay = 400_001
	builder.addFault(900, 2000, "kill")
	assert.Equal(t, map[string]int{"late_frame": 1, "audio_loss": 1}, builder.requireReport(t).ViolationsByRule)
}

func TestClockErrorExcusesOnlySmallerOverlap(t *testing.T) {
	builder := newHistory()
	builder.addPressedHold(0, 1000, "a", 1)
	builder.addPressedHold(998, 2000, "b", 2)
	for clockError, expectedCount := range map[time.Duration]int{time.Millisecond: 1, 2 * time.Millisecond: 0} {
		report, err := builder.checkHistory(Options{ClockError: clockError})
		require.NoError(t, err)
		assert.Equal(t, expectedCount, report.CountViolations())
	}
}

func TestIncompleteHistoryIsAnError(t *testing.T) {
	builder := newHistory()
	builder.addHold(0, 1000, "a", 1)
	_, err := builder.checkHistory(Options{})
	assert.ErrorContains(t, err, `request "a" has 0 records`)
}
