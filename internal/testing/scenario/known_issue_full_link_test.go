package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// runFaultDuringSurge returns the report of a surge on limited links with a fault in its middle.
func runFaultDuringSurge(t *testing.T, injectFault func(*surgeFixture)) *checker.Report {
	f := startLimitedCluster(t, sim.Config{ServerLinkPacketsPerSecond: surgePacketRate})
	f.runSurge(4 * time.Second)
	injectFault(f)
	f.runSurge(4 * time.Second)
	return f.checkHistory()
}

func TestServerFailureDuringASurgeOnLimitedLinksBreaksNoPromise(t *testing.T) {
	report := runFaultDuringSurge(t, func(f *surgeFixture) { f.InjectServerFault(workload.ActionKill, f.Servers[1]) })
	knownissue.ExpectFailure(t, "K54", func(t knownissue.T) { assert.Zero(t, report.CountViolations()) })
}

// K51 is the same fault with pages, whose TCP connections the simulator does not have.
func TestFallingLinkLimitDuringASurgeBreaksNoPromise(t *testing.T) {
	report := runFaultDuringSurge(t, func(f *surgeFixture) {
		for _, server := range f.Servers {
			server.PacketLimit.PacketsPerSecond = surgePacketRate / 2
		}
	})
	knownissue.ExpectFailure(t, "K52", func(t knownissue.T) { assert.Zero(t, report.CountViolations()) })
}

func expectListenersToWaitForHandshakes(t *testing.T, report *checker.Report) {
	knownissue.ExpectFailure(t, "K55", func(t knownissue.T) { assert.Zero(t, report.Violations["P3"]) })
}

func TestMassConnectionToSlowProcessorsCostsOnlyNewPresses(t *testing.T) {
	f := startSurgeCluster(t)
	f.runSurge(2 * time.Second)
	f.AddHandsets(2700, handset.RelayConfig{})
	f.runSurge(6 * time.Second)
	report := f.checkHistory()
	knownissue.ExpectFailure(t, "K53", func(t knownissue.T) { assert.Zero(t, report.CountViolations()) })
}

func TestRollingRestartOnNearlyFullLinksBreaksNoPromise(t *testing.T) {
	report := runRollingRestart(t, `"server_link_packets_per_s": 6000`)
	knownissue.ExpectFailure(t, "media-2", func(t knownissue.T) { assert.Zero(t, report.CountViolations()) })
}

func TestIncidentThatNearlyFillsLimitedLinksBreaksNoPromise(t *testing.T) {
	report := runIncidentOnLimitedLinks(t, 450, 1)
	knownissue.ExpectFailure(t, "core-52", func(t knownissue.T) { assert.Zero(t, report.CountViolations()) })
}
