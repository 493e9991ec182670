package main

import (
	"bytes"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/clustertest"
	"ringtalk/test/audit/driver"
	"ringtalk/test/audit/promise"
	"ringtalk/test/audit/record"
)

func runCommand(t *testing.T, name string, arguments ...string) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// measureStartDuration returns the time until each server has opened its stores. It does not wait for their readiness.
func measureStartDuration(t *testing.T, urls []string) time.Duration {
	start := time.Now()
	for _, url := range urls {
		require.Eventually(t, func() bool {
			response, err := http.Get(url + "/healthz")
			return err == nil && response.Body.Close() == nil
		}, time.Minute, 20*time.Millisecond, "%s/healthz does not answer", url)
	}
	t.Logf("the servers started within %v", time.Since(start))
	return time.Since(start)
}

// subsecondRules have limits that a slow test host can exceed by itself. Only if the test measures such a
// host does it replace them by a bound on the share of lost frames.
var subsecondRules = []promise.Rule{
	promise.RuleFrameDelay, promise.RuleAudioLoss, promise.RuleAudioGap, promise.RuleAnswerTime, promise.RuleMaxBurst,
	promise.RuleAlarmDelay,
}

func TestLocalOverlayKeepsPromisesThroughCrashes(t *testing.T) {
	directory, loadStarted := t.TempDir(), make(chan struct{})
	config := driver.Config{
		Binary: clustertest.BuildBinary(t), OverlayDirectory: filepath.Join(directory, "overlay"), Sites: []string{"a", "b", "c"},
		GroupCount: 2, IncidentSize: 16, Duration: 30 * time.Second, Seed: 1, OnLoadStart: func() { close(loadStarted) },
	}
	t.Setenv("RINGTALK", config.Binary)
	initArguments := []string{"init", "--ranges", "8", "--overlay", config.OverlayDirectory}
	for _, site := range config.Sites {
		address := clustertest.ReserveAddress(t)
		config.Servers, config.URLs = append(config.Servers, address), append(config.URLs, "http://"+address)
		initArguments = append(initArguments, site+","+site+","+address)
	}
	runCommand(t, config.Binary, initArguments...)
	controlServers := func(servers []string, actions ...string) {
		for _, server := range servers {
			runCommand(t, "./server.sh", append([]string{filepath.Join(config.OverlayDirectory, "servers", server)}, actions...)...)
		}
	}
	for _, server := range config.Sites {
		controlServers([]string{server}, "start")
		t.Cleanup(func() { controlServers([]string{server}, "kill") })
	}
	// If the servers take seconds to start, the load must still outlast their restart and the recovery timeout.
	config.Duration += 2 * measureStartDuration(t, config.URLs).Truncate(time.Second)

	var output bytes.Buffer
	finished := make(chan error, 1)
	go func() { finished <- driver.Run(t.Context(), config, directory, &output) }()
	select {
	case <-loadStarted:
	case err := <-finished:
		t.Fatal(err)
	}
	stopHostProbe := startHostProbe(t)
	var faultLines bytes.Buffer
	recordFault := func(severity, name string, start, end time.Time) {
		fmt.Fprintf(&faultLines, "%.3f %.3f %s %s\n", float64(start.UnixMilli())/1e3, float64(end.UnixMilli())/1e3, severity, name)
	}
	injectFault := func(severity, name string, inject func()) {
		start := time.Now()
		inject()
		recordFault(severity, name, start, time.Now())
	}
	injectFault("failure", "pause", func() { controlServers([]string{"a"}, "pause", "copy-disk", "resume") })
	time.Sleep(3 * time.Second)
	injectFault("failure", "crash", func() {
		controlServers([]string{"b"}, "kill")
		time.Sleep(4 * time.Second)
		controlServers([]string{"b"}, "start")
	})
	time.Sleep(2 * time.Second)
	injectFault("quorum_loss", "power_loss", func() { controlServers(config.Sites, "kill", "clear-runtime") })
	injectFault("outage", "outage", func() {
		controlServers([]string{"a"}, "restore-disk")
		time.Sleep(3 * time.Second)
	})
	injectFault("quorum_loss", "restart", func() { controlServers(config.Sites, "start") })
	launchedAt := time.Now()
	startDuration := measureStartDuration(t, config.URLs)
	require.NoError(t, <-finished)
	isHostSlow, maxStartDelay := stopHostProbe(launchedAt)
	if isHostSlow { // The recovery timeout counts from the return of a majority, which a slow disk delays by seconds.
		recordFault("quorum_loss", "slow_start", launchedAt, launchedAt.Add(min(startDuration, maxStartDelay)))
	}

	entries, err := record.ReadEntries(&output)
	require.NoError(t, err)
	faults, err := promise.ParseFaults(&faultLines, entries[0].UnixTime)
	require.NoError(t, err)
	report := promise.CheckRecord(entries, faults)
	t.Log(report.FormatSummary())
	for _, violation := range report.Violations {
		require.Contains(t, subsecondRules, violation.Rule, violation.Description)
		require.True(t, isHostSlow, "%s: %s", violation.Rule, violation.Description)
	}
	for _, name := range []string{"alarms", "burst_stored", "fetched", "downloaded", "heard:live"} {
		require.Positive(t, report.Counts[name], name)
	}
	// The frames without a fault are those after the recovery from the outage.
	for _, name := range []string{"crash", "no_fault"} {
		require.Contains(t, report.Impacts, name)
		impact := report.Impacts[name]
		require.Less(t, impact.LostFrames*4, impact.ExpectedFrames, "lost and expected frames during %s", name)
	}
}
