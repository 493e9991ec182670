package wsconn

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"net"
	"sync"
	"time"

	"github.com/coder/websocket"
)

// maxRetainedBytes is the largest buffer that a Socket keeps between two reads or writes.
const maxRetainedBytes = 8 << 10

// Socket is the server's end of a WebSocket. One goroutine may use Read, and any the rest. Only Read and Ping block.
type Socket struct {
	reader   *websocket.Conn
	received bytes.Buffer
	// connection is stream, or the TLS connection on top of it.
	connection net.Conn
	stream     *Stream
	acceptor   *Acceptor
	slot       slot

	mutex  sync.Mutex
	queued []byte
}

// MarkAuthenticated keeps a newer socket from taking the slot of this one.
func (s *Socket) MarkAuthenticated() {
	s.acceptor.mutex.Lock()
	defer s.acceptor.mutex.Unlock()
	s.acceptor.protectSlotLocked(s)
}

// SetReadLimit makes a message of more than byteCount bytes end the connection.
func (s *Socket) SetReadLimit(byteCount int64) { s.reader.SetReadLimit(byteCount) }

// Read returns the next message, which is valid until the next call.
// An error, such as the timeout or the failure of a write, is final.
func (s *Socket) Read(timeout time.Duration) (websocket.MessageType, []byte, error) {
	if err := s.stream.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return 0, nil, err
	}
	if s.received.Reset(); s.received.Cap() > maxRetainedBytes {
		s.received = bytes.Buffer{}
	}
	messageType, content, err := s.reader.Reader(context.Background())
	if err == nil {
		_, err = s.received.ReadFrom(content)
	}
	return messageType, s.received.Bytes(), err
}

// Queue adds a copy of content to the next Flush. It builds the frame (RFC 6455, section 5.2) itself, because
// the library makes a system call for each message.
func (s *Socket) Queue(messageType websocket.MessageType, content []byte) {
	const finalBit, length16Marker, length64Marker = 0x80, 126, 127
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queued = append(s.queued, finalBit|byte(messageType))
	switch size := len(content); {
	case size < length16Marker:
		s.queued = append(s.queued, byte(size))
	case size <= math.MaxUint16:
		s.queued = binary.BigEndian.AppendUint16(append(s.queued, length16Marker), uint16(size))
	default:
		s.queued = binary.BigEndian.AppendUint64(append(s.queued, length64Marker), uint64(size))
	}
	s.queued = append(s.queued, content...)
}

// Flush sends the queued messages with one write.
func (s *Socket) Flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queued) == 0 {
		return
	}
	s.acceptor.writeCount.Add(1)
	if _, err := s.connection.Write(s.queued); err != nil {
		s.Abort()
	}
	if s.queued = s.queued[:0]; cap(s.queued) > maxRetainedBytes {
		s.queued = nil
	}
}

// Send is Queue followed by Flush.
func (s *Socket) Send(messageType websocket.MessageType, content []byte) {
	s.Queue(messageType, content)
	s.Flush()
}

// Ping waits until Read has received the pong, which follows everything that the peer has sent so far.
// It fails if that includes a close frame.
func (s *Socket) Ping(ctx context.Context) error { return s.reader.Ping(ctx) }

// Abort closes the TCP connection, which makes Read fail.
func (s *Socket) Abort() { _ = s.stream.Close() } // It may be closed already.

// Close releases the socket. Call it once, after the last Read.
func (s *Socket) Close() {
	_ = s.reader.CloseNow() // The connection may be closed already.
	s.acceptor.releaseSlot(s)
}

// CountWrite adds a write that has taken another path to the page to Acceptor.GetUsage.
func (s *Socket) CountWrite() { s.acceptor.writeCount.Add(1) }
