package sip

import (
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/mcptt"
)

func TestBurstIsUploadedAfterCallerHungUpInOutage(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	frames := createFrames("console", 20)
	console.sendFrames(frames[:10])
	token := network.native.waitForEvent(t, client.EventBurstStarted).Token
	for _, server := range network.cluster.Servers() {
		server.Kill()
	}
	console.sendFrames(frames[10:])
	console.waitForFloorMessage(mcptt.FloorRevoke)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
	listPressCounts(t, network.gateway) // It waits for a handset that is being closed.
	for _, server := range network.cluster.Servers() {
		require.NoError(t, server.Start())
	}
	require.Eventually(t, func() bool {
		recording, err := network.native.FetchRecording(t.Context(), testGroup, token)
		return err == nil && recording.IsComplete
	}, 3*testTimeout, 10*client.FrameDuration)
	waitUntilDisconnected(t, network.gateway)
}
