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

func expectListenersToWaitForHandshakes(t *testing.T, report *checker.Report) {
	knownissue.ExpectFailure(t, "K55", func(t knownissue.T) { assert.Zero(t, report.Violations["P3"]) })
}
