package recordingclient

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	initialWindowSize = 6
	// A round may take this much longer than the link's least round trip before the window shrinks.
	// The first limit applies during live audio, whose frames wait in the same queue.
	liveQueueingLimit = 80 * time.Millisecond
	idleQueueingLimit = 250 * time.Millisecond
)

// window is the number of datagrams that one round of a transfer may put into the link's queue.
// The zero value has initialWindowSize.
type window struct{ size int }

func (w *window) getSize() int {
	if w.size == 0 {
		return initialWindowSize
	}
	return w.size
}

// adaptWindow resizes w after a round of e that carried datagramCount datagrams.
func (c *Client) adaptWindow(w *window, e *exchange, datagramCount int) {
	session := c.config.Sessions.GetSession(e.server)
	if session == nil || e.attemptCount != 1 {
		return
	}
	switch size := w.getSize(); {
	case c.measureQueueing(e, session) > c.getQueueingLimit():
		w.size = max(size*2/3, 2)
	case 2*datagramCount >= size:
		w.size = min(2*size, wire.MaxChunksPerRequest)
	}
}

func (c *Client) measureQueueing(e *exchange, session *transport.Session) time.Duration {
	return c.env.Scheduler.Since(e.firstSentAt) - session.MinRoundTripTime()
}

func (c *Client) getQueueingLimit() time.Duration {
	if c.hasLiveAudio() {
		return liveQueueingLimit
	}
	return idleQueueingLimit
}
