package media

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/pion/rtp"
)

const (
	// maxQueuedPackets bounds the queue, and grows for packets shorter than a frame. It exceeds any stall that a hold
	// outlasts. Beyond it the uplink takes no further packet, so that its audio has no unmarked gap.
	maxQueuedPackets = 500
	// catchUpBacklog is the number of queued frames above which two leave per tick instead of one. A longer packet
	// adds its further frames.
	catchUpBacklog = 4
	// A handset refuses more than 32 frames in 385 ms, so any rateWindowTicks have at most maxExtraFrames extra ones.
	rateWindowTicks = 20
	maxExtraFrames  = 10
	// maxGapTicks is how many ticks a missing packet is awaited while later ones are queued.
	maxGapTicks = 2
	// maxMisorder is how far behind a late packet can be. Further behind, the sender has restarted.
	maxMisorder = 100
	// maxJitterTicks is how many ticks without audio are put down to the network. A longer pause is silence.
	maxJitterTicks = 7
)

type queuedPacket struct {
	sequence  uint16
	timestamp uint32
	payload   []byte
}

// Uplink turns the RTP packets of one talk burst into frames. It reorders, drops duplicates,
// transcodes, paces the output, and restores the silence that the caller suppresses.
type Uplink struct {
	codec       *Codec
	payloadType uint8
	transcoder  *transcoder

	hasSource     bool
	source        uint32
	nextSequence  uint16
	gapTicks      int
	packets       []queuedPacket
	hasOverflowed bool
	// frames holds what ConvertBacklog has taken from packets, and precedes them.
	frames [][]byte
	// initialFrameCount is how many of frames are those of NewUplink, which do not count toward maxQueuedPackets.
	initialFrameCount int
	// samples holds decoded audio that has not been encoded yet.
	samples []int16
	// packetSamples is the length of the latest audio packet, or zero.
	packetSamples int
	// extraFrameCounts has the frames beyond the first of each recent tick, the oldest first.
	extraFrameCounts [rateWindowTicks]int

	// pauseTicks counts the ticks since the latest frame for which no silence has been sent.
	pauseTicks int
	// nextTimestamp follows the latest audio packet, if hasAudio.
	nextTimestamp uint32
	hasAudio      bool
	isSuppressing bool
}

// NewUplink returns an uplink for the session's codec, in which only initialFrames are queued.
func NewUplink(session Session, initialFrames ...[]byte) *Uplink {
	payloadType := cmp.Or(session.UplinkPayloadType, session.PayloadType)
	return &Uplink{
		codec: session.Codec, payloadType: payloadType, transcoder: newTranscoder(session.Codec.bandwidth),
		frames: initialFrames, initialFrameCount: len(initialFrames),
	}
}

// ChangeSession returns an uplink for the session's codec that continues with the queued audio of u, which may be nil.
func (u *Uplink) ChangeSession(session Session) *Uplink {
	changed := NewUplink(session)
	if u != nil {
		changed.frames, changed.extraFrameCounts, changed.hasOverflowed = u.ConvertBacklog(), u.extraFrameCounts, u.hasOverflowed
		changed.initialFrameCount = u.initialFrameCount
	}
	return changed
}

// PushPacket queues a copy of packet. A packet of another payload type, such as a telephone event,
// only occupies its sequence number.
func (u *Uplink) PushPacket(packet *rtp.Packet) {
	if !u.hasSource || packet.SSRC != u.source || int16(packet.SequenceNumber-u.nextSequence) < -maxMisorder {
		u.ConvertAllPackets()
		u.hasSource, u.source, u.nextSequence = true, packet.SSRC, packet.SequenceNumber
	}
	compareSequence := func(queued queuedPacket, sequence uint16) int { return int(int16(queued.sequence - sequence)) }
	index, isDuplicate := slices.BinarySearchFunc(u.packets, packet.SequenceNumber, compareSequence)
	if isDuplicate || int16(packet.SequenceNumber-u.nextSequence) < 0 {
		return
	}
	queued := queuedPacket{sequence: packet.SequenceNumber, timestamp: packet.Timestamp}
	if packet.PayloadType == u.payloadType {
		queued.payload = bytes.Clone(packet.Payload)
	}
	maxPacketCount := max(maxQueuedPackets, maxQueuedPackets*u.transcoder.countFrameSamples()/u.getPacketSamples())
	maxPacketCount += u.initialFrameCount
	if u.hasOverflowed = u.hasOverflowed || len(u.frames)+len(u.packets) >= maxPacketCount; !u.hasOverflowed {
		u.packets = slices.Insert(u.packets, index, queued)
	}
}

// HasOverflowed reports whether the queue has refused a packet. The burst must then end.
func (u *Uplink) HasOverflowed() bool { return u.hasOverflowed }

// getPacketSamples returns the expected length of a packet, which is at least that of the shortest Opus frame.
func (u *Uplink) getPacketSamples() int {
	frameSamples := u.transcoder.countFrameSamples()
	return max(cmp.Or(u.packetSamples, frameSamples), frameSamples/8)
}

