package forwarder

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/fanout"
	"ringtalk/internal/network/transport"
)

const (
	// A listener cannot request frames of a burst that it has not heard of, so the start of a
	// burst is repeated until it is acknowledged or too old to play.
	firstRepeatDelay = 60 * time.Millisecond
	repeatInterval   = 15 * time.Millisecond
	repeatDuration   = 330 * time.Millisecond
	// A server that takes over after maxAnnouncedSequence repeats only for those who get no further batch.
	maxAnnouncedSequence = 20
	// Frames that are minTakeoverAge old when a replica first hears the talker get takeoverCopyCount extra copies.
	minTakeoverAge    = 150 * time.Millisecond
	takeoverCopyCount = 5

	// minTransitTime covers the time that a datagram waits in the queues of busy hosts.
	minTransitTime = 15 * time.Millisecond
	// maxAssumedTransitTime limits the effect of a round trip that a delayed handshake has inflated.
	maxAssumedTransitTime = 50 * time.Millisecond
)

// sendBacklog sends child the buffered frames from first on, in datagrams of their own.
func (t *stream) sendBacklog(child *subscriber, first uint32, flags wire.BatchFlags) {
	now := t.getTime()
	if now.Sub(t.buffer.LastArrival()) > fanout.BurstTimeout {
		return
	}
	// Frames that would be late on arrival are left out, which often saves a second datagram.
	arrival := now.Add(min(child.session.MinRoundTripTime()/2, maxAssumedTransitTime))
	t.service.codec.EncodeSpan(arrival, &t.buffer, fanout.SpanFrom(first), fanout.EncodeOptions{Flags: flags | wire.BatchIsRepair}, func(message []byte) {
		if !child.tryUseRepair(now) {
			t.service.endpoint.CountDrop(transport.DropOverloaded)
			return
		}
		child.session.Send(wire.KindFrames, message)
		child.session.Flush()
		t.service.stats.RepairsSent++
	})
}

func (s *Service) handleNack(session *transport.Session, nack wire.FrameRange) {
	child := s.findSubscriber(session, nack.Group)
	if child == nil || child.mode == fanout.ModeNone {
		s.endpoint.CountDrop(transport.DropUnauthorized)
		return
	}
	s.stats.NacksReceived++
	child.countNack(s.env.Scheduler.Now())
	child.acknowledgedToken = max(child.acknowledgedToken, nack.Token)
	if nack.Token == child.stream.buffer.Burst().Token {
		for range min(nack.CopyCount, child.stream.getCopyLimit(child, nack.First)) {
			child.stream.sendBacklog(child, nack.First, 0)
		}
	}
}

// getCopyLimit returns how many datagrams may answer a NACK. One that has crossed the frame in
// transit proves no loss, and a late talker or server makes every listener send such NACKs. They
// are answered only if a later NACK would not be in time.
func (t *stream) getCopyLimit(child *subscriber, sequence uint32) uint8 {
	now, roundTrip := t.getTime(), child.session.RoundTripTime()
	switch frame := t.buffer.FindPlayable(now, sequence); {
	case frame == nil || now.Sub(frame.Arrival) >= max(roundTrip*3/4, minTransitTime):
		return fanout.MaxCopyCount
	case child.relay != nil, child.mode == fanout.ModeStandby, child.mode == fanout.ModeSource && frame.Origin != fanout.FromTalker:
		// The frame is on its way through another node, and one direct copy may be faster.
		if now < child.repairQuota.redundantUntil {
			return 0
		}
	case now.Add(2*roundTrip+repeatInterval) < fanout.GetDeadline(&frame.Frame):
		return 0
	}
	return 1
}

func (s *Service) handleBurstAck(session *transport.Session, ack wire.FrameRange) {
	if child := s.findSubscriber(session, ack.Group); child != nil {
		child.acknowledgedToken = max(child.acknowledgedToken, ack.Token)
	}
}

// repeatBurstStart sends the burst so far to each subscriber whose acknowledgement is overdue.
func (t *stream) repeatBurstStart() {
	now := t.getTime()
	if now.Sub(t.burst.startedAt) > repeatDuration {
		return
	}
	for _, child := range t.subscribers {
		getsEveryBatch := child.relay == nil && child.mode != fanout.ModeStandby
		if child.acknowledgedToken >= t.burst.token || !t.isBurstFor(child) || t.burst.isTakenOver && getsEveryBatch {
			continue
		}
		overdueAt := t.burst.startedAt.Add(child.session.RoundTripTime()*9/8 + repeatInterval)
		if now >= overdueAt {
			t.sendBacklog(child, 0, wire.BatchRequestsAck)
		}
		t.announceTimer.ResetIfEarlier(max(overdueAt, now.Add(repeatInterval)))
	}
}

// repeatTakeover sends extra copies of the frames with which a talker moved to this replica. They
// are too old for a NACK, and one lost datagram would cost a listener all of them.
func (t *stream) repeatTakeover(first uint32) {
	now := t.getTime()
	if oldest := t.buffer.FindPlayable(now, first); oldest == nil || now.Sub(oldest.Capture) < minTakeoverAge {
		return
	}
	// If the repair budget runs out, every listener has had the same number of copies.
	for range takeoverCopyCount {
		for _, child := range t.subscribers {
			if !child.isServer && !t.isDelegated(child) && t.isBurstFor(child) {
				child.session.Flush()
				t.sendBacklog(child, first, 0)
			}
		}
	}
}
