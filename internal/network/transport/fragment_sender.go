package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	initialFragmentWindow = 32
	// minFragmentWindow is small, because every session of a server retransmits when its link is full.
	minFragmentWindow = 4
	// maxQueuedMessages bounds the unacknowledged bytes of a session, in messages of the maximum size.
	maxQueuedMessages = 2
	// retransmissionMargin is added to 1.5 round trips to give the retransmission timeout.
	retransmissionMargin = 20 * time.Millisecond
	// fragmentTimeout is how long the sender retransmits without progress before it discards its queue.
	fragmentTimeout = 10 * time.Second
)

// fragmentSender retransmits fragments selectively. Its window grows by one per acknowledged
// fragment and halves on a timeout.
type fragmentSender struct {
	session *Session
	timer   *clock.Timer
	// queue starts at the oldest unacknowledged fragment. Its first sentCount elements are in flight.
	queue        []queuedFragment
	sentCount    int
	queuedBytes  int
	window       int
	nextSequence uint64
	progressAt   clock.Time
}

type queuedFragment struct {
	fragment
	sentAt     clock.Time
	isReceived bool
	// message is the whole payload, in its last fragment.
	message []byte
}

func (s *Session) sendFragmented(kind wire.Kind, payload []byte) {
	e := s.endpoint
	if s.fragmentSender == nil {
		// Starting at the clock reading keeps sequences rising for a dialer whose session the
		// accepting side has expired and created again.
		s.fragmentSender = &fragmentSender{session: s, nextSequence: uint64(e.now())}
		s.fragmentSender.timer = e.env.Scheduler.NewTimer(s.fragmentSender.handleTimeout)
	}
	switch ordinaryLimit, limit := getMessageLimits(e.config.Credentials.Kind, kind); {
	case len(payload) > limit:
		e.env.Logger.Error("message exceeds the size limit", "kind", kind, "size", len(payload), "limit", limit)
		e.CountDrop(DropOversized)
	case s.fragmentSender.isQueued(kind, payload):
	case s.fragmentSender.queuedBytes+len(payload) > maxQueuedMessages*max(ordinaryLimit, len(payload)):
		e.CountDrop(DropOverloaded)
	default:
		s.fragmentSender.enqueue(kind, append(e.takeMessageBuffer(), payload...))
	}
}

func (f *fragmentSender) isQueued(kind wire.Kind, payload []byte) bool {
	return slices.ContainsFunc(f.queue, func(queued queuedFragment) bool {
		return queued.kind == kind && bytes.Equal(queued.message, payload)
	})
}

func (f *fragmentSender) enqueue(kind wire.Kind, payload []byte) {
	firstIndex := len(f.queue)
	if firstIndex == 0 {
		f.window, f.progressAt = initialFragmentWindow, f.session.endpoint.now()
		f.timer.ResetAfter(f.computeTimeout())
	}
	f.queue = slices.Grow(f.queue, len(payload)/maxFragmentSize+1)
	for data := range slices.Chunk(payload, maxFragmentSize) {
		f.queue = append(f.queue, queuedFragment{fragment: fragment{sequence: f.nextSequence, kind: kind, data: data}})
		f.nextSequence++
	}
	f.queue[firstIndex].flags |= flagFirstFragment
	f.queue[len(f.queue)-1].flags |= flagLastFragment
	f.queue[len(f.queue)-1].message = payload
	f.queuedBytes += len(payload)
	f.fillWindow()
}

func (f *fragmentSender) fillWindow() {
	for ; f.sentCount < min(f.window, len(f.queue)); f.sentCount++ {
		f.transmit(f.sentCount)
	}
}

func (f *fragmentSender) transmit(index int) {
	queued := &f.queue[index]
	queued.windowOffset, queued.sentAt = uint8(index), f.session.endpoint.now()
	f.session.endpoint.countFragment(queued.fragment)
	var buffer [MaxUnfragmentedSize]byte
	f.session.Send(wire.KindFragment, queued.appendTo(buffer[:0]))
}

func (f *fragmentSender) computeTimeout() time.Duration {
	return f.session.RoundTripTime()*3/2 + retransmissionMargin
}

func (f *fragmentSender) handleTimeout() {
	e := f.session.endpoint
	stallDuration, timeout := e.now().Sub(f.progressAt), f.computeTimeout()
	if stallDuration >= fragmentTimeout {
		e.CountDrop(DropUndeliverable)
		f.queue, f.sentCount, f.queuedBytes = nil, 0, 0
		return
	}
	for index, queued := range f.queue[:min(f.sentCount, f.window)] {
		if !queued.isReceived && e.now().Sub(queued.sentAt) >= timeout {
			f.transmit(index)
		}
	}
	f.window = max(f.window/2, minFragmentWindow)
	f.timer.ResetAfter(max(timeout, min(stallDuration/2, maxRetryInterval)))
}

func (s *Session) handleFragmentAck(payload []byte) {
	if len(payload) != fragmentAckSize {
		s.endpoint.CountDrop(DropMalformed)
	} else if f := s.fragmentSender; f != nil && len(f.queue) > 0 {
		f.handleAck(binary.BigEndian.Uint64(payload), payload[sequenceSize:])
	}
}

func (f *fragmentSender) handleAck(nextExpected uint64, bitmap []byte) {
	ackedCount := nextExpected - f.queue[0].sequence
	if ackedCount > uint64(f.sentCount) {
		return // The subtraction wraps around for a reordered acknowledgement.
	}
	for range ackedCount {
		acknowledged := popFirst(&f.queue)
		f.queuedBytes -= len(acknowledged.data)
		f.session.endpoint.releaseMessageBuffer(acknowledged.message)
	}
	f.sentCount -= int(ackedCount)
	if len(f.queue) == 0 {
		f.queue = nil
		f.timer.Stop()
		return
	}
	// The bitmap replaces earlier ones, because a receiver that lost its state has fewer fragments.
	for index := range f.sentCount {
		f.queue[index].isReceived = bitmap[index/8]&(1<<(index%8)) != 0
	}
	if ackedCount > 0 {
		f.progressAt = f.session.endpoint.now()
		f.window = min(f.window+int(ackedCount), maxFragmentWindow)
		f.fillWindow()
		f.timer.ResetAt(max(f.queue[0].sentAt.Add(f.computeTimeout()), f.progressAt))
	}
}
