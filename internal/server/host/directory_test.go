package host_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/deployment"
	"ringtalk/internal/server/host"
)

func TestNewestServerReplacesThoseWithItsNameOrPort(t *testing.T) {
	specs, err := deployment.ParseServerList("single north n1.example:7400\nlarge north n1.example:7400-7401")
	require.NoError(t, err)
	overlay, err := deployment.Initialize(t.TempDir(), deployment.Spec{RangeCount: 1, Founders: specs[:1]})
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "ringtalk")
	requireRunning := func(expected ...string) {
		t.Helper()
		servers, err := host.ListServers(directory)
		require.NoError(t, err)
		var running []string
		for _, server := range servers {
			if require.NoError(t, server.Err); server.ReplacedBy == "" {
				running = append(running, filepath.Base(filepath.Dir(server.ConfigPath)))
			}
		}
		require.ElementsMatch(t, expected, running)
	}
	require.NoError(t, os.Rename(overlay.GetServerDirectory("single"), directory))
	requireRunning("ringtalk")

	for index, expected := range [][]string{{"single"}, {"large.port7400"}, {"large.port7400", "large.port7401"}} {
		spec := specs[index]
		require.NoError(t, overlay.ReplaceServer(spec, nil, time.Now().Add(time.Duration(index+1)*time.Second)))
		require.NoError(t, os.Rename(overlay.GetServerDirectory(spec.Name), filepath.Join(directory, spec.Name)))
		requireRunning(expected...)
	}
}
