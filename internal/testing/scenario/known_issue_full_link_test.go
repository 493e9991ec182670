package scenario

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/knownissue"
)

// K51 is the same fault with pages, whose TCP connections the simulator does not have.
func TestFallingLinkLimitDuringASurgeBreaksNoPromise(t *testing.T) {
	report := runFaultDuringSurge(t, *defaultSeed, func(f *surgeFixture) {
		for _, server := range f.Servers {
			server.PacketLimit.PacketsPerSecond = surgePacketRate / 2
		}
	})
	knownissue.ExpectFailure(t, "K52", func(t knownissue.T) { assert.Zero(t, report.CountViolations()) })
}

// About 1 seed in 70 fails, and a change of the execution can select others.
func TestServerFailureDuringASurgeGivesNoPressNoQuorum(t *testing.T) {
	report := runFaultDuringSurge(t, 90, killSecondServer)
	knownissue.ExpectFailure(t, "surge-1", func(t knownissue.T) { assert.Zero(t, report.Violations["P2"]) })
}

func expectListenersToWaitForHandshakes(t *testing.T, report *checker.Report) {
	knownissue.ExpectFailure(t, "K55", func(t knownissue.T) { assert.Zero(t, report.Violations["P3"]) })
}
