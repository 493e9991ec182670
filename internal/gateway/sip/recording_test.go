package sip

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

func TestCallersBurstIsRecorded(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	network.requireUplink(t, console)
	token := network.native.waitForEvent(t, client.EventBurstEnded).Token

	recording, err := network.native.FetchRecording(t.Context(), testGroup, token)
	require.NoError(t, err)
	require.Equal(t, testUser, recording.Talker)
	require.Equal(t, createFrames("console", 20), recording.Frames)
}
