package nat

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/knownissue"
)

const pageWorkload = `{"name": "pages", "seed": 2, "duration_s": 12, "idle_s": 1, "finish_s": 3,
	"servers": 3, "sites": 3, "handsets": 100, "page_fraction": 1,
	"groups": {"count": 15, "size_zipf": 0.6, "min_size": 3, "max_size": 40, "per_handset": 2},
	"talk": {"requests_per_s": 3, "activity_zipf": 0.6, "burst_ms_median": 3900, "burst_ms_p99": 16000,
		"frame_bytes": 60, "cancel_after_ms": 10000},
	"network": {"handset_delay_ms": 30, "site_delay_ms": 15}}`

// packetLimitScript limits loopback to 1,500 packets per second, by counting each as 1,500 bytes or more.
const packetLimitScript = "tc qdisc add dev lo root tbf rate 2250000bps mpu 1500 burst 75000 limit 100000\n"

func TestFallingLinkLimitDuringASurgeOfPagesCostsOnlyAudio(t *testing.T) {
	const unlimitedSeconds = 5
	if os.Getenv(isolatedVariable) == "" {
		runIsolated(t, packetLimitScript)
		return
	}
	runScript(t, publicScript)
	directory := t.TempDir()
	workloadPath, reportPath := filepath.Join(directory, "workload.json"), filepath.Join(directory, "report.json")
	require.NoError(t, os.WriteFile(workloadPath, []byte(pageWorkload), 0o600))
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t),
		"bench", "--workload", workloadPath, "--report", reportPath)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	elapsedSeconds := 0
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if t.Log(lines.Text()); strings.Contains(lines.Text(), "ranges in handoff") {
			if elapsedSeconds++; elapsedSeconds == unlimitedSeconds {
				runScript(t, packetLimitScript)
			}
		}
	}
	t.Log("result of the benchmark:", command.Wait())
	require.Greater(t, elapsedSeconds, unlimitedSeconds)
	content, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	var report checker.Report
	require.NoError(t, json.Unmarshal(content, &report))
	delete(report.ViolationsByRule, "loss_without_failure")
	knownissue.ExpectFailure(t, "K51", func(t knownissue.T) { assert.Empty(t, report.ViolationsByRule) })
}
