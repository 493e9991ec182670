//go:build !portable

package eventloop

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"ringtalk/internal/base/clock"
)

// SupportsSharedSocket reports whether PortConfig.ShareSocket has an effect in this build.
const SupportsSharedSocket = true

const (
	// maxBatchesPerPoll bounds the input from one socket between two runs of the timers.
	maxBatchesPerPoll = 16
	maxEventsPerPoll  = 1024
)

type socketHandle struct{ descriptor int }

// poller moves batches of datagrams between sockets and ports. It watches its first socket directly
// and only the others through epoll, which adds a callback to every datagram sent or received.
type poller struct {
	*waiter
	primary *socket
	// deferred receives the deferrable datagrams for the address of primary. It may be nil.
	deferred *socket
	sockets  map[int32]*socket
	events   []unix.EpollEvent

	input, output *batch
	// outputSocket is the socket of all datagrams in output.
	outputSocket *socket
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
		output:  newBatch(),
	}, nil
}

func (p *poller) openSocket(s *socket) (err error) {
	if err := s.openDescriptor(net.ListenConfig{}); err != nil {
		return err
	}
	p.sockets[int32(s.descriptor)] = s
	if p.primary == nil {
		err = p.setPrimary(s)
	} else {
		err = setEpollMembership(int(p.watched[secondaryIndex].Fd), s.descriptor, true)
	}
	if err != nil {
		p.closeSocket(s)
	}
	return err
}

// setPrimary replaces the primary socket and its deferred socket; s may be nil.
func (p *poller) setPrimary(s *socket) error {
	err := errors.Join(p.setWatched(primaryIndex, s), p.setWatched(deferredIndex, nil))
	if p.deferred != nil {
		p.deferred.closeDescriptor()
	}
	p.primary, p.deferred = s, nil
	if s != nil && !s.isShared() && s.port.config.DeferDatagrams {
		var openErr error
		if p.deferred, openErr = s.openDeferredSocket(); openErr != nil {
			s.port.config.Logger.Warn("cannot defer datagrams; CPU usage will be higher", "error", openErr)
		}
	}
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
		if s.isShared() {
			err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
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
	// Closing the descriptor removes it from epoll even if these calls fail.
	if s == p.primary {
		_ = p.setPrimary(nil)
	} else {
		_ = setEpollMembership(int(p.watched[secondaryIndex].Fd), s.descriptor, false)
	}
	delete(p.sockets, int32(s.descriptor))
	s.closeDescriptor()
}

func (s *socket) closeDescriptor() {
	unix.Close(s.descriptor)
	s.descriptor = -1
}

func (p *poller) send(s *socket, source netip.Addr, destination netip.AddrPort, datagram []byte) {
	if s != p.outputSocket || p.output.count == batchSize {
		p.flush()
		p.outputSocket = s
	}
	p.output.appendDatagram(s, source, destination, datagram)
}

func (p *poller) flush() { p.output.sendTo(p.outputSocket) }

// poll waits for a datagram, a wake call or deadline, and dispatches the datagrams that have arrived.
// If isDeferring, a datagram on the deferred socket does not end the wait. Such datagrams count only
// in deferrableCount.
func (p *poller) poll(now, deadline clock.Time, isDeferring bool) (datagramCount, deferrableCount int, err error) {
	watched := p.deferred
	if isDeferring {
		watched = nil
	}
	if err := errors.Join(p.setWatched(deferredIndex, watched), p.wait(now, deadline)); err != nil {
		return 0, 0, err
	}
	// The deferred datagrams come first because they are usually the older ones.
	if p.deferred != nil && (isDeferring || p.isReadable(deferredIndex)) {
		deferrableCount = p.drainSocket(p.deferred)
	}
	if p.isReadable(primaryIndex) {
		datagramCount += p.drainSocket(p.primary)
	}
	if p.isReadable(secondaryIndex) {
		eventCount, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.watched[secondaryIndex].Fd),
			uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
		for _, event := range p.events[:max(int(eventCount), 0)] {
			if s := p.sockets[event.Fd]; s != nil {
				datagramCount += p.drainSocket(s)
			}
		}
	}
	return datagramCount, deferrableCount, nil
}

func (p *poller) drainSocket(s *socket) (datagramCount int) {
	for range maxBatchesPerPoll {
		p.input.receiveFrom(s)
		now := Now()
		for index := range p.input.count {
			slot, port := &p.input.slots[index], s.port
			if s.isShared() {
				port = s.portsByAddress[netip.AddrFrom4(slot.control.info.Addr)]
			}
			if port != nil {
				port.receive(now, slot.decodeAddress(), slot.content[:p.input.headers[index].size])
			}
		}
		datagramCount += p.input.count
		if p.input.count < batchSize {
			break
		}
	}
	return datagramCount
}

func (p *poller) close() {
	for _, s := range p.sockets {
		p.closeSocket(s)
	}
	p.waiter.close()
}
