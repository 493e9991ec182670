package operations_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

func TestServicesSurviveSIGHUPAndTheExitOfTheirLogReader(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	server, directory := cluster.Servers()[0], t.TempDir()
	server.Kill()
	credentials, err := cluster.IssueHandset("console", identity.RoleCrew)
	require.NoError(t, err)
	require.NoError(t, credentials.Save(filepath.Join(directory, "console.credentials")))
	gatewayConfigPath := filepath.Join(directory, "sip.yaml")
	require.NoError(t, os.WriteFile(gatewayConfigPath, fmt.Appendf(nil,
		"{listen: '%s', servers: ['%s'], accounts: [{credentials_file: console.credentials, password: twelve-characters}]}",
		clustertest.ReserveAddress(t), server.Address), 0o600))

	for service, configPath := range map[string]string{"server": server.ConfigPath, "sip": gatewayConfigPath} {
		for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGPIPE} {
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), service, "--config", configPath)
			command.Stderr = writer
			require.NoError(t, command.Start())
			require.NoError(t, writer.Close())
			for lines := bufio.NewScanner(reader); !strings.Contains(lines.Text(), " started"); {
				require.True(t, lines.Scan(), "%s has not started", service)
			}
			if signal == syscall.SIGPIPE {
				require.NoError(t, reader.Close()) // The next log record raises the signal.
			} else {
				defer reader.Close()
				require.NoError(t, command.Process.Signal(signal))
			}
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			require.NoError(t, command.Wait(), "%s after %s", service, signal)
		}
	}
}
