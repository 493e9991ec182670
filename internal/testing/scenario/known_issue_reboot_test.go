package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func TestCallsResumeAfterARebootWithinTheHoldDownPeriodOfAnotherSite(t *testing.T) {
	err := verifyBurstAfterReboot(t, sim.Config{HoldDown: time.Minute}, 10*time.Second)
	knownissue.ExpectFailure(t, "K48", func(t knownissue.T) { assert.NoError(t, err) })
}
