package transport

import (
	"encoding/binary"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// Limits on the payload of one message, in bytes, by the kind of its sender.
const (
	MaxServerMessageSize  = 64 << 20
	MaxHandsetMessageSize = 64 << 10
	// maxSnapshotMessageSize applies to the kinds in which a server sends the whole state of a range.
	maxSnapshotMessageSize = 1 << 30
)

const (
	sequenceSize       = 8
	fragmentHeaderSize = sequenceSize + 3
	maxFragmentSize    = MaxUnfragmentedSize - fragmentHeaderSize
	// maxFragmentWindow bounds the fragments in flight, and those buffered out of order.
	maxFragmentWindow = 256
	// An acknowledgement is the next expected sequence, and one bit per sequence from there on.
	fragmentAckSize = sequenceSize + maxFragmentWindow/8

	flagFirstFragment = 1
	flagLastFragment  = 2
)

// fragment is a part of a large message. The fragments of all messages of one session and direction
// form one sequence.
type fragment struct {
	sequence uint64
	// windowOffset is the distance from the oldest sequence that the sender will still retransmit.
	windowOffset uint8
	flags        uint8
	kind         wire.Kind
	data         []byte
}

func (f fragment) appendTo(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint64(buffer, f.sequence), f.windowOffset, f.flags, byte(f.kind))
	return append(buffer, f.data...)
}

func parseFragment(payload []byte) (fragment, bool) {
	if len(payload) <= fragmentHeaderSize {
		return fragment{}, false
	}
	f := fragment{
		sequence:     binary.BigEndian.Uint64(payload),
		windowOffset: payload[sequenceSize],
		flags:        payload[sequenceSize+1],
		kind:         wire.Kind(payload[sequenceSize+2]),
		data:         payload[fragmentHeaderSize:],
	}
	return f, f.kind != wire.KindFragment && f.sequence >= uint64(f.windowOffset)
}

// getMessageLimits returns the maximum size of the sender's ordinary messages, and of those of kind.
func getMessageLimits(sender identity.Kind, kind wire.Kind) (ordinaryLimit, limit int) {
	switch {
	case sender != identity.KindServer:
		return MaxHandsetMessageSize, MaxHandsetMessageSize
	case kind == wire.KindRangeEnvelope || kind == wire.KindRangeResponse:
		return MaxServerMessageSize, maxSnapshotMessageSize
	default:
		return MaxServerMessageSize, MaxServerMessageSize
	}
}

func (s *Session) discardFragments() {
	if s.fragmentSender != nil {
		s.fragmentSender.timer.Stop()
	}
	if s.fragmentReceiver != nil {
		s.fragmentReceiver.ackTimer.Stop()
	}
	s.fragmentSender, s.fragmentReceiver = nil, nil
}

func (e *Endpoint) countFragment(counted fragment) {
	if counted.kind.IsBulk() {
		e.stats.BulkFragments++
	}
}
