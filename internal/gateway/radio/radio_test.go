package radio

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/testing/clustertest"
)

const (
	voiceConfig   = pipeConfig + "voice_threshold_dbfs: -40\n"
	carrierConfig = "keys: [{action: carrier, driver: svxlink, device: carrier}]\n"
)

func TestPipeScansReplaysAndEndsWithItsInput(t *testing.T) {
	f := startFixture(t)
	f.startRadio(voiceConfig)
	f.requireLiveSpeech("south")
	f.writeLine("commands", "replay")
	f.waitForReplayedSpeech(toneReplay)
	f.speakIntoRadio(f.speech)
	f.microphone.Close()
	require.NoError(t, f.process.Wait())
	f.waitForRecordedSpeech("north", 1)
}

func TestPipeFailsIfItsSpeechIsRefused(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.cluster.PutGroup(t.Context(), "west", "crew"))
	f.groups = "west"
	f.launchRadio(voiceConfig)
	f.speakIntoRadio(f.speech)
	f.microphone.Close()
	require.EqualError(t, f.process.Wait(), "exit status 2")
	require.Contains(t, f.log.String(), `speech for group "west" was lost: not_member`)
}

func TestRevokedRadioStopsPressingAndItsPipeFails(t *testing.T) {
	f := startFixture(t)
	f.startRadio(voiceConfig)
	change := directory.HandsetChange{Mode: directory.ModeRevoke, Name: "truck"}
	_, err := f.cluster.Servers()[0].Admin.ChangeHandset(t.Context(), change)
	require.NoError(t, err)
	f.speakIntoRadio(f.speech)
	f.waitForText(f.log, "rejected the handshake")
	f.writeLine("commands", "talk")
	f.speakIntoRadio(slices.Concat(f.speech, f.speech, f.speech))
	_, laterLog, _ := strings.Cut(f.log.String(), "rejected the handshake")
	require.LessOrEqual(t, strings.Count(laterLog, "no_quorum"), 1, "only a press from before the refusal may time out")
	f.microphone.Close()
	require.EqualError(t, f.process.Wait(), "exit status 2")
	lines := strings.Split(strings.TrimSpace(f.log.String()), "\n")
	require.Contains(t, lines[len(lines)-1], "revoked")
}

func TestPipeFailsIfItsSpeechExceedsTalkTimeout(t *testing.T) {
	f := startFixture(t)
	f.startRadio(pipeConfig + "talk_timeout: 1s\n")
	f.writeLine("commands", "talk")
	f.speakIntoRadio(f.speech)
	f.waitForText(f.log, "a key is stuck")
	f.microphone.Close()
	require.EqualError(t, f.process.Wait(), "exit status 2")
	require.Contains(t, f.log.String(), `speech for group "north" was lost: talk_timeout`)
}

func TestLateKeyBehindAnotherTalkerLosesNoSyllable(t *testing.T) {
	f := startFixture(t)
	keyboard := f.createFIFO("keyboard")
	f.startRadio(pipeConfig + "keys: [{action: talk, driver: evdev, device: keyboard, signal: 183}]\n")
	clustertest.AcquireFloor(t, f.crew, "north", f.events)
	f.speakIntoRadio(f.speech[:12])
	f.writeDevice(keyboard, encodeKeyEvent(183, 1))
	f.waitForText(f.log, `"queued"`)
	f.writeDevice(keyboard, encodeKeyEvent(30, 0))
	f.speakIntoRadio(f.speech[12:])
	f.writeDevice(keyboard, encodeKeyEvent(183, 0))
	f.crew.Release("north")
	f.waitForRecordedSpeech("north", 1)
}

func TestEmergencyPreemptsAndIsWithdrawn(t *testing.T) {
	f := startFixture(t)
	f.startRadio(pipeConfig)
	clustertest.AcquireFloor(t, f.crew, "north", f.events)
	f.writeLine("commands", "emergency")
	f.speakIntoRadio(f.speech)
	f.writeLine("commands", "release")
	assert.Equal(t, client.ReasonPreempted, f.waitForEvent(client.EventFloorEnded).Reason)
	f.waitForRecordedSpeech("north", 1)
	f.waitForText(f.log, `"state":"stored","is_withdrawn":false`)
	f.writeLine("commands", "withdraw")
	f.waitForText(f.log, `"is_withdrawn":true`)
}

func TestTalksInIncidentUntilItCloses(t *testing.T) {
	f := startFixture(t)
	f.startRadio(voiceConfig)
	admin, err := f.cluster.NewAdminClient()
	require.NoError(t, err)
	_, err = admin.OpenIncident(t.Context(), directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}, time.Second)
	require.NoError(t, err)
	f.waitForText(f.log, `"joined","group":"storm"`)
	f.speakIntoRadio(f.speech)
	f.waitForRecordedSpeech("storm", 1)
	require.NoError(t, admin.CloseIncident(t.Context(), "storm"))
	f.waitForText(f.log, `"left","group":"storm"`)
	f.writeLine("commands", "next_group")
	f.waitForText(f.log, `"selection_changed","group":"south"`)
	f.speakIntoRadio(f.speech)
	f.waitForRecordedSpeech("south", 1)
}

