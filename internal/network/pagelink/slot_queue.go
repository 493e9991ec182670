package pagelink

import "slices"

// maxQueuedDatagrams exceeds the datagrams of maxUnackedBytes.
const maxQueuedDatagrams = 16

// SlotInterval is the packet time of the audio track whose payloads a page replaces with its datagrams.
const SlotInterval Millis = 10

// SlotQueue holds a page's datagrams until their slot. Its zero value is an empty queue.
type SlotQueue struct {
	datagrams   [][]byte
	isProbeNext bool
}

// Add queues a copy of datagram. It replaces a waiting one without messages, whose acknowledgement it repeats.
func (q *SlotQueue) Add(datagram []byte) {
	if last := len(q.datagrams) - 1; last >= 0 && q.datagrams[last][0]&flagHasMessages == 0 {
		q.datagrams = q.datagrams[:last]
	}
	if q.datagrams = append(q.datagrams, slices.Clone(datagram)); len(q.datagrams) > maxQueuedDatagrams {
		q.datagrams = q.datagrams[1:]
	}
}

// IsEmpty reports whether Take would return nil.
func (q *SlotQueue) IsEmpty() bool { return len(q.datagrams) == 0 && !q.isProbeNext }

// Take returns the payload of the next slot, or nil. A free slot after an urgent datagram gets a probe of one byte,
// which halves the time that a run of lost packets takes.
func (q *SlotQueue) Take() (payload []byte) {
	if len(q.datagrams) > 0 {
		payload, q.datagrams = q.datagrams[0], q.datagrams[1:]
	} else if q.isProbeNext {
		payload = []byte{0}
	}
	q.isProbeNext = payload != nil && payload[0]&flagIsUrgent != 0
	return payload
}
