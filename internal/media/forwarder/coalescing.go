package forwarder

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
)

// A link's limit is in packets, so while it has a queue, consecutive batches to a handset share one datagram.
const (
	// minCoalescingDelay is the delay of the link from which a batch waits for the next one.
	minCoalescingDelay = 15 * time.Millisecond
	// deliveryAllowance is the lifetime that the oldest frame must have left when the next batch is due.
	deliveryAllowance = 120 * time.Millisecond
	// batchJitterAllowance is how long the frames wait for a batch that is overdue.
	batchJitterAllowance = 30 * time.Millisecond
	// maxRampLoad is the share of a capacity up to which bursts may start with single frames. Those cost three times
	// what admission reserves, and a surge admits many before the load shows it.
	maxRampLoad = 0.08
	// maxPageRampLoad applies to a page in a group without fan-out servers. Its ramp ends after half as many frames, and
	// the connections of idle pages alone exceed maxRampLoad.
	maxPageRampLoad = 0.3
)

// delivery is a span of frames that is due to the subscribers.
type delivery struct {
	subscription.Span
	flags wire.BatchFlags
	// isNew is false if another origin had delivered the frames. isFirst means that they start or resume a burst.
	isFromTalker, isNew, isFirst bool
	skipsHandsets, skipsServers  bool
}

// coalesceDelivery adds the deferred frames to next, and defers the result for handsets if the link has a queue.
func (t *stream) coalesceDelivery(now clock.Time, next delivery) delivery {
	deferred := t.burst.deferred
	if !deferred.IsEmpty() && next.isNew && deferred.End == next.First && deferred.isFromTalker == next.isFromTalker {
		next.First, t.burst.deferred = deferred.First, delivery{}
	}
	if !next.isNew || next.End < t.buffer.NextSequence() {
		return next
	}
	t.sendDeferredFrames()
	if next.isFirst || t.buffer.HasEnded() || t.service.endpoint.EstimateLinkDelay(now) < minCoalescingDelay {
		return next
	}
	nextBatchAt := now.Add(time.Duration(t.buffer.Burst().FramesPerDatagram) * wire.FrameDuration)
	if oldest := t.buffer.FindPlayable(now, next.First); oldest != nil && subscription.GetDeadline(&oldest.Frame).Sub(nextBatchAt) >= deliveryAllowance {
		t.burst.deferred = next
		t.burst.deferred.skipsServers, next.skipsHandsets = true, true
		t.deferralTimer.ResetAt(nextBatchAt.Add(batchJitterAllowance))
	}
	return next
}

// needsLargeBatches reports whether a datagram per frame of talker and subscriber might overload this server or its link.
func (t *stream) needsLargeBatches(talker *subscriber) bool {
	maxLoad := maxRampLoad
	if talker.isLocal() && len(t.layout.fanoutServers) == 0 {
		maxLoad = maxPageRampLoad
	}
	linkTime := time.Duration(len(t.subscribers)) * t.service.load.GetLinkInterval()
	return linkTime.Seconds() > maxRampLoad*wire.FrameDuration.Seconds() || t.service.load.Stats().Load > maxLoad
}

func (t *stream) sendDeferredFrames() {
	if deferred := t.burst.deferred; !deferred.IsEmpty() && t.burst.token == t.buffer.Burst().Token {
		t.burst.deferred = delivery{}
		t.sendDelivery(t.getTime(), deferred)
	}
}
