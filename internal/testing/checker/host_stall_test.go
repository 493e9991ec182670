package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/history"
)

func (b *historyBuilder) addHostStall(host string, start, end history.Time) {
	stall := b.addRecord(history.TypeHostStall, start, "")
	stall.Host, stall.EndTime = host, end*millisecond
}

// Listener c loses frames 50 to 79, whose deadlines are at 1,400 to 1,980 ms.
func TestOnlyDeadlinesDuringAStallOfTheListenerAreExcused(t *testing.T) {
	for name, test := range map[string]struct {
		host                         string
		start, end                   history.Time
		excusedCount, violationCount int
	}{
		"listener":             {"shared", 1150, 1990, 30, 0},
		"slow recovery":        {"shared", 1150, 1590, 10, 1},
		"before the deadlines": {"shared", 700, 1390, 0, 1},
		"talker":               {"a", 1150, 1990, 0, 1},
		"other listener":       {"b", 1150, 1990, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			builder := newHistory()
			builder.addLossyBurst(30)
			builder.addRecord(history.TypeHost, 0, "c").Host = "shared"
			builder.addHostStall(test.host, test.start, test.end)
			report := builder.requireReport(t)
			assert.Equal(t, test.excusedCount, report.ExcusedFrames[excuseHostStall])
			assert.Equal(t, test.violationCount, report.CountViolations())
			assert.EqualValues(t, 1, report.MissedPairs, "an excused burst counts as missed")
		})
	}
}

func TestStallOfTheListenerExcusesNoPause(t *testing.T) {
	for _, stallEnd := range []history.Time{1170, 1300, 1400} {
		builder := newHistory()
		builder.addBurst()
		builder.addFault(0, 4000, history.ActionDrain)
		builder.addRun("c", 0, 49)
		resumed := builder.addRun("c", 50, 199)
		resumed.Time, resumed.EndTime = resumed.Time+220*millisecond, resumed.EndTime+220*millisecond
		builder.addHostStall("c", 1150, stallEnd)
		report := builder.requireReport(t)
		assert.Equal(t, 1, report.Violations["P4"])
	}
}
