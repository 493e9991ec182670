//go:build !portable

package eventloop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// SupportsSharedSocket reports whether PortConfig.ShareSocket has an effect in this build.
const SupportsSharedSocket = true

const (
	// maxBatchesPerPoll bounds the input from one socket between two runs of the timers.
	maxBatchesPerPoll = 16
	maxEventsPerPoll  = 1024
	eventCounterSize  = 8
)

// Indexes into poller.watched.
const (
	wakeIndex = iota
	primaryIndex
	epollIndex
	watchedCount
)

type socketHandle struct{ descriptor int }

// poller waits in ppoll on an eventfd, on its first socket, and on an epoll instance with all other
// sockets. A socket in an epoll set pays for a callback on every datagram sent or received.
type poller struct {
	wakeDescriptor  int
	epollDescriptor int
	watched         [watchedCount]unix.PollFd
	primary         *socket
	sockets         map[int32]*socket
	events          []unix.EpollEvent

	input, output *batch
	// outputSocket is the socket of all datagrams in output.
	outputSocket *socket
}

func newPoller() (*poller, error) {
	wakeDescriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	epollDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		unix.Close(wakeDescriptor)
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &poller{
		wakeDescriptor:  wakeDescriptor,
		epollDescriptor: epollDescriptor,
		watched: [...]unix.PollFd{
			wakeIndex:    {Fd: int32(wakeDescriptor), Events: unix.POLLIN},
			primaryIndex: {Fd: -1, Events: unix.POLLIN},
			epollIndex:   {Fd: int32(epollDescriptor), Events: unix.POLLIN},
		},
		sockets: map[int32]*socket{},
		events:  make([]unix.EpollEvent, maxEventsPerPoll),
		input:   newBatch(),
		output:  newBatch(),
	}, nil
}

func (p *poller) openSocket(s *socket) error {
	if err := s.openDescriptor(); err != nil {
		return err
	}
	descriptor := int32(s.descriptor)
	if p.primary == nil {
		p.primary, p.watched[primaryIndex].Fd = s, descriptor
	} else if err := unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_ADD, s.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: descriptor}); err != nil {
		unix.Close(s.descriptor)
		return os.NewSyscallError("epoll_ctl", err)
	}
	p.sockets[descriptor] = s
	return nil
}

// openDescriptor keeps only a duplicate of the descriptor that package net opens, which removes the
// socket from the runtime's network poller.
func (s *socket) openDescriptor() error {
	connection, err := s.listenUDP()
	if err != nil {
		return err
	}
	defer connection.Close()
	rawConnection, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConnection.Control(func(descriptor uintptr) {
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
	if s == p.primary {
		p.primary, p.watched[primaryIndex].Fd = nil, -1
	} else {
		_ = unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_DEL, s.descriptor, nil)
	}
	delete(p.sockets, int32(s.descriptor))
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

func (p *poller) sleep(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	_, _ = unix.Ppoll(p.watched[:primaryIndex], &timeout, nil)
}

// poll waits for a datagram, a wake call or the timeout, and dispatches the datagrams that have arrived.
func (p *poller) poll(timeout time.Duration) (datagramCount int, err error) {
	timespec := unix.NsecToTimespec(int64(min(timeout, time.Second)))
	if _, err := unix.Ppoll(p.watched[:], &timespec, nil); errors.Is(err, unix.EINTR) {
		return 0, nil
	} else if err != nil {
		return 0, os.NewSyscallError("ppoll", err)
	}
	if p.watched[wakeIndex].Revents != 0 {
		var counter [eventCounterSize]byte
		_, _ = unix.Read(p.wakeDescriptor, counter[:])
	}
	if p.watched[primaryIndex].Revents != 0 {
		datagramCount += p.drainSocket(p.primary)
	}
	if p.watched[epollIndex].Revents != 0 {
		eventCount, _ := unix.EpollWait(p.epollDescriptor, p.events, 0)
		for _, event := range p.events[:max(eventCount, 0)] {
			if s := p.sockets[event.Fd]; s != nil {
				datagramCount += p.drainSocket(s)
			}
		}
	}
	return datagramCount, nil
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

// wake interrupts the current or the next wait. It is safe for concurrent use.
func (p *poller) wake() {
	var increment [eventCounterSize]byte
	binary.NativeEndian.PutUint64(increment[:], 1)
	_, _ = unix.Write(p.wakeDescriptor, increment[:]) // It fails only if a wake-up is already pending.
}

func (p *poller) close() {
	for _, s := range p.sockets {
		p.closeSocket(s)
	}
	unix.Close(p.epollDescriptor)
	unix.Close(p.wakeDescriptor)
}
