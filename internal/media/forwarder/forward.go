package forwarder

import (
	"time"
	"unsafe"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/prefetch"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/fanout"
)

// prefetchCount is the number of subscribers whose cache misses forwardFrames overlaps.
const prefetchCount = 32

// burstState is what a stream knows of its latest burst besides the frames.
type burstState struct {
	token     uint64
	talker    wire.ID
	startedAt clock.Time
	// leastAge belongs to bypassesRelays.
	leastAge time.Duration
	// isAcceptedHere says that this server has taken frames of the burst from the talker.
	isAcceptedHere bool
	// isTakenOver says that the first frames to arrive here were from the middle of the burst.
	isTakenOver bool
}

// isBurstFor reports whether this server is responsible for telling child of the current burst.
func (t *stream) isBurstFor(child *subscriber) bool {
	return child.mode != fanout.ModeNone && child.id != t.burst.talker && (child.mode != fanout.ModeSource || t.burst.isAcceptedHere)
}

// prefetchSubscribers starts loading what forwardFrames reads of each of children.
func prefetchSubscribers(children []*subscriber) {
	for _, child := range children {
		prefetch.LoadPrefix(child, unsafe.Offsetof(child.relayCapacity))
	}
	for _, child := range children {
		if child.relay == nil && child.mode != fanout.ModeStandby {
			child.session.Prefetch()
		}
	}
}

// forwardFrames copies newly buffered frames to the subscribers. It is the per-frame path: one
// encoding per batch, and no allocation.
func (t *stream) forwardFrames(insertion fanout.Insertion, origin fanout.Origin, flags wire.BatchFlags) {
	isFromTalker, isNew, span := origin == fanout.FromTalker, !insertion.New.IsEmpty(), insertion.New
	if isFromTalker {
		span = insertion.NewFromOrigin
	}
	if span.IsEmpty() {
		return
	}
	now, burst := t.getTime(), t.buffer.Burst()
	// The first batch also goes directly to standby subscribers and to the children of relays, so
	// that they notice a parent that failed during the silence.
	isFirst := t.burst.token != burst.Token
	if isFirst {
		t.burst = burstState{token: burst.Token, talker: wire.HandsetID(string(burst.Talker)), startedAt: now, isTakenOver: span.First > maxAnnouncedSequence}
		t.announceTimer.ResetAfter(firstRepeatDelay)
	}
	if isFromTalker && !t.burst.isAcceptedHere {
		t.burst.isAcceptedHere = true
		if span.First <= maxAnnouncedSequence {
			t.hintTimer.ResetAfter(hintInterval)
		}
		if isNew {
			defer t.repeatTakeover(span.First)
		}
	}
	isDirect := t.bypassesRelays(span) || isFirst
	var handsetCount uint64
	t.service.codec.EncodeSpan(now, &t.buffer, span, fanout.EncodeOptions{Flags: flags & (wire.BatchIsRepair | wire.BatchIsCongested)}, func(message []byte) {
		handsetCount = 0
		deliveryCount := 0
		for index, child := range t.subscribers {
			if index%prefetchCount == 0 {
				prefetchSubscribers(t.subscribers[index:min(index+prefetchCount, len(t.subscribers))])
			}
			switch {
			case child.mode == fanout.ModeSource && !isFromTalker, child.mode == fanout.ModeAll && !isNew, child.mode == fanout.ModeNone:
				continue
			case !isFirst && child.mode == fanout.ModeStandby, !isDirect && child.relay != nil:
				continue
			case !isDirect && len(child.children) > 0:
				t.service.sendBundle(child, message)
			case child.id == t.burst.talker:
				continue
			default:
				child.session.Send(wire.KindFrames, message)
			}
			deliveryCount += 1 + len(child.children)
			if !child.isServer {
				handsetCount++
			}
		}
		t.service.repairBudget.recordDeliveries(deliveryCount)
	})
	sentCount := handsetCount * uint64(min(span.End, t.buffer.NextSequence())-span.First)
	t.framesSent += sentCount
	t.service.stats.FramesSent += sentCount
}
