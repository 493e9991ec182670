package sip

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/mcptt"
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

func TestSuppressedSilenceIsRecorded(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	console.sendFrames(createFrames("first", 20))
	for range 20 + 50 {
		receiveValue(t, network.native.frames)
	}
	last := createFrames("last", 20)
	console.sendFrames(last)
	console.sendFloorMessage(mcptt.FloorRelease)
	token := network.native.waitForEvent(t, client.EventBurstEnded).Token

	recording, err := network.native.FetchRecording(t.Context(), testGroup, token)
	require.NoError(t, err)
	require.Subset(t, recording.Frames[20+50:], last)
}
