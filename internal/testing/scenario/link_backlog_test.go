package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// runFaultDuringSurge returns the report of a surge on limited links with a fault in its middle.
func runFaultDuringSurge(t *testing.T, seed uint64, injectFault func(*surgeFixture)) *checker.Report {
	f := startLimitedCluster(t, sim.Config{Seed: seed, ServerLinkPacketsPerSecond: surgePacketRate})
	f.runSurge(4 * time.Second)
	injectFault(f)
	f.runSurge(4 * time.Second)
	return f.checkHistory()
}

func killSecondServer(f *surgeFixture) { f.InjectServerFault(workload.ActionKill, f.Servers[1]) }

func TestServerFailureDuringASurgeOnLimitedLinksBreaksNoPromise(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		report := runFaultDuringSurge(t, seed, killSecondServer)
		require.Zero(t, report.CountViolations(), report.FormatSummary())
	})
}

// This seed failed while the links had no room for the streams of a failed replica.
func TestServerFailureDuringASurgeGivesNoPressNoQuorum(t *testing.T) {
	require.Zero(t, runFaultDuringSurge(t, 90, killSecondServer).Violations["P2"])
}

func TestRollingRestartOnNearlyFullLinksBreaksNoPromise(t *testing.T) {
	report := runRollingRestart(t, 1, `"server_link_packets_per_s": 6000`)
	require.Zero(t, report.CountViolations(), report.FormatSummary())
}

func TestIncidentThatNearlyFillsLimitedLinksBreaksNoPromise(t *testing.T) {
	report := runIncidentOnLimitedLinks(t, 450, 1)
	require.Zero(t, report.CountViolations(), report.FormatSummary())
}
