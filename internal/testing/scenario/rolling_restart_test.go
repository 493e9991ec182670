package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/sim"
)

// restartInTurn stops each of servers gracefully and starts it again, once the previous one is ready.
func restartInTurn(cluster *sim.Cluster, servers []*sim.Server, done func()) {
	const pollInterval, handoverTimeout = 100 * time.Millisecond, 9 * time.Second
	if len(servers) == 0 {
		done()
		return
	}
	server, exitDeadline := servers[0], cluster.Now()+handoverTimeout
	restart := cluster.InjectServerFault(sim.ActionRestart, server)
	var poll func()
	poll = func() {
		if restart.IsEnded() && server.Node.IsReady() {
			restartInTurn(cluster, servers[1:], done)
			return
		}
		if !restart.IsEnded() && (!server.IsRunning() || cluster.Now() > exitDeadline) {
			restart.End()
		}
		cluster.AfterFunc(pollInterval, poll)
	}
	cluster.AfterFunc(pollInterval, poll)
}

// runRollingRestart restarts three servers with 2,400 handsets during calls. serverLimit is a field of the workload.
func runRollingRestart(t *testing.T, seed uint64, serverLimit string) *checker.Report {
	definition := parseWorkload(t, `{"name": "rolling_restart", "seed": %d, "idle_s": 5, "duration_s": 75, "finish_s": 5,
		"servers": 3, "sites": 3, "handsets": 2400, %s, "network": {"handset_delay_ms": 30, "site_delay_ms": 15},
		"groups": {"count": 600, "size_zipf": 0.6, "min_size": 3, "max_size": 300, "per_handset": 2},
		"talk": {"requests_per_s": 6, "burst_ms_median": 3000, "burst_ms_p99": 8000, "cancel_after_ms": 10000}}`, seed, serverLimit)
	isComplete := false
	return runWorkload(t, definition, func(cluster *sim.Cluster, phase sim.Phase) {
		if phase == sim.PhaseLoad {
			cluster.AfterFunc(4*time.Second, func() { restartInTurn(cluster, cluster.Servers, func() { isComplete = true }) })
		}
		if phase == sim.PhaseCheck {
			require.True(t, cluster.WaitUntil(func() bool { return isComplete }, time.Minute))
		}
	})
}

func TestRollingRestartOfBusyServersBreaksNoPromise(t *testing.T) {
	t.Parallel()
	for name, serverLimit := range map[string]string{
		"processor": `"server_packets_per_s": 30000`, "link": `"server_link_packets_per_s": 12000`,
	} {
		t.Run(name, func(t *testing.T) {
			report := runRollingRestart(t, 1, serverLimit)
			require.Zero(t, report.CountViolations(), report.FormatSummary())
		})
	}
}
