// Package clustertest starts clusters of real server processes for tests.
package clustertest

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/deployment/localcluster"
)

const (
	startTimeout      = time.Minute
	maxLoggedBytes    = 4096
	defaultRangeCount = 16
)

// The handsets of each test process keep their state files in a directory of their own, which they create on demand.
func init() {
	_ = os.Setenv("STATE_DIRECTORY", filepath.Join(os.TempDir(), "ringtalk-tests-"+rand.Text())) // The name is valid.
}

// The output path is stable, so the go command skips the link step if nothing has changed.
var buildOnce = sync.OnceValues(func() (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		cacheDirectory = os.TempDir()
	}
	workingDirectory, err := os.Getwd()
	if err != nil {
		return "", err
	}
	path := filepath.Join(cacheDirectory, "ringtalk-tests", workingDirectory, "ringtalk.bin")
	command := exec.Command("go", "build", "-buildvcs=false", "-o", path, "ringtalk/cmd/ringtalk")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// BuildBinary returns $RINGTALK_BINARY if it is set. Otherwise it builds the ringtalk executable,
// once per test process and outside the checkout, and returns its path.
func BuildBinary(t testing.TB) string {
	t.Helper()
	if path := os.Getenv("RINGTALK_BINARY"); path != "" {
		return path
	}
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

// ReservePorts reserves portCount consecutive loopback ports until the end of the test.
func ReservePorts(t testing.TB, portCount int) *localcluster.Reservation {
	t.Helper()
	reservation, err := localcluster.ReservePorts(portCount)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	return reservation
}

// ReserveAddress reserves a loopback address for UDP and TCP until the end of the test.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	return ReservePorts(t, 1).Address()
}

// Start starts a cluster that ends with the test, which fails if a server crashed. The zero Config
// gives three servers with 16 ranges in a temporary directory.
func Start(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	config.Binary = BuildBinary(t)
	config.Directory = cmp.Or(config.Directory, t.TempDir())
	config.ServerCount = cmp.Or(config.ServerCount, 3)
	config.RangeCount = cmp.Or(config.RangeCount, defaultRangeCount)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	require.NoError(t, err)
	RegisterCleanup(t, cluster)
	return cluster
}

// RegisterCleanup closes cluster at the end of the test, and prints its logs if the test failed.
func RegisterCleanup(t testing.TB, cluster *localcluster.Cluster) {
	t.Cleanup(func() {
		cluster.Close()
		assert.NoError(t, cluster.CheckProcesses())
		for _, server := range cluster.Servers() {
			if log, err := os.ReadFile(server.LogPath); err == nil && t.Failed() {
				t.Logf("end of the log of %s:\n%s", server.Name, log[max(0, len(log)-maxLoggedBytes):])
			}
		}
	})
}
