package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/workload"
)

// Like recorded LTE, the links pass 75 kB/s after a stall of 1 s. The repair attempts in their queues delay the
// later frames. This is K78, and its kin in F12.
func TestLongStallsCostLittleMoreAudioThanTheLinkForces(t *testing.T) {
	var trace []byte
	for timeMs := 1000; timeMs <= 40_000; timeMs += 20 {
		trace = fmt.Appendln(trace, timeMs)
	}
	workloadPath := filepath.Join(t.TempDir(), "workload")
	require.NoError(t, os.WriteFile(workloadPath+".trace", trace, 0o600))
	require.NoError(t, os.WriteFile(workloadPath, []byte(`{"name": "long_stalls", "seed": 2, "duration_s": 40, "servers": 3, "sites": 3, "handsets": 200,
		"groups": {"count": 30, "size_zipf": 0.6, "min_size": 3, "per_handset": 2}, "catch_up": true,
		"talk": {"requests_per_s": 4, "activity_zipf": 0.6, "burst_ms_median": 3900, "burst_ms_p99": 16000, "frame_bytes": 60, "cancel_after_ms": 10000},
		"network": {"handset_delay_ms": 20, "site_delay_ms": 15, "handset_trace": {"uplink": "workload.trace", "downlink": "workload.trace"}}}`), 0o600))
	definition, err := workload.Load(workloadPath)
	require.NoError(t, err)
	report := runWorkload(t, definition, nil)
	knownissue.ExpectFailure(t, "K78", func(t knownissue.T) { assert.Zero(t, report.Violations["P3"]) })
}

// The calls would fit two servers. The subscriptions after a restart count as load, although they could wait.
func TestRollingRestartOfBusyServersRefusesNoPress(t *testing.T) {
	t.Parallel()
	refusalCount := 0
	for seed := uint64(1); seed <= 12 && refusalCount == 0; seed++ {
		// The outer subtest waits for the inner one, which is parallel.
		t.Run("seed", func(t *testing.T) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				refusalCount = runRollingRestart(t, seed, `"server_link_packets_per_s": 9000`).Refusals["overloaded"]
			})
		})
	}
	knownissue.ExpectFailure(t, "K24", func(t knownissue.T) { assert.Zero(t, refusalCount) })
}
