//go:build !linux || portable

package eventloop

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

// SupportsSharedSocket reports whether PortConfig.ShareSocket has an effect in this build.
const SupportsSharedSocket = false

const supportsWorkers = false

// maxReceivedDatagrams bounds the datagrams between the reader goroutines and the loop.
const maxReceivedDatagrams = 1024

type socketHandle struct{ connection *net.UDPConn }

// poller uses package net and one reader goroutine per socket. The "portable" build tag selects it
// on Linux too, for tests.
type poller struct {
	sockets  map[*socket]struct{}
	received chan receivedDatagram
	woken    chan struct{}
	closed   chan struct{}
	readers  sync.WaitGroup
	// first is the datagram that ended the wait, if its port is not nil.
	first           receivedDatagram
	failedSendCount uint64
}

type receivedDatagram struct {
	port    *Port
	source  netip.AddrPort
	content []byte
}

func (d receivedDatagram) dispatch() { d.port.receive(Now(), d.source, d.content) }

func newPoller(Config) (*poller, error) {
	return &poller{
		sockets:  map[*socket]struct{}{},
		received: make(chan receivedDatagram, maxReceivedDatagrams),
		woken:    make(chan struct{}, 1),
		closed:   make(chan struct{}),
	}, nil
}

func (p *poller) openSocket(s *socket) (err error) {
	if s.connection, err = s.listenUDP(net.ListenConfig{}); err != nil {
		return err
	}
	p.sockets[s] = struct{}{}
	p.readers.Go(func() { p.readSocket(s) })
	return nil
}

func (p *poller) readSocket(s *socket) {
	// The extra byte lets the machine recognize an oversized datagram.
	buffer := make([]byte, machine.MaxDatagramSize+1)
	for {
		size, source, err := s.connection.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		select {
		case p.received <- receivedDatagram{s.port, unmapAddress(source), bytes.Clone(buffer[:size])}:
		case <-p.closed:
			return
		}
	}
}

func (p *poller) closeSocket(s *socket) {
	delete(p.sockets, s)
	s.connection.Close()
}

func (p *poller) send(
	s *socket, _ netip.Addr, destination netip.AddrPort, datagram []byte, encryption *machine.Encryption,
) {
	if _, err := s.connection.WriteToUDPAddrPort(encryption.Seal(datagram), destination); err != nil {
		p.failedSendCount++
	}
}

func (p *poller) readStats() Stats { return Stats{FailedSendCount: p.failedSendCount} }

// setWorkerCount has nothing to do, because this poller has no workers.
func (p *poller) setWorkerCount(int) {}

func (p *poller) getWorkerTime() time.Duration { return 0 }

// flush has nothing to do, because send does not batch.
func (p *poller) flush() {}

// setLoaded has nothing to do, because this poller has one way to wait.
func (p *poller) setLoaded(bool) {}

func (p *poller) sleep(duration time.Duration) { time.Sleep(duration) }

// waitForEvent defers nothing, because this poller has a single queue.
func (p *poller) waitForEvent(now, deadline clock.Time, _ bool) error {
	select {
	case p.first = <-p.received:
	case <-p.woken:
	case <-time.After(deadline.Sub(now)):
	}
	return nil
}

func (p *poller) dispatchDatagrams(bool) (result dispatchResult) {
	if p.first.port != nil {
		p.first.dispatch()
		p.first = receivedDatagram{}
		result.datagramCount++
	}
	for range len(p.received) {
		(<-p.received).dispatch()
		result.datagramCount++
	}
	return result
}

func (p *poller) wake() {
	select {
	case p.woken <- struct{}{}:
	default:
	}
}

func (p *poller) close() {
	close(p.closed)
	for s := range p.sockets {
		p.closeSocket(s)
	}
	p.readers.Wait()
}
