package feed

import (
	"sync"

	"ringtalk/internal/base/wire"
)

// maxQueuedCount exceeds the deliveries that one event loop can take within the lifetime of a frame.
const maxQueuedCount = 1 << 14

// Queue passes deliveries from one goroutine to another, and reuses their memory. The zero value is empty.
type Queue struct {
	mutex   sync.Mutex
	pending []queuedDelivery
	// drained belongs to the goroutine that calls Drain.
	drained []queuedDelivery
}

type queuedDelivery struct {
	Delivery
	payloads []byte
}

// Push copies delivery, and reports whether the queue was empty. A full queue discards it.
func (q *Queue) Push(delivery *Delivery) (wasEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := len(q.pending)
	switch {
	case count == maxQueuedCount:
		return false
	case count < cap(q.pending):
		q.pending = q.pending[:count+1]
	default:
		q.pending = append(q.pending, queuedDelivery{})
	}
	q.pending[count].copyFrom(delivery)
	return count == 0
}

func (d *queuedDelivery) copyFrom(source *Delivery) {
	talker, frames := d.Batch.Talker[:0], d.Batch.Frames[:0]
	talker, d.payloads = append(talker, source.Batch.Talker...), d.payloads[:0]
	for _, frame := range source.Batch.Frames {
		// If append moves the payloads, the earlier frames keep the previous array.
		d.payloads = append(d.payloads, frame.Payload...)
		payload := d.payloads[len(d.payloads)-len(frame.Payload):]
		frames = append(frames, wire.Frame{Capture: frame.Capture, Expiry: frame.Expiry, Payload: payload})
	}
	d.Kind, d.Batch, d.Listeners = source.Kind, source.Batch, append(d.Listeners[:0], source.Listeners...)
	d.Batch.Talker, d.Batch.Frames = talker, frames
}

// Drain passes the queued deliveries to output, in order. Only one goroutine may use it.
func (q *Queue) Drain(output Output) {
	q.mutex.Lock()
	q.pending, q.drained = q.drained[:0], q.pending
	q.mutex.Unlock()
	for index := range q.drained {
		output(&q.drained[index].Delivery)
	}
}
