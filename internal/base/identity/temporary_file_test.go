//go:build unix

package identity

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	pathVariable  = "TEST_SECRET_FILE_PATH"
	crashVariable = "TEST_SECRET_FILE_CRASHES"
)

// writeInChildProcess runs the current test in a process whose writeIfChildProcess writes path.
func writeInChildProcess(t *testing.T, path string, environment ...string) error {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(append(os.Environ(), pathVariable+"="+path), environment...)
	return command.Run()
}

func writeIfChildProcess(t *testing.T) bool {
	path, isChild := os.LookupEnv(pathVariable)
	if isChild {
		require.NoError(t, StreamSecretFile(path, func(io.Writer) error {
			if os.Getenv(crashVariable) != "" {
				return syscall.Kill(os.Getpid(), syscall.SIGKILL)
			}
			return nil
		}))
	}
	return isChild
}

func TestTemporaryFilesOfCrashedProcessesAreRemoved(t *testing.T) {
	if writeIfChildProcess(t) {
		return
	}
	directory := t.TempDir()
	listPaths := func() []string {
		paths, err := filepath.Glob(filepath.Join(directory, "*"))
		require.NoError(t, err)
		return paths
	}
	path, unrelatedPath := filepath.Join(directory, "state"), filepath.Join(directory, ".state-20260101")
	require.NoError(t, os.WriteFile(unrelatedPath, nil, 0o600))
	for range 3 {
		require.ErrorContains(t, writeInChildProcess(t, path, crashVariable+"=true"), "killed")
		require.Len(t, listPaths(), 2)
	}
	require.NoError(t, WriteSecretFile(path, nil))
	require.ElementsMatch(t, []string{path, unrelatedPath}, listPaths())
}

func TestTemporaryFileOfRunningProcessIsKept(t *testing.T) {
	if writeIfChildProcess(t) {
		return
	}
	path := filepath.Join(t.TempDir(), "state")
	require.NoError(t, StreamSecretFile(path, func(io.Writer) error { return writeInChildProcess(t, path) }))
}
