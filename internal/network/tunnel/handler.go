package tunnel

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/coder/websocket"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/wsconn"
)

// idleTimeout is the transport's: after it the server has forgotten the session.
const idleTimeout = time.Minute

// sessionCheckInterval is how long a tunnel is not checked after it was seen to carry a session.
const sessionCheckInterval = 20 * time.Second

// SessionChecker reports whether datagram names a session that the server has established with source.
type SessionChecker func(source netip.AddrPort, datagram []byte) bool

// Handler is the server's end of the tunnels. It gives each a UDP socket that is connected to the
// server's own, so a tunnel can reach nothing else, and its datagrams pass the same checks as any other.
// A tunnel without a session can lose its slot, and ends after idleTimeout.
type Handler struct {
	target     *net.UDPAddr
	acceptor   *wsconn.Acceptor
	hasSession SessionChecker
}

// NewHandler returns a handler for the UDP socket that is bound to address.
func NewHandler(address netip.AddrPort, acceptor *wsconn.Acceptor, hasSession SessionChecker) *Handler {
	if address.Addr().IsUnspecified() {
		address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), address.Port())
	}
	return &Handler{target: net.UDPAddrFromAddrPort(address), acceptor: acceptor, hasSession: hasSession}
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	socket, err := net.DialUDP("udp", nil, h.target)
	if err != nil {
		h.acceptor.Refuse(w, wsconn.KindTunnel, wsconn.ReasonLimit) // The host has no free port or descriptor.
		return
	}
	defer socket.Close()
	connection, err := h.acceptor.Accept(w, r, wsconn.KindTunnel)
	if err != nil {
		return // Accept has written the response.
	}
	defer connection.Close()
	connection.SetReadLimit(machine.MaxDatagramSize)
	go copyToHandset(connection, socket)
	h.copyToServer(connection, socket)
}

func (h *Handler) copyToServer(connection *wsconn.Socket, socket *net.UDPConn) {
	local := socket.LocalAddr().(*net.UDPAddr).AddrPort()
	source := netip.AddrPortFrom(local.Addr().Unmap(), local.Port())
	nextCheckAt := time.Now()
	for _, datagram, err := connection.Read(idleTimeout); err == nil; _, datagram, err = connection.Read(idleTimeout) {
		_, _ = socket.Write(datagram) // A failure is equivalent to packet loss.
		switch now := time.Now(); {
		case now.Before(nextCheckAt):
		case h.hasSession(source, datagram):
			connection.MarkAuthenticated()
			nextCheckAt = now.Add(sessionCheckInterval)
		case now.Sub(nextCheckAt) > idleTimeout:
			return
		}
	}
}

// copyToHandset ends the tunnel after an error, or when the server has sent nothing for idleTimeout.
func copyToHandset(connection *wsconn.Socket, socket *net.UDPConn) {
	defer connection.Abort()
	buffer := make([]byte, machine.MaxDatagramSize)
	for {
		deadlineErr := socket.SetReadDeadline(time.Now().Add(idleTimeout))
		size, err := socket.Read(buffer)
		if errors.Join(deadlineErr, err) != nil {
			return
		}
		connection.Send(websocket.MessageBinary, buffer[:size])
	}
}
