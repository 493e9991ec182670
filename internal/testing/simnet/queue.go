package simnet

import (
	"net/netip"
	"time"
)

// event is a datagram in flight or a scheduled callback.
type event struct {
	callback    func()
	source      netip.AddrPort
	destination netip.AddrPort
	datagram    []byte
	// isAtAccess marks a datagram that has yet to pass the Access and the Downlink of its host.
	isAtAccess bool
}

// queueEntry is a timer of host (event is nil), a callback of the network (host is nil), or a
// datagram for host.
type queueEntry struct {
	time     time.Duration
	sequence uint64
	host     *Host
	event    *event
}

func (e *queueEntry) isBefore(other *queueEntry) bool {
	return e.time < other.time || (e.time == other.time && e.sequence < other.sequence)
}

// queueArity is the number of children per heap node; 4 halves the depth of a binary heap.
const queueArity = 4

// eventQueue is a min-heap ordered by time and then by insertion. It does not use container/heap,
// which would allocate for each entry on the simulator's hottest path.
type eventQueue struct {
	entries   []queueEntry
	pushCount uint64
}

func (q *eventQueue) hasEntryBy(deadline time.Duration) bool {
	return len(q.entries) > 0 && q.entries[0].time <= deadline
}

func (q *eventQueue) push(entry queueEntry) {
	q.pushCount++
	entry.sequence = q.pushCount
	index := len(q.entries)
	q.entries = append(q.entries, entry)
	for index > 0 {
		parent := (index - 1) / queueArity
		if !entry.isBefore(&q.entries[parent]) {
			break
		}
		q.entries[index] = q.entries[parent]
		index = parent
	}
	q.entries[index] = entry
}

func (q *eventQueue) pop() queueEntry {
	size := len(q.entries) - 1
	first, last := q.entries[0], q.entries[size]
	index := 0
	for firstChild := 1; firstChild < size; firstChild = index*queueArity + 1 {
		earliest := firstChild
		for child := firstChild + 1; child < min(firstChild+queueArity, size); child++ {
			if q.entries[child].isBefore(&q.entries[earliest]) {
				earliest = child
			}
		}
		if !q.entries[earliest].isBefore(&last) {
			break
		}
		q.entries[index] = q.entries[earliest]
		index = earliest
	}
	q.entries[index] = last
	q.entries[size] = queueEntry{}
	q.entries = q.entries[:size]
	return first
}
