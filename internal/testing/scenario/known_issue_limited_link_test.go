package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

// Any change of the execution selects other seeds.
func TestBurstThatNearlyFillsALinkLosesNoAudio(t *testing.T) {
	t.Parallel()
	violationCount := 0
	for seed := uint64(1); seed <= 40 && violationCount == 0; seed++ {
		f, runCalls := startBusyLimitedLinks(t, seed, 1000, 120*time.Millisecond)
		runCalls(3)
		f.RunFor(6 * time.Second)
		violationCount = f.checkHistory().Violations["P3"]
		t.Logf("seed %d: %d violations of P3", seed, violationCount)
	}
	knownissue.ExpectFailure(t, "fix-130", func(t knownissue.T) { assert.Zero(t, violationCount) })
}
