package operations_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/datadirectory"
	"ringtalk/internal/server/status"
)

func TestRemovalWithoutAMajorityIsConfirmedOnlyOnceItIsStored(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{})
	survivor, removed := cluster.Servers()[0], cluster.Servers()[1]
	for _, server := range cluster.Servers() {
		server.Kill()
	}
	// No file can replace a directory.
	path := filepath.Join(survivor.DataDirectory, "revocations")
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	restart := func() {
		survivor.Kill()
		require.NoError(t, survivor.Start())
		waitForStatus(t, cluster, func(status.Cluster) bool { return true })
	}
	restart()
	_, err := survivor.Admin.RemoveServer(newContext(t), removed.Name, true)
	require.ErrorContains(t, err, "not stored")

	require.NoError(t, os.Remove(path))
	_, err = survivor.Admin.RemoveServer(newContext(t), removed.Name, true)
	require.NoError(t, err)
	restart()
	status, err := survivor.Admin.GetStatus(newContext(t))
	require.NoError(t, err)
	assert.Contains(t, status.RemovedServers, removed.Name)
}

func TestServersStartWhenAllHaveLostTheirMembershipTables(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{})
	for _, server := range cluster.Servers() {
		server.Kill()
		require.NoError(t, os.WriteFile(filepath.Join(server.DataDirectory, datadirectory.MembersFileName), nil, 0o600))
	}
	for _, server := range cluster.Servers() {
		require.NoError(t, server.Start())
	}
	require.NoError(t, cluster.WaitUntilReady(newContext(t)))
	connectHandset(t, cluster, "talker").acquireToken()
}

func TestSimultaneousDrainsOfAllServersLeaveOneInService(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{})
	ctx, failures := newContext(t), make([]error, len(cluster.Servers()))
	var group sync.WaitGroup
	for index, server := range cluster.Servers() {
		group.Go(func() { failures[index] = server.Admin.DrainServer(ctx, server.Name, nil) })
	}
	group.Wait()
	require.NoError(t, ctx.Err(), "a drain has neither ended nor failed")
	remainingCount := 0
	for index, server := range cluster.Servers() {
		if err := failures[index]; err == nil {
			server.Kill()
		} else {
			remainingCount++
			assert.True(t, strings.Contains(err.Error(), "was cancelled") || strings.Contains(err.Error(), "refuses"), err)
			require.NoError(t, server.WaitUntilReady(ctx))
		}
	}
	require.Positive(t, remainingCount)
	connectHandset(t, cluster, "talker").acquireToken()
}

func TestServerExitsAlthoughAReadOfItsDiskHangs(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{})
	server := cluster.Servers()[0]
	// A read of a FIFO blocks like one of a stalled disk. Opening it for writing succeeds once the server has a reader.
	path := filepath.Join(filepath.Dir(server.ConfigPath), "authority.key")
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	var writer *os.File
	waitUntil(t, "the server reads its key file", func() bool {
		writer, _ = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return writer != nil
	})
	defer writer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, server.Stop(ctx))
}
