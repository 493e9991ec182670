package operations_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/clustertest"
)

func TestBinaryOutsideCheckoutRunsDev(t *testing.T) {
	t.Parallel()
	binary, directory := clustertest.BuildBinary(t), t.TempDir()
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	firstPort := clustertest.ReservePorts(t, 5).FirstPort
	command := exec.CommandContext(t.Context(), binary, "dev", "--port", strconv.Itoa(firstPort))
	command.Dir, command.Env = directory, []string{"TMPDIR=" + directory}
	command.Stdout, command.Stderr = output, output
	require.NoError(t, command.Start())
	defer func() { t.Log(readFile(t, output.Name())) }()

	waitUntil(t, "a crew has heard a whole burst", func() bool { return strings.Contains(readFile(t, output.Name()), "heard 120 frames") })
	text := readFile(t, output.Name())
	assert.Contains(t, text, "holds the floor with token")
	assert.Contains(t, text, "truck-22 has an alarm: stored")
	waitUntil(t, "a voice message has arrived", func() bool { return strings.Contains(readFile(t, output.Name()), "from truck-13: voice_message") })
	fetchPage(t, regexp.MustCompile(`(http://127\.0\.0\.1:\d+/)#code=\w`).FindStringSubmatch(text)[1], http.StatusOK)
	assert.Regexp(t, fmt.Sprint(`server-5 .* 127\.0\.0\.1:`, firstPort+4), text)
	for port, expected := range map[int]string{firstPort + 4: "server-1 is not available", 65536: "expected 1 to 65535"} {
		refusal, err := exec.Command(binary, "dev", "--port", strconv.Itoa(port)).CombinedOutput()
		assert.Error(t, err)
		assert.Contains(t, string(refusal), expected)
	}

	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())
	processes := regexp.MustCompile(`pid (\d+)`).FindAllStringSubmatch(text, -1)
	require.Len(t, processes, 5)
	for _, match := range processes {
		processID, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		assert.ErrorIs(t, syscall.Kill(processID, 0), syscall.ESRCH)
	}
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, remaining)
}
