package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

// The listener's subscription at the talker's replica expires after 48 s, so that replica sends no hint for it.
func TestCrashOfTheBridgingReplicaAfterSubscriptionTimeoutCostsUnderOneSecond(t *testing.T) {
	pauses := measureSeeds(t, 4, func(t *testing.T, seed uint64) time.Duration {
		return measurePauseAfterBridgeCrash(t, time.Duration(49+3*seed)*time.Second)
	})
	knownissue.ExpectFailure(t, "fix-170", func(t knownissue.T) { assert.LessOrEqual(t, slices.Max(pauses), time.Second, pauses) })
}
