package media

import (
	"bytes"
	"slices"

	"github.com/pion/rtp"

	"ringtalk/internal/gateway/audio"
)

const (
	// maxGapTicks is how many ticks, or later packets, a missing packet is awaited.
	maxGapTicks = 2
	// maxMisorder is how far behind a late packet can be. Further behind, the sender has restarted.
	maxMisorder = 100
	// maxKeepaliveSize is the size up to which a payload of an unknown type is not speech (RFC 6263, section 4.6).
	maxKeepaliveSize = 4
)

// FrameSink receives the output of an Uplink. floorproxy.Proxy documents the methods.
type FrameSink interface {
	HandleFrame(frame []byte)
	HandlePause(frameCount int)
	HandleKeepalive()
	HandleInvalidAudio(frameCount int)
}

type queuedPacket struct {
	sequence  uint16
	timestamp uint32
	// codec is nil for a packet that only occupies its sequence number.
	codec   *Codec
	payload []byte
}

// Uplink turns a caller's RTP packets into frames. It reorders, drops duplicates and transcodes. Each packet may have
// another codec (RFC 3264, section 6.1).
type Uplink struct {
	sink FrameSink
	burst
}

// burst is the state of an Uplink between two calls of Flush.
type burst struct {
	hasSource    bool
	source       uint32
	nextSequence uint16
	// packets follow a missing one, which has been awaited for gapTicks.
	packets  []queuedPacket
	gapTicks int

	// codec is that of the latest audio, or nil. nextTimestamp follows that audio.
	codec         *Codec
	nextTimestamp uint32
	packetizer    audio.Packetizer
}

// NewUplink returns an uplink that passes each frame to sink as soon as it is complete.
func NewUplink(sink FrameSink) *Uplink { return &Uplink{sink: sink} }

// PushPacket takes a copy of packet. encoding is that of its payload type in Session.UplinkEncodings.
func (u *Uplink) PushPacket(packet *rtp.Packet, encoding string) {
	queued := queuedPacket{packet.SequenceNumber, packet.Timestamp, findCodec(encoding), bytes.Clone(packet.Payload)}
	switch {
	case queued.codec != nil && len(queued.payload) > 0:
	case encoding == "" && len(queued.payload) > maxKeepaliveSize:
		u.sink.HandleInvalidAudio(1)
	default:
		queued.codec = nil
		u.sink.HandleKeepalive()
	}
	distance := int16(packet.SequenceNumber - u.nextSequence)
	hasNewerAudio := queued.codec != nil && queued.codec == u.codec && int32(packet.Timestamp-u.nextTimestamp) >= 0
	if !u.hasSource || packet.SSRC != u.source || distance < -maxMisorder || distance < 0 && hasNewerAudio {
		u.convertPackets(0)
		u.hasSource, u.source, u.nextSequence = true, packet.SSRC, packet.SequenceNumber
	} else if distance < 0 {
		return
	}
	compareSequence := func(other queuedPacket, sequence uint16) int { return int(int16(other.sequence - sequence)) }
	if index, isDuplicate := slices.BinarySearchFunc(u.packets, queued.sequence, compareSequence); !isDuplicate {
		u.packets = slices.Insert(u.packets, index, queued)
	}
	u.convertPackets(maxGapTicks)
}

// Tick gives up a missing packet after maxGapTicks. Call it once per FrameDuration.
func (u *Uplink) Tick() {
	if len(u.packets) == 0 {
		return
	}
	if u.gapTicks++; u.gapTicks > maxGapTicks {
		u.convertPackets(0)
	}
}

// Flush passes all audio to the sink, and starts a new burst.
func (u *Uplink) Flush() {
	u.convertPackets(0)
	u.packetizer.Flush()
	u.burst = burst{}
}

// convertPackets leaves at most maxWaitingCount packets behind a missing one.
func (u *Uplink) convertPackets(maxWaitingCount int) {
	for len(u.packets) > maxWaitingCount || len(u.packets) > 0 && u.packets[0].sequence == u.nextSequence {
		oldest := u.packets[0]
		u.packets, u.nextSequence, u.gapTicks = u.packets[1:], oldest.sequence+1, 0
		if oldest.codec != nil {
			u.convertAudio(oldest)
		}
	}
}

func (u *Uplink) convertAudio(packet queuedPacket) {
	frameTicks := packet.codec.clockRate / framesPerSecond
	if packet.codec != u.codec {
		u.packetizer.Flush()
		u.codec = packet.codec
		u.packetizer = audio.Packetizer{Bandwidth: u.codec.bandwidth, HandleFrame: u.sink.HandleFrame}
	} else if skippedCount := int(int32(packet.timestamp-u.nextTimestamp)) / frameTicks; skippedCount > 0 {
		u.sink.HandlePause(skippedCount)
	}
	var sampleCount int
	if u.codec == Opus {
		sampleCount = u.packetizer.PushOpus(packet.payload)
	} else {
		sampleCount = u.packetizer.PushSamples(u.codec.expandPayload(packet.payload))
	}
	if sampleCount == 0 {
		u.sink.HandleInvalidAudio(1)
		return
	}
	u.nextTimestamp = packet.timestamp + uint32(sampleCount*u.codec.clockRate/u.codec.bandwidth.SampleRate())
}
