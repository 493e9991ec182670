//go:build unix

package client_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

func TestVoiceMessageBelongsToItsInstanceUntilThatCloses(t *testing.T) {
	t.Parallel()
	config := createOfflineConfig(t)
	config.AlarmStore = client.AlarmFile(filepath.Join(t.TempDir(), "bo.alarms"))
	connect := func() *client.Handset {
		handset, err := client.Connect(config)
		require.NoError(t, err)
		t.Cleanup(handset.Close)
		return handset
	}
	captureMessage := func(handset *client.Handset, group string) {
		_, err := handset.StartVoiceMessage(group, client.PriorityNormal)
		require.NoError(t, err)
		require.NoError(t, handset.AddVoiceMessageFrame([]byte(group)))
		handset.FinishVoiceMessage()
		handset.FlushBursts()
	}
	first := connect()
	captureMessage(first, "north")
	second := connect()
	require.Empty(t, second.ListVoiceMessages())
	captureMessage(second, "south")
	captureMessage(first, "west")

	first.Close()
	require.Eventually(t, func() bool { return len(second.ListVoiceMessages()) == 3 }, eventTimeout, 10*time.Millisecond)
	second.Close()
	require.Len(t, connect().ListVoiceMessages(), 3)
}
