package eventloop

import (
	"context"
	"fmt"
	"net"
	"net/netip"

	"ringtalk/internal/base/machine"
)

// socketBufferSize is the requested size of each socket's kernel buffers. Linux doubles it, and may grant less.
const socketBufferSize = machine.ReceiveBufferBytes / 2

// socket is a UDP socket with either one port or, if it is shared, one port per local IP address.
type socket struct {
	socketHandle
	address        netip.AddrPort
	port           *Port
	portsByAddress map[netip.Addr]*Port
	// replySources is nil unless PortConfig.PinsReplySource applies.
	replySources *replySources
	// sessionSources is the same for the authenticated datagrams alone.
	sessionSources *replySources
}

func (s *socket) isShared() bool { return s.portsByAddress != nil }

// listenUDP opens the socket at s.address, and updates s.address to the bound address.
func (s *socket) listenUDP(config net.ListenConfig) (*net.UDPConn, error) {
	network := "udp"
	if s.address.Addr().Is4() {
		network = "udp4"
	}
	listener, err := config.ListenPacket(context.Background(), network, net.UDPAddrFromAddrPort(s.address).String())
	if err != nil {
		return nil, err
	}
	connection := listener.(*net.UDPConn)
	// Smaller buffers only make loss in a burst more likely.
	_ = connection.SetReadBuffer(socketBufferSize)
	_ = connection.SetWriteBuffer(socketBufferSize)
	s.address = unmapAddress(connection.LocalAddr().(*net.UDPAddr).AddrPort())
	return connection, nil
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// Rebind moves the port to another address, which is interpreted like PortConfig.Address. Datagrams
// to the old address are lost. After an error the port keeps the old address.
func (p *Port) Rebind(address netip.AddrPort) error {
	if p.socket == nil {
		return net.ErrClosed
	}
	return p.bind(address)
}

func (p *Port) bind(address netip.AddrPort) error {
	if p.config.ShareSocket {
		if SupportsSharedSocket {
			return p.bindShared(address.Addr())
		}
		address = netip.MustParseAddrPort("127.0.0.1:0")
	}
	opened := &socket{address: address, port: p}
	if p.config.PinsReplySource && (!address.Addr().IsValid() || address.Addr().IsUnspecified()) {
		opened.replySources, opened.sessionSources = newReplySources(), newReplySources()
	}
	if err := p.loop.poller.openSocket(opened); err != nil {
		return err
	}
	p.unbind()
	p.socket, p.address = opened, opened.address
	return nil
}

func (p *Port) bindShared(address netip.Addr) error {
	l := p.loop
	if !address.Is4() || !address.IsLoopback() {
		return fmt.Errorf("shared socket: %s is not an IPv4 loopback address", address)
	}
	if l.sharedSocket == nil {
		opened := &socket{
			address: netip.AddrPortFrom(netip.IPv4Unspecified(), 0), portsByAddress: map[netip.Addr]*Port{},
		}
		if err := l.poller.openSocket(opened); err != nil {
			return err
		}
		l.sharedSocket = opened
	}
	if l.sharedSocket.portsByAddress[address] != nil {
		return fmt.Errorf("shared socket: %s is already in use", address)
	}
	p.unbind()
	l.sharedSocket.portsByAddress[address] = p
	p.socket, p.address = l.sharedSocket, netip.AddrPortFrom(address, l.sharedSocket.address.Port())
	return nil
}

func (p *Port) unbind() {
	if p.socket == nil {
		return
	}
	if p.socket.isShared() {
		delete(p.socket.portsByAddress, p.address.Addr())
	} else {
		p.loop.poller.closeSocket(p.socket)
	}
	p.socket = nil
}
