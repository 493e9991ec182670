package sim

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

func parseWorkload(t *testing.T, relayFraction float64, faults string) *workload.Workload {
	t.Helper()
	definition, err := workload.Parse(fmt.Appendf(nil, `{
		"name": "test", "seed": 1, "duration_s": 20, "servers": 6, "sites": 3, "ranges": 8, "handsets": 30, "relay_fraction": %g,
		"groups": {"count": 4, "size_zipf": 0.6, "min_size": 3, "per_handset": 1},
		"talk": {"requests_per_s": 3, "burst_ms_median": 1000, "frame_bytes": 60, "cancel_after_ms": 3000},
		"network": {"handset_delay_ms": 30, "handset_jitter_ms": 15, "site_delay_ms": 15},
		"relay_churn": {"percent_per_min": %g, "silent_fraction": 0.5},
		"incidents": [{"at_s": 1, "members": 20, "join_window_s": 2, "requests_per_s": 1}],
		"faults": [%s]}`, relayFraction, relayFraction*500, faults))
	require.NoError(t, err)
	return definition
}

func TestWorkloadsKeepPromises(t *testing.T) {
	for name, faults := range map[string]string{
		"planned":  `{"at_s": 2, "action": "add", "count": 2}, {"at_s": 8, "action": "drain", "target": "controller"}`,
		"majority": `{"at_s": 4, "action": "kill", "target": "majority", "duration_s": 5}`,
		"disks":    `{"at_s": 4, "action": "wipe", "target": "follower"}, {"at_s": 14, "action": "rollback", "target": "fanout"}`,
		"site":     `{"at_s": 4, "action": "isolate", "target": "site", "duration_s": 8}`,
		"handsets": `{"at_s": 4, "action": "pause", "target": "talker", "duration_s": 4}, {"at_s": 9, "action": "roam", "count": 10}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report, err := RunWorkload(parseWorkload(t, 0.2, faults), WorkloadOptions{})
			require.NoError(t, err)
			assert.Zero(t, report.CountViolations(), report.FormatSummary())
			assert.Positive(t, report.Incident.ExpectedPairs)
			assert.Positive(t, report.FaultWindows.ExpectedPairs)
			assert.Positive(t, report.Load.ServerSentPerFrame)
			assert.Equal(t, name == "majority", report.Refusals["no_quorum"] > 0)
		})
	}
}

func TestSilentWorkloadSendsNoFrames(t *testing.T) {
	report, err := RunWorkload(parseWorkload(t, 0, ""), WorkloadOptions{IsSilent: true})
	require.NoError(t, err)
	assert.Positive(t, report.Grants)
	assert.Zero(t, report.ListenerFrames)
}

func TestFaultWithoutTargetInvalidatesRun(t *testing.T) {
	faults := `{"at_s": 1, "action": "kill", "target": "all"}, {"at_s": 2, "action": "pause"}`
	_, err := RunWorkload(parseWorkload(t, 0, faults), WorkloadOptions{IsSilent: true})
	assert.ErrorContains(t, err, "found no target")
}

func TestAcceleratedWorkloadIsDeterministic(t *testing.T) {
	faults := `{"at_s": 2, "action": "add"}, {"at_s": 6, "action": "kill", "target": "controller", "duration_s": 2}`
	options := WorkloadOptions{Acceleration: Acceleration{IsParallel: true, StubsCryptography: true}}
	first, err := RunWorkload(parseWorkload(t, 0.2, faults), options)
	require.NoError(t, err)
	assert.Zero(t, first.CountViolations(), first.FormatSummary())
	assert.Positive(t, first.ListenerFrames)
	second, err := RunWorkload(parseWorkload(t, 0.2, faults), options)
	require.NoError(t, err)
	assert.Equal(t, first, second)
}

func TestParallelSitesRequireSiteDelay(t *testing.T) {
	_, err := NewCluster(Config{Acceleration: Acceleration{IsParallel: true}})
	assert.ErrorContains(t, err, "delay between sites")
}

func TestOracleBoundsTheLossOnLinksWithOutages(t *testing.T) {
	definition := parseWorkload(t, 0, "")
	definition.Network.HandsetOutage, definition.Network.HandsetLossPercent = 400, 3
	historyPath := filepath.Join(t.TempDir(), "history.jsonl")
	writer, err := history.Create(historyPath)
	require.NoError(t, err)
	report, err := RunWorkload(definition, WorkloadOptions{Output: Output{History: writer}})
	require.NoError(t, errors.Join(err, writer.Close()))
	assert.Less(t, report.LostFrameBound, report.LostFrameRate)
	assert.Greater(t, report.LostFrameBound, report.LostFrameRate/4)
	assert.LessOrEqual(t, report.MissedBurstBound, report.MissedBurstRate)
	// The excused frames include those of the bound only if the oracle has the schedules of the run.
	assert.GreaterOrEqual(t, float64(report.ExcusedFrames["link"]), report.LostFrameBound*float64(report.ExpectedFrames))

	fromFile, err := checker.CheckFiles([]string{historyPath}, checker.Options{})
	require.NoError(t, err)
	assert.Equal(t, report.LostFrameBound, fromFile.LostFrameBound)
	assert.Equal(t, report.ExcusedFrames, fromFile.ExcusedFrames)
}

func TestStalledServersDelayGrantsAndRemainTargets(t *testing.T) {
	faults := `{"at_s": 0, "action": "stall", "target": "all", "stall_ms": 60, "stall_fraction": 0.35},
		{"at_s": 19, "action": "kill", "target": "follower"}`
	report, err := RunWorkload(parseWorkload(t, 0, faults), WorkloadOptions{IsSilent: true})
	require.NoError(t, err)
	assert.Greater(t, report.PressToGrant.Max, 250.0)
}

// Repairs and probes after a stall must not keep busy servers saturated. That causes hundreds of violations.
func TestBusyServersRecoverFromStalls(t *testing.T) {
	t.Parallel()
	// The workload's own capacity suffices with larger batches. With the lower one the servers are at their limit.
	for name, isOverloaded := range map[string]bool{"busy": false, "overloaded": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			definition, err := workload.Load("../../../workloads/busy_stalls.json")
			require.NoError(t, err)
			if isOverloaded {
				definition.ServerPacketsPerSecond = 11_000
			}
			report, err := RunWorkload(definition, WorkloadOptions{Acceleration: Acceleration{StubsCryptography: true}})
			require.NoError(t, err)
			if isOverloaded {
				assert.Positive(t, report.Refusals["overloaded"])
			}
			assert.Less(t, report.Violations["P3"], 50, report.FormatSummary())
		})
	}
}

func TestHostStallsCostFramesButAreNoFault(t *testing.T) {
	definition := parseWorkload(t, 0, "")
	definition.HostStalls = workload.HostStalls{HandsetFraction: 0.5, StallMean: 200, StallFraction: 0.05}
	report, err := RunWorkload(definition, WorkloadOptions{})
	require.NoError(t, err)
	assert.Positive(t, report.MissedPairs)
	assert.Greater(t, int64(report.ExcusedFrames["host_stall"]), report.LostFrames/2)
	assert.Empty(t, report.FaultPeriods)
}

func TestStalledLinksCostOnlyTheirOwnHandsetsAudio(t *testing.T) {
	definition := parseWorkload(t, 0, `{"at_s": 8, "action": "stall_link", "count": 8, "duration_s": 3}`)
	definition.CatchUp = true
	report, err := RunWorkload(definition, WorkloadOptions{})
	require.NoError(t, err)
	assert.Zero(t, report.CountViolations(), report.FormatSummary())
	assert.Positive(t, report.MissedBurstBound)
	assert.GreaterOrEqual(t, report.MissedBurstRate, report.MissedBurstBound)
	assert.Zero(t, report.MissedBurstRateOutsideLinkStalls)
	assert.Zero(t, report.UnrecoveredPairs)
}

func TestServerLinkLimitDelaysFrames(t *testing.T) {
	definition := parseWorkload(t, 0, "")
	unlimited, err := RunWorkload(definition, WorkloadOptions{})
	require.NoError(t, err)
	definition.ServerLinkPacketsPerSecond = int(unlimited.Load.PeakServerPacketRate)
	limited, err := RunWorkload(definition, WorkloadOptions{})
	require.NoError(t, err)
	assert.Greater(t, limited.FrameDelay.P50, unlimited.FrameDelay.P50)
}
