package recordingclient

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
)

func TestPageOutcomeCountsOnceByItsOwnPlayout(t *testing.T) {
	for name, test := range map[string]struct {
		playedCount      int
		reason           Reason
		expectedIsMissed []bool
	}{
		"all frames":    {100, "", []bool{false}},
		"99 percent":    {99, "", []bool{false}},
		"98 percent":    {98, "", []bool{true}},
		"another group": {0, ReasonOtherGroup, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var outcomes []bool
			onOutcome := func(isMissed bool) { outcomes = append(outcomes, isMissed) }
			f := newFixture(t, Config{ReportsPlayout: true, OnOutcome: onOutcome})
			f.ObserveBatch(wire.ServerID("east"),
				&wire.FrameBatch{Group: f.group.id, Token: 1, Frames: make([]wire.Frame, 100)})
			for range 100 {
				f.ObservePlayout(f.group.id, 1)
			}
			f.advanceTime(correctionTimeout)
			for range 3 {
				f.ReportUnheard("north", 1, test.reason)
				f.ReportPlayed("north", 1, test.playedCount)
				f.deliverInfo(&wire.BurstInfo{
					Token: 1, ExpiresAtMs: 1, IsFinal: true, FrameCount: 100, PresentFrameCount: 100,
				})
			}
			assert.Equal(t, test.expectedIsMissed, outcomes)
		})
	}
}
