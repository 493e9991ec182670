package sip

import (
	"bytes"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/gateway/speechfile"
)

// This is TestCallerReturnsWithItsSpeechFromAFallbackGroupWithoutAMajority with a restart of the gateway.
func TestRestoredSpeechReturnsFromAFallbackGroupWithoutAMajority(t *testing.T) {
	network := startConfiguredNetwork(t, localcluster.Config{ServerCount: 4})
	console, frames := queueSpeechInFallback(t, network)
	servers := network.cluster.Servers()
	file, fallbackGroup := network.gateway.handsets[testUser].getSpeechPath(), wire.FormatFallbackGroup(localcluster.FormatSiteName(0))
	isQueuedInFallback := func() bool {
		content, _ := file.Load()
		speech, _ := speechfile.DecodeSpeech(content)
		bursts := speech[fallbackGroup]
		return len(bursts) > 0 && bytes.HasSuffix(bytes.Join(bursts[len(bursts)-1].Frames, nil), frames[len(frames)-1])
	}
	require.Eventually(t, isQueuedInFallback, testTimeout, client.FrameDuration)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
	network.stopGateway()
	network.gateway.endListeners(errShutdown) // As after shutdownGrantTimeout.
	waitUntilDisconnected(t, network.gateway)

	for _, server := range servers[1:3] {
		require.NoError(t, server.Resume())
	}
	restarted, err := Listen(network.gateway.config, network.gateway.logger)
	require.NoError(t, err)
	runGateway(t, restarted)
	t.Cleanup(func() { restarted.endListeners(errShutdown) })
	// A call's speech returns 10 s after the cut.
	const returnTimeout = 15 * time.Second
	isSent := false
	for timeout := time.After(returnTimeout); !isSent && timeout != nil; {
		select {
		case event := <-network.native.events:
			isSent = event.Type == client.EventBurstStarted && event.Group == testGroup
		case <-timeout:
			timeout = nil
		}
	}
	require.True(t, isSent || isQueuedInFallback(), "the speech is lost")
	require.NoError(t, servers[3].Resume()) // A paused server delays the end of the test.
	require.True(t, isSent)
	requireStored(t, network, frames)
}
