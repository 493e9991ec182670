package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

func TestBurstThatNearlyFillsALinkLosesNoAudio(t *testing.T) {
	t.Parallel()
	f, runCalls := startBusyLimitedLinks(t, *defaultSeed, 1000, 120*time.Millisecond)
	runCalls(3)
	f.RunFor(6 * time.Second)
	violationCount := f.checkHistory().Violations["P3"]
	knownissue.ExpectFailure(t, "fix-130", func(t knownissue.T) { assert.Zero(t, violationCount) })
}

// The gaps start 0.1 s after a server begins to stop. Any change of the execution selects other seeds.
func TestStopOfAServerOnBusyLimitedLinksCausesNoLongGap(t *testing.T) {
	t.Parallel()
	longestMs := 0.0
	for seed := uint64(1); seed <= 30 && longestMs <= 200; seed++ {
		longestMs = measureGapOfRollingRestartOnLimitedLinks(t, seed, 1200, 3*time.Second)
		t.Logf("seed %d: the longest gap is %.0f ms", seed, longestMs)
	}
	knownissue.ExpectFailure(t, "fix-131", func(t knownissue.T) { assert.LessOrEqual(t, longestMs, 200.0) })
}
