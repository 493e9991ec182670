package audio

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pion/opus"
	"github.com/stretchr/testify/require"
)

func TestPaddedFramesAreForwardedAndNoTwoEncodersAlternate(t *testing.T) {
	codec := NewCodec(opus.BandwidthWideband)
	samples := make([]int16, codec.CountFrameSamples())
	for index := range samples {
		samples[index] = int16(index % 40 * 200)
	}
	frame := codec.EncodeFrame(samples)
	var frames [][]byte
	packetizer := Packetizer{Bandwidth: opus.BandwidthWideband, HandleFrame: func(frame []byte) { frames = append(frames, frame) }}
	for _, packet := range [][]byte{
		frame,
		slices.Concat([]byte{frame[0] | 3, 0x01}, frame[1:]),
		slices.Concat([]byte{frame[0] | 3, 0x41, 2}, frame[1:], make([]byte, 2)),
		slices.Concat([]byte{frame[0] | 3, 0x41, 255, 1}, frame[1:], make([]byte, 255)),
	} {
		require.Equal(t, len(samples), packetizer.PushOpus(packet))
	}
	require.Equal(t, slices.Repeat([][]byte{frame}, 4), frames)
	require.Zero(t, packetizer.PushOpus([]byte{frame[0] | 3, 0x41, 200, 1}))

	packetizer.PushOpus(slices.Concat([]byte{frame[0] | 1}, frame[1:], frame[1:]))
	packetizer.PushOpus(frame)
	require.Len(t, frames, 7)
	require.False(t, bytes.Equal(frame, frames[6]), "the talker's packet follows those of the gateway's encoder")
}
