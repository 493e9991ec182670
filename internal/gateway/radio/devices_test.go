package radio

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/gatewaytest"
)

func TestPipeWithoutATalkKeyFailsOnlyForSpeech(t *testing.T) {
	f := startFixture(t)
	f.launchRadio("pipe: true\n")
	f.sendAudio(nil)
	f.microphone.Close()
	require.NoError(t, f.process.Wait())

	f.launchRadio("pipe: true\n")
	f.sendAudio(synthesizeMessage(0, 5))
	f.microphone.Close()
	require.EqualError(t, f.process.Wait(), "exit status 2")
	require.Contains(t, f.log.String(), "nothing starts a burst")
}

// The stand-in for aplay takes audio into its pipe, and fails after a delay while the file "absent" exists.
func TestFailedSoundCardKeysNoTransmitterAndLosesNoBurst(t *testing.T) {
	f := startFixture(t)
	console := f.startDispatcher()
	for program, script := range map[string]string{
		"aplay":   "test -e absent && { sleep 0.2; exit 1; }; echo $$ > aplay.pid; exec cat >> played",
		"arecord": "while kill -0 $PPID; do sleep 0.2; done",
	} {
		require.NoError(t, os.WriteFile(f.getPath(program), []byte("#!/bin/sh\n"+script+"\n"), 0o700))
	}
	transmitter, keying := f.createFIFO("transmitter"), &syncBuffer{}
	go func() { _, _ = io.Copy(keying, transmitter) }()
	f.environment = []string{"PATH=" + f.directory + ":" + os.Getenv("PATH")}
	f.startRadio(transmitterConfig)
	time.Sleep(startupPeriod)
	f.writeLine("absent", "")
	require.NoError(t, f.createCommand("sh", "-c", "kill $(cat aplay.pid)").Run())
	f.waitForText(f.log, "a device failed")

	token := console.sendBurst("north", false, 100)
	f.waitForText(f.log, `"burst_missed"`)
	time.Sleep(3 * reopenInterval)
	require.NotContains(t, keying.String(), "O")
	require.NotContains(t, f.log.String(), "replay_ended")

	require.NoError(t, os.Remove(f.getPath("absent")))
	gatewaytest.WaitUntil(t, "the burst is replayed", func() bool {
		delivery, err := f.cluster.Servers()[0].Admin.FetchDelivery(t.Context(), "north", token, "truck")
		return err == nil && delivery.Outcome == "replayed"
	})
	require.True(t, strings.Contains(keying.String(), "O"))
}

func TestKilledRadioLeavesItsTransmitterUnkeyed(t *testing.T) {
	const keyed, unkeyed = "\x00\x00\x04\x04\x00", "\x00\x00\x00\x04\x00"
	f := startFixture(t)
	console := f.startDispatcher()
	transmitter, keying := f.createFIFO("transmitter"), &syncBuffer{}
	go func() { _, _ = io.Copy(keying, transmitter) }()
	f.startRadio(pipeConfig + "transmitter: {driver: cm108, device: transmitter, signal: gpio3}\n")
	runDuring(func() {
		f.waitForText(keying, keyed)
		require.NoError(t, f.process.Process.Kill())
		require.Error(t, f.process.Wait())
	}, func() { console.sendBurst("north", false, 100) })
	gatewaytest.WaitUntil(t, "the transmitter is unkeyed", func() bool { return strings.HasSuffix(keying.String(), unkeyed) })
}
