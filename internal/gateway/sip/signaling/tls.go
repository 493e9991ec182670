package signaling

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"time"
)

// ListenTLS makes the agent serve SIP over TLS at address too. It must precede Serve. The agent opens no TLS
// connection, so it reaches such a peer only while the peer keeps one open.
func (a *Agent) ListenTLS(address netip.AddrPort, config *tls.Config) error {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	a.handshakeLog.Interval = time.Second
	a.tlsListener = tls.NewListener(listener, config)
	a.advertiseTLS = netip.AddrPortFrom(a.advertise.Addr(), listener.Addr().(*net.TCPAddr).AddrPort().Port())
	return nil
}

// completeHandshake succeeds at once without TLS. It logs why a peer that has sent data cannot connect.
func (a *Agent) completeHandshake(socket net.Conn, remote netip.AddrPort) (isComplete bool) {
	secure, isTLS := socket.(*tls.Conn)
	if !isTLS {
		return true
	}
	err := errors.Join(secure.SetReadDeadline(time.Now().Add(idleTimeout)), secure.Handshake())
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
		a.handshakeLog.Do(func() { a.logger.Warn("SIP TLS handshake failed", "source", remote, "error", err) })
	}
	return err == nil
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
