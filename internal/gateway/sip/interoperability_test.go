package sip

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/cmplx"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pion/opus"
	"github.com/stretchr/testify/require"
	"github.com/zaf/g711"

	"ringtalk/client"
	"ringtalk/internal/testing/clustertest"
)

const (
	phoneFrequency  = 500
	nativeFrequency = 700
	// grantedFrequency is that of the last segment of media.ToneGranted.
	grantedFrequency = 1200
)

// baresipConfig sends a sine wave and records the received audio in the working directory.
// The default of rtp_ports would include the ports that are reserved for servers.
const baresipConfig = `sip_listen 127.0.0.1:0
net_interface 127.0.0.1
rtp_ports 16384-32767
module_path /usr/lib/baresip/modules
audio_source ausine,%d
audio_player aubridge,output
audio_alert aubridge,alert
ausrc_srate 48000
ausrc_channels 2
snd_path .
module stdio.so
module opus.so
module g711.so
module ausine.so
module aubridge.so
module sndfile.so
module_tmp account.so
module_app menu.so
`

func synthesizeSine(frequency float64, sampleRate, sampleCount int) []int16 {
	samples := make([]int16, sampleCount)
	for index := range samples {
		samples[index] = int16(8000 * math.Sin(2*math.Pi*frequency*float64(index)/float64(sampleRate)))
	}
	return samples
}

// countToneFrames returns how many 20 ms frames of samples have most of their energy at frequency.
func countToneFrames(samples []int16, sampleRate int, frequency float64) (count int) {
	for frame := range slices.Chunk(samples, sampleRate/50) {
		var component complex128
		var energy float64
		for index, sample := range frame {
			component += cmplx.Rect(float64(sample), 2*math.Pi*frequency*float64(index)/float64(sampleRate))
			energy += float64(sample) * float64(sample)
		}
		if 2*math.Pow(cmplx.Abs(component), 2)/float64(len(frame)) > 0.8*energy {
			count++
		}
	}
	return count
}

// sendTone talks for two seconds, in fullband Opus as a browser does. It repeats the burst if the host stalled for
// a quarter of that time, because late frames expire.
func (n *nativeHandset) sendTone(t *testing.T) {
	const maxBurstCount, maxHostStall = 3, 500 * time.Millisecond
	encoder, err := opus.NewEncoder()
	require.NoError(t, err)
	samples, err := binary.Append(nil, binary.LittleEndian, synthesizeSine(nativeFrequency, 48000, 960))
	require.NoError(t, err)
	frames := make([][]byte, 100)
	for index := range frames {
		frame := make([]byte, 400)
		size, err := encoder.Encode(samples, frame)
		require.NoError(t, err)
		frames[index] = frame[:size]
	}
	probe := clustertest.StartTimerProbe(t)
	defer probe.Stop()
	for range maxBurstCount {
		clustertest.AcquireFloor(t, n.Handset, testGroup, n.events)
		start := time.Now()
		n.sendFrames(t, frames)
		if n.Release(testGroup); probe.SumStalls(start) < maxHostStall {
			return
		}
	}
}

// requirePhoneTone checks that one second of the phone's sine wave arrives as 20 ms Opus frames.
func (n *nativeHandset) requirePhoneTone(t *testing.T) {
	require.Equal(t, testUser, n.waitForEvent(t, client.EventBurstStarted).Talker)
	decoder, err := opus.NewDecoderWithOutput(8000, 1)
	require.NoError(t, err)
	toneFrameCount := 0
	receiveMatch(t, n.frames, func(frame []byte) bool {
		samples := make([]int16, 960)
		sampleCount, err := decoder.DecodeToInt16(frame, samples)
		require.NoError(t, err)
		require.Equal(t, 160, sampleCount)
		toneFrameCount += countToneFrames(samples[:sampleCount], 8000, phoneFrequency)
		return toneFrameCount == 50
	})
}

// baresipProcess is a running baresip that reads keys from its standard input.
type baresipProcess struct {
	directory string
	input     io.Writer
	lines     chan string
}

