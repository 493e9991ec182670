package mumble

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/mumble/protocol"
	"ringtalk/internal/gateway/speechfile"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
)

func TestSpeechBehindAnotherTalkerStaysWholeAndInItsChannel(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	assert.Equal(t, []string{gatewayName, "north", "south"}, app.listChannels())
	f.requireHeard(app, "north")

	clustertest.AcquireFloor(t, f.crew, "north", f.events)
	first, second, third := createFrames(1, 20), createFrames(2, 20), createFrames(3, 20)
	app.holdKey(first)
	app.waitForTone(floorproxy.ToneQueued)
	app.sendVoice(protocol.Voice{IsLast: true})
	app.transmit(second)
	app.requestChannel("south")
	app.holdKey(third) // Only transmissionTimeout ends it.
	f.waitForRecording("south", third)
	app.waitForTone(floorproxy.ToneGranted)
	f.crew.Release("north")
	f.waitForRecording("north", slices.Concat(first, second))
}

func TestPacketsOfOtherDurationsAreReencoded(t *testing.T) {
	f := startFixture(t)
	app, speech := f.connectApp(), gatewaytest.SynthesizeSpeech(t)
	// Code 2 of RFC 6716, section 3.2.4, joins two frames into a packet of 40 ms.
	for pair := range slices.Chunk(gatewaytest.EncodeFrames(speech[:len(speech)&^1]), 2) {
		require.Less(t, len(pair[0]), 252)
		app.sendVoice(protocol.Voice{Opus: slices.Concat([]byte{pair[0][0] | 2, byte(len(pair[0]) - 1)}, pair[0][1:], pair[1][1:])})
	}
	app.sendVoice(protocol.Voice{IsLast: true})
	f.waitForSentence("ann", speech, gatewaytest.VoicedLevelDBFS)
}

func (f *fixture) waitForSentence(talker string, speech [][]int16, levelDBFS float64) {
	f.Helper()
	var recorded [][]int16
	gatewaytest.WaitUntil(f, "the sentence is recorded", func() bool {
		recorded = gatewaytest.DecodePackets(gatewaytest.FetchPackets(f.Context(), f.crew, "north", talker))
		return len(recorded) > 0
	})
	require.NoError(f, compareSentence(speech, recorded, levelDBFS))
}

func compareSentence(spoken, received [][]int16, levelDBFS float64) error {
	expected, actual := gatewaytest.CountVoicedFrames(spoken, levelDBFS), gatewaytest.CountVoicedFrames(received, levelDBFS)
	if actual < expected-gatewaytest.MaxMissingFrames {
		return fmt.Errorf("%d voiced frames, expected %d\nspoken:   %s\nreceived: %s",
			actual, expected, gatewaytest.FormatEnvelope(spoken), gatewaytest.FormatEnvelope(received))
	}
	return nil
}

func TestTalkerLearnsOfSpeechThatNobodyHears(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	socket, err := net.Dial("udp", f.gateway.address)
	require.NoError(t, err)
	defer socket.Close()
	_, err = socket.Write(make([]byte, 60))
	require.NoError(t, err)
	app.waitForText("sent over UDP. Turn on Force TCP")
	app.waitForTone(floorproxy.ToneRefused)

	for index, frame := range createFrames('w', 10) {
		app.sendVoice(protocol.Voice{Target: 1, Opus: frame, IsLast: index == 9})
	}
	app.waitForText("no whisper")
	spoken := createFrames('s', 10)
	app.transmit(spoken)
	f.waitForRecording("north", spoken)

	app.requestChannel("south")
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stop:
				return
			default:
				app.holdKey(spoken)
			}
		}
	}()
	defer func() { close(stop); <-stopped }()
	gatewaytest.WaitUntil(t, "ann talks in south", func() bool { return f.waitForEvent(client.EventBurstStarted).Group == "south" })
	_, err = f.crew.Press("south", client.PriorityEmergency)
	require.NoError(t, err)
	app.waitForText("You are not heard in south: an emergency has taken the floor.")
	app.waitForTone(floorproxy.ToneRevoked)
	status, err := f.admin.ShowGroupFloor(t.Context(), "south")
	require.NoError(t, err)
	assert.Empty(t, status.Queue, "the rest of the transmission requests no floor")
}

func TestFollowsIncidentMembershipAndProfile(t *testing.T) {
	f := startFixture(t)
	app, incident := f.connectApp(), "storm<b>"
	_, err := f.admin.OpenIncident(t.Context(), directory.IncidentSpec{Name: incident, Groups: []string{"north"}}, time.Second)
	require.NoError(t, err)
	app.waitForChannel(incident)
	app.waitForText("You talk in storm&lt;b&gt;.")
	app.waitForTone(floorproxy.ToneGroupChanged)
	f.waitForPresence(incident, "ann", "listening")
	f.waitForPresence(incident, "crew", "listening")
	f.requireHeard(app, incident)
	require.NoError(t, f.admin.CloseIncident(t.Context(), incident))
	app.waitForChannel("north")

	require.NoError(t, f.admin.ChangeGroup(t.Context(), directory.GroupChange{Name: "north", RemovedMembers: []string{"ann"}}))
	app.waitForChannel("south")
	app.clearVoice()
	f.talkAsCrew("north", createFrames('n', 10))
	f.waitForPresence("south", "ann", "listening")
	assert.Equal(t, []string{gatewayName, "south"}, app.listChannels())
	frames, _ := app.listFrames("crew")
	assert.Empty(t, frames)

	require.NoError(t, f.cluster.PutGroup(t.Context(), "west", "ann"))
	profile := &directory.Profile{HomeGroup: "west", IsSelectionLocked: true}
	_, err = f.admin.ChangeHandset(t.Context(), directory.HandsetChange{Name: "ann", Profile: profile})
	require.NoError(t, err)
	app.waitForChannel("west")
	app.requestChannel("south")
	app.waitForText("Your profile locks the selection. You talk in west.")
}

