// Package wsconn provides the WebSockets of pages and tunnels: their common limit, and writes that
// an event loop can make because they never block.
package wsconn

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxBacklogBytes bounds the data that waits for one peer. It holds the largest reply to a page.
	maxBacklogBytes = 48 << 20
	// A peer is disconnected if it takes longer than writeTimeout to accept backlogChunkBytes.
	writeTimeout      = 15 * time.Second
	backlogChunkBytes = 16 << 10
)

var errBacklogFull = fmt.Errorf("more than %d bytes are waiting for the peer", maxBacklogBytes)

// Stream is a TCP connection whose writes can be made non-blocking. It is safe for concurrent use.
type Stream struct {
	net.Conn
	raw           syscall.RawConn
	isNonBlocking atomic.Bool
	// isFirstByteSent says that ConfirmPeer has sent the first byte of the next Write.
	isFirstByteSent atomic.Bool
	// releaseSlot returns the connection's slot to its listener. It is idempotent.
	releaseSlot func()

	mutex sync.Mutex
	// backlog is the data that the kernel has not accepted. A goroutine writes it while it is not empty.
	backlog []byte
	// attemptWrite is the callback of raw.Write, which consumes unwritten. It is kept to save an allocation.
	attemptWrite func(descriptor uintptr) bool
	unwritten    []byte
}

// NewStream wraps connection, which must be a *net.TCPConn. Its writes block until SetNonBlocking.
func NewStream(connection net.Conn) (*Stream, error) {
	tcpConnection, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return nil, errors.Join(fmt.Errorf("the connection is a %T, expected TCP", connection), connection.Close())
	}
	raw, err := tcpConnection.SyscallConn()
	s := &Stream{Conn: connection, raw: raw, releaseSlot: func() {}}
	s.attemptWrite = func(descriptor uintptr) bool {
		s.unwritten = s.unwritten[writeAvailable(descriptor, s.unwritten):]
		return true
	}
	return s, err
}

// findStream returns the Stream that connection is, or that it encrypts.
func findStream(connection net.Conn) (stream *Stream, isFound bool) {
	if encrypted, usesTLS := connection.(*tls.Conn); usesTLS {
		connection = encrypted.NetConn()
	}
	stream, isFound = connection.(*Stream)
	return stream, isFound
}

// SetNonBlocking makes each later Write queue what the kernel does not accept at once.
func (s *Stream) SetNonBlocking() { s.isNonBlocking.Store(true) }

// Read implements net.Conn.
func (s *Stream) Read(buffer []byte) (count int, err error) {
	if !s.isNonBlocking.Load() || len(buffer) == 0 {
		return s.Conn.Read(buffer)
	}
	waitErr := s.raw.Read(func(descriptor uintptr) bool {
		count, err = readAvailable(descriptor, buffer)
		return !errors.Is(err, syscall.EAGAIN)
	})
	if count <= 0 {
		return 0, cmp.Or(waitErr, err, io.EOF)
	}
	return count, nil
}

// Write implements net.Conn. If a non-blocking write fails later, the connection is closed.
func (s *Stream) Write(content []byte) (int, error) {
	if len(content) > 0 && s.isFirstByteSent.CompareAndSwap(true, false) {
		count, err := s.Write(content[1:])
		return count + 1, err
	}
	if !s.isNonBlocking.Load() || len(content) == 0 {
		return s.Conn.Write(content)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remainder := content
	if len(s.backlog) == 0 {
		s.unwritten = content
		err := s.raw.Write(s.attemptWrite)
		if remainder, s.unwritten = s.unwritten, nil; err != nil || len(remainder) == 0 {
			return len(content) - len(remainder), err
		}
	}
	if len(s.backlog)+len(remainder) > maxBacklogBytes {
		return 0, errors.Join(errBacklogFull, s.Close())
	}
	if len(s.backlog) == 0 {
		go s.writeBacklog()
	}
	s.backlog = append(s.backlog, remainder...)
	return len(content), nil
}

func (s *Stream) writeBacklog() {
	for chunk := s.advanceBacklog(0); len(chunk) > 0; chunk = s.advanceBacklog(len(chunk)) {
		deadlineErr := s.SetWriteDeadline(time.Now().Add(writeTimeout))
		_, err := s.Conn.Write(chunk)
		if errors.Join(deadlineErr, err, s.SetWriteDeadline(time.Time{})) != nil {
			_ = s.Close() // The reader reports the failure.
			return
		}
	}
}

// advanceBacklog removes writtenCount bytes from the backlog, and returns the next chunk.
func (s *Stream) advanceBacklog(writtenCount int) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.backlog = s.backlog[writtenCount:]; len(s.backlog) == 0 {
		s.backlog = nil
	}
	return s.backlog[:min(len(s.backlog), backlogChunkBytes)]
}

// Close implements net.Conn. It discards the backlog.
func (s *Stream) Close() error {
	s.releaseSlot()
	return s.Conn.Close()
}
