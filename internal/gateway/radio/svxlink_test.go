package radio

import (
	"fmt"
	"testing"

	"ringtalk/internal/testing/gatewaytest"
)

const svxlinkConfig = `[GLOBAL]
LOGICS=SimplexLogic
CARD_SAMPLE_RATE=16000
[SimplexLogic]
TYPE=Simplex
RX=Rx1
TX=Tx1
MODULES=ModuleParrot
CALLSIGN=TEST
EVENT_HANDLER=/usr/share/svxlink/events.tcl
DEFAULT_LANG=en_US
RGR_SOUND_DELAY=-1
DTMF_CTRL_PTY=dtmf
[ModuleParrot]
NAME=Parrot
ID=1
FIFO_LEN=60
REPEAT_DELAY=500
[Rx1]
TYPE=Local
AUDIO_DEV=alsa:to_radio_monitor
AUDIO_CHANNEL=0
SQL_DET=PTY
PTY_PATH=squelch
DTMF_DEC_TYPE=INTERNAL
[Tx1]
TYPE=Local
AUDIO_DEV=alsa:from_radio
AUDIO_CHANNEL=0
PTT_TYPE=PTY
PTT_PTY=carrier`

// The parrot module stands in for a radio system: it repeats each transmission. PulseAudio provides the cables.
func TestSvxLinkRepeatsSpeech(t *testing.T) {
	gatewaytest.RequireProgram(t, "svxlink", "svxlink-server")
	gatewaytest.RequireProgram(t, "arecord", "alsa-utils")
	gatewaytest.RequireProgram(t, "pulseaudio", "pulseaudio")
	f := startFixture(t)
	f.voicedLevelDBFS = -54 // SvxLink attenuates parts of this low voice by more than 18 dB.
	alsaConfig, sinks := "", []string{"to_radio", "from_radio"}
	for _, sink := range sinks {
		alsaConfig += fmt.Sprintf("pcm.%[1]s { type pulse; device %[1]s }\n"+
			"pcm.%[1]s_monitor { type pulse; device %[1]s.monitor }\n", sink)
	}
	f.writeLine(".asoundrc", alsaConfig)
	gatewaytest.StartPulseAudio(t, f.directory, sinks...)
	f.writeLine("svxlink.conf", svxlinkConfig)
	log := gatewaytest.StartProcess(t, f.createCommand("svxlink", "--config", "svxlink.conf"))
	f.waitForText(log, "Event handler script successfully loaded")
	f.writeLine("dtmf", "1#")
	f.waitForText(log, "Activating module Parrot")
	f.startRadio(carrierConfig + "transmitter: {driver: svxlink, device: squelch}\n" +
		"capture_device: from_radio_monitor\nplayback_device: to_radio\n")
	f.speakAsCrew("north")
	f.crew.Release("north")
	f.waitForRecordedSpeech("north", 1)
}
