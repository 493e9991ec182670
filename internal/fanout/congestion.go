package fanout

import (
	"time"

	"ringtalk/internal/clock"
)

// Retransmissions help against loss and make overload worse. A subscriber tells the two apart by
// queueing delay. See journal/overload.md.
const (
	// minQueueingDelay, plus half a round trip for jitter, is the delay that indicates congestion.
	minQueueingDelay = 20 * time.Millisecond
	congestionMemory = time.Second
)

// IsCongested reports whether frames or acknowledgements have recently waited in a queue.
func (s *Subscription) IsCongested() bool { return s.env.Scheduler.Now() < s.congestedUntil }

// observeQueueing records that a message took excess longer than it does on an idle path.
func (s *Subscription) observeQueueing(now clock.Time, excess, roundTrip time.Duration) {
	if excess > minQueueingDelay+roundTrip/2 {
		s.congestedUntil = now.Add(congestionMemory)
	}
}
