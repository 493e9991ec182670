package sip

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/cmplx"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/pion/opus"
	"github.com/stretchr/testify/require"
	"github.com/zaf/g711"

	"ringtalk/client"
	"ringtalk/internal/testing/clustertest"
)

const (
	phoneFrequency  = 500
	nativeFrequency = 700
	// grantedFrequency is that of the last segment of floorproxy.ToneGranted.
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

// startBaresip takes the host and parameters of the account's URI as server.
func startBaresip(t *testing.T, server, codec string) *baresipProcess {
	return startConfiguredBaresip(t, server, "audio_codecs="+codec, "")
}

// startConfiguredBaresip takes the account's parameters, and lines that override baresipConfig.
func startConfiguredBaresip(t *testing.T, server, parameters, config string) *baresipProcess {
	phone := &baresipProcess{directory: t.TempDir(), lines: make(chan string, 10000)}
	for name, content := range map[string]string{
		"config":   config + fmt.Sprintf(baresipConfig, phoneFrequency),
		"accounts": fmt.Sprintf("<sip:%s@%s>;auth_pass=%s;%s\n", testUser, server, testPassword, parameters),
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
	for name, test := range map[string]struct{ codec, parameters string }{
		"Opus": {"opus/48000/2", ""}, "PCMU": {"PCMU", ""}, "PCMA over TCP": {"PCMA", ";transport=tcp"},
	} {
		t.Run(name, func(t *testing.T) {
			network := startNetwork(t)
			network.requireBaresipCall(t,
				startBaresip(t, network.gateway.Address().String()+test.parameters, test.codec))
		})
	}
}

func (p *baresipProcess) dialGroup(t *testing.T) {
	p.waitForOutput(t, "200 OK")
	p.typeKeys(t, "/dial "+testGroup+"\n")
	p.waitForOutput(t, "Call established")
}

func (n *network) requireBaresipCall(t *testing.T, phone *baresipProcess) {
	phone.dialGroup(t)
	phone.typeKeys(t, "*")
	n.native.requirePhoneTone(t)
	phone.typeKeys(t, "#")
	n.native.waitForEvent(t, client.EventBurstEnded)
	n.native.sendTone(t)

	n.stopGateway()
	phone.waitForOutput(t, "terminated")
	samples, sampleRate := phone.readRecording(t)
	require.Positive(t, countToneFrames(samples, sampleRate, grantedFrequency))
	require.GreaterOrEqual(t, countToneFrames(samples, sampleRate, nativeFrequency), 50)
	require.Zero(t, countToneFrames(samples, sampleRate, phoneFrequency))
}

// startKamailio returns the address of a proxy for destinations, once it has a gateway that answers its probes.
func startKamailio(t *testing.T, destinations ...string) string {
	const inactiveAndProbingFlags = 9
	directory, address, list := t.TempDir(), clustertest.ReserveAddress(t), ""
	for _, destination := range destinations {
		list += fmt.Sprintf("1 sip:%s %d\n", destination, inactiveAndProbingFlags)
	}
	config, err := os.ReadFile("testdata/kamailio.cfg")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "kamailio.cfg"), config, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "dispatcher.list"), []byte(list), 0o600))
	command := exec.CommandContext(t.Context(), "kamailio", "-DD", "-E", "-f", filepath.Join(directory, "kamailio.cfg"),
		"-w", directory, "-Y", directory, "-l", "udp:"+address, "-l", "tcp:"+address)
	command.Stderr, command.WaitDelay = t.Output(), testTimeout
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // It then ends its children.
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	probe := openTestSocket(t)
	require.Eventually(t, func() bool {
		request := fmt.Sprintf("OPTIONS sip:%[1]s SIP/2.0\r\nv: SIP/2.0/UDP %[2]s;branch=z9hG4bK%[3]s\r\nf: <sip:a@%[1]s>;tag=1\r\n"+
			"t: <sip:%[1]s>\r\ni: %[3]s\r\nCSeq: 1 OPTIONS\r\nl: 0\r\n\r\n", address, probe.LocalAddr(), rand.Text())
		probe.sendDatagram(t, netip.MustParseAddrPort(address), []byte(request))
		return len(probe.datagrams) > 0 && bytes.HasPrefix(<-probe.datagrams, []byte("SIP/2.0 200"))
	}, testTimeout, 200*time.Millisecond)
	return address
}

func TestKamailioRoutesCallsOnlyToAGatewayThatReachesAServer(t *testing.T) {
	requireProgram(t, "baresip", "baresip")
	requireProgram(t, "kamailio", "kamailio")
	network := startNetwork(t)
	isolated, _ := startGateway(t, issueCredentials(t), []string{clustertest.ReserveAddress(t)})
	proxy := startKamailio(t, isolated.Address().String(), network.gateway.Address().String()+";transport=tcp")
	for range 10 {
		phone := newCaller(t, network.gateway, testGroup)
		phone.gateway = netip.MustParseAddrPort(proxy)
		require.Equal(t, sip.StatusOK, phone.sendRequest(sip.OPTIONS, "").StatusCode)
	}
	network.requireBaresipCall(t, startBaresip(t, proxy, "PCMU"))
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
