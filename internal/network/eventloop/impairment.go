package eventloop

import (
	"net/netip"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/netem"
)

// maxDelayedDatagrams bounds the datagrams that one loop holds back. Further ones are lost.
const maxDelayedDatagrams = 1 << 18

// Impairment injects loss, delay and duplication between a machine and its socket. Each function is
// called once per datagram, on the loop's goroutine. A nil function leaves its direction unimpaired.
type Impairment struct {
	Inbound func(source netip.AddrPort, size int) netem.Delivery
	// Outbound also returns the result of OpenAlias from which the datagram leaves, or nil.
	Outbound func(destination netip.AddrPort, size int) (netem.Delivery, *Port)
	// RemoteOutbound replaces Outbound for the datagrams of a RemoteSender, on whose loop it is called.
	RemoteOutbound func() netem.Delivery
}

// OpenAlias gives p's machine a further address, as a NAT does. The alias has its own
// Impairment.Inbound, and must be closed separately.
func (p *Port) OpenAlias(config PortConfig) (*Port, error) {
	alias, err := p.loop.Listen(config)
	if err == nil {
		alias.receiver = p
	}
	return alias, err
}

// SetImpairment replaces PortConfig.Impairment.
func (p *Port) SetImpairment(impairment Impairment) { p.config.Impairment = impairment }

func isImmediate(delivery netem.Delivery) bool { return delivery.Count == 1 && delivery.Delays[0] <= 0 }

// forwardFunc is Port.transmitSealed or Port.deliver.
type forwardFunc func(port *Port, remote netip.AddrPort, datagram []byte)

// delayQueue holds datagrams on the loop's scheduler, and reuses their memory.
type delayQueue struct {
	free           []*delayedDatagram
	allocatedCount int
}

type delayedDatagram struct {
	timer   *clock.Timer
	forward forwardFunc
	port    *Port
	remote  netip.AddrPort
	content []byte
}

func (q *delayQueue) schedule(
	delivery netem.Delivery, forward forwardFunc, port *Port, remote netip.AddrPort, datagram []byte,
) {
	if isImmediate(delivery) {
		forward(port, remote, datagram)
		return
	}
	for _, delay := range delivery.Delays[:delivery.Count] {
		if delayed := q.acquireEntry(port.loop.scheduler); delayed != nil {
			delayed.forward, delayed.port, delayed.remote = forward, port, remote
			delayed.content = append(delayed.content[:0], datagram...)
			delayed.timer.ResetAfter(delay)
		}
	}
}

// acquireEntry returns nil if maxDelayedDatagrams entries are in use.
func (q *delayQueue) acquireEntry(scheduler *clock.Scheduler) *delayedDatagram {
	if lastIndex := len(q.free) - 1; lastIndex >= 0 {
		delayed := q.free[lastIndex]
		q.free = q.free[:lastIndex]
		return delayed
	}
	if q.allocatedCount == maxDelayedDatagrams {
		return nil
	}
	q.allocatedCount++
	delayed := &delayedDatagram{}
	delayed.timer = scheduler.NewTimer(func() {
		delayed.forward(delayed.port, delayed.remote, delayed.content)
		delayed.port = nil
		q.free = append(q.free, delayed)
	})
	return delayed
}
