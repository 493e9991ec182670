package wire

// DelayCause says what may have delayed a TalkAck.
type DelayCause uint8

// The values of DelayCause.
const (
	AckOfOriginal        DelayCause = iota // Only the talker's link.
	AckOfRetransmission                    // The loss of earlier copies.
	AckAfterServerDelay                    // A stall of the server, or a further hop.
	AckNearCapacity                        // The queues of a server that has no capacity for speculative repeats.
	AckOfIsolatedReplica                   // No other replica answers this one, so listeners behind them get no frames.
)

// TalkAck names the frames that a replica has accepted. It has the layout of a FrameRange, with Cause as copy_count.
type TalkAck struct {
	Group      ID
	Token      uint64
	First, End uint32
	Cause      DelayCause
	// HasBacklog is BatchSenderHasBacklog. It is encoded as probe_count, which protocol version 2 leaves zero and ignores.
	HasBacklog bool
}

// Encode returns the encoded acknowledgement.
func (a TalkAck) Encode() [frameRangeSize]byte {
	frames := FrameRange{Group: a.Group, Token: a.Token, First: a.First, End: a.End, CopyCount: uint8(a.Cause)}
	if a.HasBacklog {
		frames.ProbeCount = 1
	}
	return frames.Encode()
}

// ParseTalkAck decodes a TalkAck.
func ParseTalkAck(message []byte) (TalkAck, error) {
	frames, err := ParseFrameRange(message)
	return TalkAck{frames.Group, frames.Token, frames.First, frames.End, DelayCause(frames.CopyCount), frames.ProbeCount != 0}, err
}
