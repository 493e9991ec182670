package mumble

import (
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
)

// desktopConfig skips the dialogs of a first start, and shows the window with the push-to-talk button.
const desktopConfig = `[General]
lastupdate=2
[audio]
input=PulseAudio
output=PulseAudio
transmit=2
noisesupress=0
echomulti=false
loudness=30000
[pulseaudio]
input=app_microphone.monitor
output=app_speaker
[net]
tcponly=%t
[tts]
enable=false
[ui]
showpttbuttonwindow=true
updatecheck=false
plugincheck=false
usage=false
[consent]
pingserversdialogviewed=true
`

// phoneConfig makes baresip read keys from its standard input.
const phoneConfig = `sip_listen 127.0.0.1:0
net_interface 127.0.0.1
rtp_ports 16384-32767
module_path /usr/lib/baresip/modules
audio_source pulse,phone_microphone.monitor
audio_player pulse,phone_speaker
audio_alert aubridge,alert
module stdio.so
module opus.so
module pulse.so
module aubridge.so
module_tmp account.so
module_app menu.so
`

// endpoint is a program's audio input and output, as 16 kHz samples.
type endpoint struct {
	name       string
	microphone io.Writer
	speaker    *gatewaytest.Buffer
	// setKey is nil for an endpoint that is keyed by voice.
	setKey func(isDown bool)
}

// desktopApp is Debian's Mumble on a virtual display, with virtual sound cards.
type desktopApp struct {
	*fixture
	endpoint
	display string
}

func requireDesktopPrograms(t *testing.T) {
	for program, debianPackage := range map[string]string{
		"mumble": "mumble", "Xvfb": "xvfb", "xdotool": "xdotool", "sqlite3": "sqlite3", "openssl": "openssl",
		"pulseaudio": "pulseaudio", "pacat": "pulseaudio-utils",
	} {
		gatewaytest.RequireProgram(t, program, debianPackage)
	}
}

func (f *fixture) runCommand(program string, arguments ...string) {
	output, err := f.createCommand(program, arguments...).CombinedOutput()
	require.NoError(f, err, "%s: %s", program, output)
}

// writeDesktopFiles gives the app a client certificate, and makes it trust the gateway's.
func (f *fixture) writeDesktopFiles(forcesTCP bool) {
	const backup, database = "Documents/MumbleAutomaticCertificateBackup.p12", ".local/share/Mumble/Mumble/mumble.sqlite"
	f.writeFile(".config/Mumble/Mumble.conf", fmt.Sprintf(desktopConfig, forcesTCP))
	f.writeFile(backup, "")
	f.writeFile(database, "")
	f.runCommand("openssl", strings.Fields("req -x509 -newkey rsa:2048 -nodes -subj /CN=ann -keyout app.key -out app.pem")...)
	f.runCommand("openssl", strings.Fields(
		"pkcs12 -export -in app.pem -inkey app.key -keypbe NONE -certpbe NONE -nomac -passout pass: -out "+backup)...)
	certificate, err := os.ReadFile(f.getPath("tls.pem"))
	require.NoError(f, err)
	block, _ := pem.Decode(certificate)
	host, port, _ := net.SplitHostPort(f.gateway.address)
	f.runCommand("sqlite3", database, fmt.Sprintf("CREATE TABLE cert (id INTEGER PRIMARY KEY AUTOINCREMENT, hostname TEXT, "+
		"port INTEGER, digest TEXT); INSERT INTO cert VALUES (1, '%s', %s, '%x')", host, port, sha1.Sum(block.Bytes)))
}

func (f *fixture) startDesktopApp(forcesTCP bool) *desktopApp {
	f.writeDesktopFiles(forcesTCP)
	gatewaytest.StartPulseAudio(f, f.directory, "app_microphone", "app_speaker", "phone_microphone", "phone_speaker")
	app, displayNumber := &desktopApp{fixture: f, endpoint: f.connectSoundCard("app")}, &gatewaytest.Buffer{}
	server := f.createCommand("Xvfb", "-displayfd", "1", "-screen", "0", "1200x700x24", "-nolisten", "tcp", "-noreset")
	server.Stdout, server.Cancel = displayNumber, func() error { return server.Process.Signal(os.Interrupt) }
	gatewaytest.StartProcess(f, server)
	displayNumber.WaitForText(f, "\n")
	app.display = "DISPLAY=:" + strings.TrimSpace(displayNumber.String())

	app.setKey = func(isDown bool) {
		app.sendInput(map[bool]string{true: "mousemove 1010 610 mousedown 1", false: "mouseup 1"}[isDown])
	}
	gatewaytest.WaitUntil(f, "the app has opened both sound devices", app.launchProcess)
	f.waitForPresence("north", "ann", "listening")
	app.sendInput("search --sync --onlyvisible --name PTT windowmove --sync 1000 600")
	return app
}

// launchProcess ends an app that has not opened both sound devices. Mumble 1.3.4 sometimes omits one at its start.
func (a *desktopApp) launchProcess() (hasSound bool) {
	command := a.createCommand("env", a.display, "mumble", "--multiple",
		fmt.Sprintf("mumble://ann:%s@%s/north?version=1.2.0", a.password, a.gateway.address))
	log := gatewaytest.StartProcess(a, command)
	log.WaitForText(a, "TLS cipher preference")
	err := pollBriefly(func() error {
		if text := log.String(); !strings.Contains(text, "Starting output") || !strings.Contains(text, "Starting input") {
			return errors.New("the app lacks a sound device")
		}
		return nil
	})
	if err != nil {
		a.Log(err)
		require.NoError(a, command.Process.Kill())
		a.waitForPresence("north", "ann", "offline")
	}
	return err == nil
}

