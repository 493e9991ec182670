package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

const (
	// steadyCalls uses less than half of the links. Its argument is the share of emergencies.
	steadyCalls = `"seed": 3, "duration_s": 35, "handsets": 2400,
		"groups": {"count": 600, "size_zipf": 0.6, "min_size": 3, "max_size": 30, "per_handset": 2},
		"talk": {"requests_per_s": 6, "burst_ms_median": 3000, "burst_ms_p99": 8000, "emergency_fraction": %g, "cancel_after_ms": 10000}`
)

// runOnLimitedLinks runs a workload with those calls and that fault on three servers whose links carry 6,000 packets/s.
func runOnLimitedLinks(t *testing.T, calls, fault string) *checker.Report {
	return runWorkload(t, parseWorkload(t, `{"name": "limited_links", "idle_s": 10, "finish_s": 5, "servers": 3, "sites": 3,
		"server_link_packets_per_s": 6000, "network": {"handset_delay_ms": 30, "site_delay_ms": 15}, %s, "faults": [%s]}`, calls, fault), nil)
}

func parseWorkload(t *testing.T, format string, arguments ...any) *workload.Workload {
	definition, err := workload.Parse(fmt.Appendf(nil, format, arguments...))
	require.NoError(t, err)
	return definition
}

func runWorkload(t *testing.T, definition *workload.Workload, onPhase func(*sim.Cluster, sim.Phase)) *checker.Report {
	t.Parallel()
	report, err := sim.RunWorkload(definition, sim.WorkloadOptions{Acceleration: sim.Acceleration{StubsCryptography: true}, OnPhase: onPhase})
	require.NoError(t, err)
	return report.Report
}

func TestMassConnectionToSlowProcessorsCostsOnlyNewPresses(t *testing.T) {
	f := startSurgeCluster(t)
	f.runSurge(2 * time.Second)
	f.AddHandsets(2700, handset.RelayConfig{})
	f.runSurge(6 * time.Second)
	report := f.checkHistory()
	require.Zero(t, report.CountViolations(), report.FormatSummary())
}

func TestRestartOfOneServerOnLimitedLinksBreaksNoPromise(t *testing.T) {
	report := runOnLimitedLinks(t, fmt.Sprintf(steadyCalls, 0.0), `{"at_s": 8, "action": "kill", "target": "random", "duration_s": 5}`)
	require.Zero(t, report.CountViolations(), report.FormatSummary())
}

func TestRestartOfAllServersOnLimitedLinksDelaysNoAlarm(t *testing.T) {
	report := runOnLimitedLinks(t, fmt.Sprintf(steadyCalls, 0.2), `{"at_s": 8, "action": "kill", "target": "all", "duration_s": 5}`)
	require.Zero(t, report.Violations["P8"]+report.Violations["P6"], report.FormatSummary())
	expectListenersToWaitForHandshakes(t, report)
}
