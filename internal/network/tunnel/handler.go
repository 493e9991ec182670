package tunnel

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/coder/websocket"

	"ringtalk/internal/base/machine"
)

const (
	// maxTunnelCount leaves most of a server's HTTP connections to pages and the admin API.
	maxTunnelCount = 1024
	// idleTimeout is the transport's: after it the server has forgotten the session.
	idleTimeout = time.Minute
	// writeTimeout ends a tunnel whose handset has stopped reading.
	writeTimeout = 5 * time.Second
)

// Handler is the server's end of the tunnels. It gives each a UDP socket that is connected to the
// server's own, so a tunnel can reach nothing else, and its datagrams pass the same checks as any other.
type Handler struct {
	target *net.UDPAddr
	slots  chan struct{}
}

// NewHandler returns a handler for the UDP socket that is bound to address.
func NewHandler(address netip.AddrPort) *Handler {
	if address.Addr().IsUnspecified() {
		address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), address.Port())
	}
	return &Handler{target: net.UDPAddrFromAddrPort(address), slots: make(chan struct{}, maxTunnelCount)}
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	select {
	case h.slots <- struct{}{}:
		defer func() { <-h.slots }()
	default:
		http.Error(w, "this server has its maximum number of tunnels", http.StatusServiceUnavailable)
		return
	}
	socket, err := net.DialUDP("udp", nil, h.target)
	if err != nil {
		http.Error(w, "cannot open a UDP socket for the tunnel", http.StatusServiceUnavailable)
		return
	}
	defer socket.Close()
	connection, err := websocket.Accept(w, r, nil)
	if err != nil {
		return // Accept has written the response.
	}
	connection.SetReadLimit(machine.MaxDatagramSize)
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	go func() {
		defer cancel()
		copyToHandset(ctx, connection, socket)
	}()
	for _, datagram, err := connection.Read(ctx); err == nil; _, datagram, err = connection.Read(ctx) {
		_, _ = socket.Write(datagram) // A failure is equivalent to packet loss.
	}
	_ = connection.CloseNow()
}

// copyToHandset returns after an error, or when the server has sent nothing for idleTimeout.
func copyToHandset(ctx context.Context, connection *websocket.Conn, socket *net.UDPConn) {
	buffer := make([]byte, machine.MaxDatagramSize)
	for {
		deadlineErr := socket.SetReadDeadline(time.Now().Add(idleTimeout))
		size, err := socket.Read(buffer)
		if errors.Join(deadlineErr, err) != nil {
			return
		}
		writeContext, cancel := context.WithTimeout(ctx, writeTimeout)
		err = connection.Write(writeContext, websocket.MessageBinary, buffer[:size])
		cancel()
		if err != nil {
			return
		}
	}
}
