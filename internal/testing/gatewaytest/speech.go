package gatewaytest

import (
	"context"
	"encoding/binary"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/pion/opus"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/audio"
)

const (
	// FrameSampleCount is that of 20 ms at 16,000 Hz.
	FrameSampleCount = 320
	// MaxMissingFrames is how many voiced frames of a sentence a codec may move across the threshold. A syllable has more.
	MaxMissingFrames = 4
	// VoicedLevelDBFS is the usual threshold.
	VoicedLevelDBFS = -35
	// WAVHeaderSize is that of a file with only a format and a data chunk.
	WAVHeaderSize = 44
)

// SplitFrames takes 16-bit little-endian samples, and drops a partial frame.
func SplitFrames(encoded []byte) [][]int16 {
	samples := make([]int16, len(encoded)/2/FrameSampleCount*FrameSampleCount)
	_, _ = binary.Decode(encoded, binary.LittleEndian, samples) // The buffer is long enough.
	return slices.Collect(slices.Chunk(samples, FrameSampleCount))
}

// SynthesizeSpeech returns one sentence. It takes espeak-ng's 22,050 Hz as 16,000 Hz, which only lowers and slows the voice.
func SynthesizeSpeech(t testing.TB) [][]int16 {
	RequireProgram(t, "espeak-ng", "espeak-ng")
	wav, err := exec.Command("espeak-ng", "--stdout", "-s", "230", "-z", "Open the breaker on line nine").Output()
	require.NoError(t, err)
	return SplitFrames(wav[WAVHeaderSize:])
}

// CountVoicedFrames counts the frames above levelDBFS.
func CountVoicedFrames(frames [][]int16, levelDBFS float64) (count int) {
	for _, frame := range frames {
		if audio.MeasureLevel(frame) > levelDBFS {
			count++
		}
	}
	return count
}

// FormatEnvelope has one digit for each frame, which rises by one for every 6 dB above -60 dBFS.
func FormatEnvelope(frames [][]int16) (digits []byte) {
	for _, frame := range frames {
		digits = append(digits, '0'+byte(max(audio.MeasureLevel(frame)+60, 0)/6))
	}
	return digits
}

// PlayInRealTime calls play once per client.FrameDuration.
func PlayInRealTime[Frame any](frames []Frame, play func(Frame)) {
	start := time.Now()
	for index, frame := range frames {
		time.Sleep(time.Until(start.Add(time.Duration(index) * client.FrameDuration)))
		play(frame)
	}
}

// EncodeFrames returns one Opus packet for each frame.
func EncodeFrames(frames [][]int16) (packets [][]byte) {
	codec := audio.NewCodec(opus.BandwidthWideband)
	for _, frame := range frames {
		packets = append(packets, codec.EncodeFrame(frame))
	}
	return packets
}

// DecodePackets reverses EncodeFrames.
func DecodePackets(packets [][]byte) (frames [][]int16) {
	codec := audio.NewCodec(opus.BandwidthWideband)
	for _, packet := range packets {
		frames = append(frames, codec.DecodePacket(packet))
	}
	return frames
}

// FetchPackets returns the frames of talker's complete recordings in group, oldest first.
func FetchPackets(ctx context.Context, handset *client.Handset, group, talker string) (packets [][]byte) {
	page, _ := handset.ListRecordings(ctx, group, 0) // The caller polls.
	for _, info := range slices.Backward(page.Recordings) {
		if info.Talker == talker && info.IsComplete {
			recording, _ := handset.FetchRecording(ctx, group, info.Token)
			packets = append(packets, recording.Frames...)
		}
	}
	return packets
}
