package sip

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/floor"
	"ringtalk/internal/gateway/sip/mcptt"
)

// deliverBacklog passes frames to the gateway's only call at once, as its socket does after a stall.
func deliverBacklog(gateway *Gateway, frames [][]byte) {
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	for _, open := range gateway.calls {
		open.bridge.updateState(func() {
			for index, frame := range frames {
				header := rtp.Header{PayloadType: opusPayloadType, SequenceNumber: uint16(index)}
				open.bridge.proxy.HandleAudio(&rtp.Packet{Header: header, Payload: frame})
			}
		})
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
			stored := fetchCompleteRecording(t, network, token)
			require.Len(t, stored, len(frames))
			require.Equal(t, frames, stored)
		})
	}
}

// stallCall blocks the media of the gateway's only call while duringStall runs. Its handset continues.
func stallCall(gateway *Gateway, duringStall func(*call)) {
	gateway.mutex.Lock()
	stalled := slices.Collect(maps.Values(gateway.calls))[0]
	gateway.mutex.Unlock()
	stalled.bridge.updateState(func() { duringStall(stalled) })
}

func TestSpeechIsRecordedIfTheHoldEndsDuringAStall(t *testing.T) {
	for name, endHold := range map[string]func(*testing.T, *network, *call){
		"hang-up":     func(_ *testing.T, _ *network, stalled *call) { stalled.end(errEndedByCaller) },
		"pre-emption": func(t *testing.T, n *network, _ *call) { n.native.acquireFloor(t, client.PriorityEmergency) },
		"lease expiry": func(t *testing.T, n *network, _ *call) {
			majority := n.cluster.Servers()[1:]
			for _, server := range majority {
				require.NoError(t, server.Stop(t.Context()))
			}
			time.Sleep(floor.LeaseDuration)
			for _, server := range majority {
				require.NoError(t, server.Start())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			network := startNetwork(t)
			console := connectCaller(t, network.gateway, testGroup)
			console.acquireFloor()
			frames := createFrames("console", 60)
			console.sendFrames(frames[:10])
			token := network.native.waitForEvent(t, client.EventBurstStarted).Token
			stallCall(network.gateway, func(stalled *call) {
				console.sendFrames(frames[10:])
				time.Sleep(2 * client.FrameDuration) // The hold outlasts the last frame.
				endHold(t, network, stalled)
			})
			require.Equal(t, frames, fetchCompleteRecording(t, network, token))
		})
	}
}

func TestSpeechOfAStallIsRecordedOnlyForTheDurationOfItsHold(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	requestedAt := time.Now()
	console.acquireFloor()
	frames := createFrames("console", 10)
	console.sendFrames(frames)
	token := network.native.waitForEvent(t, client.EventBurstStarted).Token
	var maxFrameCount int
	stallCall(network.gateway, func(*call) {
		console.sendFrames(frames)
		network.native.acquireFloor(t, client.PriorityEmergency)
		maxFrameCount = int(time.Since(requestedAt) / client.FrameDuration)
		console.sendFrames(createFrames("after the hold", maxFrameCount))
	})
	require.LessOrEqual(t, len(fetchCompleteRecording(t, network, token)), maxFrameCount)
}

func fetchCompleteRecording(t *testing.T, network *network, token uint64) [][]byte {
	t.Helper()
	var stored [][]byte
	require.Eventually(t, func() bool {
		recording, err := network.native.FetchRecording(t.Context(), testGroup, token)
		if err != nil {
			return false
		}
		stored = recording.Frames
		return recording.IsComplete
	}, testTimeout, 10*client.FrameDuration)
	return stored
}

func TestBacklogIsSavedWithItsBurst(t *testing.T) {
	network := startNetwork(t)
	connectCaller(t, network.gateway, testGroup).acquireFloor()
	frames := createFrames("console", 400)
	deliverBacklog(network.gateway, frames)
	file := client.GetStateFile(network.gateway.handsets[testUser].credentials, ".bursts")
	require.Eventually(t, func() bool {
		saved, _ := file.Load()
		return bytes.Contains(saved, frames[len(frames)-1])
	}, testTimeout, client.FrameDuration, "a crash would lose the backlog")
}

func TestBacklogIsSentLiveAfterTheEndOfItsCall(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	frames := createFrames("console", 200)
	deliverBacklog(network.gateway, frames)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
	lastFrames := frames[len(frames)/2:]
	receiveMatch(t, network.native.frames, func(frame []byte) bool {
		return slices.ContainsFunc(lastFrames, func(expected []byte) bool { return bytes.Equal(frame, expected) })
	})
}

func TestBacklogIsSentLiveWithItsPriorityAfterARedial(t *testing.T) {
	for priority, indicator := range map[client.Priority]uint16{
		client.PriorityNormal: mcptt.IndicatorNormal, client.PriorityEmergency: mcptt.IndicatorEmergency,
	} {
		t.Run(fmt.Sprint(priority), func(t *testing.T) {
			network := startNetwork(t)
			console := connectCaller(t, network.gateway, testGroup)
			console.sendFloorMessage(mcptt.FloorRequest, mcptt.NewUint16Field(mcptt.FieldIndicator, indicator))
			console.waitForFloorMessage(mcptt.FloorGranted)
			frames := createFrames("console", 400)
			deliverBacklog(network.gateway, frames)
			first := network.native.waitForEvent(t, client.EventBurstStarted)
			connectCaller(t, network.gateway, testGroup)
			second := network.native.waitForEvent(t, client.EventBurstStarted)
			require.Equal(t, priority, second.Priority)
			lastFrames := frames[len(frames)/2:]
			receiveMatch(t, network.native.frames, func(frame []byte) bool {
				return slices.ContainsFunc(lastFrames, func(expected []byte) bool { return bytes.Equal(frame, expected) })
			})
			stored := fetchCompleteRecording(t, network, first.Token)
			require.Equal(t, frames, append(stored, fetchCompleteRecording(t, network, second.Token)...))
		})
	}
}
