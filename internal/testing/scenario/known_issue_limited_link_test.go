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

// With seed 10, the gaps start about 4 s after the first server returns.
func TestReturnOfARestartedServerOnBusyLimitedLinksCausesNoLongGap(t *testing.T) {
	t.Parallel()
	longestMs := measureGapOfRollingRestartOnLimitedLinks(t, 10, 1500, 3*time.Second)
	knownissue.ExpectFailure(t, "fix-172", func(t knownissue.T) { assert.LessOrEqual(t, longestMs, 200.0) })
}

// With seed 2, the gaps start 0.2 s after the third server begins to stop.
func TestStopOfAServerOnBusyLimitedLinksCausesNoLongGap(t *testing.T) {
	t.Parallel()
	longestMs := measureGapOfRollingRestartOnLimitedLinks(t, 2, 2000, 3*time.Second)
	knownissue.ExpectFailure(t, "fix-131", func(t knownissue.T) { assert.LessOrEqual(t, longestMs, 200.0) })
}
