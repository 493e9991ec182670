package sip

import (
	"net"
	"sync"
	"time"
)

// sipgo keeps an entry for each source address until the reader that saw it ends. The gateway therefore replaces its
// reader after maxReaderSources.
const (
	maxReaderSources = 1024
	// readerIdleTime is how long after the latest admitted request a reader may end. A request looks up the entry of
	// its source when its goroutine starts.
	readerIdleTime = 2 * time.Second
)

// socketReader is the gateway's socket for one call of ServeUDP.
type socketReader struct {
	*net.UDPConn
	gateway *Gateway
	// stopped receives the result of the last reader.
	stopped chan<- error
	// signalStart tells the previous reader that sipgo sends through this one.
	signalStart func()
	isReplaced  bool
}

// readerUsage describes the messages that the current reader has passed to sipgo. It requires the gateway's mutex.
type readerUsage struct {
	sources   map[string]struct{}
	requestAt time.Time
}

// startReader returns once the new reader is in use.
func (g *Gateway) startReader(stopped chan<- error) {
	started := make(chan struct{})
	reader := &socketReader{
		UDPConn: g.socket, gateway: g, stopped: stopped, signalStart: sync.OnceFunc(func() { close(started) }),
	}
	go func() {
		defer reader.signalStart()
		if err := g.server.ServeUDP(reader); !reader.isReplaced {
			stopped <- err
		}
	}()
	<-started
}

// ReadFrom implements net.PacketConn. The previous datagram has been dispatched, so a replacement keeps the order.
func (r *socketReader) ReadFrom(buffer []byte) (int, net.Addr, error) {
	r.signalStart()
	if r.isReplaced = r.gateway.resetFullReaderUsage(); r.isReplaced {
		r.gateway.startReader(r.stopped)
		return 0, nil, net.ErrClosed
	}
	return r.UDPConn.ReadFrom(buffer)
}

func (g *Gateway) recordReaderUsage(source string, isRequest bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.readerUsage.sources == nil {
		g.readerUsage.sources = map[string]struct{}{}
	}
	if g.readerUsage.sources[source] = struct{}{}; isRequest {
		g.readerUsage.requestAt = time.Now()
	}
}

func (g *Gateway) resetFullReaderUsage() (isReset bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.readerUsage.sources) < maxReaderSources || time.Since(g.readerUsage.requestAt) < readerIdleTime {
		return false
	}
	g.readerUsage = readerUsage{}
	return true
}
