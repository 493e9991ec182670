package scenario

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

// About one seed in 3,500 fails. An unrelated change can give these other executions; `ringtalk sim --count` finds more.
func TestHeardCountsTheFramesOfEveryRunInRandomScenarios(t *testing.T) {
	t.Parallel()
	var failures string
	for _, seed := range []uint64{4106132, 4106968} {
		if err := sim.RunSeed(seed, sim.SeedOptions{StubsCryptography: true}).Err; err != nil {
			failures += err.Error()
		}
	}
	knownissue.ExpectFailure(t, "heard-4", func(t knownissue.T) { assert.NotContains(t, failures, "but the answer is") })
}
