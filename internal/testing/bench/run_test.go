package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// parseWorkload returns a small workload. keys adds to its keys or replaces them.
func parseWorkload(t *testing.T, keys string) *workload.Workload {
	t.Helper()
	parsed, err := workload.Parse([]byte(`{"name": "test", "duration_s": 6, "idle_s": 0.2, "finish_s": 2,
		"servers": 3, "sites": 3, "ranges": 8, "handsets": 30, "groups": {"count": 4, "size_zipf": 1},
		"talk": {"requests_per_s": 8, "activity_zipf": 1, "burst_ms_median": 600, "cancel_after_ms": 1000}, ` + keys + "}"))
	require.NoError(t, err)
	return parsed
}

func buildOptions(t *testing.T, keys string) Options {
	t.Helper()
	return Options{Workload: parseWorkload(t, keys), Binary: clustertest.BuildBinary(t), Progress: t.Output()}
}

// requireSafeRun checks only what does not depend on the speed of the machine.
func requireSafeRun(t *testing.T, report *Report) {
	t.Helper()
	t.Log(report.FormatSummary())
	require.Zero(t, report.Violations["P1"])
	require.Equal(t, report.ViolationsByRule["unanswered_press"]+report.ViolationsByRule["idle_floor"], report.Violations["P2"])
	require.Positive(t, report.ListenerFrames)
	for _, reason := range report.InvalidReasons {
		require.Contains(t, reason, "fell behind")
	}
}

// recordCounts is a history.Sink that counts records by type, and faults by action.
type recordCounts map[string]int

func (c recordCounts) Add(record *history.Record) {
	c[string(record.Type)]++
	c[record.Action]++
}

func countRecords(t *testing.T, historyPath string) recordCounts {
	t.Helper()
	counts := recordCounts{}
	require.NoError(t, history.ReadFile(historyPath, counts))
	return counts
}

func runWorkload(t *testing.T, keys string) (*Report, recordCounts) {
	t.Helper()
	historyPath := filepath.Join(t.TempDir(), "history.jsonl")
	report, err := RunLocal(t.Context(), buildOptions(t, keys), historyPath)
	require.NoError(t, err)
	return report, countRecords(t, historyPath)
}

func TestServerFaults(t *testing.T) {
	t.Parallel()
	report, counts := runWorkload(t, `"duration_s": 22, "servers": 6, "faults": [
		{"at_s": 0.5, "action": "add"},
		{"at_s": 1, "action": "drain"},
		{"at_s": 6, "action": "kill", "target": "controller", "duration_s": 0.5},
		{"at_s": 9, "action": "pause", "target": "fanout", "duration_s": 1},
		{"at_s": 12, "action": "isolate", "target": "site", "duration_s": 1},
		{"at_s": 15, "action": "pause", "target": "majority", "duration_s": 1},
		{"at_s": 18, "action": "rollback", "target": "follower"},
		{"at_s": 21, "action": "wipe"}]`)
	requireSafeRun(t, report)
	require.Equal(t, 8, counts["fault"])
	require.Positive(t, report.ServerCPUPerListenerFrame)
	require.Positive(t, report.MaxServerRSS)
	require.GreaterOrEqual(t, report.BusiestServerRatio, 1.0)
	require.Len(t, report.Servers, 7)
}

func TestHandsetFaultsIncidentAndChurn(t *testing.T) {
	t.Parallel()
	report, counts := runWorkload(t, `"relay_fraction": 0.3, "relay_churn": {"percent_per_min": 300, "silent_fraction": 0.5},
		"network": {"handset_delay_ms": 5, "handset_loss_percent": 1, "site_delay_ms": 2},
		"incidents": [{"at_s": 0.5, "members": 25, "join_window_s": 1, "requests_per_s": 4}], "faults": [
		{"at_s": 2, "action": "kill", "target": "talker", "duration_s": 1},
		{"at_s": 2.5, "action": "pause", "target": "handset", "count": 3, "duration_s": 1},
		{"at_s": 3, "action": "roam", "count": 10},
		{"at_s": 3, "action": "relay_alter", "duration_s": 1},
		{"at_s": 4, "action": "relay_delay"}, {"at_s": 4, "action": "relay_drop"}, {"at_s": 4, "action": "relay_replay"},
		{"at_s": 5, "action": "drain", "target": "relay"}]`)
	requireSafeRun(t, report)
	require.Equal(t, 8+3, counts["fault"])
	require.Positive(t, counts["online"])
	require.Equal(t, 10, report.Faults[2].TargetCount)
	require.Positive(t, report.Incident.ListenerFrames)
	require.Positive(t, report.Incidents[0].MaxServerFrameShare)
}