func (a *desktopApp) sendInput(commands string) {
	a.runCommand("env", slices.Concat([]string{a.display, "timeout", "30", "xdotool"}, strings.Fields(commands))...)
}

func (f *fixture) connectSoundCard(name string) endpoint {
	card := endpoint{name: name, speaker: &gatewaytest.Buffer{}}
	format := []string{"--rate=16000", "--channels=1", "--format=s16le", "--latency-msec=100"}
	playback := f.createCommand("pacat", append(format, "--device="+name+"_microphone")...)
	recording := f.createCommand("pacat", append(format, "--record", "--device="+name+"_speaker.monitor")...)
	card.microphone, _ = playback.StdinPipe()
	recording.Stdout = card.speaker
	gatewaytest.StartProcess(f, playback)
	gatewaytest.StartProcess(f, recording)
	return card
}

func (f *fixture) startRadio() endpoint {
	f.saveCredentials("radio", "radio.credentials")
	f.writeFile("radio.yaml", f.formatServers()+"credentials_file: radio.credentials\ngroups: [north]\npipe: true\nvoice_threshold_dbfs: -40")
	radio, command := endpoint{name: "radio", speaker: &gatewaytest.Buffer{}}, f.createCommand(f.gateway.Path, "radio")
	command.Stdout = radio.speaker
	radio.microphone, _ = command.StdinPipe()
	gatewaytest.StartProcess(f, command).WaitForText(f, `"joined"`)
	return radio
}

func (f *fixture) startPhone() endpoint {
	const password = "correct-horse-battery"
	address, phone := clustertest.ReserveAddress(f), f.connectSoundCard("phone")
	f.saveCredentials("phone", "phone.credentials")
	f.writeFile("sip.yaml", fmt.Sprintf("%slisten: %s\naccounts: [{credentials_file: phone.credentials, password: %s}]",
		f.formatServers(), address, password))
	gatewaytest.StartProcess(f, f.createCommand(f.gateway.Path, "sip")).WaitForText(f, "SIP gateway started")
	f.writeFile("baresip/config", phoneConfig)
	f.writeFile("baresip/accounts", fmt.Sprintf("<sip:phone@%s>;auth_pass=%s\n", address, password))
	command := f.createCommand("baresip", "-4", "-f", "baresip", "-e", "/dial north")
	keys, _ := command.StdinPipe()
	gatewaytest.StartProcess(f, command)
	f.waitForPresence("north", "phone", "listening")
	phone.setKey = func(isDown bool) {
		_, err := io.WriteString(keys, map[bool]string{true: "*", false: "#"}[isDown])
		require.NoError(f, err)
	}
	return phone
}

// speakInto surrounds speech with a second of silence. A talker catches up with its buffered audio during the first,
// and the second pushes speech through the sound card.
func (f *fixture) speakInto(talker endpoint, speech [][]int16) {
	if talker.setKey != nil {
		talker.setKey(true)
		f.waitForEvent(client.EventBurstStarted)
	}
	silence := slices.Repeat([][]int16{make([]int16, gatewaytest.FrameSampleCount)}, 50)
	gatewaytest.PlayInRealTime(slices.Concat(silence, speech, silence), func(frame []int16) {
		require.NoError(f, binary.Write(talker.microphone, binary.LittleEndian, frame))
	})
	if talker.setKey != nil {
		talker.setKey(false)
	}
	f.waitForEvent(client.EventBurstEnded)
}

func (f *fixture) requireSentence(speech [][]int16, talker endpoint, listeners ...endpoint) {
	f.Helper()
	f.requireLiveAudio(func() error {
		var offsets []int
		for _, listener := range listeners {
			offsets = append(offsets, len(listener.speaker.String())&^1)
		}
		f.speakInto(talker, speech)
		return pollBriefly(func() error {
			for index, listener := range listeners {
				received := gatewaytest.SplitFrames([]byte(listener.speaker.String()[offsets[index]:]))
				if err := compareSentence(speech, received, gatewaytest.VoicedLevelDBFS); err != nil {
					return fmt.Errorf("%s to %s: %w", talker.name, listener.name, err)
				}
				f.Logf("%s to %s: %s", talker.name, listener.name, bytes.Trim(gatewaytest.FormatEnvelope(received), "0"))
			}
			return nil
		})
	})
}

// It is not parallel, because a dozen processes with real-time audio fill two cores.
func TestDesktopAppTalksWithARadioAndAPhoneAndRaisesAnAlarm(t *testing.T) {
	requireDesktopPrograms(t)
	gatewaytest.RequireProgram(t, "baresip", "baresip")
	f, speech := startSerialFixture(t), gatewaytest.SynthesizeSpeech(t)
	require.NoError(t, f.cluster.PutGroup(t.Context(), "north", "ann", "crew", "radio", "phone"))
	app := f.startDesktopApp(true)
	radio, phone := f.startRadio(), f.startPhone()
	f.requireSentence(speech, app.endpoint, radio, phone)
	f.requireSentence(speech, radio, app.endpoint, phone)
	f.requireSentence(speech, phone, app.endpoint, radio)

	app.sendInput("search --onlyvisible --name Mumble.-- windowfocus --sync windowsize --sync 700 500 mousemove --window %1 100 485 click 1")
	app.sendInput("type alarm")
	app.sendInput("key Return")
	require.Equal(t, "north", f.waitForAlarm().Group)
}

func TestDesktopAppThatUsesUDPIsWarned(t *testing.T) {
	requireDesktopPrograms(t)
	f := startFixture(t)
	f.startDesktopApp(false).setKey(true)
	f.gateway.log.WaitForText(t, "arrived over UDP")
}
