package simnet

import (
	"slices"
	"time"
)

const (
	// receiveBufferBytes is what Linux grants for the 4 MiB that package eventloop requests.
	receiveBufferBytes = 8 << 20
	// datagramOverheadBytes is about what Linux charges a socket per datagram, besides its content.
	datagramOverheadBytes = 768
	// receiveBatchSize is the number of datagrams that a host handles between two runs of its timers.
	receiveBatchSize = 64
)

// processor models an event loop that takes time. An iteration runs at one instant, and the host
// is then busy for the cost of the datagrams that it received and sent.
type processor struct {
	datagramCost time.Duration
	busyUntil    time.Duration
	queue        receiveQueue
	// calls are those that arrived while the host was busy.
	calls []func()
}

// receiveQueue is the receive buffer of a socket.
type receiveQueue struct {
	datagrams []queuedDatagram
	byteCount int
}

type queuedDatagram struct {
	event
	arrivalTime time.Duration
}

// push copies arrival to the queue, and reports false if the queue is full.
func (q *receiveQueue) push(arrival *event, now time.Duration) bool {
	if q.byteCount >= receiveBufferBytes {
		return false
	}
	q.byteCount += len(arrival.datagram) + datagramOverheadBytes
	copied := event{source: arrival.source, datagram: slices.Clone(arrival.datagram)}
	q.datagrams = append(q.datagrams, queuedDatagram{copied, now})
	return true
}

func (q *receiveQueue) pop() *queuedDatagram {
	first := &q.datagrams[0]
	q.datagrams = q.datagrams[1:]
	q.byteCount -= len(first.datagram) + datagramOverheadBytes
	return first
}

func (p *processor) reset() { *p = processor{datagramCost: p.datagramCost} }

// SetCapacity limits the host to packetsPerSecond datagrams, sent plus received. Zero has no effect.
func (h *Host) SetCapacity(packetsPerSecond int) {
	if packetsPerSecond > 0 {
		h.processor = &processor{datagramCost: time.Second / time.Duration(packetsPerSecond)}
	}
}

// Stall keeps the machine from running for duration. Unlike during a Pause, its receive buffer has
// the size of a server's.
func (h *Host) Stall(duration time.Duration) {
	if h.processor == nil {
		h.processor = &processor{}
	}
	h.processor.busyUntil = max(h.processor.busyUntil, h.shard.now) + duration
}

func (h *Host) isBusy() bool { return h.processor != nil && h.shard.now < h.processor.busyUntil }

// chargeDatagram adds the cost of one datagram, and returns the time until the host has handled it.
func (h *Host) chargeDatagram() time.Duration {
	if h.processor == nil {
		return 0
	}
	h.Stall(h.processor.datagramCost)
	return h.processor.busyUntil - h.shard.now
}

func (h *Host) enqueueDatagram(arrival *event) {
	if h.machine != nil && !h.processor.queue.push(arrival, h.shard.now) {
		h.counters.PacketsDropped++
	}
}

// runIteration handles a batch of datagrams, the deferred calls and the timers, unless the host is busy.
func (h *Host) runIteration() {
	p := h.processor
	if h.isBusy() {
		h.scheduleWakeup(p.busyUntil)
		return
	}
	for count := 0; count < receiveBatchSize && len(p.queue.datagrams) > 0; count++ {
		h.chargeDatagram()
		h.deliverDatagram(&p.queue.pop().event)
	}
	for len(p.calls) > 0 && h.IsRunning() {
		call := p.calls[0]
		p.calls = p.calls[1:]
		h.runTimers()
		h.inMachine = true
		call()
		h.inMachine = false
	}
	if h.IsRunning() {
		h.runTimers()
	}
	if len(p.queue.datagrams) > 0 {
		h.scheduleWakeup(max(p.busyUntil, h.shard.now))
	}
}
