package audio

import (
	"time"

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
	codec         *Codec
	isTranscoding bool
	// samples holds the audio that has not been encoded yet.
	samples []int16
}

// PushOpus takes ownership of packet, and forwards it without its padding if it is a frame. After any other packet it
// transcodes all, because a decoder distorts the interleaved packets of two encoders. It returns the number of samples,
// which is zero if packet is invalid.
func (p *Packetizer) PushOpus(packet []byte) (sampleCount int) {
	if packet = removePadding(packet); IsNativeFrame(packet) && !p.isTranscoding {
		p.HandleFrame(packet)
		return countFrameSamples(p.Bandwidth)
	}
	samples := p.getCodec().DecodePacket(packet)
	p.isTranscoding = p.isTranscoding || len(samples) > 0
	return p.PushSamples(samples)
}

// removePadding rewrites a packet of code 3 with one frame as code 0 (RFC 6716, section 3.2.5), and returns any other.
func removePadding(packet []byte) []byte {
	const codeMask, countMask, paddingFlag, continuedLength = 3, 0x3f, 0x40, 255
	if len(packet) < 2 || packet[0]&codeMask != 3 || packet[1]&countMask != 1 {
		return packet
	}
	start, end := 2, len(packet)
	for hasLength := packet[1]&paddingFlag != 0; hasLength; start++ {
		if start >= end {
			return packet
		}
		hasLength, end = packet[start] == continuedLength, end-min(int(packet[start]), continuedLength-1)
	}
	if start > end {
		return packet
	}
	return append([]byte{packet[0] &^ codeMask}, packet[start:end]...)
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

// GetPacketDuration returns the duration that the header of an Opus packet declares (RFC 6716, section 3.1).
func GetPacketDuration(packet []byte) time.Duration {
	if len(packet) == 0 {
		return 0
	}
	configuration, frameCount := packet[0]>>3, min(packet[0]&3+1, 2)
	if packet[0]&3 == 3 && len(packet) > 1 {
		frameCount = packet[1] & 0x3f
	}
	frameDuration := 2500 * time.Microsecond << (configuration % 4)
	if configuration < 12 {
		frameDuration = [...]time.Duration{10, 20, 40, 60}[configuration%4] * time.Millisecond
	} else if configuration < 16 {
		frameDuration = 10 * time.Millisecond << (configuration % 2)
	}
	return time.Duration(frameCount) * frameDuration
}
