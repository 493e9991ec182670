package forwarder

import (
	"net/netip"
	"slices"

	"ringtalk/internal/fanout"
	"ringtalk/internal/transport"
	"ringtalk/internal/wire"
)

// upstreamConnector implements fanout.Connector for one stream with the overlay's sessions.
type upstreamConnector struct{ stream *stream }

func (c upstreamConnector) Connect(server wire.ID, _ netip.AddrPort) {
	service := c.stream.service
	service.upstreamUsers[server] = append(service.upstreamUsers[server], c.stream)
	service.ring.Watch(server)
}

func (c upstreamConnector) Disconnect(server wire.ID) {
	removeElement(c.stream.service.upstreamUsers, server, c.stream)
	c.stream.service.ring.Unwatch(server)
}

func (c upstreamConnector) GetSession(server wire.ID) *transport.Session {
	return c.stream.service.ring.GetSession(server)
}

func (s *Service) registerUpstreamHandlers() {
	s.endpoint.Handle(wire.KindFrames, transport.FromServers, s.handleUpstreamFrames)
	transport.HandleProto(s.endpoint, wire.KindSubscribeReply, transport.FromServers, s.handleUpstreamReply)
	transport.HandleProto(s.endpoint, wire.KindRouteChanged, transport.FromServers, func(session *transport.Session, notice *wire.RouteChanged) {
		if t := s.findUpstreamUser(wire.ParseID(notice.Group)); t != nil {
			t.upstream.RefreshParent(session.Peer().ID)
		}
	})
	fanout.HandleRange(s.endpoint, wire.KindTalkAck, transport.FromServers, func(session *transport.Session, ack wire.FrameRange) {
		if t := s.findUpstreamUser(ack.Group); t != nil && t.talker != nil {
			t.upstream.RecordTalkAck(session.Peer().ID, session.RoundTripTime())
			fanout.SendRange(t.talker, wire.KindTalkAck, ack)
		}
	})
	s.endpoint.OnEstablished(func(session *transport.Session) { s.refreshUpstreamUsers(session.Peer().ID) })
	s.ring.OnMemberChange(s.refreshUpstreamUsers)
}

// refreshUpstreamUsers ends the backoff toward a server that may have become reachable.
func (s *Service) refreshUpstreamUsers(server wire.ID) {
	for _, t := range s.upstreamUsers[server] {
		t.upstream.RefreshParent(server)
	}
}

// findUpstreamUser returns the group's stream if it is subscribed to the replicas, or else nil.
func (s *Service) findUpstreamUser(group wire.ID) *stream {
	if t := s.streams[group]; t != nil && t.upstream != nil {
		return t
	}
	return nil
}

// needsUpstream reports whether child needs frames or membership checks from other replicas.
// Replicas do not bridge for each other, since two that did would never stop.
func (t *stream) needsUpstream(child *subscriber) bool {
	if child.isServer {
		return child.requestedMode == fanout.ModeAll && t.isSource() && !t.layout.descriptor.HasReplica(child.id)
	}
	return !t.isSource() || child.requestedMode != fanout.ModeSource
}

// canDeliver reports whether frames of the group reach this server. One that is cut off from the
// replicas stops answering, so that its listeners use their standby.
func (t *stream) canDeliver() bool {
	return t.isSource() || t.upstream != nil && t.upstream.State() == fanout.Joined && t.layout.liveCount > 0
}

// updateUpstream starts, redirects or ends the subscription to the replicas.
func (t *stream) updateUpstream() {
	isNeeded := slices.ContainsFunc(t.subscribers, t.needsUpstream)
	if isNeeded {
		t.upstreamNeededAt = t.getTime()
	}
	switch {
	case t.upstream == nil && isNeeded:
		t.upstream = fanout.NewReceiver(t.service.env, fanout.SubscriptionConfig{
			Group: t.group, Self: t.service.ring.SelfID(), Connector: upstreamConnector{t},
			Discover:        func(int) { t.offerLocalRoute() },
			CompleteRequest: func(_ wire.ID, request *wire.Subscribe) { request.Site = t.service.ring.Self().Site },
			OnChange:        t.admitSubscribers,
		}, &t.buffer)
		t.offerLocalRoute()
	case t.upstream == nil:
	case t.getTime().Sub(t.upstreamNeededAt) > upstreamRetention:
		t.upstream.Close()
		t.upstream = nil
	default:
		t.offerLocalRoute()
	}
}

func (t *stream) offerLocalRoute() {
	t.upstream.OfferRoute(t.buildRoute(t.listReplicas(t.service.ring.Self().Site), false))
}

func (s *Service) handleUpstreamReply(session *transport.Session, reply *wire.SubscribeReply) {
	t := s.findUpstreamUser(wire.ParseID(reply.Group))
	if t != nil && t.upstream.HandleReply(session.Peer().ID, reply) && reply.GroupVersion != nil {
		t.noteGroupVersion(*reply.GroupVersion)
		t.admitSubscribers()
	}
}

func (s *Service) handleUpstreamFrames(session *transport.Session, message []byte) {
	now := s.env.Scheduler.Now()
	batch, err := s.codec.Decode(now, session, message)
	if err != nil {
		s.endpoint.CountDrop(transport.DropMalformed)
		return
	}
	t := s.findUpstreamUser(batch.Group)
	if t == nil {
		fanout.Unsubscribe(now, session, batch.Group)
		return
	}
	t.forwardFrames(t.upstream.HandleBatch(session, batch, fanout.FromParent), fanout.FromParent, batch.Flags)
}
