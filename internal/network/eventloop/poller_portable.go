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

func (p *poller) send(s *socket, _ netip.Addr, destination netip.AddrPort, datagram []byte) {
	_, _ = s.connection.WriteToUDPAddrPort(datagram, destination) // An error is packet loss.
}

// flush has nothing to do, because send does not batch.
func (p *poller) flush() {}

// setLoaded has nothing to do, because this poller has one way to wait.
func (p *poller) setLoaded(bool) {}

func (p *poller) sleep(duration time.Duration) { time.Sleep(duration) }

// poll defers nothing, because this poller cannot separate the deferrable datagrams.
func (p *poller) poll(now, deadline clock.Time, _ bool) (datagramCount, deferrableCount int, err error) {
	select {
	case datagram := <-p.received:
		datagram.dispatch()
		datagramCount++
	case <-p.woken:
	case <-time.After(deadline.Sub(now)):
	}
	for range len(p.received) {
		(<-p.received).dispatch()
		datagramCount++
	}
	return datagramCount, 0, nil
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
