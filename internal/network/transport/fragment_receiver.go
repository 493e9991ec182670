package transport

import (
	"bytes"
	"encoding/binary"
	"maps"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// maxFragmentAckDelay is how long an acknowledgement waits for the further fragments of a message. It is
// well below retransmissionMargin.
const maxFragmentAckDelay = 2 * time.Millisecond

// fragmentReceiver reassembles large messages in order. Its memory grows only with the bytes received.
type fragmentReceiver struct {
	session *Session
	// ackTimer lets one acknowledgement cover several fragments.
	ackTimer     *clock.Timer
	nextExpected uint64
	outOfOrder   map[uint64]fragment
	// message is the incomplete message. If it is nil, fragments are skipped up to the next first one.
	message []byte
}

func (s *Session) handleFragment(payload []byte) {
	received, ok := parseFragment(payload)
	if !ok {
		s.endpoint.CountDrop(DropMalformed)
		return
	}
	if s.fragmentReceiver == nil {
		s.fragmentReceiver = &fragmentReceiver{session: s, outOfOrder: map[uint64]fragment{}}
		s.fragmentReceiver.ackTimer = s.endpoint.env.Scheduler.NewTimer(s.fragmentReceiver.sendAck)
	}
	s.endpoint.countFragment(received)
	s.fragmentReceiver.insert(received)
}

func (r *fragmentReceiver) insert(received fragment) {
	ackAt := r.session.endpoint.now()
	if received.flags&flagLastFragment == 0 {
		ackAt = ackAt.Add(maxFragmentAckDelay)
	}
	r.ackTimer.ResetIfEarlier(ackAt)
	if oldest := received.sequence - uint64(received.windowOffset); oldest > r.nextExpected {
		// The sender will not retransmit the missing fragments.
		r.nextExpected, r.message = oldest, nil
		maps.DeleteFunc(r.outOfOrder, func(sequence uint64, _ fragment) bool { return sequence < oldest })
	}
	if received.sequence >= r.nextExpected {
		if received.sequence > r.nextExpected {
			received.data = bytes.Clone(received.data)
		}
		r.outOfOrder[received.sequence] = received
	}
	for r.session.IsEstablished() {
		next, ok := r.outOfOrder[r.nextExpected]
		if !ok {
			return
		}
		delete(r.outOfOrder, r.nextExpected)
		r.nextExpected++
		r.assemble(next)
	}
}

func (r *fragmentReceiver) assemble(next fragment) {
	if next.flags&flagFirstFragment != 0 {
		r.message = r.session.endpoint.takeMessageBuffer()
	}
	if r.message == nil {
		return
	}
	if _, limit := getMessageLimits(r.session.peer.Kind, next.kind); len(r.message)+len(next.data) > limit {
		r.session.endpoint.CountDrop(DropOversized)
		r.message = nil
		return
	}
	r.message = append(r.message, next.data...)
	if next.flags&flagLastFragment != 0 {
		message := r.message
		r.message = nil
		r.session.dispatchMessage(next.kind, message)
		r.session.endpoint.releaseMessageBuffer(message)
	}
}

func (r *fragmentReceiver) sendAck() {
	var ack [fragmentAckSize]byte
	binary.BigEndian.PutUint64(ack[:], r.nextExpected)
	for sequence := range r.outOfOrder {
		if offset := sequence - r.nextExpected; offset < maxFragmentWindow {
			ack[sequenceSize+offset/8] |= 1 << (offset % 8)
		}
	}
	r.session.Send(wire.KindFragmentAck, ack[:])
}
