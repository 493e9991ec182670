package sip

import (
	"slices"
	"strings"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

// requireMissedBurst lets the native handset send frames, and checks why the gateway's handset counts them as missed.
func (n *network) requireMissedBurst(t *testing.T, frames [][]byte, expected client.Reason) {
	account, events := n.gateway.handsets[testUser], make(chan client.Event, 1000)
	account.mutex.Lock()
	listener := *account.connection.listeners[testGroup]
	listener.onEvent = func(event client.Event) { events <- event }
	account.connection.listeners[testGroup] = &listener
	account.mutex.Unlock()

	n.native.acquireFloor(t, client.PriorityNormal)
	n.native.sendFrames(t, frames)
	n.native.Release(testGroup)
	missed := receiveMatch(t, events, func(event client.Event) bool { return event.Type == client.EventBurstMissed })
	require.Equal(t, expected, missed.Reason)
}

func TestCallOnHoldDoesNotCountAsListening(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	offer := strings.Replace(console.buildOffer(), "m=application", "a=sendonly\r\nm=application", 1)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.INVITE, offer).StatusCode)
	network.requireMissedBurst(t, createFrames("native", 50), client.ReasonSoundOff)
}

func TestFramesThatCannotBeTranscodedDoNotCountAsHeard(t *testing.T) {
	network := startNetwork(t)
	console := newCaller(t, network.gateway, testGroup)
	offer := strings.Replace(console.buildOffer(), "96\r\na=rtpmap:96 opus/48000/2", "0", 1)
	require.Equal(t, sip.StatusOK, console.sendAuthenticated(sip.INVITE, offer).StatusCode)
	// The first byte declares an Opus packet with a frame count, which is zero.
	network.requireMissedBurst(t, slices.Repeat([][]byte{{0xfb, 0}}, 50), client.ReasonFramesLost)
}
