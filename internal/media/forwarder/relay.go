package forwarder

import (
	"crypto/sha256"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/fanout"
	"ringtalk/internal/network/transport"
)

const (
	// offerDelay collects the joins of a moment before relays are assigned.
	offerDelay = 250 * time.Millisecond
	// offerDuration is how long an offer reserves room at a relay. Each offer that a listener has
	// not taken, or has given up, doubles its wait for the next, up to 2^maxOfferDoublings times.
	offerDuration     = 1500 * time.Millisecond
	maxOfferDoublings = 6
	// relaySuspension is how long a relay gets no new child after one has rejected it. It doubles
	// in the same way, so a relay that all of its children reject expires before the next offer.
	relaySuspension = time.Second
)

// relayState is a subscriber's part in the relay tree, which has one level.
type relayState struct {
	// relay is the subscriber through which this one receives, or nil.
	relay    *subscriber
	children []*subscriber
	// tagKey is that of the session while relay is set. This copy saves a cache miss per batch.
	tagKey transport.TagKey

	relayCapacity  int
	rejectionCount int
	suspendedUntil clock.Time

	offeredRelay *subscriber
	offeredAt    clock.Time
	offerCount   int
}

func (c *subscriber) leaveRelay() {
	if c.relay != nil {
		c.relay.children = slices.DeleteFunc(c.relay.children, func(child *subscriber) bool { return child == c })
		c.relay = nil
	}
}

// releaseChildren returns all children of a departing relay to direct delivery.
func (c *subscriber) releaseChildren() { c.setRelayCapacity(0) }

// setRelayCapacity returns the children beyond capacity to direct delivery, from the next batch on.
func (c *subscriber) setRelayCapacity(capacity int) {
	c.relayCapacity = capacity
	for len(c.children) > capacity {
		child := c.children[len(c.children)-1]
		child.leaveRelay()
		child.offerCount = 0
		child.requestRefresh()
	}
}

func (t *stream) applyRelayRequest(child *subscriber, request *wire.Subscribe) {
	isEligible := t.layout.usesRelays && !child.isServer && request.Mode == fanout.ModeAll
	capacity := 0
	if isEligible {
		capacity = int(min(request.RelayCapacity, wire.MaxRelayChildren))
		t.timer.ResetIfEarlier(t.getTime().Add(offerDelay))
	}
	child.setRelayCapacity(capacity)
	// Only the relay of this server's latest offer can be taken or rejected.
	offered := child.offeredRelay
	if offered != nil && wire.ParseID(request.RejectedRelay) == offered.id {
		offered.suspendedUntil, child.offeredRelay = t.getTime().Add(relaySuspension<<min(offered.rejectionCount, maxOfferDoublings)), nil
		offered.rejectionCount++
	}
	switch {
	case !isEligible || capacity > 0 || offered == nil || wire.ParseID(request.Relay) != offered.id:
		child.leaveRelay()
	case child.relay == nil && child.mode == fanout.ModeAll && len(offered.children) < offered.relayCapacity:
		child.relay, offered.children = offered, append(offered.children, child)
		child.tagKey, child.offerCount = child.session.GetTagKey(), 0
	}
}

// offerRelays invites directly served listeners to the relays that have room.
func (t *stream) offerRelays() {
	if !t.layout.usesRelays {
		return
	}
	now := t.getTime()
	var relays, listeners []*subscriber
	loads := map[*subscriber]int{}
	for _, child := range t.subscribers {
		switch {
		case child.isServer || child.mode != fanout.ModeAll || child.relay != nil:
		case child.relayCapacity > 0:
			loads[child] += len(child.children)
			if now >= child.suspendedUntil {
				relays = append(relays, child)
			}
		case child.offerCount > 0 && now.Sub(child.offeredAt) < offerDuration:
			loads[child.offeredRelay]++
		case child.offerCount == 0 || now.Sub(child.offeredAt) >= offerDuration<<min(child.offerCount-1, maxOfferDoublings):
			listeners = append(listeners, child)
		}
	}
	for _, listener := range listeners {
		relays = slices.DeleteFunc(relays, func(relay *subscriber) bool { return loads[relay] >= relay.relayCapacity })
		if len(relays) == 0 {
			return
		}
		if parents := t.assignParents(listener); len(parents) == 0 || !t.service.isSelf(parents[0]) {
			continue // The listener is about to move.
		}
		relay := slices.MinFunc(relays, func(a, b *subscriber) int { return loads[a] - loads[b] })
		loads[relay]++
		listener.offeredRelay, listener.offeredAt = relay, now
		listener.offerCount++
		listener.session.SendProto(wire.KindRelayOffer, &wire.RelayOffer{
			Group: t.group.Bytes(), Relay: relay.id.Bytes(), Address: relay.session.RemoteAddress().String(),
		})
	}
}

// sendBundle sends a relay an encoded batch, with a tag for each of its children.
func (s *Service) sendBundle(relay *subscriber, batch []byte) {
	digest := sha256.Sum256(batch)
	s.bundle.Tags, s.bundle.Batch = s.bundle.Tags[:0], batch
	for _, child := range relay.children {
		if child.id != relay.stream.burst.talker {
			s.bundle.Tags = append(s.bundle.Tags, wire.ChildTag{Child: child.id, Tag: child.tagKey.ComputeTag(digest)})
		}
	}
	s.bundleMessage = s.bundle.Append(s.bundleMessage[:0])
	relay.session.Send(wire.KindRelayBundle, s.bundleMessage)
}
