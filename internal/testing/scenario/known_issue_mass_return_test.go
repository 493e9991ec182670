package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/workload"
)

// Handshakes and subscriptions should take only the processor time that calls leave.
func expectMassReturnToSaturateTheCores(t *testing.T, utilization float64) {
	knownissue.ExpectFailure(t, "surge-3", func(t knownissue.T) { assert.Less(t, utilization, 0.85) })
}

// No server can tell such a listener of the burst, so its handshakes do not become urgent.
func TestListenerWhoseOnlyServerFailsInASilenceHearsTheNextBurst(t *testing.T) {
	f, listeners := joinDuringHandshakeBacklog(t)
	f.InjectServerFault(workload.ActionKill, f.Servers[0])
	f.startTalking(f.members[0])
	frameCount := f.countFewestFrames(listeners, 2*time.Second)
	knownissue.ExpectFailure(t, "surge-4", func(t knownissue.T) { assert.Greater(t, frameCount, 45) })
}
