package transport

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
)

// On a link with a known limit, output waits in the server instead of in the link, whose queue delays and drops all
// traffic alike. The limit is in packets, so the messages that join a waiting datagram cost nothing. A stream therefore
// needs fewer datagrams the longer the queue is. journal/output-queue.md has the measurements.
const (
	// maxLinkDelay is the queue that output may build in the link. It covers the lateness of the pacing timer.
	maxLinkDelay = 10 * time.Millisecond
	// After maxQueueWait a datagram is sent whatever the limit, which may be false. Its frames would expire otherwise.
	maxQueueWait = 120 * time.Millisecond
)

// priority selects what a message does while the link has no room.
type priority uint8

const (
	// priorityRedundant takes no datagram from any other output.
	priorityRedundant priority = iota
	// priorityOrdinary waits in the order of arrival.
	priorityOrdinary
	// priorityControl does not wait.
	priorityControl
)

func (s *Session) selectPriority(kind wire.Kind, options SendOptions) priority {
	switch {
	case s.isPeerServer, options.IsProtected, kind.IsControl():
		return priorityControl
	case options.IsRedundant:
		return priorityRedundant
	}
	return priorityOrdinary
}

// queuedOutput is a session, or the state of a PacedOutput.
type queuedOutput interface {
	// getTicket returns the ticket of the only entry that is still valid, or zero.
	getTicket() uint64
	sendQueued(isOverdue bool)
}

type outputEntry struct {
	output        queuedOutput
	ticket        uint64
	dueAt         clock.Time
	datagramCount int
}

// outputQueue has the output that waits for the link.
type outputQueue struct {
	entries [priorityControl][]outputEntry
	// ordinaryCount is the sum of datagramCount at priorityOrdinary.
	ordinaryCount int
	lastTicket    uint64
	timer         *clock.Timer
}

// hasRoom reports whether output of that priority may be sent now.
func (e *Endpoint) hasRoom(level priority) bool {
	if e.linkQueue.interval == 0 || level == priorityControl {
		return true
	}
	return e.output.ordinaryCount == 0 && len(e.output.entries[level]) == 0 && e.linkQueue.predictDelay(e.now()) < maxLinkDelay
}

func (e *Endpoint) enqueueOutput(output queuedOutput, level priority, datagramCount int) (ticket uint64) {
	q := &e.output
	q.lastTicket++
	q.entries[level] = append(q.entries[level], outputEntry{output, q.lastTicket, e.now().Add(maxQueueWait), datagramCount})
	if level == priorityOrdinary {
		q.ordinaryCount += datagramCount
	}
	if q.timer == nil {
		q.timer = e.env.Scheduler.NewTimer(e.drainOutput)
	}
	if !q.timer.IsArmed() {
		e.scheduleOutput()
	}
	return q.lastTicket
}

func (e *Endpoint) drainOutput() {
	q, now := &e.output, e.now()
	e.chargeExternalDatagrams()
	for _, level := range [...]priority{priorityOrdinary, priorityRedundant} {
		for len(q.entries[level]) > 0 {
			first := q.entries[level][0]
			isValid, isLinkBusy := first.output.getTicket() == first.ticket, e.linkQueue.predictDelay(now) >= maxLinkDelay
			if isValid && isLinkBusy && now < first.dueAt {
				break
			}
			if popFirst(&q.entries[level]); level == priorityOrdinary {
				q.ordinaryCount -= first.datagramCount
			}
			if isValid {
				first.output.sendQueued(isLinkBusy)
			}
		}
	}
	e.scheduleOutput()
}

func (e *Endpoint) scheduleOutput() {
	q, now := &e.output, e.now()
	roomAt := now.Add(max(e.linkQueue.predictDelay(now)-maxLinkDelay/2, 0))
	for _, entries := range q.entries {
		if len(entries) > 0 {
			q.timer.ResetIfEarlier(min(roomAt, max(entries[0].dueAt, now.Add(maxLinkDelay/2))))
		}
	}
}

// mustWait reports whether the link has no room for the session's datagram.
func (s *Session) mustWait() bool {
	return !s.endpoint.hasRoom(s.options.priority) && !machine.IsInProcess(s.address)
}

// flushOrEnqueue ends the current datagram if the link has room. Until then, further messages join it.
func (s *Session) flushOrEnqueue() {
	switch {
	case s.buffer == nil:
	case !s.mustWait():
		s.flushNow()
	case s.ticket == 0:
		s.ticket = s.endpoint.enqueueOutput(s, s.options.priority, 1)
	}
}

func (s *Session) getTicket() uint64 { return s.ticket }

func (s *Session) sendQueued(isOverdue bool) {
	if isOverdue && s.options.priority == priorityRedundant {
		s.endpoint.CountDrop(DropOverloaded)
		s.discardDatagram()
	}
	s.flushNow()
}

// PacedOutput puts datagrams that use the endpoint's link, but none of its sessions, in the same queue.
type PacedOutput struct {
	endpoint *Endpoint
	send     func()
	ticket   uint64
}

// NewPacedOutput returns an output whose send function reports its datagrams with AnnounceExternalDatagrams.
func (e *Endpoint) NewPacedOutput(send func()) *PacedOutput {
	return &PacedOutput{endpoint: e, send: send}
}

// TrySend calls the send function if the link has room for datagramCount datagrams. Otherwise it returns false, and
// that function is called once later, however often TrySend is.
func (p *PacedOutput) TrySend(datagramCount int) bool {
	switch {
	case p.ticket != 0:
		return false
	case p.endpoint.hasRoom(priorityOrdinary):
		p.send()
		return true
	}
	p.ticket = p.endpoint.enqueueOutput(p, priorityOrdinary, datagramCount)
	return false
}

// Cancel prevents the pending call of the send function.
func (p *PacedOutput) Cancel() { p.ticket = 0 }

func (p *PacedOutput) getTicket() uint64 { return p.ticket }

func (p *PacedOutput) sendQueued(bool) {
	p.ticket = 0
	p.send()
}