func TestSpeechSurvivesCrashOfController(t *testing.T) {
	f := startFixture(t)
	f.startRadio(voiceConfig)
	group, err := f.cluster.Servers()[0].Admin.ShowGroupFloor(t.Context(), "north")
	require.NoError(t, err)
	f.speakIntoRadio(f.speech)
	go f.cluster.GetServer(group.Controller).Kill()
	f.speakIntoRadio(slices.Concat(f.speech, f.speech))
	f.waitForRecordedSpeech("north", 3)
	t.Logf("%d voiced frames were live", f.countVoicedFrames(splitFrames([]byte(f.heard.String()))))
}

func TestQueuedSpeechSurvivesRestart(t *testing.T) {
	f := startFixture(t)
	f.startRadio(voiceConfig)
	clustertest.AcquireFloor(t, f.crew, "north", f.events)
	f.speakIntoRadio(f.speech)
	require.NoError(t, f.process.Process.Signal(os.Interrupt))
	require.NoError(t, f.process.Wait())
	f.crew.Release("north")
	f.startRadio(voiceConfig)
	f.waitForRecordedSpeech("north", 1)
}

func TestHalfDuplexReplaysBurstAfterStuckCarrier(t *testing.T) {
	f := startFixture(t)
	carrier, transmitter, keying := f.createFIFO("carrier"), f.createFIFO("transmitter"), &syncBuffer{}
	go func() { _, _ = io.Copy(keying, transmitter) }()
	f.startRadio(pipeConfig + carrierConfig + "talk_timeout: 8s\ntransmitter: {driver: svxlink, device: transmitter}\n")
	f.writeDevice(carrier, []byte("T"))
	f.waitForText(f.log, `"granted"`)
	f.speakAsCrew("south")
	f.crew.Release("south")
	if played, states := f.played.String(), keying.String(); !strings.Contains(f.log.String(), "stuck") {
		assert.Empty(t, played)
		assert.NotContains(t, states, "O")
	}
	f.waitForText(f.log, "a key is stuck")
	f.waitForText(f.log, `"replay_ended"`)
	f.waitForReplayedSpeech(floorproxy.ToneRevoked, toneReplay)
	f.waitForText(keying, "OZ")
	assert.Equal(t, 1, strings.Count(f.log.String(), `"granted"`))
}

func TestPreemptedCarrierContinuesInFurtherBurst(t *testing.T) {
	f := startFixture(t)
	carrier := f.createFIFO("carrier")
	f.startRadio(pipeConfig + carrierConfig)
	f.writeDevice(carrier, []byte("T"))
	f.waitForText(f.log, `"granted"`)
	_, err := f.crew.Press("north", client.PriorityEmergency)
	require.NoError(t, err)
	f.waitForEvent(client.EventGranted)
	f.speakIntoRadio(f.speech)
	f.writeDevice(carrier, []byte("R"))
	f.crew.Release("north")
	f.waitForRecordedSpeech("north", 1)
}

func TestErrorsNameTheDeviceOrSetting(t *testing.T) {
	f := startFixture(t)
	for config, expected := range map[string]string{
		"capture_device: absent\nplayback_device: absent\n":                                "_device absent: ",
		pipeConfig + carrierConfig:                                                         "keys[0] carrier: open carrier",
		pipeConfig + "transmitter: {driver: serial, device: /dev/null, signal: rts}\n":     "transmitter /dev/null: ",
		pipeConfig + "transmitter: {driver: cm108, device: radio.yaml, signal: gpio3}\n":   "radio.yaml is a regular file",
		pipeConfig + "keys: [{action: talk, driver: serial, device: port, signal: rts}]\n": `keys[0]: signal is "rts"`,
		"keys: [{action: shout, driver: svxlink, device: port}]\n":                         `keys[0].action is "shout"`,
		"volume: 3\n": "field volume not found",
	} {
		f.launchRadio(config)
		f.waitForText(f.log, expected)
		require.EqualError(t, f.process.Wait(), "exit status 2")
	}
}

func TestCM108Reports(t *testing.T) {
	f := &fixture{T: t, directory: t.TempDir()}
	device := f.createFIFO("hidraw")
	writeState, err := newLineWriter(Line{Driver: "cm108", Signal: "gpio3"})
	require.NoError(t, err)
	require.NoError(t, writeState(device, true))
	require.NoError(t, writeState(device, false))
	reports := make([]byte, 10)
	_, err = device.Read(reports)
	require.NoError(t, err)
	assert.Equal(t, []byte{0, 0, 4, 4, 0, 0, 0, 0, 4, 0}, reports)

	readState, err := newLineReader(Line{Driver: "cm108", Signal: "volume_down"})
	require.NoError(t, err)
	for buttons, expected := range []bool{false, false, true, true} {
		f.writeDevice(device, []byte{byte(buttons), 0, 0, 0})
		isActive, err := readState(device)
		require.NoError(t, err)
		assert.Equal(t, expected, isActive)
	}
}
