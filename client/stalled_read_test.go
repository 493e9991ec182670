//go:build unix

package client_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

func TestStalledReadDoesNotWithholdAGatewaysAlarm(t *testing.T) {
	t.Parallel()
	config, path := createOfflineConfig(t), filepath.Join(t.TempDir(), "alarms")
	config.AlarmStore, config.DefersAlarmWrites = client.AlarmFile(path), true
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0) // Reads of path block until it is closed.
	require.NoError(t, err)
	connected := make(chan *client.Handset, 1)
	go func() {
		handset, err := client.Connect(config)
		assert.NoError(t, err)
		connected <- handset
	}()
	handset := receiveValue(t, connected)
	_, err = handset.RaiseAlarm("north")
	require.NoError(t, err)

	require.NoError(t, os.Remove(path))
	require.NoError(t, pipe.Close())
	handset.Close()
	config.DefersAlarmWrites = false
	require.Equal(t, []string{"north"}, listSavedGroups(t, config))
}
