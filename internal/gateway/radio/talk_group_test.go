package radio

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/gatewaytest"
)

const transmitterConfig = "transmitter: {driver: svxlink, device: transmitter}\n"

func (f *fixture) waitForMessage(console *dispatcher, group string, message int) {
	gatewaytest.WaitUntil(f, "the message is stored in "+group, func() bool {
		return countMessageFrames(console.fetchSpeech(group), message) >= minMessageFrameCount
	})
}

// startDonorRadio returns the carrier's device, and the states that the radio has written to its transmitter.
func (f *fixture) startDonorRadio() (carrier *os.File, keying *syncBuffer) {
	transmitter, keying := f.createFIFO("transmitter"), &syncBuffer{}
	go func() { _, _ = io.Copy(keying, transmitter) }()
	carrier = f.createFIFO("carrier")
	f.startRadio(pipeConfig + carrierConfig + transmitterConfig)
	f.waitForText(f.log, "profile_changed")
	return carrier, keying
}

func TestSpeechDirectlyAfterASelectionGoesToThatGroup(t *testing.T) {
	f := startFixture(t)
	console := f.startDispatcher()
	f.startRadio(pipeConfig)
	f.sendCommands("talk")
	f.sendAudio(synthesizeMessage(0, messageFrameCount))
	f.sendCommands("release", "select south", "talk")
	f.waitForText(f.log, `"talk group changed","group":"south"`)
	f.sendAudio(synthesizeMessage(1, messageFrameCount))
	f.sendCommands("release")
	f.waitForMessage(console, "south", 1)
	f.waitForMessage(console, "north", 0)
	require.Zero(t, countMessageFrames(console.fetchSpeech("north"), 1))
}

func TestFileThatPrecedesTheProfileGoesToTheHomeGroup(t *testing.T) {
	f := startFixture(t)
	console := f.startDispatcher()
	f.changeHandset(directory.HandsetChange{Name: "truck", Profile: &directory.Profile{HomeGroup: "south"}})
	f.setServersPaused(0, true)
	f.launchRadio(voiceConfig)
	f.sendAudio(synthesizeMessage(0, messageFrameCount))
	f.setServersPaused(0, false)
	f.microphone.Close()
	require.NoError(t, f.process.Wait())
	f.waitForMessage(console, "south", 0)
}

func TestEmergencyLeavesTheClosedIncidentOfASavedProfile(t *testing.T) {
	f := startFixture(t)
	console, u, admin := f.startDispatcher(), &radioUser{f}, f.cluster.Servers()[0].Admin
	_, err := admin.OpenIncident(t.Context(), directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}, 0)
	require.NoError(t, err)
	u.start()
	f.waitForTalkGroup(u, isGroup("storm"))
	u.stop()
	require.NoError(t, admin.CloseIncident(t.Context(), "storm"))
	f.setServersPaused(0, true)
	u.start()
	f.sendCommands(actionEmergency)
	f.sendAudio(synthesizeMessage(0, messageFrameCount))
	require.Equal(t, "storm", u.getTalkGroup())
	f.setServersPaused(0, false)
	runDuring(func() { f.waitForTalkGroup(u, isGroup("north")) }, func() { f.sendAudio(nil) })
	f.sendAudio(synthesizeMessage(1, messageFrameCount))
	f.sendCommands("release")
	f.waitForMessage(console, "north", 0)
	f.waitForMessage(console, "north", 1)
}

func TestSpeechForTheIncidentOfASavedProfileFollowsTheServersProfile(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		isClosed, restarts    bool
		config, expectedGroup string
	}{
		"open":                 {expectedGroup: "storm"},
		"closed":               {isClosed: true, expectedGroup: "north"},
		"closed, half duplex":  {isClosed: true, config: carrierConfig, expectedGroup: "north"},
		"closed, with restart": {isClosed: true, restarts: true, expectedGroup: "north"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			console, u, admin := f.startDispatcher(), &radioUser{f}, f.cluster.Servers()[0].Admin
			_, err := admin.OpenIncident(t.Context(), directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}, 0)
			require.NoError(t, err)
			f.createFIFO("carrier")
			u.start()
			f.waitForTalkGroup(u, isGroup("storm"))
			u.stop()
			if c.isClosed {
				require.NoError(t, admin.CloseIncident(t.Context(), "storm"))
			}
			f.setServersPaused(0, true)
			u.startWithConfig(pipeConfig + c.config)
			f.waitForTalkGroup(u, isGroup("storm"))
			f.sendCommands(actionTalk)
			f.sendAudio(synthesizeMessage(0, messageFrameCount))
			f.sendCommands("release")
			f.sendAudio(synthesizeMessage(3, messageFrameCount)) // It outlasts tailTime.
			if c.restarts {
				u.stop()
				u.startWithConfig(pipeConfig + c.config)
			}
			f.sendCommands(actionTalk)
			f.sendAudio(synthesizeMessage(1, messageFrameCount))
			f.setServersPaused(0, false)
			runDuring(func() { f.waitForText(f.log, `"granted","group":"`+c.expectedGroup) }, func() { f.sendAudio(nil) })
			f.sendAudio(synthesizeMessage(2, messageFrameCount))
			f.sendCommands("release")
			for message := range 3 {
				f.waitForMessage(console, c.expectedGroup, message)
			}
			require.NotContains(t, f.log.String(), "neither sent nor stored")
		})
	}
}

