package simnet

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

const (
	// datagramOverheadBytes is about what Linux charges a socket per datagram, besides its content.
	datagramOverheadBytes = 768
	// A host has spare time below these shares of its own time and of its cores, like an event loop.
	maxSpareUtilization, maxSpareCoreUtilization = 0.7, 0.8
)

// processor models an event loop that takes time. An iteration runs at one instant, and the host
// is then busy for the cost of the datagrams that it received and sent.
type processor struct {
	datagramCost time.Duration
	busyUntil    time.Duration
	queues       [machine.QueueCount]receiveQueue
	// workTime is the cost of the datagrams since sampledAt. A stall does not count.
	workTime, sampledAt time.Duration
	// cpu and task are nil unless the host shares its cores. waitTime is its time in their run queue since sampledAt.
	cpu      *CPU
	task     *task
	waitTime time.Duration
	// sampledCoreTime is the occupiedTime of cpu at sampledAt.
	sampledCoreTime time.Duration
	// calls are those that arrived while the host was busy.
	calls []func()
}

// receiveQueue is the receive buffer of a socket.
type receiveQueue struct {
	datagrams []event
	byteCount int
	// limitBytes of zero means machine.ReceiveBufferBytes.
	limitBytes int
	limiter    machine.BacklogLimiter
}

// push copies arrival to the queue, and reports false if the queue is full.
func (q *receiveQueue) push(arrival *event) bool {
	if q.byteCount >= cmp.Or(q.limitBytes, machine.ReceiveBufferBytes) {
		return false
	}
	q.byteCount += len(arrival.datagram) + datagramOverheadBytes
	q.datagrams = append(q.datagrams, event{source: arrival.source, datagram: slices.Clone(arrival.datagram)})
	return true
}

func (q *receiveQueue) pop() *event {
	first := &q.datagrams[0]
	q.datagrams = q.datagrams[1:]
	q.byteCount -= len(first.datagram) + datagramOverheadBytes
	return first
}

func (q receiveQueue) hasDatagrams() bool { return len(q.datagrams) > 0 }

func (p *processor) reset() { *p = processor{datagramCost: p.datagramCost, cpu: p.cpu, task: p.task} }

// SetCapacity limits the host to packetsPerSecond datagrams, sent plus received. Zero has no effect.
func (h *Host) SetCapacity(packetsPerSecond int) {
	if packetsPerSecond > 0 {
		h.Stall(0)
		h.processor.datagramCost = time.Second / time.Duration(packetsPerSecond)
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

// chargeCost adds the cost of datagramCount datagrams, and returns the time until the host has handled them.
func (h *Host) chargeCost(datagramCount int) time.Duration {
	p := h.processor
	if p == nil {
		return 0
	}
	cost := time.Duration(datagramCount) * p.datagramCost
	p.workTime += cost
	if p.cpu != nil {
		p.task.remainingTime += cost
		return p.cpu.estimateDuration(p.task.remainingTime)
	}
	h.Stall(cost)
	return p.busyUntil - h.shard.now
}

func (h *Host) enqueueDatagram(arrival *event) {
	if h.machine != nil && !h.processor.queues[machine.SelectQueue(arrival.datagram)].push(arrival) {
		h.counters.PacketsDropped++
	}
}

// runIteration handles a batch of datagrams, the deferred calls and the timers.
func (h *Host) runIteration() {
	p := h.processor
	for _, name := range machine.QueueOrder {
		queue := &p.queues[name]
		for count := 0; count < name.GetReadLimit() && len(queue.datagrams) > 0; count++ {
			h.chargeCost(1)
			h.deliverDatagram(queue.pop())
		}
		if name.IsSheddable() {
			queue.limitBytes = queue.limiter.UpdateBufferSize(h.Now(), len(queue.datagrams) > 0)
		}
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
	if slices.ContainsFunc(p.queues[:], receiveQueue.hasDatagrams) {
		h.scheduleWakeup(max(p.busyUntil, h.shard.now))
	}
}

// sampleLoad implements machine.Environment.SampleLoad. An iteration is charged at its start, so one
// sample can exceed 1.
func (h *Host) sampleLoad(scheduler *clock.Scheduler) machine.Load {
	load := machine.Load{NominalDatagramRate: h.NominalDatagramRate}
	h.sampleTunnel(&load)
	if p := h.processor; p != nil {
		load.Utilization = float64(p.workTime) / float64(max(h.shard.now-p.sampledAt, 1))
		coreUtilization := load.Utilization
		if p.cpu != nil {
			coreUtilization = float64(p.cpu.occupiedTime-p.sampledCoreTime) / float64(p.cpu.coreCount) / float64(max(h.shard.now-p.sampledAt, 1))
			p.sampledCoreTime = p.cpu.occupiedTime
		}
		scheduler.SampleAmbientLateness(load.Utilization < maxSpareUtilization && coreUtilization < maxSpareCoreUtilization)
		p.workTime, p.waitTime, p.sampledAt = 0, 0, h.shard.now
	}
	return load
}
