package forwarder

import (
	"crypto/sha256"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

const (
	// offerDelay collects the joins of a moment before relays are assigned.
	offerDelay = 250 * time.Millisecond
	// offerDuration is how long an offer reserves capacity at a relay. Each offer that a listener has
	// not taken doubles its wait for the next.
	offerDuration = 2 * time.Second
	// A NAT or a firewall can prevent every connection. A listener that has taken none of
	// maxListenerOffers offers gets no more, nor is a relay offered again that no listener has
	// reached in maxRelayOffers. Both start again at a new address.
	maxListenerOffers = 4
	maxRelayOffers    = 2 * wire.MaxRelayChildren
	// directDuration outlasts a run of losses on a relay's links, and a child's detection of a silent relay.
	directDuration = 500 * time.Millisecond
	// relaySuspension is how long a relay gets no new child after one has rejected it. It doubles
	// with each rejection, up to maxSuspensionDoublings times.
	relaySuspension        = time.Second
	maxSuspensionDoublings = 6
	// Relays need batches of half the size, which doubles the datagrams of all other listeners. On a busy server they
	// must carry minRelayShare of the listeners for that (journal/capacity-weights.md).
	minRelayShare = 0.25
	// The start of a burst that takes costlyBurstLoad of the capacity brings an idle server near its limit.
	costlyBurstLoad = 0.25
)

// relayState is a subscriber's part in the relay tree, which has one level.
type relayState struct {
	// relay is the subscriber through which this one receives, or nil.
	relay    *subscriber
	children []*subscriber
	// directUntil ends the period in which a child also gets every batch from the server: after a NACK or an
	// overdue acknowledgement, and, as clock.Never, from a burst's start that it never acknowledged until it answers.
	directUntil clock.Time
	// tagKey is that of the session while relay is set. This copy saves a cache miss per batch.
	tagKey transport.TagKey

	relayCapacity  int
	rejectionCount int
	suspendedUntil clock.Time

	// canUseRelays means that the subscriber may be a relay or a child.
	canUseRelays bool
	offeredRelay *subscriber
	offeredAt    clock.Time
	traversal    traversalHistory
}

// traversalHistory is what the offers have shown about one address of a subscriber.
type traversalHistory struct {
	address netip.AddrPort
	// offerCount counts the offers to a listener since it last took one, or all offers of a relay.
	offerCount int
	// isReached means that a child has connected to the relay.
	isReached bool
}

// isOfferable reports whether the subscriber is a relay that may get further children.
func (c *subscriber) isOfferable(now clock.Time) bool {
	return now >= c.suspendedUntil && (c.traversal.isReached || c.traversal.offerCount < maxRelayOffers)
}

// isOfferDue reports whether a directly served listener should get an offer.
func (c *subscriber) isOfferDue(now clock.Time) bool {
	count := c.traversal.offerCount
	return count == 0 || count < maxListenerOffers && now.Sub(c.offeredAt) >= offerDuration<<(count-1)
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
		child.requestRefresh()
	}
}

func (t *stream) applyRelayRequest(child *subscriber, request *wire.Subscribe) {
	if address := child.session.RemoteAddress(); address != child.traversal.address {
		child.traversal = traversalHistory{address: address}
	}
	// A gateway's user has a further link, and so no time for the two of a relay.
	child.canUseRelays = !child.isServer && request.FeedKey == 0
	isEligible := t.layout.usesRelays && child.canUseRelays && request.Mode == subscription.ModeAll
	capacity := 0
	if isEligible {
		capacity = int(min(request.RelayCapacity, wire.MaxRelayChildren))
		t.timer.ResetIfEarlier(t.getTime().Add(offerDelay))
	}
	child.setRelayCapacity(capacity)
	// Only the relay of this server's latest offer can be taken or rejected.
	offered := child.offeredRelay
	if offered != nil && wire.ParseID(request.RejectedRelay) == offered.id {
		offered.suspendedUntil = t.getTime().Add(relaySuspension << min(offered.rejectionCount, maxSuspensionDoublings))
		child.offeredRelay = nil
		offered.rejectionCount++
	}
	switch {
	case !isEligible || capacity > 0 || offered == nil || wire.ParseID(request.Relay) != offered.id:
		child.leaveRelay()
	case child.relay == nil && child.mode == subscription.ModeAll && len(offered.children) < offered.relayCapacity:
		child.relay, offered.children = offered, append(offered.children, child)
		child.tagKey, child.traversal.offerCount, offered.traversal.isReached = child.session.GetTagKey(), 0, true
	}
}

