package signaling

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/emiago/sipgo/sip"

	"ringtalk/internal/base/clock"
)

const (
	// maxConnections bounds the accepted connections. A further one replaces the oldest that is not trusted.
	maxConnections = 4096
	// idleTimeout exceeds the intervals of phones' keepalives, and of a call's OPTIONS requests.
	idleTimeout       = 5 * time.Minute
	maxQueuedMessages = 512
)

var lineEnd = []byte("\r\n")

// connection is a TCP connection, which may still be being opened.
type connection struct {
	outgoing  chan []byte
	ctx       context.Context
	close     context.CancelFunc
	createdAt time.Time
	isTLS     bool
	// isTrusted means that it was dialed, or has had a retained request. It requires the agent's mutex.
	isTrusted bool
}

// queueMessage closes a connection whose peer does not read.
func (c *connection) queueMessage(message []byte) {
	select {
	case c.outgoing <- message:
	default:
		c.close()
	}
}

func (a *Agent) acceptConnections(listener net.Listener) {
	for {
		socket, err := listener.Accept()
		if err != nil {
			if !clock.Sleep(a.lifetime, timerT1) { // The process may be out of file descriptors.
				return
			}
			continue
		}
		remote := unmapAddress(socket.RemoteAddr().(*net.TCPAddr).AddrPort())
		a.mutex.Lock()
		if len(a.connections) < maxConnections || a.evictConnection() {
			accepted := a.addConnection(remote)
			_, accepted.isTLS = socket.(*tls.Conn)
			go a.runConnection(accepted, socket, remote)
		} else {
			socket.Close()
		}
		a.mutex.Unlock()
	}
}

// evictConnection requires a.mutex.
func (a *Agent) evictConnection() (isEvicted bool) {
	var oldest netip.AddrPort
	for remote, open := range a.connections {
		if !open.isTrusted && (!oldest.IsValid() || open.createdAt.Before(a.connections[oldest].createdAt)) {
			oldest = remote
		}
	}
	if oldest.IsValid() {
		a.connections[oldest].close()
		delete(a.connections, oldest)
	}
	return oldest.IsValid()
}

// addConnection requires a.mutex.
func (a *Agent) addConnection(remote netip.AddrPort) *connection {
	added := &connection{outgoing: make(chan []byte, maxQueuedMessages), createdAt: time.Now()}
	added.ctx, added.close = context.WithCancel(a.lifetime)
	a.connections[remote] = added
	context.AfterFunc(added.ctx, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.connections[remote] == added {
			delete(a.connections, remote)
		}
	})
	return added
}

// findConnection returns nil after Close, and if there is no connection and mayConnect is false or it needs TLS.
func (a *Agent) findConnection(destination flow, mayConnect bool) *connection {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, remote := range []netip.AddrPort{destination.connected, destination.remote} {
		if open := a.connections[remote]; open != nil && open.ctx.Err() == nil && open.isTLS == destination.isTLS {
			return open
		}
	}
	if !mayConnect || destination.isTLS || a.lifetime.Err() != nil {
		return nil
	}
	dialed := a.addConnection(destination.remote)
	dialed.isTrusted = true
	go func() {
		dialer := net.Dialer{Timeout: TransactionTimeout}
		if local := a.socket.LocalAddr().(*net.UDPAddr); !local.IP.IsUnspecified() {
			dialer.LocalAddr = &net.TCPAddr{IP: local.IP, Zone: local.Zone}
		}
		if socket, err := dialer.DialContext(dialed.ctx, "tcp", destination.remote.String()); err == nil {
			a.runConnection(dialed, socket, destination.remote)
		}
		dialed.close()
	}()
	return dialed
}

func (a *Agent) runConnection(open *connection, socket net.Conn, remote netip.AddrPort) {
	defer open.close()
	context.AfterFunc(open.ctx, func() { socket.Close() })
	if !a.completeHandshake(socket, remote) {
		return
	}
	go func() {
		defer open.close()
		for {
			select {
			case message := <-open.outgoing:
				if _, err := socket.Write(message); err != nil {
					return
				}
			case <-open.ctx.Done():
				return
			}
		}
	}()
	for reader := bufio.NewReader(socket); socket.SetReadDeadline(time.Now().Add(idleTimeout)) == nil; {
		content, err := readMessage(reader)
		if err != nil {
			return
		} else if content == nil {
			open.queueMessage(lineEnd)
			continue
		}
		message, err := sip.ParseMessage(content)
		a.handleMessage(message, err, flow{remote: remote, isTCP: true, isTLS: open.isTLS, connected: remote})
	}
}

// readMessage returns one message, or nil for a keepalive of two empty lines (RFC 5626, section 3.5.1).
func readMessage(reader *bufio.Reader) (content []byte, err error) {
	bodySize, lineStart := 0, 0
	for {
		part, err := reader.ReadSlice('\n')
		if content = append(content, part...); len(content) > maxMessageSize {
			return nil, sip.ErrMessageTooLarge
		} else if errors.Is(err, bufio.ErrBufferFull) {
			continue
		} else if err != nil {
			return nil, err
		}
		line := content[lineStart:]
		if lineStart > 0 && bytes.Equal(line, lineEnd) {
			break
		}
		name, value, _ := strings.Cut(strings.ToLower(string(line)), ":")
		if name = strings.TrimRight(name, " \t"); name == "content-length" || name == "l" {
			bodySize, err = strconv.Atoi(strings.TrimSpace(value))
			if err != nil || bodySize < 0 || bodySize > maxMessageSize {
				return nil, fmt.Errorf("invalid Content-Length %q", value)
			}
		}
		lineStart = len(content)
	}
	if content = bytes.TrimLeft(content, "\r\n"); len(content) == 0 {
		return nil, nil
	}
	body := make([]byte, bodySize)
	_, err = io.ReadFull(reader, body)
	return append(content, body...), err
}
