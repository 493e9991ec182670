package media

import (
	"math/rand/v2"
	"time"

	"github.com/pion/opus"
	"github.com/pion/rtp"

	"ringtalk/internal/gateway/floorproxy"
)

// fillDelay is how long after the last frame the downlink starts to send silence.
const fillDelay = 5 * FrameDuration

// Downlink produces the one RTP stream to a caller from the bursts of all talkers, tones and
// silence. Silence keeps the stream continuous, because a phone's jitter buffer holds back the end
// of a burst until more packets arrive.
type Downlink struct {
	// Session must be set before the first packet, and again when a re-INVITE changes it.
	Session    Session
	transcoder *transcoder
	// header is that of the latest packet, which was built at sentAt.
	header rtp.Header
	sentAt time.Time

	// token and sequence are those of the latest frame. The token is zero after a generated packet.
	token    uint64
	sequence uint32
	tone     []int16
}

// NewDownlink returns a stream with a random SSRC, sequence number and timestamp.
func NewDownlink(now time.Time) *Downlink {
	header := rtp.Header{
		Version: 2, SSRC: rand.Uint32(), SequenceNumber: uint16(rand.Uint32()), Timestamp: rand.Uint32(),
	}
	return &Downlink{transcoder: newTranscoder(opus.BandwidthNarrowband), header: header, sentAt: now}
}

// SSRC identifies the stream.
func (d *Downlink) SSRC() uint32 { return d.header.SSRC }

// ChangeSSRC starts a new stream.
func (d *Downlink) ChangeSSRC() { d.header.SSRC = rand.Uint32() }

// PlayTone replaces the following audio with tone, for the duration of tone.
func (d *Downlink) PlayTone(tone floorproxy.Tone) { d.tone = tone.SynthesizeSamples(narrowbandRate) }

// ConvertFrame returns the packet for a frame of the burst with token. It returns nil during a
// tone, and for a frame that must be transcoded and is not 20 ms of Opus.
func (d *Downlink) ConvertFrame(now time.Time, token uint64, sequence uint32, frame []byte) *rtp.Packet {
	if codec := d.Session.Codec; codec != Opus {
		frame = d.transcoder.encodeFrame(codec, d.transcoder.DecodePacket(frame))
	}
	if len(frame) == 0 || len(d.tone) > 0 {
		return nil
	}
	isNewTalkspurt := token != d.token
	frameCount := d.countElapsedFrames(now)
	if !isNewTalkspurt {
		// Lost frames appear as lost packets, so that the phone conceals them.
		frameCount = sequence - d.sequence
		d.header.SequenceNumber += uint16(frameCount - 1)
	}
	d.token, d.sequence = token, sequence
	packet := d.buildPacket(now, frameCount, frame)
	packet.Marker = isNewTalkspurt
	return packet
}

// EndTalkspurt precedes a frame of another group, whose token may equal that of the latest frame.
func (d *Downlink) EndTalkspurt() { d.token = 0 }

// GeneratePacket returns the next packet of a tone or of silence, or nil while frames arrive. The
// caller calls it once per FrameDuration.
func (d *Downlink) GeneratePacket(now time.Time) *rtp.Packet {
	frameCount := uint32(1)
	if d.token != 0 {
		if len(d.tone) == 0 && now.Sub(d.sentAt) < fillDelay {
			return nil
		}
		d.token, frameCount = 0, d.countElapsedFrames(now)
	}
	if len(d.tone) == 0 && d.Session.Codec == Opus {
		return d.buildPacket(now, frameCount, floorproxy.SilenceFrame)
	}
	samples := make([]int16, narrowbandFrameSamples)
	d.tone = d.tone[copy(samples, d.tone):]
	return d.buildPacket(now, frameCount, d.transcoder.encodeFrame(d.Session.Codec, samples))
}

// DiscardPacket frees the sequence number of the latest packet, which is not sent. After a long hold, SRTP could
// otherwise mistake the index of the next one.
func (d *Downlink) DiscardPacket() { d.header.SequenceNumber-- }

func (d *Downlink) countElapsedFrames(now time.Time) uint32 {
	return uint32(max(1, now.Sub(d.sentAt).Round(FrameDuration)/FrameDuration))
}

// buildPacket returns the packet whose audio starts frameCount frames after that of the previous one.
func (d *Downlink) buildPacket(now time.Time, frameCount uint32, payload []byte) *rtp.Packet {
	d.header.PayloadType = d.Session.PayloadType
	d.header.SequenceNumber++
	d.header.Timestamp += frameCount * uint32(d.Session.Codec.clockRate/framesPerSecond)
	d.sentAt = now
	return &rtp.Packet{Header: d.header, Payload: payload}
}