// cellularNetwork has outages, DRX, and all three kinds of NAT.
const cellularNetwork = `"network": {"handset_delay_ms": 5, "handset_loss_percent": 2, "handset_outage_ms": 40,
	"drx": {"inactivity_ms": 400, "cycle_ms": 80}, "nat": {"filtering_fraction": 0.4, "symmetric_fraction": 0.4}}`

func TestCellularLinksAndStalls(t *testing.T) {
	t.Parallel()
	report, counts := runWorkload(t, cellularNetwork+`, "faults": [
		{"at_s": 0, "action": "stall", "target": "all", "duration_s": 5, "stall_ms": 20, "stall_fraction": 0.2},
		{"at_s": 1, "action": "roam", "count": 10},
		{"at_s": 2, "action": "kill", "target": "handset", "count": 10, "duration_s": 0.5},
		{"at_s": 3, "action": "pause", "target": "follower", "duration_s": 0.5}]`)
	requireSafeRun(t, report)
	require.Equal(t, 1, counts["stall"])
	require.Equal(t, 1, counts["link_model"])
	require.Equal(t, 30, counts["link"])
}

func TestRelaysTraverseModeledNATs(t *testing.T) {
	t.Parallel()
	report, _ := runWorkload(t, `"handsets": 100, "relay_fraction": 0.2, "talk": {"requests_per_s": 0, "burst_ms_median": 600},
		"network": {"nat": {"filtering_fraction": 0.8, "symmetric_fraction": 0.2}},
		"incidents": [{"at_s": 0, "members": 100, "requests_per_s": 2}]`)
	requireSafeRun(t, report)
	require.Positive(t, report.RelayShare)
}

func TestFaultWithoutTargetInvalidatesTheRun(t *testing.T) {
	t.Parallel()
	report, _ := runWorkload(t, `"duration_s": 1, "faults": [{"at_s": 0, "action": "kill", "target": "relay"}]`)
	require.False(t, report.Valid)
	require.Contains(t, report.InvalidReasons, "faults[0] (kill relay) found no target")

	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(encoded, &fields))
	require.Subset(t, fields, []string{
		"valid", "violations", "missed_burst_rate", "press_to_ear_ms", "press_to_grant_ms", "release_to_grant_ms",
		"emergency_to_grant_ms", "join_to_audio_ms", "frame_delay_ms", "max_gap_ms", "listener_frames_per_s", "grants_per_s",
		"refusals", "server_cpu_ns_per_listener_frame", "idle_server_cpu_percent", "max_server_rss_mb", "busiest_server_ratio",
		"relay_share", "migrated_group_fraction", "standing_groups", "incident_groups", "fault_windows",
	})
}