func startBaresip(t *testing.T, gateway *Gateway, codec string) *baresipProcess {
	phone := &baresipProcess{directory: t.TempDir(), lines: make(chan string, 10000)}
	for name, content := range map[string]string{
		"config":   fmt.Sprintf(baresipConfig, phoneFrequency),
		"accounts": fmt.Sprintf("<sip:%s@%s>;auth_pass=%s;audio_codecs=%s\n", testUser, gateway.Address(), testPassword, codec),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(phone.directory, name), []byte(content), 0o600))
	}
	command := exec.CommandContext(t.Context(), "baresip", "-4", "-f", phone.directory)
	command.Dir = phone.directory
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	phone.input, err = command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	exited := make(chan error, 1)
	go func() {
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			t.Log("baresip:", scanner.Text())
			phone.lines <- scanner.Text()
		}
		exited <- command.Wait()
	}()
	t.Cleanup(func() { t.Log("baresip:", <-exited) })
	return phone
}

func (p *baresipProcess) typeKeys(t *testing.T, keys string) {
	_, err := io.WriteString(p.input, keys)
	require.NoError(t, err)
}

func (p *baresipProcess) waitForOutput(t *testing.T, expected string) {
	t.Helper()
	receiveMatch(t, p.lines, func(line string) bool { return strings.Contains(line, expected) })
}

// readRecording returns the received audio. Equal stereo channels count as mono at twice the rate.
func (p *baresipProcess) readRecording(t *testing.T) (samples []int16, sampleRate int) {
	const headerSize, byteRateOffset = 44, 28
	paths, _ := filepath.Glob(filepath.Join(p.directory, "*-dec.wav"))
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	samples = make([]int16, (len(content)-headerSize)/2)
	_, err = binary.Decode(content[headerSize:], binary.LittleEndian, samples)
	require.NoError(t, err)
	return samples, int(binary.LittleEndian.Uint32(content[byteRateOffset:])) / 2
}

func TestBaresipTalksWithDTMFAndListens(t *testing.T) {
	requireProgram(t, "baresip", "baresip")
	t.Parallel()
	for name, codec := range map[string]string{"Opus": "opus/48000/2", "PCMU": "PCMU", "PCMA": "PCMA"} {
		t.Run(name, func(t *testing.T) {
			network := startNetwork(t)
			phone := startBaresip(t, network.gateway, codec)
			phone.waitForOutput(t, "200 OK")
			phone.typeKeys(t, "/dial "+testGroup+"\n")
			phone.waitForOutput(t, "Call established")

			phone.typeKeys(t, "*")
			network.native.requirePhoneTone(t)
			phone.typeKeys(t, "#")
			network.native.waitForEvent(t, client.EventBurstEnded)
			network.native.sendTone(t)

			network.stopGateway()
			phone.waitForOutput(t, "terminated")
			samples, sampleRate := phone.readRecording(t)
			require.Positive(t, countToneFrames(samples, sampleRate, grantedFrequency))
			require.GreaterOrEqual(t, countToneFrames(samples, sampleRate, nativeFrequency), 50)
			require.Zero(t, countToneFrames(samples, sampleRate, phoneFrequency))
		})
	}
}

func TestSIPpTalksWithInfoRequests(t *testing.T) {
	requireProgram(t, "sipp", "sip-tester")
	network := startNetwork(t)
	directory := t.TempDir()
	samples, err := binary.Append(nil, binary.LittleEndian, synthesizeSine(phoneFrequency, 8000, 8000))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "tone.alaw"), g711.EncodeAlaw(samples), 0o600))
	scenario, err := filepath.Abs("testdata/sipp_talk.xml")
	require.NoError(t, err)
	port := strconv.Itoa(clustertest.ReservePorts(t, 1).FirstPort)
	command := exec.CommandContext(t.Context(), "sipp", network.gateway.Address().String(), "-sf", scenario, "-s", testGroup,
		"-au", testUser, "-ap", testPassword, "-m", "1", "-nostdin", "-timeout", "30s", "-timeout_error",
		"-i", "127.0.0.1", "-p", port, "-bind_local", "-mi", "127.0.0.1", "-ci", "127.0.0.1")
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	network.native.requirePhoneTone(t)
	network.native.waitForEvent(t, client.EventBurstEnded)
}
