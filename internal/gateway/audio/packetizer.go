package audio

import (
	"github.com/pion/opus"

	"ringtalk/internal/base/wire"
)

// Packetizer turns audio in pieces of any duration into Ringtalk's frames, which are 20 ms Opus packets. It serves one
// burst, and is not safe for concurrent use.
type Packetizer struct {
	// Bandwidth is that of the frames that it encodes, and gives the sample rate.
	Bandwidth opus.Bandwidth
	// HandleFrame may retain its argument.
	HandleFrame func(frame []byte)

	// codec is nil while all packets have been forwarded unchanged.
	codec *Codec
	// samples holds the audio that has not been encoded yet.
	samples []int16
}

// PushOpus takes ownership of packet, and forwards it unchanged if it is a frame. It returns its number of samples,
// which is zero if it is invalid.
func (p *Packetizer) PushOpus(packet []byte) (sampleCount int) {
	if IsNativeFrame(packet) {
		p.Flush()
		p.HandleFrame(packet)
		return countFrameSamples(p.Bandwidth)
	}
	return p.PushSamples(p.getCodec().DecodePacket(packet))
}

// PushSamples encodes each frame as soon as it is complete, and returns len(samples).
func (p *Packetizer) PushSamples(samples []int16) (sampleCount int) {
	frameSize := countFrameSamples(p.Bandwidth)
	for p.samples = append(p.samples, samples...); len(p.samples) >= frameSize; {
		frame := p.getCodec().EncodeFrame(p.samples[:frameSize])
		p.samples = p.samples[frameSize:]
		p.HandleFrame(frame)
	}
	return len(samples)
}

// Flush completes the remaining samples with silence.
func (p *Packetizer) Flush() {
	if len(p.samples) > 0 {
		p.PushSamples(make([]int16, countFrameSamples(p.Bandwidth)-len(p.samples)))
	}
}

func (p *Packetizer) getCodec() *Codec {
	if p.codec == nil {
		p.codec = NewCodec(p.Bandwidth)
	}
	return p.codec
}

// IsNativeFrame reports whether an Opus packet holds one 20 ms frame that a handset accepts
// unchanged. Its first byte gives the configuration and the frame count (RFC 6716, section 3.1).
func IsNativeFrame(packet []byte) bool {
	if len(packet) == 0 || len(packet) > wire.MaxFramePayloadSize || packet[0]&3 != 0 {
		return false
	}
	switch packet[0] >> 3 {
	case 1, 5, 9, 13, 15, 19, 23, 27, 31:
		return true
	}
	return false
}
