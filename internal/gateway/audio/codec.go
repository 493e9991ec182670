// Package audio has the signal processing that gateways share: the Opus codec and a voice detector. All audio is mono.
package audio

import (
	"errors"
	"time"

	"github.com/pion/opus"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
)

// maxPacketFrames is the longest Opus packet, in frames.
const maxPacketFrames = 6

// Codec holds the Opus state of one stream in each direction. It is not safe for concurrent use.
type Codec struct {
	encoder   *opus.Encoder
	decoder   opus.Decoder
	bandwidth opus.Bandwidth
}

// NewCodec works at the sample rate of bandwidth. It panics if the Opus library rejects bandwidth.
func NewCodec(bandwidth opus.Bandwidth) *Codec {
	encoder, encoderErr := opus.NewEncoder()
	decoder, decoderErr := opus.NewDecoderWithOutput(bandwidth.SampleRate(), 1)
	if err := errors.Join(encoderErr, decoderErr); err != nil {
		panic(err)
	}
	return &Codec{encoder: encoder, decoder: decoder, bandwidth: bandwidth}
}

// CountFrameSamples returns the number of samples in client.FrameDuration.
func (c *Codec) CountFrameSamples() int { return countFrameSamples(c.bandwidth) }

func countFrameSamples(bandwidth opus.Bandwidth) int {
	return bandwidth.SampleRate() / int(time.Second/client.FrameDuration)
}

// DecodePacket returns nil for an invalid packet.
func (c *Codec) DecodePacket(packet []byte) []int16 {
	samples := make([]int16, maxPacketFrames*c.CountFrameSamples())
	sampleCount, err := c.decoder.DecodeToInt16(packet, samples)
	if err != nil {
		return nil
	}
	return samples[:sampleCount]
}

// EncodeFrame takes CountFrameSamples samples. It returns nil if the encoder fails.
func (c *Codec) EncodeFrame(samples []int16) []byte {
	packet := make([]byte, wire.MaxFramePayloadSize)
	size, err := c.encoder.EncodeSILK(samples, c.bandwidth, packet)
	if err != nil {
		return nil
	}
	return packet[:size]
}
