package scenario

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

// An unrelated change can give these seeds other executions. Unless the cause is fixed, find new ones with `ringtalk sim --count`.
func TestRandomScenariosHaveNoLateFrameOrPlannedGap(t *testing.T) {
	t.Parallel()
	for rule, seeds := range map[string][]uint64{
		"late_frame":  {1605354, 1607791},
		"planned_gap": {1502785, 1620869},
	} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			violationCount := 0
			for _, seed := range seeds {
				result := sim.RunSeed(seed, sim.SeedOptions{})
				require.NotNil(t, result.Report, "seed %d: %v", seed, result.Err)
				violationCount += result.Report.ViolationsByRule[rule]
			}
			knownissue.ExpectFailure(t, "seeds-12", func(t knownissue.T) { assert.Zero(t, violationCount, "seeds %v", seeds) })
		})
	}
}
