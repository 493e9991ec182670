package fanout

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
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

// talkAck is the first acknowledgement of a talker's frames before end.
type talkAck struct {
	end        uint32
	delay      time.Duration
	receivedAt clock.Time
}

// IsCongested reports whether frames or acknowledgements have recently waited in a queue.
func (s *Subscription) IsCongested() bool { return s.env.Scheduler.Now() < s.congestedUntil }

// observeQueueing records that a message took excess longer than it does on an idle path.
func (s *Subscription) observeQueueing(now clock.Time, excess, roundTrip time.Duration) {
	if excess > minQueueingDelay+roundTrip/2 {
		s.congestedUntil = now.Add(congestionMemory)
	}
}

// observeAckDelay returns the delay that this batch and the previous one both had, or zero. One late
// acknowledgement says nothing about the server, since the handset's own link may have lost datagrams.
func (s *Subscription) observeAckDelay(parent *parent, end uint32, delay time.Duration) (sustainedDelay time.Duration) {
	now, session, previous := s.env.Scheduler.Now(), parent.getSession(), parent.latestAck
	isConsecutive := now.Sub(previous.receivedAt) < PlayoutDeadline
	if session == nil || isConsecutive && end <= previous.end {
		return 0
	}
	parent.latestAck = talkAck{end, delay, now}
	// Acknowledgements that arrive together were delayed by one event, which is over.
	if isConsecutive && now.Sub(previous.receivedAt) > 2*wire.FrameDuration {
		idleDelay := session.MinRoundTripTime()
		sustainedDelay = min(delay, previous.delay)
		s.observeQueueing(now, sustainedDelay-idleDelay-s.getProxyAllowance(parent), idleDelay)
	}
	return sustainedDelay
}

// noteCongestion records the talker's report of congestion, or a first transmission that is too
// late to be played.
func (s *Subscription) noteCongestion(now clock.Time, batch *wire.FrameBatch) {
	frames := batch.Frames
	if batch.Flags&wire.BatchIsCongested != 0 || len(frames) > 0 && batch.Flags&wire.BatchIsRepair == 0 && now >= GetDeadline(&frames[len(frames)-1]) {
		s.congestedUntil = now.Add(congestionMemory)
	}
}
