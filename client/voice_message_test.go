package client_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

func TestVoiceMessagesWaitForAMajorityThroughARestart(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, "talker", "listener"))
	config := client.Config{AlarmStore: client.AlarmFile(filepath.Join(t.TempDir(), "talker.alarms"))}
	talker := connectHandset(t.Context(), t, cluster, "talker", config)
	listener := connectHandset(t.Context(), t, cluster, "listener", client.Config{})
	talker.waitForEvent(t, client.EventJoined)
	listener.waitForEvent(t, client.EventJoined)
	for _, server := range cluster.Servers()[1:] {
		server.Kill()
	}
	_, err := talker.Press(testGroup, client.PriorityNormal)
	require.NoError(t, err)
	require.True(t, talker.waitForEvent(t, client.EventRefused).Reason.PermitsVoiceMessage())

	capturedAt, payloads := time.Now(), []string{"pole down", "wires on the road"}
	for _, payload := range payloads {
		talker.FinishVoiceMessage()
		_, err = talker.StartVoiceMessage(testGroup, client.PriorityNormal)
		require.NoError(t, err)
		require.NoError(t, talker.AddVoiceMessageFrame([]byte(payload)))
	}
	talker.Close() // The second message is still open.
	talker = connectHandset(t.Context(), t, cluster, "talker", config)
	require.Len(t, talker.ListVoiceMessages(), len(payloads))
	for _, server := range cluster.Servers()[1:] {
		require.NoError(t, server.Start())
	}

	for index, payload := range payloads {
		stored := talker.waitForEvent(t, client.EventVoiceMessageStored)
		require.Equal(t, index == 1, stored.VoiceMessage.IsTruncated)
		require.Equal(t, client.ReasonVoiceMessage, listener.waitForEvent(t, client.EventBurstMissed).Reason)
		recording, err := listener.FetchRecording(t.Context(), testGroup, stored.Token)
		require.NoError(t, err)
		require.Equal(t, [][]byte{[]byte(payload)}, recording.Frames)
		require.WithinRange(t, recording.CapturedAt, capturedAt.Add(-time.Second), recording.StartedAt)
	}
	require.Empty(t, talker.ListVoiceMessages())
	require.Zero(t, listener.Stats().FramesPlayed)

	t.Run("limits", func(t *testing.T) {
		for _, server := range cluster.Servers() {
			server.Kill()
		}
		require.ErrorIs(t, talker.AddVoiceMessageFrame(nil), client.ErrNoVoiceMessage)
		_, err = talker.StartVoiceMessage("", client.PriorityNormal)
		require.Error(t, err)
		_, err = talker.StartVoiceMessage("_call-listener~talker", client.PriorityNormal)
		require.ErrorIs(t, err, client.ErrVoiceMessageInCall)
		for index := range client.MaxVoiceMessageCount {
			talker.FinishVoiceMessage()
			_, err = talker.StartVoiceMessage(testGroup, client.PriorityNormal)
			require.NoError(t, err)
			require.NoError(t, talker.AddVoiceMessageFrame([]byte{byte(index)}))
		}
		_, err = talker.StartVoiceMessage(testGroup, client.PriorityNormal)
		require.ErrorIs(t, err, client.ErrVoiceMessageOpen)
		require.ErrorIs(t, talker.AddVoiceMessageFrame(make([]byte, 401)), client.ErrFrameTooLarge)
		for range client.MaxVoiceMessageFrames - 1 {
			require.NoError(t, talker.AddVoiceMessageFrame([]byte{1}))
		}
		require.ErrorIs(t, talker.AddVoiceMessageFrame([]byte{1}), client.ErrVoiceMessageTooLong)
		talker.FinishVoiceMessage()
		_, err = talker.StartVoiceMessage(testGroup, client.PriorityEmergency)
		require.ErrorIs(t, err, client.ErrTooManyVoiceMessages)
		waiting := talker.ListVoiceMessages()
		require.Len(t, waiting, client.MaxVoiceMessageCount)
		require.Len(t, waiting[len(waiting)-1].Frames, client.MaxVoiceMessageFrames)
		require.True(t, waiting[len(waiting)-1].IsTruncated)
	})
}
