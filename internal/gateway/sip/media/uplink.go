package media

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/pion/rtp"
)

const (
	// maxQueuedPackets bounds the reordering queue. Beyond it the oldest packet is dropped.
	maxQueuedPackets = 25
	// catchUpBacklog is the queue length above which two frames leave per tick instead of one.
	catchUpBacklog = 4
	// maxGapTicks is how many ticks a missing packet is awaited while later ones are queued.
	maxGapTicks = 2
	// maxMisorder is how far behind a late packet can be. Further behind, the sender has restarted.
	maxMisorder = 100
)

type queuedPacket struct {
	sequence uint16
	payload  []byte
}

// Uplink turns the RTP packets of one talk burst into frames. It reorders, drops duplicates,
// transcodes, and paces the output.
type Uplink struct {
	codec       *Codec
	payloadType uint8
	transcoder  *transcoder

	hasSource    bool
	source       uint32
	nextSequence uint16
	gapTicks     int
	packets      []queuedPacket
	// samples holds decoded audio that has not been encoded yet.
	samples []int16
}

// NewUplink returns an empty uplink for the session's codec.
func NewUplink(session Session) *Uplink {
	payloadType := cmp.Or(session.UplinkPayloadType, session.PayloadType)
	return &Uplink{codec: session.Codec, payloadType: payloadType, transcoder: newTranscoder(session.Codec.bandwidth)}
}

// PushPacket queues a copy of packet. A packet of another payload type, such as a telephone event,
// only occupies its sequence number.
func (u *Uplink) PushPacket(packet *rtp.Packet) {
	if !u.hasSource || packet.SSRC != u.source || int16(packet.SequenceNumber-u.nextSequence) < -maxMisorder {
		u.hasSource, u.source, u.nextSequence, u.packets = true, packet.SSRC, packet.SequenceNumber, nil
	}
	index, isDuplicate := slices.BinarySearchFunc(u.packets, packet.SequenceNumber, func(queued queuedPacket, sequence uint16) int {
		return int(int16(queued.sequence - sequence))
	})
	if isDuplicate || int16(packet.SequenceNumber-u.nextSequence) < 0 {
		return
	}
	queued := queuedPacket{sequence: packet.SequenceNumber}
	if packet.PayloadType == u.payloadType {
		queued.payload = bytes.Clone(packet.Payload)
	}
	u.packets = slices.Insert(u.packets, index, queued)
	u.packets = u.packets[max(0, len(u.packets)-maxQueuedPackets):]
}

// PopFrames returns the frames that are due. The caller calls it once per FrameDuration.
func (u *Uplink) PopFrames() (frames [][]byte) {
	limit := 1
	if len(u.packets) > catchUpBacklog {
		limit = 2
	}
	for len(frames) < limit {
		frame := u.popFrame()
		if frame == nil {
			break
		}
		frames = append(frames, frame)
	}
	return frames
}

// IsEmpty reports whether no packet and less than one frame of audio are queued.
func (u *Uplink) IsEmpty() bool {
	return len(u.packets) == 0 && len(u.samples) < u.transcoder.countFrameSamples()
}

func (u *Uplink) popFrame() []byte {
	frameSamples := u.transcoder.countFrameSamples()
	for len(u.samples) < frameSamples {
		payload, isAvailable := u.popPayload()
		switch {
		case !isAvailable:
			return nil
		case u.codec == Opus && isNativeFrame(payload):
			u.samples = nil
			return payload
		case len(payload) > 0:
			u.samples = append(u.samples, u.transcoder.decodePayload(u.codec, payload)...)
		}
	}
	frame := u.transcoder.encodeFrame(Opus, u.samples[:frameSamples])
	u.samples = u.samples[frameSamples:]
	return frame
}

func (u *Uplink) popPayload() (payload []byte, isAvailable bool) {
	if len(u.packets) == 0 {
		return nil, false
	}
	oldest := u.packets[0]
	if oldest.sequence != u.nextSequence && u.gapTicks < maxGapTicks && len(u.packets) <= maxGapTicks {
		u.gapTicks++
		return nil, false
	}
	u.packets, u.nextSequence, u.gapTicks = u.packets[1:], oldest.sequence+1, 0
	return oldest.payload, true
}
