package recordingclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
)

func TestBurstOfADiscardedPeriodIsNotReportedAsOffline(t *testing.T) {
	for joinCount, expected := range map[int]Reason{maxUnreportedRangeCount: ReasonOtherGroup, maxUnreportedRangeCount + 1: ReasonUnknown} {
		f := newFixture(t, Config{})
		var actual Reason
		f.config.OnMissed = func(_ *wire.BurstInfo, _ int, reason Reason) { actual = reason }
		info := &wire.BurstInfo{Token: 1, FrameCount: 5, StartedAtMs: f.env.WallClock().Add(time.Second).UnixMilli()}
		startedAt := f.getTime().Add(time.Second)
		for range joinCount {
			f.group.unjoinedAt, f.group.joinedAt = f.getTime(), f.getTime().Add(2*time.Second)
			f.group.addUnjoinedPeriod()
			f.advanceTime(3 * time.Second)
		}
		info.AgeMs = uint32(f.env.Scheduler.Since(startedAt).Milliseconds())
		missed := f.group.addTokenRange(0, 1)
		missed.applyUnjoinedPeriods(info)
		missed.reportMissed(info)
		assert.Equal(t, expected, actual)
	}
}