// assessRelays sets lacksRelays.
func (t *stream) assessRelays() {
	if t.lacksRelays = false; !t.layout.usesRelays {
		return
	}
	var relayedCount, listenerCount float64
	for _, child := range t.subscribers {
		if !child.isServer && child.mode == subscription.ModeAll {
			relayedCount, listenerCount = relayedCount+float64(len(child.children)), listenerCount+1
		}
	}
	capacity := t.service.load.Stats().Capacity
	isCostly := capacity > 0 && datagramsPerListenerWithRelays*listenerCount >= costlyBurstLoad*capacity
	t.lacksRelays = relayedCount < minRelayShare*listenerCount && (isCostly || t.service.load.IsBusy())
}

// offerRelays invites directly served listeners to the relays that have capacity.
func (t *stream) offerRelays() {
	if !t.layout.usesRelays {
		return
	}
	now := t.getTime()
	var relays, listeners []*subscriber
	loads := map[*subscriber]int{}
	for _, child := range t.subscribers {
		switch {
		case !child.canUseRelays || child.mode != subscription.ModeAll || child.relay != nil:
		case child.relayCapacity > 0:
			loads[child] += len(child.children)
			relays = append(relays, child)
		case child.traversal.offerCount > 0 && now.Sub(child.offeredAt) < offerDuration:
			loads[child.offeredRelay]++
		case child.isOfferDue(now):
			listeners = append(listeners, child)
		}
	}
	if len(listeners) == 0 {
		return
	}
	relays = slices.DeleteFunc(relays, t.isAboutToMove)
	for _, listener := range listeners {
		relays = slices.DeleteFunc(relays, func(relay *subscriber) bool {
			return loads[relay] >= relay.relayCapacity || !relay.isOfferable(now)
		})
		if len(relays) == 0 {
			return
		}
		if t.isAboutToMove(listener) {
			continue
		}
		relay := slices.MinFunc(relays, func(a, b *subscriber) int { return loads[a] - loads[b] })
		loads[relay]++
		t.sendOffer(listener, relay)
	}
}

// isAboutToMove reports whether another server is the preferred parent of child.
func (t *stream) isAboutToMove(child *subscriber) bool {
	if child.useHomeServer {
		parents := t.assignParents(child)
		return len(parents) == 0 || !t.service.isSelf(parents[0])
	}
	// Each update asks this for all listeners of a large group, and the standbys would triple its cost.
	primary, isFound := t.service.selectPrimary(t.layout.fanoutServers, child.id, child.site)
	return !isFound || !t.service.isSelf(primary)
}

// sendOffer starts a simultaneous open: each side learns the address at which this server sees the
// other, and its first datagram to that address opens its own NAT.
func (t *stream) sendOffer(listener, relay *subscriber) {
	listener.offeredRelay, listener.offeredAt = relay, t.getTime()
	listener.traversal.offerCount++
	relay.traversal.offerCount++
	relay.session.SendProto(wire.KindRelayIntroduction, &wire.RelayIntroduction{
		Group: t.group.Bytes(), Address: listener.session.RemoteAddress().String(),
	})
	listener.session.SendProto(wire.KindRelayOffer, &wire.RelayOffer{
		Group: t.group.Bytes(), Relay: relay.id.Bytes(), Address: relay.session.RemoteAddress().String(),
	})
}

// sendBundle sends a relay an encoded batch, with a tag for each of its children.
func (s *Service) sendBundle(relay *subscriber, batch []byte) {
	token, talker := relay.stream.buffer.Burst().Token, relay.stream.burst.talker
	if !relay.tryRecordDelivery(token) {
		return
	}
	digest := sha256.Sum256(batch)
	s.bundle.Tags, s.bundle.Batch = s.bundle.Tags[:0], batch
	for _, child := range relay.children {
		if child.id != talker && child.mode != subscription.ModeNone && child.tryRecordDelivery(token) {
			s.bundle.Tags = append(s.bundle.Tags, wire.ChildTag{Child: child.id, Tag: child.tagKey.ComputeTag(digest)})
		}
	}
	s.bundleMessage = s.bundle.Append(s.bundleMessage[:0])
	relay.session.Send(wire.KindRelayBundle, s.bundleMessage)
}
