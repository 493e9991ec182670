package sip

import (
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/mcptt"
)

func TestSpeechAfterAHoldersEmergencyOutlastsItsCallInAnOutage(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	console.sendFrames(createFrames("normal", 5))
	network.native.waitForEvent(t, client.EventBurstStarted)
	for _, server := range network.cluster.Servers() {
		require.NoError(t, server.Pause())
	}
	console.sendFloorMessage(mcptt.FloorRequest, mcptt.NewUint16Field(mcptt.FieldIndicator, mcptt.IndicatorEmergency))
	frames := createFrames("emergency", 100)
	console.sendFrames(frames)
	console.waitForFloorMessage(mcptt.FloorDeny) // It follows 10 s without a grant.
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
	nextCaller := connectCaller(t, network.gateway, emergencyPrefix+testGroup)
	require.Equal(t, sip.StatusOK, nextCaller.sendRequest(sip.BYE, "").StatusCode)
	for _, server := range network.cluster.Servers() {
		require.NoError(t, server.Resume())
	}

	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		page, _ := network.native.ListRecordings(t.Context(), testGroup, 0)
		var stored [][]byte
		for _, burst := range page.Recordings {
			recording, _ := network.native.FetchRecording(t.Context(), testGroup, burst.Token)
			stored = append(stored, recording.Frames...)
		}
		assert.Subset(collect, stored, frames)
	}, 3*testTimeout, 10*client.FrameDuration)
}
