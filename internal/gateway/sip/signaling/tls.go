package signaling

import (
	"crypto/tls"
	"net"
	"net/netip"
)

// ListenTLS makes the agent serve SIP over TLS at address too. It must precede Serve. The agent opens no TLS
// connection, so it reaches such a peer only while the peer keeps one open.
func (a *Agent) ListenTLS(address netip.AddrPort, config *tls.Config) error {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	a.tlsListener = tls.NewListener(listener, config)
	a.advertiseTLS = netip.AddrPortFrom(a.advertise.Addr(), listener.Addr().(*net.TCPAddr).AddrPort().Port())
	return nil
}

// TLSAddress returns the address at which peers reach the agent over TLS. It is invalid without ListenTLS.
func (a *Agent) TLSAddress() netip.AddrPort { return a.advertiseTLS }

// IsEncrypted reports whether r arrived over TLS. Its responses then use nothing else.
func (r *Request) IsEncrypted() bool { return r.getReplyFlow().isTLS }

// describeTransport returns the name of the transport of f, and the agent's address for it.
func (a *Agent) describeTransport(f flow) (name string, address netip.AddrPort) {
	switch {
	case f.isTLS:
		return "TLS", a.advertiseTLS
	case f.isTCP:
		return "TCP", a.advertise
	}
	return "UDP", a.advertise
}
