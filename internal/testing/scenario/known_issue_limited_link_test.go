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
