package checker

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/history"
)

func TestPairIsMissedBelow99Percent(t *testing.T) {
	for lostCount, expectedRate := range map[uint32]float64{2: 0, 3: 0.5} {
		builder := newHistory()
		builder.addLossyBurst(lostCount)
		report := builder.requireReport(t)
		assert.Equal(t, expectedRate, report.MissedBurstRate)
		assert.EqualValues(t, lostCount, report.LostFrames)
	}
}

func TestMissIsDescribedAndCountedInItsSections(t *testing.T) {
	builder := newHistory()
	builder.records[0].Incident = true
	builder.addLossyBurst(5)
	builder.addFault(900, 0, "kill")
	report := builder.requireReport(t)
	assert.EqualValues(t, 1, report.Incident.MissedPairs)
	assert.EqualValues(t, 1, report.FaultWindows.MissedPairs)
	assert.Zero(t, report.Standing.ExpectedPairs)
	assert.Equal(t, ByFaultKind[float64]{Failure: 120}, report.MaxGap)
	require.Len(t, report.MissSamples, 1)
	assert.Equal(t, [][2]int{{50, 54}}, report.MissSamples[0].LostRanges)
	assert.Equal(t, "lost_middle", report.MissSamples[0].Cause)
}

func TestOfflineAndRecentMembersAreNotExpected(t *testing.T) {
	builder := newHistory()
	builder.addBurst()
	builder.addRecord(history.TypeOffline, 2000, "c")
	builder.addRecord(history.TypeJoin, -999, "recent")
	builder.addRecord(history.TypeJoin, -1000, "expected")
	report := builder.requireReport(t)
	assert.EqualValues(t, 2, report.ExpectedPairs)
	assert.Equal(t, map[string]int{"lost_all": 1}, report.MissesByCause)
}

func TestRefusedPressIsMissedByAllListeners(t *testing.T) {
	for _, testCase := range []struct {
		reason         string
		quorumLoss     bool
		expectedMisses int64
	}{{"no_quorum", false, 2}, {"no_quorum", true, 0}, {"overloaded", false, 2}, {"queue_full", false, 0}} {
		builder := newHistory()
		builder.addQuorumLoss(-100, 5000, selectValue(testCase.quorumLoss, "g", "other"))
		builder.addRecord(history.TypeRequest, 0, "a")
		builder.addRefusal(1500, testCase.reason)
		assert.Equal(t, testCase.expectedMisses, builder.requireReport(t).MissedPairs, "%+v", testCase)
	}
}

func TestLatenciesAreClassified(t *testing.T) {
	builder := newHistory()
	builder.addLossyBurst(0)
	builder.addRecord(history.TypeJoin, 2000, "d")
	builder.addRun("d", 105, 199)
	builder.addPressedHold(4450, 6000, "b", 2).Reason = "preempted"
	builder.addQueuedPress(5900, "c", 3)
	builder.addHold(6500, 7000, "c", 3)
	report := builder.requireReport(t)
	assert.Equal(t, Distribution{100, 100, 100, 100, 100, 1}, report.PressToGrant)
	assert.Equal(t, Distribution{250, 250, 250, 250, 250, 2}, report.PressToEar)
	assert.Equal(t, 450.0, report.ReleaseToGrant.Max)
	assert.Equal(t, 600.0, report.EmergencyToGrant.Max)
	assert.Equal(t, 250.0, report.JoinToAudio.Max)
	assert.Equal(t, 150.0, report.FrameDelay.P50)
}

func TestPlayoutDelaysAndPausesAreMeasured(t *testing.T) {
	builder := newHistory()
	builder.addPressedHold(0, 4000, "a", 1).FrameCount = 200
	whole := builder.addRun("b", 0, 199)
	whole.Delays, whole.PauseCount = history.DelayCounts{{120, 100}, {150, 100}}, 1
	builder.addRun("c", 0, 49).Delays = history.DelayCounts{{120, 50}}
	builder.addRun("c", 53, 99).Delays = history.DelayCounts{{120, 47}}   // An interval of 80 ms.
	builder.addRun("c", 105, 199).Delays = history.DelayCounts{{150, 95}} // An interval of 120 ms.
	report := builder.requireReport(t)
	assert.Equal(t, Distribution{120, 150, 150, 150, 150, 392}, report.PlayoutDelay)
	const listeningMinutes = 392 * 0.02 / 60
	assert.InDelta(t, 3/listeningMinutes, report.PausesPerMinute.Over45, 1e-6)
	assert.InDelta(t, 1/listeningMinutes, report.PausesPerMinute.Over100, 1e-6)
}

