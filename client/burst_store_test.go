package client_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

func TestNextRunUploadsAnUnstoredBurst(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, "talker"))
	config := client.Config{AlarmStore: client.AlarmFile(filepath.Join(t.TempDir(), "talker.alarms"))}
	talker := connectHandset(t.Context(), t, cluster, "talker", config)
	talker.waitForEvent(t, client.EventJoined)
	_, err := talker.Press(testGroup, client.PriorityNormal)
	require.NoError(t, err)
	granted := talker.waitForEvent(t, client.EventGranted)
	for _, server := range cluster.Servers() {
		server.Kill()
	}
	require.NoError(t, talker.SendFrame(testGroup, []byte("speech")))
	talker.Close()
	for _, server := range cluster.Servers() {
		require.NoError(t, server.Start())
	}
	require.NoError(t, cluster.WaitUntilReady(t.Context()))

	stored := connectHandset(t.Context(), t, cluster, "talker", config).waitForEvent(t, client.EventBurstStored)
	assert.Equal(t, granted.Token, stored.Token)
	assert.Equal(t, 1, stored.FrameCount)
	assert.True(t, stored.IsTruncated)
}
