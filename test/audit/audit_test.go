package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/test/audit/driver"
	"ringtalk/test/audit/promise"
	"ringtalk/test/audit/record"
)

func runCommand(t *testing.T, name string, arguments ...string) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// findFreeAddress avoids ephemeral ports, which another socket could take while a server is down.
func findFreeAddress() string {
	for {
		address := fmt.Sprintf("127.0.0.1:%d", 10000+rand.IntN(6000))
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			return address
		}
	}
}

// The hosts that run tests can be slow, so only the safety rules are required.
func TestLocalOverlayKeepsSafetyRulesThroughCrashes(t *testing.T) {
	directory, loadStarted := t.TempDir(), make(chan struct{})
	config := driver.Config{
		Binary: filepath.Join(directory, "ringtalk"), OverlayDirectory: filepath.Join(directory, "overlay"), Sites: []string{"a", "b", "c"},
		GroupCount: 2, IncidentSize: 16, Duration: 20 * time.Second, Seed: 1, OnLoadStart: func() { close(loadStarted) },
	}
	t.Setenv("RINGTALK", config.Binary)
	runCommand(t, "go", "build", "-o", config.Binary, "ringtalk/cmd/ringtalk")
	initArguments := []string{"init", "--ranges", "8", "--overlay", config.OverlayDirectory}
	for _, site := range config.Sites {
		address := findFreeAddress()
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

	var output bytes.Buffer
	finished := make(chan error, 1)
	go func() { finished <- driver.Run(t.Context(), config, directory, &output) }()
	select {
	case <-loadStarted:
	case err := <-finished:
		t.Fatal(err)
	}
	controlServers([]string{"a"}, "pause", "copy-disk", "resume")
	time.Sleep(4 * time.Second)
	controlServers(config.Sites, "kill", "clear-runtime")
	controlServers([]string{"a"}, "restore-disk")
	controlServers(config.Sites, "start")
	require.NoError(t, <-finished)

	entries, err := record.ReadEntries(&output)
	require.NoError(t, err)
	report := promise.CheckRecord(entries, []promise.Fault{{Name: "restart", Severity: promise.QuorumLoss, End: time.Hour}})
	require.Positive(t, report.Counts["frames_played"])
	for _, violation := range report.Violations {
		require.False(t, violation.Rule.IsSafety(), report.FormatSummary())
	}
}
