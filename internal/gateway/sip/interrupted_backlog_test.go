package sip

import (
	"bytes"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/gateway/speechfile"
)

func loadSavedAudio(account *sharedHandset) (audio []byte) {
	content, _ := account.getSpeechPath().Load()
	saved, _ := speechfile.DecodeSpeech(content)
	for _, burst := range saved[testGroup] {
		audio = append(audio, bytes.Join(burst.Frames, nil)...)
	}
	return audio
}

// The listing of the queued speech is blocked, so the periodic save cannot win the race with the burst file.
func TestSpeechFileHasAnInterruptedBacklogBeforeTheBurstFileDropsIt(t *testing.T) {
	network := startNetwork(t)
	account := network.gateway.handsets[testUser]
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	frames := createFrames("console", 400)
	lastFrame := frames[len(frames)-1]
	isInBurstFile := func() bool {
		saved, _ := client.GetStateFile(account.credentials, ".bursts").Load()
		return bytes.Contains(saved, lastFrame)
	}
	deliverBacklog(network.gateway, frames)
	require.Eventually(t, isInBurstFile, testTimeout, client.FrameDuration)

	account.transferMutex.Lock()
	defer account.transferMutex.Unlock()
	console.requestEmergency()
	console.waitForFloorMessage(mcptt.FloorGranted)
	require.Eventually(t, func() bool { return !isInBurstFile() }, testTimeout, client.FrameDuration)
	require.True(t, bytes.HasSuffix(loadSavedAudio(account), lastFrame), "neither file has the last frame")
}

func TestSaveOfAnOlderListingKeepsAnInterruptedBacklog(t *testing.T) {
	gateway := createGatewayWithSpeech(t, nil, false, slog.Default()).gateway
	defer func() { runGateway(t, gateway) }() // Its shutdown closes the socket.
	account := gateway.handsets[testUser]
	require.NoError(t, account.loadSpeech())
	frames := createFrames("console", 5)
	account.speechFile.AddBacklog(testGroup, floorproxy.Burst{Frames: frames, Priority: client.PriorityNormal})
	require.NoError(t, account.speechFile.SaveBacklogs())
	require.NoError(t, account.speechFile.ReplaceSpeech(map[string][]floorproxy.Burst{}, nil, 0))
	require.NoError(t, account.speechFile.SaveBacklogs())
	require.Equal(t, bytes.Join(frames, nil), loadSavedAudio(account))
	require.NoError(t, account.saveSpeech())
	require.Empty(t, loadSavedAudio(account), "a newer listing does not have the backlog")
}

func TestRecordedBacklogIsNotReturnedBeforeTheEventOfItsHold(t *testing.T) {
	network := startNetwork(t)
	connectCaller(t, network.gateway, testGroup).acquireFloor()
	frames := createFrames("console", 400)
	deliverBacklog(network.gateway, frames)
	token := network.native.waitForEvent(t, client.EventBurstStarted).Token
	var returned []floorproxy.Burst
	stallCall(network.gateway, func(stalled *call) {
		stalled.bridge.proxy.Tick() // It declares the backlog.
		network.native.acquireFloor(t, client.PriorityEmergency)
		require.Eventually(t, func() bool { return stalled.bridge.handset.GetHoldEnd(testGroup).Token == token },
			testTimeout, client.FrameDuration)
		returned, stalled.bridge.isRunning = stalled.bridge.proxy.Close(), false // As bridge.stop.
	})
	require.Zero(t, len(returned), "the next call would send recorded speech again")
	require.Equal(t, frames, fetchCompleteRecording(t, network, token))
}

func TestSpeechFileKeepsGrantedSpeechUntilTheBurstFileHasIt(t *testing.T) {
	frames := createFrames("console", 400)
	network := createGatewayWithSpeech(t, nil, false, slog.Default())
	defer func() { runGateway(t, network.gateway) }() // Its shutdown closes the socket.
	account, store := network.gateway.handsets[testUser], make(stalledStore)
	require.NoError(t, account.loadSpeech())
	queued := map[string][]floorproxy.Burst{testGroup: {{Frames: frames, Priority: client.PriorityNormal}}}
	require.NoError(t, account.speechFile.ReplaceSpeech(queued, nil, 0))
	handset, err := client.Connect(client.Config{
		Credentials: account.credentials, Servers: network.cluster.ListAddressStrings(), BurstStore: store,
	})
	require.NoError(t, err)
	defer handset.Close()
	resumeStore := sync.OnceFunc(func() { close(store) })
	defer resumeStore()
	require.NoError(t, handset.Join(testGroup))
	require.Eventually(t, func() bool {
		_, _ = handset.Press(testGroup, client.PriorityNormal) // It fails while the previous press is open.
		return handset.SendFrame(testGroup, frames[0]) == nil
	}, testTimeout, client.FrameDuration)
	require.NoError(t, handset.SetBacklog(testGroup, 1, frames[1:]))

	account.connection = &handsetConnection{handset: handset}
	saveErrors := make(chan error, 1)
	go func() { saveErrors <- account.saveSpeech() }()
	require.Never(t, func() bool { return len(loadSavedAudio(account)) == 0 }, time.Second, client.FrameDuration)
	resumeStore()
	require.NoError(t, receiveValue(t, saveErrors))
	require.Empty(t, loadSavedAudio(account))
	account.connection = nil
}
