package radio

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/pion/opus"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
)

const (
	testTimeout = gatewaytest.Timeout
	pipeConfig  = "pipe: true\ncommand_fifo: commands\n"
)

type syncBuffer = gatewaytest.Buffer

var splitFrames, playInRealTime = gatewaytest.SplitFrames, gatewaytest.PlayInRealTime[[]int16]

// fixture has real servers, the radio's process and a Go handset. Both are members of north and south.
type fixture struct {
	*testing.T
	cluster   *localcluster.Cluster
	directory string
	// groups is the YAML list of the radio's groups, without brackets.
	groups string
	// environment is added to that of the radio.
	environment []string
	// speech is a synthesized sentence, in frames.
	speech [][]int16
	// voicedLevelDBFS is the level above which a frame counts as speech.
	voicedLevelDBFS float64

	crew   *client.Handset
	events chan client.Event
	// heard has the PCM that crew has received live, and played that of the radio's standard output.
	heard, played, log *syncBuffer
	process            *exec.Cmd
	microphone         io.WriteCloser
	// playedOffset counts the bytes of played that have been checked.
	playedOffset int
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{T: t, directory: t.TempDir(), heard: &syncBuffer{}, events: make(chan client.Event, 1000)}
	f.speech, f.voicedLevelDBFS, f.groups = gatewaytest.SynthesizeSpeech(t), gatewaytest.VoicedLevelDBFS, "north, south"
	f.cluster = clustertest.Start(t, localcluster.Config{})
	for _, group := range []string{"north", "south"} {
		require.NoError(t, f.cluster.PutGroup(t.Context(), group, "truck", "crew"))
	}
	credentials, err := f.cluster.IssueHandset("truck", identity.RoleCrew)
	require.NoError(t, err)
	require.NoError(t, credentials.Save(f.getPath("radio.credentials")))
	credentials, err = f.cluster.IssueHandset("crew", identity.RoleCrew)
	require.NoError(t, err)
	codec := audio.NewCodec(opus.BandwidthWideband)
	f.crew, err = client.Connect(client.Config{
		Credentials: credentials, Servers: f.cluster.ListAddressStrings(), AlarmStore: &client.MemoryAlarmStore{},
		Selection: client.Selection{Selected: "north", Scanned: []string{"south"}},
		OnEvent:   func(event client.Event) { f.events <- event },
		OnFrame: func(frame client.Frame) {
			_ = binary.Write(f.heard, binary.LittleEndian, codec.DecodePacket(frame.Payload))
		},
	})
	require.NoError(t, err)
	go func() { _ = f.crew.Run(t.Context()) }()
	t.Cleanup(f.crew.Close)
	f.waitForEvent(client.EventJoined)
	f.waitForEvent(client.EventJoined)
	return f
}

func (f *fixture) countVoicedFrames(frames [][]int16) int {
	return gatewaytest.CountVoicedFrames(frames, f.voicedLevelDBFS)
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *fixture) createCommand(program string, arguments ...string) *exec.Cmd {
	return gatewaytest.CreateCommand(f, f.directory, program, arguments...)
}

func (f *fixture) launchRadio(config string) {
	config += fmt.Sprintf("credentials_file: radio.credentials\ngroups: [%s]\nservers: [%s]\n",
		f.groups, strings.Join(f.cluster.ListAddressStrings(), ", "))
	require.NoError(f, os.WriteFile(f.getPath("radio.yaml"), []byte(config), 0o600))
	f.process, f.played = f.createCommand(clustertest.BuildBinary(f), "radio"), &syncBuffer{}
	f.process.Stdout, f.process.Env = f.played, append(f.process.Env, f.environment...)
	f.microphone, _ = f.process.StdinPipe()
	f.log = gatewaytest.StartProcess(f, f.process)
}

func (f *fixture) startRadio(config string) {
	f.launchRadio(config)
	f.waitForText(f.log, `"joined","group":"north"`)
	f.waitForText(f.log, `"joined","group":"south"`)
}

func (f *fixture) waitForText(buffer *syncBuffer, text string) {
	f.Helper()
	buffer.WaitForText(f, text)
}

func (f *fixture) waitForEvent(expected client.EventType) client.Event {
	f.Helper()
	for deadline := time.After(testTimeout); ; {
		select {
		case event := <-f.events:
			if event.Type == expected {
				return event
			}
		case <-deadline:
			f.Fatalf("no event %s within %s", expected, testTimeout)
		}
	}
}

// createFIFO returns the stand-in for a device.
func (f *fixture) createFIFO(name string) *os.File {
	require.NoError(f, syscall.Mkfifo(f.getPath(name), 0o600))
	fifo, err := openDevice(f.getPath(name))
	require.NoError(f, err)
	f.Cleanup(func() { fifo.Close() })
	return fifo
}

func (f *fixture) writeDevice(device *os.File, content []byte) {
	_, err := device.Write(content)
	require.NoError(f, err)
}

func (f *fixture) writeLine(name, line string) {
	require.NoError(f, os.WriteFile(f.getPath(name), []byte(line+"\n"), 0o600))
}

