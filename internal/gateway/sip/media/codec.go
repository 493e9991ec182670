// Package media converts between a SIP caller's RTP audio and Ringtalk's frames, which are 20 ms
// Opus packets, and negotiates the session in SDP. It does no I/O and is not safe for concurrent use.
package media

import (
	"time"

	"github.com/pion/opus"
	"github.com/zaf/g711"

	"ringtalk/internal/gateway/audio"
)

const (
	// FrameDuration is the duration of one Ringtalk frame and of one outgoing RTP packet.
	FrameDuration   = 20 * time.Millisecond
	framesPerSecond = int(time.Second / FrameDuration)

	narrowbandRate         = 8000
	narrowbandFrameSamples = narrowbandRate / framesPerSecond
)

// Codec is an audio format of the SIP side.
type Codec struct {
	// Name is the encoding as an SDP rtpmap attribute gives it.
	Name      string
	clockRate int
	// bandwidth is used when the gateway itself encodes the caller's audio as Opus.
	bandwidth opus.Bandwidth
	// compressSample and expandSample are set for G.711.
	compressSample func(int16) uint8
	expandSample   func(uint8) int16
}

// The supported codecs.
var (
	Opus = &Codec{Name: "opus/48000/2", clockRate: 48000, bandwidth: opus.BandwidthWideband}
	PCMU = &Codec{"PCMU/8000", narrowbandRate, opus.BandwidthNarrowband, g711.EncodeUlawFrame, g711.DecodeUlawFrame}
	PCMA = &Codec{"PCMA/8000", narrowbandRate, opus.BandwidthNarrowband, g711.EncodeAlawFrame, g711.DecodeAlawFrame}
)

// findCodec returns the codec of a normalized encoding, or nil.
func findCodec(encoding string) *Codec {
	for _, codec := range codecs {
		if codec.Name == encoding {
			return codec
		}
	}
	return nil
}

// transcoder holds the Opus state of one direction of a call.
type transcoder struct{ *audio.Codec }

func newTranscoder(bandwidth opus.Bandwidth) *transcoder {
	return &transcoder{audio.NewCodec(bandwidth)}
}

// expandPayload decodes G.711.
func (c *Codec) expandPayload(payload []byte) []int16 {
	samples := make([]int16, len(payload))
	for index, compressed := range payload {
		samples[index] = c.expandSample(compressed)
	}
	return samples
}

// encodeFrame encodes one frame. It returns nil if samples has any other length.
func (t *transcoder) encodeFrame(codec *Codec, samples []int16) []byte {
	if len(samples) != t.CountFrameSamples() {
		return nil
	}
	if codec == Opus {
		return t.EncodeFrame(samples)
	}
	payload := make([]byte, len(samples))
	for index, sample := range samples {
		payload[index] = codec.compressSample(sample)
	}
	return payload
}
