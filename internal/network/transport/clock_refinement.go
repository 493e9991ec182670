package transport

import "time"

const (
	// wideClockInterval is the distance of the clock bounds from which frames lose most of their lifetime.
	wideClockInterval = 250 * time.Millisecond
	// refinementInterval is the least time between a session's last clock record and an extra one.
	refinementInterval = 250 * time.Millisecond
)

// refineClock sends a clock record while the bounds are far apart, as after a delayed handshake.
// Only a datagram to the peer tightens the lower bound, and a listener may send none for seconds.
func (s *Session) refineClock() {
	c, now := &s.peerClock, s.endpoint.now()
	if c.isAnswerExpected {
		c.isAnswerExpected = false // A datagram for each answer would lengthen the queue that widens the bounds.
	} else if c.isWide() && c.nextRecordAt.Sub(now) <= clockRecordInterval-refinementInterval {
		c.nextRecordAt = now
		s.beginDatagram()
	}
}

func (c *peerClock) isWide() bool {
	return c.upper.local.Sub(c.lower.projectLower(c.upper.peer)) > wideClockInterval
}
