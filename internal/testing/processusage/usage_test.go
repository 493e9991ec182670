package processusage

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadReportsIncreasingCPUTime(t *testing.T) {
	first, err := Read(os.Getpid())
	require.NoError(t, err)
	require.Greater(t, first.ResidentBytes, int64(1<<20))
	require.Eventually(t, func() bool {
		latest, err := Read(os.Getpid())
		return err == nil && latest.CPUTime > first.CPUTime
	}, 30*time.Second, time.Millisecond)
}

func TestReadFailsForAnExitedProcess(t *testing.T) {
	command := exec.Command("true")
	require.NoError(t, command.Run())
	_, err := Read(command.Process.Pid)
	require.Error(t, err)
}