func (u *Uplink) mayCatchUp() bool {
	extraFrameCount := 0
	for _, count := range u.extraFrameCounts {
		extraFrameCount += count
	}
	return u.HasBacklog() && extraFrameCount < maxExtraFrames
}

// HasBacklog reports whether more audio is queued than jitter explains.
func (u *Uplink) HasBacklog() bool {
	frameSamples, packetSamples := u.transcoder.countFrameSamples(), u.getPacketSamples()
	backlog := len(u.frames)*frameSamples + len(u.packets)*packetSamples + len(u.samples)
	return backlog-max(packetSamples-frameSamples, 0) > catchUpBacklog*frameSamples
}

// ConvertBacklog returns the frames that PopFrames will return next, up to a missing packet that may still arrive.
// The uplink does not modify the result later.
func (u *Uplink) ConvertBacklog() [][]byte {
	gapTicks := u.gapTicks
	for frame := u.convertFrame(); frame != nil; frame = u.convertFrame() {
		u.frames = append(u.frames, frame)
	}
	u.gapTicks = min(u.gapTicks, gapTicks)
	return u.frames
}

// ConvertAllPackets is ConvertBacklog, but awaits no missing packet.
func (u *Uplink) ConvertAllPackets() [][]byte {
	for len(u.packets) > 0 {
		u.nextSequence = u.packets[0].sequence
		u.ConvertBacklog()
	}
	return u.frames
}

// PopFrames returns the frames that are due. The caller calls it once per FrameDuration.
func (u *Uplink) PopFrames() [][]byte {
	frames := u.popDueFrames()
	copy(u.extraFrameCounts[:], u.extraFrameCounts[1:])
	u.extraFrameCounts[rateWindowTicks-1] = max(len(frames)-1, 0)
	return frames
}

func (u *Uplink) popDueFrames() (frames [][]byte) {
	limit := 1
	if u.mayCatchUp() {
		limit = 2
	}
	silenceCount := u.countSkippedFrames()
	for len(frames) < limit {
		frame := u.popFrame()
		if frame == nil {
			break
		}
		frames = append(frames, frame)
	}
	if len(frames) > 0 {
		silenceCount, u.isSuppressing = min(silenceCount, u.pauseTicks), false
	} else if u.pauseTicks++; u.hasAudio && (u.isSuppressing || u.pauseTicks > maxJitterTicks) {
		silenceCount, u.isSuppressing = min(u.pauseTicks, maxJitterTicks+1), true
	} else {
		return nil
	}
	u.pauseTicks = 0
	return append(slices.Repeat([][]byte{opusSilence}, silenceCount), frames...)
}

// countSkippedFrames returns the frames between the latest audio and the next, by their RTP timestamps.
func (u *Uplink) countSkippedFrames() int {
	index := slices.IndexFunc(u.packets, func(queued queuedPacket) bool { return len(queued.payload) > 0 })
	if index < 0 || !u.hasAudio {
		return 0
	}
	return max(0, int(int32(u.packets[index].timestamp-u.nextTimestamp))/(u.codec.clockRate/framesPerSecond))
}

// IsEmpty reports whether no packet and less than one frame of audio are queued.
func (u *Uplink) IsEmpty() bool {
	return len(u.frames)+len(u.packets) == 0 && len(u.samples) < u.transcoder.countFrameSamples()
}

func (u *Uplink) popFrame() (frame []byte) {
	if len(u.frames) == 0 {
		return u.convertFrame()
	}
	frame, u.frames, u.initialFrameCount = u.frames[0], u.frames[1:], max(u.initialFrameCount-1, 0)
	return frame
}

func (u *Uplink) convertFrame() []byte {
	frameSamples := u.transcoder.countFrameSamples()
	for len(u.samples) < frameSamples {
		packet, isAvailable := u.popPacket()
		switch {
		case !isAvailable:
			return nil
		case u.codec == Opus && isNativeFrame(packet.payload):
			u.samples = nil
			u.recordAudio(packet, frameSamples)
			return packet.payload
		case len(packet.payload) > 0:
			decoded := u.transcoder.decodePayload(u.codec, packet.payload)
			u.samples = append(u.samples, decoded...)
			u.recordAudio(packet, len(decoded))
		}
	}
	frame := u.transcoder.encodeFrame(Opus, u.samples[:frameSamples])
	u.samples = u.samples[frameSamples:]
	return frame
}

func (u *Uplink) recordAudio(packet queuedPacket, sampleCount int) {
	duration := sampleCount * u.codec.clockRate / u.transcoder.bandwidth.SampleRate()
	u.hasAudio, u.nextTimestamp, u.packetSamples = true, packet.timestamp+uint32(duration), sampleCount
}

func (u *Uplink) popPacket() (_ queuedPacket, isAvailable bool) {
	if len(u.packets) == 0 {
		return queuedPacket{}, false
	}
	oldest := u.packets[0]
	if oldest.sequence != u.nextSequence && u.gapTicks < maxGapTicks && len(u.packets) <= maxGapTicks {
		u.gapTicks++
		return queuedPacket{}, false
	}
	u.packets, u.nextSequence, u.gapTicks = u.packets[1:], oldest.sequence+1, 0
	return oldest, true
}
