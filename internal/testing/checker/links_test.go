package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/history"
)

// addStall gives handsets a and c links with 30 ms of delay and a repair round trip of 100 ms. One
// direction of the named handset's link passes nothing between start and end.
func (b *historyBuilder) addStall(name string, direction netem.Direction, start, end history.Time) {
	const period, seed = 100_000, 1
	var trace netem.Trace
	for at := uint32(end - start); at <= period; at++ {
		trace = append(trace, at)
	}
	model := &history.LinkModel{Delay: 30 * millisecond, Jitter: 20 * millisecond}
	*[]*netem.Trace{&model.UplinkTrace, &model.DownlinkTrace}[direction] = trace
	b.addRecord(history.TypeLinkModel, 0, "").Model = model
	// The trace starts with the stall. The radio's offset shows in when the first stall ends.
	radio, stallTime := netem.NewRadio(model.BuildSchedule(), netem.DRX{}, seed), time.Duration(0)
	for radio.FindOpening(direction, stallTime) <= stallTime+time.Millisecond {
		stallTime += time.Millisecond
	}
	stallEnd := history.ConvertDuration(radio.FindOpening(direction, stallTime))
	for _, handset := range []string{"a", "c"} {
		link := b.addRecord(history.TypeLink, 0, handset)
		if link.Seed, link.Time = seed, end*millisecond-stallEnd; handset != name {
			link.Time -= period * millisecond / 2
		}
	}
}

// A stall from 1,010 to 3,010 ms holds frames 51 to 133 (uplink) or 50 to 131 (downlink) for too long.
func TestOnlyWhatTheLinksLoseIsExcused(t *testing.T) {
	for name, test := range map[string]struct {
		handset                  string
		direction                netem.Direction
		lostCount                uint32
		boundCount, excusedCount int
		violationCount           int
	}{
		"downlink":          {"c", netem.Downlink, 87, 82, 87, 0},
		"uplink":            {"a", netem.Uplink, 87, 83, 86, 0},
		"slow recovery":     {"c", netem.Downlink, 110, 82, 87, 1},
		"listener's uplink": {"c", netem.Uplink, 87, 0, 0, 1},
		"talker's downlink": {"a", netem.Downlink, 87, 0, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			builder := newHistory()
			builder.addLossyBurst(test.lostCount)
			builder.addStall(test.handset, test.direction, 1010, 3010)
			report := builder.requireReport(t)
			assert.InDelta(t, float64(test.boundCount)/400, report.LostFrameBound, 1e-9)
			assert.InDelta(t, float64(min(test.boundCount, 1))/2, report.MissedBurstBound, 1e-9)
			assert.Equal(t, test.excusedCount, report.ExcusedFrames[excuseLink])
			assert.Equal(t, test.violationCount, report.CountViolations())
			assert.EqualValues(t, test.lostCount, report.LostFrames, "excused frames count as lost")
		})
	}
}

func TestBoundOmitsFramesThatLateTalkerCapturedAfterStall(t *testing.T) {
	builder := newHistory()
	builder.addLossyBurst(32)
	builder.addStall("c", netem.Downlink, 1010, 3010)
	for _, record := range builder.records {
		if record.Type == history.TypeFloorEnd {
			record.CaptureLags = []history.CaptureLag{{FirstSequence: 60, Lag: second}}
		}
	}
	assert.InDelta(t, 32.0/400, builder.requireReport(t).LostFrameBound, 1e-9)
}

func TestLongStallExcusesTimeoutAndLeaseExpiry(t *testing.T) {
	for stallEnd, isExcused := range map[history.Time]bool{800: false, 10_000: true} {
		timedOut, expired := newHistory(), newHistory()
		timedOut.addRecord(history.TypeRequest, 200, "a")
		timedOut.addRefusal(2050, "no_quorum")
		expired.addPressedHold(0, 3000, "a", 1).Reason = "lease_expired"
		for builder, expected := range map[*historyBuilder]LinkExcuses{timedOut: {Timeouts: 1}, expired: {LeaseExpiries: 1}} {
			builder.addStall("a", netem.Downlink, 100, stallEnd)
			report := builder.requireReport(t)
			assert.Equal(t, isExcused, report.CountViolations() == 0, report.FormatSummary())
			assert.Equal(t, isExcused, report.ExcusedByLink == expected)
		}
	}
}

func TestForcedPauseIsNoPlannedGap(t *testing.T) {
	for stallStart, violationCount := range map[history.Time]int{1010: 0, 3010: 1} {
		builder := newHistory()
		builder.addBurst()
		builder.addFault(0, 4000, history.ActionDrain)
		builder.addRun("c", 0, 49)
		resumed := builder.addRun("c", 50, 199)
		resumed.Time, resumed.EndTime = resumed.Time+220*millisecond, resumed.EndTime+220*millisecond
		builder.addStall("c", netem.Downlink, stallStart, stallStart+200)
		report := builder.requireReport(t)
		assert.Equal(t, violationCount, report.Violations["P4"])
		assert.Equal(t, 1-violationCount, report.ExcusedByLink.Pauses)
	}
}

func TestStallDefersAlarmDeadline(t *testing.T) {
	for seenTime, violationCount := range map[history.Time]int{6000: 0, 9000: 1} {
		builder := newHistory()
		builder.addAlarm(100, 1, seenTime)
		builder.addStall("a", netem.Uplink, 0, 5000)
		assert.Equal(t, violationCount, builder.requireReport(t).Violations["P6"])
	}
}

func TestStallDefersLateEntry(t *testing.T) {
	for firstPlayed, violationCount := range map[uint32]int{140: 0, 190: 1} {
		builder := &historyBuilder{}
		builder.addRecord(history.TypeJoin, -10_000, "a")
		builder.addRecord(history.TypeJoin, 100, "c")
		builder.addPressedHold(0, 4000, "a", 1).FrameCount = 200
		builder.addRun("c", firstPlayed, 199)
		builder.addStall("c", netem.Uplink, 0, 2000)
		assert.Equal(t, violationCount, builder.requireReport(t).CountViolations())
	}
}

func TestLinkRecordRequiresModel(t *testing.T) {
	builder := newHistory()
	builder.addRecord(history.TypeLink, 0, "a")
	_, err := builder.checkHistory(Options{})
	require.ErrorContains(t, err, "no link_model record")
}
