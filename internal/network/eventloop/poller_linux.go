//go:build !portable

package eventloop

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

// SupportsSharedSocket reports whether PortConfig.ShareSocket has an effect in this build.
const SupportsSharedSocket = true

const (
	supportsWorkers  = true
	maxEventsPerPoll = 1024
	// unsplitReadLimit is machine.Queue.GetReadLimit for a socket with a single queue.
	unsplitReadLimit = 1024
)

type socketHandle struct {
	// descriptor is -1 after the close. Other goroutines than the loop's hold closeMutex while they use it.
	descriptor int
	closeMutex sync.RWMutex
}

// poller moves batches of datagrams between sockets and ports. It watches its first socket directly
// and only the others through epoll, which adds a callback to every datagram sent or received.
type poller struct {
	*waiter
	*output
	// primary is the first socket, with its further queues if it has any.
	primary         queueSockets
	sheddingBuffers [machine.QueueCount]sheddingBuffer
	sockets         map[int32]*socket
	events          []unix.EpollEvent
	input           *batch
}

func newPoller(config Config) (*poller, error) {
	waiter, err := newWaiter(config.IsDedicated)
	if err != nil {
		return nil, err
	}
	return &poller{
		waiter:  waiter,
		sockets: map[int32]*socket{},
		events:  make([]unix.EpollEvent, maxEventsPerPoll),
		input:   newBatch(),
		output:  newOutput(),
	}, nil
}

func (p *poller) openSocket(s *socket) (err error) {
	if err := s.openDescriptor(net.ListenConfig{}); err != nil {
		return err
	}
	p.sockets[int32(s.descriptor)] = s
	if p.primary[machine.QueueOrdinary] == nil {
		err = p.setPrimary(s)
	} else {
		err = setEpollMembership(int(p.watched[secondaryIndex].Fd), s.descriptor, true)
	}
	if err != nil {
		p.closeSocket(s)
	}
	return err
}

// setPrimary replaces the primary socket and its queues; s may be nil.
func (p *poller) setPrimary(s *socket) error {
	previous := p.primary
	p.primary = queueSockets{machine.QueueOrdinary: s}
	if s != nil && !s.isShared() && s.port.config.SplitsQueues {
		if err := p.primary.split(); err != nil {
			s.port.config.Logger.Warn("cannot split the receive queue; CPU usage will be higher, "+
				"and an overload can delay the traffic between servers", "error", err)
		}
	}
	var err error
	for queue, opened := range p.primary {
		err = errors.Join(err, p.setWatched(firstQueueIndex+queue, opened))
	}
	previous.merge()
	return err
}

// openDescriptor keeps only a duplicate of the descriptor that package net opens, which removes the
// socket from the runtime's network poller.
func (s *socket) openDescriptor(config net.ListenConfig) error {
	connection, err := s.listenUDP(config)
	if err != nil {
		return err
	}
	defer connection.Close()
	rawConnection, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConnection.Control(func(descriptor uintptr) {
		// With fragmentation forbidden, the kernel skips generating an IP identifier per datagram.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
		if s.isShared() || s.replySources != nil {
			err = enablePacketInfo(int(descriptor), s.address.Addr().Is4())
		}
		if err == nil {
			s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	if err := errors.Join(err, controlErr); err != nil {
		return fmt.Errorf("configure socket %s: %w", s.address, err)
	}
	return nil
}

func (p *poller) closeSocket(s *socket) {
	p.flush()
	p.setWorkerCount(0) // No worker may use the descriptor afterwards. The loop starts them again.
	// Closing the descriptor removes it from epoll even if these calls fail.
	if s == p.primary[machine.QueueOrdinary] {
		_ = p.setPrimary(nil)
	} else {
		_ = setEpollMembership(int(p.watched[secondaryIndex].Fd), s.descriptor, false)
	}
	delete(p.sockets, int32(s.descriptor))
	s.closeDescriptor()
}

func (s *socket) closeDescriptor() {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	unix.Close(s.descriptor)
	s.descriptor = -1
}

// waitForEvent returns after a datagram, a wake call or deadline. If isDeferring, a datagram in a
// deferrable queue does not end the wait.
func (p *poller) waitForEvent(now, deadline clock.Time, isDeferring bool) error {
	return errors.Join(p.setParkingEnabled(!p.hasProcessor),
		p.setMuted(firstQueueIndex+int(machine.QueueDeferrable), isDeferring),
		p.setMuted(firstQueueIndex+int(machine.QueueProtectedDeferrable), isDeferring),
		p.wait(now, deadline))
}

// dispatchDatagrams passes the datagrams that have arrived to their ports.
func (p *poller) dispatchDatagrams(isDeferring bool) (result dispatchResult) {
	if p.primary[machine.QueueProtected] != nil {
		result = p.dispatchQueues(isDeferring)
	} else if p.isReadable(firstQueueIndex) {
		result.datagramCount = p.drainSocket(p.primary[machine.QueueOrdinary], unsplitReadLimit)
		result.hasBacklog = result.datagramCount >= unsplitReadLimit
	}
	if p.isReadable(secondaryIndex) {
		eventCount, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.watched[secondaryIndex].Fd),
			uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
		for _, event := range p.events[:max(int(eventCount), 0)] {
			if s := p.sockets[event.Fd]; s != nil {
				result.datagramCount += p.drainSocket(s, unsplitReadLimit)
			}
		}
	}
	return result
}

func (p *poller) drainSocket(s *socket, readLimit int) (datagramCount int) {
	for datagramCount < readLimit {
		if p.input.receiveFrom(s, readLimit-datagramCount); p.input.count == 0 {
			break
		}
		now := Now()
		for index := range p.input.count {
			slot, port := &p.input.slots[index], s.port
			source, datagram := slot.decodeAddress(), slot.content[:p.input.headers[index].size]
			if s.isShared() {
				port = s.portsByAddress[slot.control.decodeDestination()]
			} else if s.replySources != nil {
				s.receivePinned(now, source, slot.control.decodeDestination(), datagram)
				continue
			}
			if port != nil {
				port.receive(now, source, datagram)
			}
		}
		datagramCount += p.input.count
		if p.input.count < batchSize {
			break
		}
	}
	return datagramCount
}

func (p *poller) readStats() Stats {
	stats := Stats{FailedSendCount: p.failedCount.Load()}
	for queue, s := range p.primary {
		if s != nil {
			stats.Queues[queue] = s.readQueueStats()
		}
	}
	return stats
}

func (p *poller) close() {
	p.setWorkerCount(0)
	for _, s := range p.sockets {
		p.closeSocket(s)
	}
	p.waiter.close()
}