func TestSpeechForAClosedIncidentStaysOutOfAGroupThatTheUserSelectsLater(t *testing.T) {
	t.Parallel()
	for name, isEmergency := range map[string]bool{"selection": false, "emergency": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			console, u, admin := f.startDispatcher(), &radioUser{f}, f.cluster.Servers()[0].Admin
			f.changeHandset(directory.HandsetChange{Name: "truck", Profile: &directory.Profile{EmergencyGroup: "south"}})
			_, err := admin.OpenIncident(t.Context(), directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}, 0)
			require.NoError(t, err)
			u.start()
			f.waitForTalkGroup(u, isGroup("storm"))
			u.stop()
			require.NoError(t, admin.CloseIncident(t.Context(), "storm"))
			f.setServersPaused(0, true)
			u.start()
			f.waitForTalkGroup(u, isGroup("storm"))
			u.speak(0, false, nil)
			if !isEmergency {
				u.selectGroup("south")
			}
			u.speak(1, isEmergency, nil)
			f.waitForTalkGroup(u, isGroup("south"))
			f.setServersPaused(0, false)
			f.waitForMessage(console, "north", 0)
			f.waitForMessage(console, "south", 1)
			require.Less(t, countMessageFrames(console.fetchSpeech("south"), 0), minMessageFrameCount)
		})
	}
}

func TestAnswerToAReplayedCallGoesToTheCaller(t *testing.T) {
	f := startFixture(t)
	console := f.startDispatcher()
	f.startDonorRadio()
	f.sendCommands("talk")
	f.waitForText(f.log, `"granted"`)
	var call client.StartedCall
	runDuring(func() {
		gatewaytest.WaitUntil(t, "the radio has joined the call", func() bool {
			call, _ = console.StartCall(t.Context(), "truck")
			return call.IsPeerReached
		})
		console.sendBurst(call.Group, false, 25)
		time.Sleep(client.CallAnswerTimeout)
	}, func() { f.sendAudio(nil) })
	u := &radioUser{f}
	require.Equal(t, "north", u.getTalkGroup(), "the user has heard no call")
	f.sendCommands("release")
	f.waitForText(f.log, `"replay_ended"`)
	f.waitForTalkGroup(u, isGroup(call.Group))
	require.Equal(t, call.Group, u.speak(0, false, nil))
	f.waitForMessage(console, call.Group, 0)
}

func TestSpeechFromBeforeAnOrderIsNoReadBack(t *testing.T) {
	f := startFixture(t)
	console := f.startDispatcher()
	f.startRadio(pipeConfig)
	u := &radioUser{f}
	_, err := console.PressOrder("north")
	require.NoError(t, err)
	order := <-console.outcomes
	require.True(t, order.IsOrder)
	u.speak(0, false, nil)
	gatewaytest.PlayInRealTime(make([]byte, 25), func(byte) { _ = console.SendFrame("north", []byte{0xf8}) })
	console.Release("north")
	f.waitForMessage(console, "north", 0)
	u.speak(1, false, nil)
	var status client.OrderStatus
	gatewaytest.WaitUntil(t, "the order has its read-back", func() bool {
		status, _ = console.FetchOrderStatus(t.Context(), "north", order.Token)
		return status.ReadBackCount == 1
	})
	index := slices.IndexFunc(status.Members, func(member client.OrderMember) bool { return member.Handset == "truck" })
	f.waitForMessage(console, "north", 1)
	readBack, err := console.FetchRecording(t.Context(), "north", status.Members[index].ReadBackToken)
	require.NoError(t, err)
	require.Zero(t, countMessageFrames(gatewaytest.DecodePackets(readBack.Frames), 0))
}

func TestPrivateCallOutlastsARestart(t *testing.T) {
	f := startFixture(t)
	console, u := f.startDispatcher(), &radioUser{f}
	f.startRadio(pipeConfig)
	var call client.StartedCall
	gatewaytest.WaitUntil(t, "the radio has joined the call", func() bool {
		call, _ = console.StartCall(t.Context(), "truck")
		return call.IsPeerReached
	})
	console.sendBurst(call.Group, false, 25)
	f.waitForTalkGroup(u, isGroup(call.Group))
	u.stop()
	u.start()
	require.Equal(t, call.Group, u.speak(0, false, nil))
	f.waitForMessage(console, call.Group, 0)
	require.Empty(t, console.fetchSpeech("north"))
}

func TestEmergencyOutlastsARestartDuringANewIncident(t *testing.T) {
	f := startFixture(t)
	console, u, admin := f.startDispatcher(), &radioUser{f}, f.cluster.Servers()[0].Admin
	f.startRadio(pipeConfig)
	u.speak(0, true, nil)
	f.waitForMessage(console, "north", 0)
	_, err := admin.OpenIncident(t.Context(), directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}, 0)
	require.NoError(t, err)
	f.waitForText(f.log, `"joined","group":"storm"`)
	u.stop()
	u.start()
	f.waitForText(f.log, `"joined","group":"storm"`)
	require.Equal(t, "north", u.speak(1, true, nil))
	f.waitForMessage(console, "north", 1)
}