func TestCancellationEndsTheRunWithAnError(t *testing.T) {
	t.Parallel()
	options := buildOptions(t, `"duration_s": 3600, "faults": [{"at_s": 0, "action": "pause", "duration_s": 3000}]`)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err := RunLocal(ctx, options, "")
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

// measureSetUpTimeout returns 15 s, or more on a host that starts servers slowly. The hosts of a run must agree
// on its start time before their set-up, which makes over 100 consecutive synchronous writes.
func measureSetUpTimeout(t *testing.T) time.Duration {
	start := time.Now()
	clustertest.Start(t, localcluster.Config{}).Close()
	return max(15*time.Second, 4*time.Since(start))
}

// runHosts runs every host of layout in this process, and returns the output directory.
func runHosts(t *testing.T, options Options, layout Layout, overlayDirectory string) string {
	t.Helper()
	setUpTimeout := measureSetUpTimeout(t)
	hostOptions := HostOptions{
		Options: options, Layout: layout, StartTime: time.Now().Add(setUpTimeout),
		OverlayDirectory: overlayDirectory, OutputDirectory: t.TempDir(),
	}
	hosts, ctx := errgroup.WithContext(t.Context())
	for index := range layout.listHosts() {
		ownOptions := hostOptions
		ownOptions.Index = index
		hosts.Go(func() error { return RunHost(ctx, ownOptions) })
	}
	require.NoError(t, hosts.Wait())
	return hostOptions.OutputDirectory
}

// newLoopbackLayout reserves the ports of the reference clock and of serverCount servers.
func newLoopbackLayout(t *testing.T, serverCount int) Layout {
	basePort := clustertest.ReservePorts(t, 1+serverCount).FirstPort
	return Layout{GeneratorHosts: []string{"127.0.0.1", "127.0.0.1", "127.0.0.1"}, BasePort: basePort}
}

func TestRunOnSeveralHosts(t *testing.T) {
	t.Parallel()
	options := buildOptions(t, cellularNetwork+`, "servers": 6, "faults": [
		{"at_s": 1, "action": "kill", "target": "controller", "duration_s": 1},
		{"at_s": 2, "action": "roam", "count": 4},
		{"at_s": 3, "action": "roam", "target": "talker"},
		{"at_s": 4, "action": "add", "count": 3}]`)
	layout, overlayDirectory := newLoopbackLayout(t, 9), t.TempDir()
	layout.ServerHosts = layout.GeneratorHosts
	require.NoError(t, Prepare(options.Workload, layout, overlayDirectory))
	outputDirectory := runHosts(t, options, layout, overlayDirectory)

	merge := MergeOptions{Directories: []string{outputDirectory}, HistoryPath: filepath.Join(t.TempDir(), "history.jsonl")}
	report, err := Merge(merge)
	require.NoError(t, err)
	requireSafeRun(t, report)
	require.Positive(t, report.ClockError)
	require.Equal(t, 4, report.Faults[1].TargetCount)
	require.Equal(t, 3, report.Faults[3].TargetCount)
	require.Equal(t, 1, countRecords(t, merge.HistoryPath)["add"])
	require.Equal(t, 30, countRecords(t, merge.HistoryPath)["link"])

	removeResult := func(index int) {
		require.NoError(t, os.Remove(filepath.Join(outputDirectory, fmt.Sprint("host-", index, resultFileSuffix))))
	}
	removeResult(5)
	merge.ExtraHistories = []string{filepath.Join(t.TempDir(), "faults.jsonl")}
	externalFault := fmt.Appendf(nil, `{"type": "fault", "t": %d, "action": "destroy", "targets": ["host-5"]}`, report.LoadStart)
	require.NoError(t, os.WriteFile(merge.ExtraHistories[0], externalFault, 0o600))
	report, err = Merge(merge)
	require.NoError(t, err)
	require.Len(t, report.MissingHosts, 1)
	require.Equal(t, 1, countRecords(t, merge.HistoryPath)["destroy"])

	removeResult(1)
	_, err = Merge(merge)
	require.ErrorContains(t, err, "history is incomplete")
}

func TestRunAgainstAnExistingCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	layout := newLoopbackLayout(t, 0)
	outputDirectory := runHosts(t, buildOptions(t, `"duration_s": 2`), layout, cluster.Deployment.Directory)
	report, err := Merge(MergeOptions{Directories: []string{outputDirectory}})
	require.NoError(t, err)
	requireSafeRun(t, report)
}

func TestStalledLinksAndServerLinkLimit(t *testing.T) {
	t.Parallel()
	runStall := func(t *testing.T, keys string) *Report {
		t.Parallel()
		report, counts := runWorkload(t, keys+`"server_link_packets_per_s": 5000,
			"faults": [{"at_s": 2, "action": "stall_link", "count": 5, "duration_s": 2}]`)
		requireSafeRun(t, report)
		require.Equal(t, 1, counts["stall_link"])
		require.Equal(t, 5, report.Faults[0].TargetCount)
		require.GreaterOrEqual(t, report.LostFrameRate, report.LostFrameBound*0.9)
		return report
	}
	// Whether the stalled members' group has a talker during the stall depends on the timing of the earlier grants.
	t.Run("short bursts", func(t *testing.T) { runStall(t, "") })
	t.Run("bursts that span the stall", func(t *testing.T) {
		report := runStall(t, `"talk": {"requests_per_s": 8, "activity_zipf": 1, "burst_ms_median": 5000, "cancel_after_ms": 3000}, `)
		require.Positive(t, report.LostFrameBound)
	})
}