func (f *fixture) speakIntoRadio(frames [][]int16) {
	playInRealTime(frames, func(frame []int16) {
		require.NoError(f, binary.Write(f.microphone, binary.LittleEndian, frame))
	})
}

// speakAsCrew leaves the floor held, and returns its token.
func (f *fixture) speakAsCrew(group string) (token uint64) {
	token = clustertest.AcquireFloor(f, f.crew, group, f.events).Token
	codec := audio.NewCodec(opus.BandwidthWideband)
	playInRealTime(f.speech, func(frame []int16) {
		// After a stall, the overdue frames exceed the handset's rate. Any other refusal shows in the comparison.
		for packet := codec.EncodeFrame(frame); errors.Is(f.crew.SendFrame(group, packet), client.ErrFrameRateTooHigh); {
			time.Sleep(client.FrameDuration)
		}
	})
	return token
}

// fetchSpeech returns the complete recordings of the radio's bursts in group.
func (f *fixture) fetchSpeech(group string) [][]int16 {
	return gatewaytest.DecodePackets(gatewaytest.FetchPackets(f.Context(), f.crew, group, "truck"))
}

// waitForVoicedFrames tolerates the frames that a codec moves across the threshold, which are fewer than a syllable.
func (f *fixture) waitForVoicedFrames(sentenceCount, toneFrameCount int, getFrames func() [][]int16) {
	f.Helper()
	expected, deadline := sentenceCount*f.countVoicedFrames(f.speech)+toneFrameCount, time.Now().Add(testTimeout)
	for f.countVoicedFrames(getFrames()) < expected-gatewaytest.MaxMissingFrames*sentenceCount && time.Now().Before(deadline) {
		time.Sleep(100 * time.Millisecond)
	}
	actual := f.countVoicedFrames(getFrames())
	f.Logf("%d of %d voiced frames", actual, expected)
	require.GreaterOrEqual(f, actual, expected-gatewaytest.MaxMissingFrames*sentenceCount,
		"sentence: %s\nreceived: %s", gatewaytest.FormatEnvelope(f.speech), gatewaytest.FormatEnvelope(getFrames()))
}

func (f *fixture) waitForRecordedSpeech(group string, sentenceCount int) {
	f.Helper()
	f.waitForVoicedFrames(sentenceCount, 0, func() [][]int16 { return f.fetchSpeech(group) })
}

// requireLiveSpeech requires that the radio plays every frame of crew's sentence in group, and discards that output.
// Its duration proves little: after a stall of the host, the radio removes up to 15 ms from each frame to catch up.
// Frames expire in a longer stall, so a sentence that has lost some during a measured one is repeated.
func (f *fixture) requireLiveSpeech(group string) {
	f.Helper()
	const maxAttemptCount, maxHostStall = 5, 100 * time.Millisecond
	probe := clustertest.StartTimerProbe(f)
	defer probe.Stop()
	for attemptCount := 1; ; attemptCount++ {
		startedAt := time.Now()
		token := f.speakAsCrew(group)
		f.crew.Release(group)
		f.waitForEvent(client.EventBurstStored)
		stall := probe.SumStalls(startedAt)
		var delivery receipt.Delivery
		gatewaytest.WaitUntil(f.T, "the radio has reported its playout", func() bool {
			delivery, _ = f.cluster.Servers()[0].Admin.FetchDelivery(f.Context(), group, token, "truck")
			return delivery.Outcome == receipt.OutcomeLive || delivery.Outcome == receipt.OutcomeFramesLost
		})
		if delivery.Outcome == receipt.OutcomeLive || stall < maxHostStall || attemptCount == maxAttemptCount {
			require.Equal(f, receipt.OutcomeLive, delivery.Outcome, "%+v after stalls of %s", delivery, stall)
			require.Equal(f, len(f.speech), delivery.PlayedFrameCount)
			break
		}
		f.Logf("repeating after stalls of %s: %+v", stall, delivery)
	}
	hang := strings.Repeat("\x00", 2*hangFrames*frameSampleCount)
	gatewaytest.WaitUntil(f.T, "the transmission has ended", func() bool { return strings.HasSuffix(f.played.String(), hang) })
	played := f.played.String()
	require.GreaterOrEqual(f, f.countVoicedFrames(splitFrames([]byte(played))), f.countVoicedFrames(f.speech)/4)
	f.playedOffset = len(played)
}

// waitForReplayedSpeech reads the output that follows the latest requireLiveSpeech.
func (f *fixture) waitForReplayedSpeech(tones ...floorproxy.Tone) {
	f.Helper()
	toneSamples := slices.Concat(tones...).SynthesizeSamples(sampleRate)
	toneFrameCount := f.countVoicedFrames(slices.Collect(slices.Chunk(toneSamples, frameSampleCount)))
	f.waitForVoicedFrames(1, toneFrameCount, func() [][]int16 {
		return splitFrames([]byte(f.played.String()[f.playedOffset:]))
	})
}

func encodeKeyEvent(code uint16, value int32) []byte {
	var encoded bytes.Buffer
	_ = binary.Write(&encoded, binary.NativeEndian, []evdevEvent{{Type: evdevKeyType, Code: code, Value: value}, {}})
	return encoded.Bytes()
}
