package sip

import (
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

// deliverBacklog passes frames to the gateway's only call at once, as its socket does after a stall.
func deliverBacklog(gateway *Gateway, frames [][]byte) {
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	for _, open := range gateway.calls {
		open.mutex.Lock()
		open.bridge.updateState(func() {
			for index, frame := range frames {
				header := rtp.Header{PayloadType: opusPayloadType, SequenceNumber: uint16(index)}
				open.bridge.proxy.HandleAudio(&rtp.Packet{Header: header, Payload: frame})
			}
		})
		open.mutex.Unlock()
	}
}

func TestBacklogIsRecordedIfTheHoldEndsFirst(t *testing.T) {
	for name, endHold := range map[string]func(*testing.T, *network, *caller){
		"hang-up":     func(_ *testing.T, _ *network, console *caller) { console.sendRequest(sip.BYE, "") },
		"pre-emption": func(t *testing.T, n *network, _ *caller) { n.native.acquireFloor(t, client.PriorityEmergency) },
	} {
		t.Run(name, func(t *testing.T) {
			network := startNetwork(t)
			console := connectCaller(t, network.gateway, testGroup)
			console.acquireFloor()
			frames := createFrames("console", 400)
			deliverBacklog(network.gateway, frames)
			token := network.native.waitForEvent(t, client.EventBurstStarted).Token
			endHold(t, network, console)
			var stored [][]byte
			require.Eventually(t, func() bool {
				recording, err := network.native.FetchRecording(t.Context(), testGroup, token)
				if err != nil {
					return false
				}
				stored = recording.Frames
				return recording.IsComplete
			}, testTimeout, 10*client.FrameDuration)
			require.Len(t, stored, len(frames))
			require.Equal(t, frames, stored)
		})
	}
}
