package sip

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/testing/gatewaytest"
)

// writeSpeechFile surrounds speech with silence, and returns the path of a 16 kHz WAV file.
func writeSpeechFile(t *testing.T, speech [][]int16) string {
	silence := make([]int16, 100*gatewaytest.FrameSampleCount)
	samples := slices.Concat(silence, slices.Concat(speech...), slices.Repeat(silence, 15))
	const pcmMono, rate, sampleLayout = 1 | 1<<16, 16000, 2 | 16<<16
	var content []byte
	for _, part := range []any{
		[]byte("RIFF"), uint32(36 + 2*len(samples)), []byte("WAVEfmt "), []uint32{16, pcmMono, rate, 2 * rate, sampleLayout},
		[]byte("data"), uint32(2 * len(samples)), samples,
	} {
		content, _ = binary.Append(content, binary.LittleEndian, part)
	}
	path := filepath.Join(t.TempDir(), "speech.wav")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func TestBaresipIsKeyedByVoiceBehindAnotherTalker(t *testing.T) {
	requireProgram(t, "baresip", "baresip")
	speech := gatewaytest.SynthesizeSpeech(t)
	network := startNetwork(t, func(config *Config) { config.Accounts[0].VoiceThresholdDBFS = -40 })
	source := fmt.Sprintf("module aufile.so\naudio_source aufile,%s\nausrc_srate 16000\nausrc_channels 1\n", writeSpeechFile(t, speech))
	phone := startConfiguredBaresip(t, network.gateway.Address().String(), "audio_codecs=PCMU", source)
	network.native.acquireFloor(t, client.PriorityNormal)
	phone.dialGroup(t)
	gatewaytest.WaitUntil(t, "the phone is queued", func() bool {
		status, _ := network.cluster.Servers()[0].Admin.ShowGroupFloor(t.Context(), testGroup)
		return len(status.Queue) > 0
	})
	network.native.Release(testGroup)
	var recorded [][]int16
	gatewaytest.WaitUntil(t, "the burst has ended and is recorded", func() bool {
		recorded = gatewaytest.DecodePackets(gatewaytest.FetchPackets(t.Context(), network.native.Handset, testGroup, testUser))
		return len(recorded) > 0
	})
	t.Logf("spoken:   %s\nrecorded: %s", gatewaytest.FormatEnvelope(speech), gatewaytest.FormatEnvelope(recorded))
	require.GreaterOrEqual(t, gatewaytest.CountVoicedFrames(recorded, gatewaytest.VoicedLevelDBFS),
		gatewaytest.CountVoicedFrames(speech, gatewaytest.VoicedLevelDBFS)-gatewaytest.MaxMissingFrames)
	require.Zero(t, gatewaytest.CountVoicedFrames(recorded[:5], gatewaytest.VoicedLevelDBFS), "silence precedes the first syllable")
}