func TestReplaysWhatADeafenedOrDisconnectedAppMissed(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	f.requireHeard(app, "north")
	app.clearVoice()
	app.sendMessage(&protocol.UserState{IsDeafened: new(true)})
	f.waitForPresence("north", "ann", "sound_off")
	first, second := createFrames(1, 10), createFrames(2, 10)
	f.talkAsCrew("north", first)
	app.waitForText("Missed bursts: ")
	frames, _ := app.listFrames("crew")
	assert.Empty(t, frames)

	app.stream.Close()
	f.waitForPresence("north", "ann", "offline")
	f.talkAsCrew("north", second)
	app = f.connectApp()
	gatewaytest.WaitUntil(t, "both bursts are replayed", func() bool {
		app.clearVoice()
		app.sendText("replay")
		return pollBriefly(func() error { return app.compareVoice("Recording of crew", first) }) == nil
	})
	gatewaytest.WaitUntil(t, "the second burst is replayed", func() bool {
		app.clearVoice()
		app.sendText("replay")
		return pollBriefly(func() error { return app.compareVoice("Recording of crew", second) }) == nil
	})
}

func TestAcknowledgesAnOrder(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	_, err := f.crew.PressOrder("north")
	require.NoError(t, err)
	order := f.waitForEvent(client.EventGranted)
	gatewaytest.WaitUntil(t, "the app hears the order", func() bool {
		_ = f.crew.SendFrame("north", []byte{0xf8}) // The polling may exceed the frame rate.
		frames, _ := app.listFrames("crew")
		return len(frames) > 10
	})
	f.crew.Release("north")
	f.waitForEvent(client.EventBurstStored)
	app.sendText("Acknowledge.")
	app.waitForText("You have acknowledged the order in north.")
	gatewaytest.WaitUntil(t, "the talker sees the acknowledgement", func() bool {
		status, err := f.crew.FetchOrderStatus(t.Context(), "north", order.Token)
		return err == nil && status.AcknowledgedCount == 1
	})
}

func TestCrashOfControllerKeepsTheConnectionAndTheSpeech(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.cluster.PutGroup(t.Context(), "north", "ann", "bob", "crew"))
	password := f.addAccount("bob")
	f.gateway.log.WaitForText(t, `"account loaded","user":"bob"`)
	talker, listener := f.connectApp(), f.startLogin("bob", password)
	f.waitForPresence("north", "bob", "listening")
	status, err := f.admin.ShowGroupFloor(t.Context(), "north")
	require.NoError(t, err)
	frames, probe, start := createFrames(1, 200), clustertest.StartTimerProbe(t), time.Now()
	talker.holdKey(frames[:50])
	go f.cluster.GetServer(status.Controller).Kill()
	talker.transmit(frames[50:])
	f.waitForRecording("north", frames)
	heard, _ := listener.listFrames("ann")
	lost := time.Duration(len(frames)-len(heard)) * client.FrameDuration
	t.Logf("the crash cost %s of audio", lost)
	assert.LessOrEqual(t, lost, time.Second+probe.SumStalls(start))
	assert.NotContains(t, talker.texts.String()+listener.texts.String(), "disconnected")
}

func TestCrashOfGatewayCostsOneLoginAndKeepsQueuedSpeech(t *testing.T) {
	f := startFixture(t)
	app, crashed := f.connectApp(), f.gateway
	app.requestChannel("south")
	clustertest.AcquireFloor(t, f.crew, "south", f.events)
	queued := createFrames(1, 20)
	app.transmit(queued)
	gatewaytest.WaitUntil(t, "the speech and the channel are saved", func() bool {
		saved, _ := speechfile.DecodeSpeech(crashed.loadStateFile(".speech"))
		return len(saved["south"]) == 1 && len(saved["south"][0].Frames) == len(queued) &&
			bytes.Contains(crashed.loadStateFile(".selection"), []byte(`"selected":"south"`))
	})
	require.NoError(t, crashed.Process.Kill())
	app.waitForText("disconnected")

	f.startGateway()
	app = f.connectApp()
	spoken := createFrames(2, 20)
	app.transmit(spoken)
	f.waitForRecording("north", spoken)
	f.requireHeard(app, "north")
	require.NoError(t, f.gateway.Process.Signal(os.Interrupt))
	require.NoError(t, f.gateway.Wait())
	assert.NotContains(t, app.texts.String(), "removed", "an app that is removed does not reconnect")

	f.crew.Release("south")
	f.gateway = crashed
	f.restartGateway()
	f.waitForRecording("south", queued)
	f.startLogin("ann", f.password).waitForChannel("south")
}
