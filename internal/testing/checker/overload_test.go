package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/history"
)

func TestRefusalLongAfterAnOverloadViolatesP9(t *testing.T) {
	for name, test := range map[string]struct {
		pressTime     history.Time
		addRecords    func(*historyBuilder)
		expectedCount int
	}{
		"within_the_limit": {39_000, func(*historyBuilder) {}, 0},
		"after_the_limit":  {41_000, func(*historyBuilder) {}, 1},
		"after_a_fault":    {41_000, func(b *historyBuilder) { b.addFault(5000, 12_000, "kill") }, 0},
		"lasting_fault":    {99_000, func(b *historyBuilder) { b.addFault(5000, 0, "kill") }, 0},
		"new_incident":     {41_000, func(b *historyBuilder) { b.addRecord(history.TypeJoin, 5000, "d").Incident = true }, 0},
		"overloaded_before": {41_000, func(b *historyBuilder) {
			b.addRecord(history.TypeRequest, 500, "b")
			b.addRecord(history.TypeRefused, 600, "b").Reason = "overloaded"
		}, 0},
	} {
		builder := newHistory()
		builder.addRecord(history.TypeOverload, 1000, "").EndTime = 10_000 * millisecond
		builder.addRecord(history.TypeRequest, test.pressTime, "a")
		builder.addRefusal(test.pressTime+100, "overloaded")
		test.addRecords(builder)
		assert.Equal(t, test.expectedCount, builder.requireReport(t).Violations["P9"], name)
	}
}

func TestReconnectionIsMeasuredAndMustEndWithin30Seconds(t *testing.T) {
	builder := newHistory()
	for name, connectTime := range map[string]history.Time{"a": 3000, "b": 33_000, "c": 0} {
		builder.addRecord(history.TypeOffline, 1000, name)
		builder.addRecord(history.TypeOnline, 2000, name).Restarted = true
		if connectTime != 0 {
			builder.addRecord(history.TypeConnected, connectTime, name)
		}
	}
	builder.addRecord(history.TypeLeave, 52_000, "a")
	report := builder.requireReport(t)
	assert.Equal(t, 2, report.Violations["P9"])
	assert.InEpsilon(t, 31_000, report.Reconnect.P50, 0.01)
	assert.InEpsilon(t, 50_000, report.Reconnect.Max, 0.01)
}
