package localcluster

import (
	"bytes"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPinnedProcessesGetTheirOwnCores(t *testing.T) {
	coreLists := map[string]bool{}
	for offset := range min(runtime.NumCPU(), 2) {
		var output bytes.Buffer
		command := exec.Command("grep", "Cpus_allowed_list", "/proc/self/status")
		command.Stdout = &output
		require.NoError(t, startPinned(command, offset, 1))
		require.NoError(t, command.Wait())
		assert.Regexp(t, `:\s+\d+\n$`, output.String())
		assert.False(t, coreLists[output.String()])
		coreLists[output.String()] = true
	}
	assert.ErrorContains(t, startPinned(exec.Command("true"), 0, runtime.NumCPU()+1), "cannot pin")
}
