package wsconn

import (
	"context"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
)

type listener struct {
	net.Listener
	slots    *semaphore.Weighted
	lifetime context.Context
	stop     context.CancelFunc
}

// NewListener returns a listener of Streams, which Acceptor.Accept requires. It accepts no further connection
// while maxConnectionCount are open that have not become WebSockets.
func NewListener(tcpListener net.Listener, maxConnectionCount int64) net.Listener {
	lifetime, stop := context.WithCancel(context.Background())
	return &listener{tcpListener, semaphore.NewWeighted(maxConnectionCount), lifetime, stop}
}

func (l *listener) Accept() (net.Conn, error) {
	if l.slots.Acquire(l.lifetime, 1) != nil {
		return nil, net.ErrClosed
	}
	releaseSlot := sync.OnceFunc(func() { l.slots.Release(1) })
	var stream *Stream
	connection, err := l.Listener.Accept()
	if err == nil {
		stream, err = NewStream(connection)
	}
	if err != nil {
		releaseSlot()
		return nil, err
	}
	stream.releaseSlot = releaseSlot
	return stream, nil
}

func (l *listener) Close() error {
	l.stop()
	return l.Listener.Close()
}
