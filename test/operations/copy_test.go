package operations_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/testing/clustertest"
)

func TestCopyOfRunningServerExitsWithTheCause(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{})
	original, directory := cluster.Servers()[0], t.TempDir()
	config, err := serverconfig.Load(original.ConfigPath)
	require.NoError(t, err)
	address := clustertest.ReserveAddress(t)
	config.Address, config.HTTP = address, serverconfig.HTTP{URL: "http://" + address}
	config.DataDirectory, config.RuntimeDirectory = filepath.Join(directory, "data"), filepath.Join(directory, "run")
	configPath := filepath.Join(directory, "server.yaml")
	require.NoError(t, config.Save(configPath))
	require.NoError(t, original.Stop(newContext(t)))
	require.NoError(t, os.CopyFS(config.DataDirectory, os.DirFS(original.DataDirectory)))
	require.NoError(t, original.Start())
	require.NoError(t, cluster.WaitUntilReady(newContext(t)))

	runDuringBurst(t, cluster, func() {
		output, err := exec.CommandContext(newContext(t), clustertest.BuildBinary(t), "server", "--config", configPath).CombinedOutput()
		require.Error(t, err)
		require.Regexp(t, `another process runs under this server's name.*`+original.Address.String(), string(output))
	})
	require.NoError(t, cluster.WaitUntilReady(newContext(t)))
}
