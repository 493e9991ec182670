package fanout

import (
	"time"

	"ringtalk/internal/clock"
	"ringtalk/internal/wire"
)

// Retransmissions help against loss and make overload worse. A subscriber tells the two apart by
// queueing delay. See journal/overload.md.
const (
	// minQueueingDelay, plus half a round trip for jitter, is the delay that indicates congestion.
	minQueueingDelay = 20 * time.Millisecond
	congestionMemory = time.Second
	// congestedSilence is added to the silence that counts as a loss or a failure.
	congestedSilence = 65 * time.Millisecond
)

// IsCongested reports whether frames or acknowledgements have recently waited in a queue.
func (s *Subscription) IsCongested() bool { return s.env.Scheduler.Now() < s.congestedUntil }

// observeQueueing records that a message took excess longer than it does on an idle path.
func (s *Subscription) observeQueueing(now clock.Time, excess, roundTrip time.Duration) {
	if excess > minQueueingDelay+roundTrip/2 {
		s.congestedUntil = now.Add(congestionMemory)
	}
}

// noteCongestion records the talker's report of congestion, or a first transmission that is too
// late to be played.
func (s *Subscription) noteCongestion(now clock.Time, batch *wire.FrameBatch) {
	frames := batch.Frames
	if batch.Flags&wire.BatchIsCongested != 0 || len(frames) > 0 && batch.Flags&wire.BatchIsRepair == 0 && now >= GetDeadline(&frames[len(frames)-1]) {
		s.congestedUntil = now.Add(congestionMemory)
	}
}
