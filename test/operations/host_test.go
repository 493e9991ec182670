package operations_test

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/testing/clustertest"
)

func TestServersOfOneHostShareNoRangeAndAreManagedTogether(t *testing.T) {
	t.Parallel()
	const rangeCount = 16
	binary, directory := clustertest.BuildBinary(t), t.TempDir()
	var url string
	newCommand := func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), binary, arguments...)
		command.Dir = directory
		command.Env = []string{"RINGTALK_CREDENTIALS=overlay/operator.credentials", "RINGTALK_URL=" + url}
		return command
	}
	runCommand := func(arguments ...string) string {
		output, err := newCommand(arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	// Reserved ports are not adjacent, so each range has one port.
	arguments, hosts := []string{"init", "--ranges", fmt.Sprint(rangeCount)}, []string{"a", "b", "c"}
	for _, host := range []string{"a", "a", "b", "b", "c"} {
		address := clustertest.ReserveAddress(t)
		url = "http://" + address
		arguments = append(arguments, fmt.Sprintf("%s,north,%s-%d", host, address, netip.MustParseAddrPort(address).Port()))
	}
	runCommand(arguments...)
	var processes []*exec.Cmd
	for _, host := range hosts {
		require.NoError(t, os.Mkdir(filepath.Join(directory, host), 0o700))
		servers, _ := filepath.Glob(filepath.Join(directory, "overlay", "servers", host+".*"))
		for _, server := range servers {
			require.NoError(t, os.Rename(server, filepath.Join(directory, host, filepath.Base(server))))
		}
		process := newCommand("server", "--config", host)
		require.NoError(t, process.Start())
		processes = append(processes, process)
	}
	operator, err := identity.LoadCredentials(filepath.Join(directory, "overlay", "operator.credentials"))
	require.NoError(t, err)
	client, err := admin.NewClient(admin.ClientConfig{URLs: []string{url}, Credentials: operator})
	require.NoError(t, err)
	waitForReplicas := func(serverCount int, expected map[string]int) {
		t.Helper()
		var replicaCounts map[string]int
		waitUntil(t, "all servers are ready and no range moves", func() bool {
			status, err := client.GetStatus(t.Context())
			readyCount, replicaCount := 0, 0
			replicaCounts = map[string]int{}
			for _, server := range status.Servers {
				replicaCounts[server.Name[:1]] += server.ReplicaCount
				if server.IsReady {
					readyCount, replicaCount = readyCount+1, replicaCount+server.ReplicaCount
				}
			}
			return err == nil && readyCount == serverCount && replicaCount == rangeCount*len(expected)
		})
		require.Equal(t, expected, replicaCounts)
	}
	waitForReplicas(5, map[string]int{"a": rangeCount, "b": rangeCount, "c": rangeCount})

	require.Regexp(t, `(a\.port\d+ is drained; shutdown is safe\n){2}`, runCommand("drain", "a"))
	waitForReplicas(3, map[string]int{"b": rangeCount, "c": rangeCount})
	require.Regexp(t, `(a\.port\d+ is active\n){2}`, runCommand("drain", "--cancel", "a"))
	waitForReplicas(5, map[string]int{"a": rangeCount, "b": rangeCount, "c": rangeCount})

	require.NoError(t, processes[0].Process.Signal(syscall.SIGTERM))
	require.NoError(t, processes[0].Wait())
	status, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Empty(t, status.WithoutMajority)
	for _, server := range status.Servers {
		require.Equal(t, server.Name[:1] != "a", server.IsReachable, server.Name)
	}
	for _, process := range processes[1:] {
		require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	}
	for _, process := range processes[1:] {
		require.NoError(t, process.Wait())
	}
}
