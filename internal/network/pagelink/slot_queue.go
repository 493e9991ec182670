package pagelink

import "slices"

const (
	// maxQueuedDatagrams exceeds the datagrams of maxUnackedBytes.
	maxQueuedDatagrams = 16
	// A datagram that starts more than maxWindowShift messages before the next one is a repair.
	maxWindowShift = 2
)

// SlotInterval is the packet time of the audio track whose payloads a page replaces with its datagrams.
const SlotInterval Millis = 10

// SlotQueue holds a page's datagrams until their slot. Its zero value is an empty queue.
type SlotQueue struct {
	datagrams []queuedDatagram
	// takenIndex follows the latest message that has had a slot.
	takenIndex  int64
	isProbeNext bool
	// isCopyNext lets copies and repairs take turns with new messages, so that neither kind waits for all of the other.
	isCopyNext bool
}

type queuedDatagram struct {
	content              []byte
	firstIndex, endIndex int64
}

// Add queues a copy of datagram. It replaces those without messages, whose acknowledgement it repeats, and those
// whose new messages it repeats. A browser with slots of 20 ms would otherwise never catch up with a talker.
func (q *SlotQueue) Add(datagram []byte) {
	fields, messages, _ := parseHeader(datagram) // A Stream has encoded it.
	added := queuedDatagram{slices.Clone(datagram), fields.firstIndex, fields.firstIndex}
	for ; len(messages) > 0; added.endIndex++ {
		_, messages, _ = parseMessage(messages)
	}
	q.datagrams = slices.DeleteFunc(q.datagrams, func(old queuedDatagram) bool {
		isCovered := added.endIndex > old.endIndex && added.firstIndex <= min(q.takenIndex, old.firstIndex+maxWindowShift)
		return isCovered || old.firstIndex == old.endIndex
	})
	if q.datagrams = append(q.datagrams, added); len(q.datagrams) > maxQueuedDatagrams {
		q.datagrams = q.datagrams[1:]
	}
}

// IsEmpty reports whether Take would return nil.
func (q *SlotQueue) IsEmpty() bool { return len(q.datagrams) == 0 && !q.isProbeNext }

// Take returns the payload of the next slot, or nil. A free slot after an urgent datagram gets a probe of one byte,
// which halves the time that a run of lost packets takes.
func (q *SlotQueue) Take() (payload []byte) {
	if len(q.datagrams) > 0 {
		position := slices.IndexFunc(q.datagrams, func(next queuedDatagram) bool { return next.endIndex > q.takenIndex })
		if position < 0 || q.isCopyNext {
			position = 0
		}
		taken := q.datagrams[position]
		payload, q.isCopyNext = taken.content, taken.endIndex > q.takenIndex
		q.takenIndex = max(q.takenIndex, taken.endIndex)
		q.datagrams = slices.Delete(q.datagrams, position, position+1)
	} else if q.isProbeNext {
		payload = []byte{0}
	}
	q.isProbeNext = payload != nil && payload[0]&flagIsUrgent != 0
	return payload
}
