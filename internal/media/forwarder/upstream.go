package forwarder

import (
	"cmp"
	"net/netip"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// upstreamConnector implements subscription.Connector for one stream with the overlay's sessions.
type upstreamConnector struct{ stream *stream }

func (c upstreamConnector) Connect(server wire.ID, _ netip.AddrPort) {
	service := c.stream.service
	service.upstreamUsers[server] = append(service.upstreamUsers[server], c.stream)
	service.ring.Watch(server)
	service.scheduleRenewals()
}

func (c upstreamConnector) Disconnect(server wire.ID) {
	removeElement(c.stream.service.upstreamUsers, server, c.stream)
	c.stream.service.ring.Unwatch(server)
}

func (s *Service) registerUpstreamHandlers() {
	s.handleFrames = s.codec.NewFramesHandler(s.env.Scheduler, s.endpoint, s.receiveUpstreamBatch)
	s.endpoint.Handle(wire.KindFrames, transport.FromServers, s.handleFrames)
	s.endpoint.Handle(wire.KindStampedFrames, transport.FromServers, s.handleStampedFrames)
	transport.HandleProto(s.endpoint, wire.KindSubscribeReply, transport.FromServers, s.handleUpstreamReply)
	transport.HandleProto(s.endpoint, wire.KindRouteChanged, transport.FromServers,
		func(session *transport.Session, notice *wire.RouteChanged) {
			if t := s.findUpstreamUser(wire.ParseID(notice.Group)); t != nil {
				t.upstream.RefreshParent(session.Peer().ID)
			}
		})
	subscription.HandleTalkAck(s.endpoint, func(session *transport.Session, ack wire.TalkAck) {
		if t := s.findUpstreamUser(ack.Group); t != nil && t.talker != nil {
			t.upstream.Uplink().HandleTalkAck(session.Peer().ID, ack)
			ack.Cause = cmp.Or(ack.Cause, wire.AckAfterServerDelay)
			subscription.SendTalkAck(t.talker, ack)
		}
	})
}

// findUpstreamUser returns the group's stream if it has an upstream subscription, or else nil.
func (s *Service) findUpstreamUser(group wire.ID) *stream {
	if t := s.streams[group]; t != nil && t.upstream != nil {
		return t
	}
	return nil
}

// needsUpstream reports whether child needs frames or membership checks from other replicas.
func (t *stream) needsUpstream(child *subscriber) bool {
	if child.isServer && !child.isEntry {
		return child.requestedMode == subscription.ModeAll && t.isSource()
	}
	// A handset that has every replica as a standby gets the start of a burst from the one that accepts it.
	isReplicaStandby := child.requestedMode == subscription.ModeStandby && !child.isEntry && !t.isDelegated(child)
	return !t.isSource() || child.requestedMode != subscription.ModeSource && !isReplicaStandby
}

// getBridging returns when the other replicas must forward each other's frames to this server. A replica that
// serves only replicas never requests that, since two that did would keep each other subscribed.
func (t *stream) getBridging() subscription.Bridging {
	if !t.isSource() {
		return subscription.BridgeSilent
	}
	bridging := subscription.BridgeNever
	for _, child := range t.subscribers {
		switch {
		case !t.needsUpstream(child) || child.isServer && t.layout.descriptor.HasReplica(child.id):
		case child.hasLostReplica && t.service.controller.IsFloorHeld(t.group):
			return subscription.BridgeUnconfirmed
		default:
			bridging = subscription.BridgeSilent
		}
	}
	return bridging
}

// canDeliver reports whether frames of the group reach this server. One that is cut off from the
// replicas stops answering, so that its listeners use their standby.
func (t *stream) canDeliver() bool {
	return t.isSource() || t.upstream != nil && t.upstream.State() == subscription.Joined && t.layout.liveCount > 0
}

// updateUpstream starts, redirects or ends the upstream subscription.
func (t *stream) updateUpstream() {
	isNeeded := slices.ContainsFunc(t.subscribers, t.needsUpstream)
	if isNeeded {
		t.upstreamNeededAt = t.getTime()
	}
	switch {
	case t.upstream == nil && isNeeded:
		parents := subscription.NewSubscription(t.service.env, subscription.Config{
			Group: t.group, Self: t.service.ring.SelfID(), Connector: upstreamConnector{t}, Link: t.service.link,
			Discover: func(int) { t.subscribeToReplicas() },
			CompleteRequest: func(_ wire.ID, request *wire.Subscribe) {
				request.Site, request.IsEntry = t.service.ring.Self().Site, t.usesFanoutServers()
				t.reportedListenerCount, t.reportedSubscriberCount = t.countDirectListeners(), len(t.subscribers)
				request.ListenerCount = new(uint32(t.reportedListenerCount))
			},
			OnChange: t.admitSubscribers, GetBridging: t.getBridging,
		})
		t.upstream = subscription.NewReceiver(parents, &t.buffer)
		t.offerLocalRoute()
	case t.upstream == nil:
	case t.getTime().Sub(t.upstreamNeededAt) > upstreamRetention:
		t.upstream.Close()
		t.upstream, t.requiresReplicas, t.checks = nil, false, membershipChecks{}
	default:
		t.offerLocalRoute()
		t.refreshListenerCount()
	}
	if t.upstream != nil && isNeeded {
		t.upstream.SetPassive(!slices.ContainsFunc(t.subscribers, t.needsEveryBatch))
	}
}

func (t *stream) offerLocalRoute() {
	if parents := t.selectFanoutParents(); parents != nil {
		t.upstream.OfferRoute(t.buildRoute(parents, true))
	} else {
		t.upstream.OfferRoute(t.buildRoute(t.listReplicas(t.service.ring.Self().Site), false))
	}
}

// subscribeToReplicas makes the replicas the parents for as long as the subscription lasts.
func (t *stream) subscribeToReplicas() {
	t.requiresReplicas = true
	t.offerLocalRoute()
}

// usesFanoutServers reports whether the upstream subscription is that of an entry server.
func (t *stream) usesFanoutServers() bool { return t.upstream.Route().GetDelegated() }

// selectFanoutParents returns a fan-out server and a standby if this server only admits handsets to
// an announced group, and otherwise nil. A server that is or was the parent of an entry server
// stays with the replicas, so differing views of the ring cause no cycle.
func (t *stream) selectFanoutParents() []overlay.Member {
	announced, isAnnounced := t.service.announcements[t.group]
	if !isAnnounced || announced.isExpired(t.getTime()) || t.requiresReplicas || t.isSource() {
		return nil
	}
	candidates := t.service.ListFanoutServers(t.group, max(announced.memberCount, t.definition.memberCount))
	t.requiresReplicas = slices.ContainsFunc(candidates, t.service.isSelf) ||
		slices.ContainsFunc(t.layout.replicas, t.service.isSelf) ||
		slices.ContainsFunc(t.subscribers, func(child *subscriber) bool { return child.isEntry })
	self := t.service.ring.Self()
	primary, _ := t.service.selectPrimary(candidates, self.ID, self.Site)
	standby, hasStandby := t.service.selectStandby(candidates, self.ID, primary, primary.Site)
	if t.requiresReplicas || !hasStandby {
		return nil
	}
	return []overlay.Member{primary, standby}
}

func (t *stream) hasUpstreamSession() bool {
	return slices.ContainsFunc(t.upstream.Route().GetParents(), func(parent *wire.Parent) bool {
		session := t.service.ring.GetSession(wire.ParseID(parent.Id))
		return session != nil && session.IsEstablished()
	})
}

func (s *Service) handleUpstreamReply(session *transport.Session, reply *wire.SubscribeReply) {
	t := s.findUpstreamUser(wire.ParseID(reply.Group))
	if t == nil {
		return
	}
	s.observer.HandleParentReply(t.group, reply)
	if t.usesFanoutServers() {
		reply.Route = nil // It names the replicas.
	}
	if t.upstream.HandleReply(session.Peer().ID, reply) && reply.GroupVersion != nil {
		t.noteGroupVersion(reply)
		t.admitSubscribers()
	}
}

func (s *Service) receiveUpstreamBatch(session *transport.Session, batch *wire.FrameBatch) (isSubscribed bool) {
	t := s.findUpstreamUser(batch.Group)
	if t != nil {
		t.forwardFrames(t.upstream.HandleBatch(session, batch, subscription.FromParent),
			subscription.FromParent, batch.Flags)
	}
	return t != nil
}
