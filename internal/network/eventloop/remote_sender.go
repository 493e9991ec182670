package eventloop

import "net/netip"

// Route is how a port's datagrams reach one peer.
type Route struct {
	peer netip.AddrPort
	// source is the zero value if the kernel may choose it.
	source netip.Addr
}

// FindRoute returns the route to peer, which PortConfig.PinsReplySource derives from its latest datagram.
func (p *Port) FindRoute(peer netip.AddrPort) Route {
	if p.socket == nil || p.socket.replySources == nil {
		return Route{peer: peer}
	}
	return Route{peer, p.socket.replySources.findSource(peer)}
}

// RemoteSender lets another loop send from a port's address, without a wake-up of the port's own loop. It belongs to
// that other loop. Its datagrams are lost once the port is closed.
type RemoteSender struct {
	loop       *Loop
	socket     *socket
	impairment Impairment
}

// NewRemoteSender returns a sender for loop, which may be that of p. p must not share its socket, nor be rebound.
func (p *Port) NewRemoteSender(loop *Loop) *RemoteSender {
	return &RemoteSender{loop, p.socket, p.config.Impairment}
}

// SendDatagram copies datagram before it returns.
func (s *RemoteSender) SendDatagram(route Route, datagram []byte) {
	if s.impairment.RemoteOutbound == nil {
		s.loop.poller.send(s.socket, route.source, route.peer, datagram, &noEncryption)
		return
	}
	transmit := func(_ *Port, peer netip.AddrPort, delayed []byte) {
		s.loop.poller.send(s.socket, route.source, peer, delayed, &noEncryption)
	}
	s.loop.delayed.schedule(s.impairment.RemoteOutbound(), transmit, &Port{loop: s.loop}, route.peer, datagram)
}