func TestExcusedFramesAreCountedByReason(t *testing.T) {
	builder := newHistory()
	builder.addLongBurst()
	builder.addRun("c", 2, 99)
	builder.addFault(2000, 2000, "kill")
	builder.addRun("c", 130, 399)
	builder.addQuorumLoss(8000, 0, "g")
	report := builder.requireReport(t)
	assert.Empty(t, report.ViolationSamples)
	assert.Equal(t, map[string]int{"packet_loss": 2, "failure": 30, "quorum_loss": 100}, report.ExcusedFrames)
	assert.Equal(t, 0.132, report.LostFrameRate)
}

func TestKilledTalkerIsNotInTheAdmittedRate(t *testing.T) {
	builder := newHistory()
	builder.addPressedHold(0, 4000, "a", 1).Reason = "offline"
	builder.records[len(builder.records)-1].FrameCount = 200
	builder.addRecord(history.TypeOffline, 4000, "a")
	builder.addRun("b", 0, 190)
	builder.addRun("c", 0, 199)
	report := builder.requireReport(t)
	assert.Empty(t, report.ViolationSamples)
	assert.Equal(t, 0.5, report.MissedBurstRate)
	assert.Zero(t, report.AdmittedMissedBurstRate)
	assert.Zero(t, report.UnrecoveredPairs)
}

func TestAlarmFigures(t *testing.T) {
	builder := newHistory()
	builder.addAlarm(0, 1, 100, 0)
	builder.addAlarm(200, 2, 400, 500)
	builder.addAlarm(1000, 3, 1100, 0)
	report := builder.requireReport(t)
	assert.Equal(t, 1, report.LostAlarmCount)
	assert.Equal(t, Distribution{200, 500, 500, 500, 500, 5}, report.Alarm)
}

func TestMissedBurstIsUnrecoveredUntilItIsObtained(t *testing.T) {
	builder := newHistory()
	builder.addLossyBurst(5)
	assert.EqualValues(t, 1, builder.requireReport(t).UnrecoveredPairs)
	builder.addRecovery(4300, 200)
	report := builder.requireReport(t)
	assert.Equal(t, 300.0, report.CatchUp.Max)
	assert.Zero(t, report.UnrecoveredPairs)
}

func TestCatchUpCountsFromWhenTheListenerIsOnline(t *testing.T) {
	builder := newHistory()
	builder.addBurst()
	builder.addRecord(history.TypeOffline, 100, "c").Suspended = true
	builder.addRecord(history.TypeOnline, 9000, "c")
	assert.EqualValues(t, 1, builder.requireReport(t).UnrecoveredPairs)
	builder.addRecovery(9300, 200)
	assert.Equal(t, 300.0, builder.requireReport(t).CatchUp.Max)
}

func TestPercentilesUseNearestRank(t *testing.T) {
	var samples histogram
	for value := range history.Time(1000) {
		samples.addSample((value+1)*millisecond, 2)
	}
	assert.Equal(t, Distribution{500, 950, 990, 999, 1000, 2000}, samples.computeDistribution())
}

func FuzzCheck(f *testing.F) {
	for _, testCase := range ruleCases {
		builder := newHistory()
		testCase.build(builder, true)
		var text []byte
		for _, record := range builder.records {
			text = record.AppendLine(text)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		checker := New()
		_ = history.Read(bytes.NewReader(input), checker)
		if report, err := checker.Check(Options{}); err == nil {
			assert.NotEmpty(t, report.FormatSummary())
		}
	})
}
