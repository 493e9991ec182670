// Package gatewaytest runs third-party programs and synthesized speech against the gateways.
package gatewaytest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Timeout bounds each wait.
const Timeout = 30 * time.Second

// Buffer is safe for concurrent use.
type Buffer struct {
	mutex   sync.Mutex
	content []byte
}

func (b *Buffer) Write(content []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.content = append(b.content, content...)
	return len(content), nil
}

func (b *Buffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return string(b.content)
}

// WaitForText returns once b contains text.
func (b *Buffer) WaitForText(t testing.TB, text string) {
	t.Helper()
	WaitUntil(t, "the output contains "+text, func() bool { return strings.Contains(b.String(), text) })
}

// WaitUntil polls isMet, and fails the test after Timeout.
func WaitUntil(t testing.TB, condition string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !isMet(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout of %s while waiting until %s", Timeout, condition)
	}
}

// RequireProgram skips the test unless program is installed.
func RequireProgram(t testing.TB, program, debianPackage string) {
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not installed (Debian package %s)", program, debianPackage)
	}
}

// CreateCommand returns a command that ends with the test. directory is its working, home and state directory, and
// has the socket of StartPulseAudio.
func CreateCommand(t testing.TB, directory, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = directory
	command.Env = append(os.Environ(), "STATE_DIRECTORY="+directory, "HOME="+directory, "XDG_CONFIG_HOME=", "XDG_DATA_HOME=",
		"XDG_RUNTIME_DIR="+directory, "PULSE_SERVER=unix:"+filepath.Join(directory, "pulse.socket"))
	return command
}

// StartProcess returns the standard error of command, which a failed test prints.
func StartProcess(t testing.TB, command *exec.Cmd) *Buffer {
	log := &Buffer{}
	if command.Stderr, command.WaitDelay = log, time.Second; command.Stdout == nil {
		command.Stdout = log
	}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		if _ = command.Wait(); t.Failed() {
			t.Logf("%s:\n%s", command.Path, log)
		}
	})
	return log
}

// StartPulseAudio starts a private server whose sinks stand in for cables. Each has the source SINK.monitor.
func StartPulseAudio(t testing.TB, directory string, sinks ...string) {
	socket := filepath.Join(directory, "pulse.socket")
	arguments := []string{"-n", "--exit-idle-time=-1", "--use-pid-file=no", "--disable-shm"}
	for _, sink := range sinks {
		arguments = append(arguments, "-L", "module-null-sink rate=16000 norewinds=1 sink_name="+sink)
	}
	arguments = append(arguments, "-L", "module-native-protocol-unix auth-anonymous=1 socket="+socket)
	StartProcess(t, CreateCommand(t, directory, "pulseaudio", arguments...))
	WaitUntil(t, "PulseAudio listens", func() bool {
		_, err := os.Stat(socket)
		return err == nil
	})
}
