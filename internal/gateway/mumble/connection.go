package mumble

import (
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/gateway/mumble/protocol"
)

const (
	// maxPendingBytes may wait for the socket before the connection is aborted.
	maxPendingBytes = 256 << 10
	// flushTimeout bounds the last write before a connection closes.
	flushTimeout = 2 * time.Second
	// maxTrackedWrites is the length of connection.writes from which each write checks for their acknowledgement.
	maxTrackedWrites = 64
)

// completedWrite has the offsets of a write's end in the messages and in the TCP stream.
type completedWrite struct{ messageOffset, streamOffset int64 }

// countingSocket counts the bytes that TLS writes.
type countingSocket struct {
	*net.TCPConn
	writtenCount atomic.Int64
}

func (s *countingSocket) Write(content []byte) (int, error) {
	size, err := s.TCPConn.Write(content)
	s.writtenCount.Add(int64(size))
	return size, err
}

// connection is the TLS stream to one client. Its methods for sending never block, and are safe for concurrent use.
type connection struct {
	source netip.AddrPort
	socket *countingSocket
	stream *tls.Conn

	mutex     sync.Mutex
	pending   []byte
	isClosing bool
	// hasOutput wakes writePending.
	hasOutput chan struct{}
	// takenOffset counts the bytes of the messages before pending, and deliveredOffset those that the client's host has
	// acknowledged. writes lie between the two.
	takenOffset, deliveredOffset int64
	writes                       []completedWrite
}

func getAddrPort(address net.Addr) netip.AddrPort {
	parsed := address.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(parsed.Addr().Unmap(), parsed.Port())
}

// newConnection starts a goroutine that ends after closeAfterFlush.
func newConnection(socket *net.TCPConn, config *tls.Config) *connection {
	c := &connection{
		source: getAddrPort(socket.RemoteAddr()), socket: &countingSocket{TCPConn: socket}, hasOutput: make(chan struct{}, 1),
	}
	c.stream = tls.Server(c.socket, config)
	go c.writePending()
	return c
}

func (c *connection) shakeHands(deadline time.Time) error {
	_ = c.socket.SetReadDeadline(deadline) // It fails only for a closed socket, as the read then does.
	return c.stream.Handshake()
}

func (c *connection) readMessage(deadline time.Time) (any, error) {
	_ = c.socket.SetReadDeadline(deadline) // It fails only for a closed socket, as the read then does.
	return protocol.ReadMessage(c.stream)
}

func (c *connection) sendMessage(message proto.Message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pending = protocol.AppendMessage(c.pending, message)
	c.startWrite()
}

func (c *connection) sendEncoded(messages []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pending = append(c.pending, messages...)
	c.startWrite()
}

// startWrite requires c.mutex.
func (c *connection) startWrite() {
	if len(c.pending) > maxPendingBytes {
		c.pending = nil
		c.abort()
	}
	select {
	case c.hasOutput <- struct{}{}:
	default:
	}
}

// getSentOffset returns the value that getDeliveredOffset reaches when the client has all messages sent so far.
func (c *connection) getSentOffset() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.takenOffset + int64(len(c.pending))
}

// getDeliveredOffset returns how many bytes of messages the client's host has acknowledged.
func (c *connection) getDeliveredOffset() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeDeliveredWrites()
	return c.deliveredOffset
}

// removeDeliveredWrites requires c.mutex.
func (c *connection) removeDeliveredWrites() {
	if len(c.writes) == 0 {
		return
	}
	writtenCount := c.socket.writtenCount.Load() // A write that follows this can only lower the result.
	unacknowledgedCount, isKnown := countUnacknowledgedBytes(c.socket.TCPConn)
	for isKnown && len(c.writes) > 0 && c.writes[0].streamOffset <= writtenCount-unacknowledgedCount {
		c.deliveredOffset, c.writes = c.writes[0].messageOffset, c.writes[1:]
	}
}

func (c *connection) writePending() {
	defer c.abort()
	var output []byte
	for isClosing := false; !isClosing; {
		<-c.hasOutput
		c.mutex.Lock()
		output, c.pending, isClosing = c.pending, output[:0], c.isClosing
		c.takenOffset += int64(len(output))
		c.mutex.Unlock()
		if len(output) == 0 {
			continue
		}
		if _, err := c.stream.Write(output); err != nil {
			return
		}
		c.mutex.Lock()
		if c.writes = append(c.writes, completedWrite{c.takenOffset, c.socket.writtenCount.Load()}); len(c.writes) >= maxTrackedWrites {
			c.removeDeliveredWrites()
		}
		c.mutex.Unlock()
	}
	c.stream.Close()
}

// closeAfterFlush returns at once.
func (c *connection) closeAfterFlush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosing = true
	_ = c.socket.SetWriteDeadline(time.Now().Add(flushTimeout)) // It fails only for a closed socket.
	c.startWrite()
}

func (c *connection) abort() { c.socket.Close() }
