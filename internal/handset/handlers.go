package handset

import (
	"net/netip"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// registerHandlers passes each message to the call of its group.
func (h *Handset) registerHandlers() {
	h.endpoint.OnEstablished(h.handleEstablished)
	h.handleFrames = h.codec.NewFramesHandler(h.env.Scheduler, h.endpoint, h.receiveParentBatch)
	h.endpoint.Handle(wire.KindFrames, transport.FromServers, h.handleFrames)
	// The arrival of a wake-up has already had its effect on the radio.
	h.endpoint.Handle(wire.KindWakeUp, transport.FromServers, func(*transport.Session, []byte) {})
	transport.HandleProto(h.endpoint, wire.KindEndQuery, transport.FromServers, h.handleEndQuery)
	h.endpoint.Handle(wire.KindRelayBundle, transport.FromServers, h.handleRelayBundle)
	h.endpoint.Handle(wire.KindRelayedFrames, transport.FromHandsets, h.handleRelayedFrames)
	transport.HandleProto(h.endpoint, wire.KindRelayIntroduction, transport.FromServers, h.handleRelayIntroduction)
	transport.HandleProto(h.endpoint, wire.KindRelayProbe, transport.FromHandsets, h.handleRelayProbe)
	transport.HandleProto(h.endpoint, wire.KindSubscribeReply, transport.FromServers,
		func(session *transport.Session, reply *wire.SubscribeReply) {
			session.ObserveWallClock(time.Duration(reply.WallClockOffsetNs))
			h.recordings.ObserveSubscribeReply(session.Peer().ID, reply)
			c := h.findCall(wire.ParseID(reply.Group))
			if c != nil && c.subscription.HandleReply(session.Peer().ID, reply) {
				c.relayLink.handleSubscribeReply(session, reply)
				h.observeAddress(session.Peer().ID, reply.ObservedAddress)
			}
		})
	transport.HandleProto(h.endpoint, wire.KindRouteChanged, transport.FromServers,
		func(session *transport.Session, notice *wire.RouteChanged) {
			group := wire.ParseID(notice.Group)
			if c := h.findCall(group); c == nil || !c.subscription.RefreshParent(session.Peer().ID) {
				subscription.Unsubscribe(h.env.Scheduler.Now(), session, group)
			}
		})
	transport.HandleProto(h.endpoint, wire.KindBurstHint, transport.FromServers,
		func(_ *transport.Session, hint *wire.BurstHint) {
			if c := h.findCall(wire.ParseID(hint.Group)); c != nil {
				c.receiver.HandleBurstHint(hint)
			}
		})
	transport.HandleProto(h.endpoint, wire.KindFloorStatus, transport.FromServers,
		func(session *transport.Session, status *wire.FloorStatus) {
			c := h.findCall(wire.ParseID(status.Group))
			if status.IsOfVoiceMessage {
				h.recordings.HandleMessageStatus(session, status)
			} else if c != nil && status.Entry.GetInstance() == h.config.Instance {
				route := c.subscription.Route()
				if !route.GetDelegated() && status.Epoch.Compare(route.GetEpoch()) > 0 {
					c.subscription.RefreshParent(session.Peer().ID)
				}
				c.handleFloorStatus(status)
			}
		})
	transport.HandleProto(h.endpoint, wire.KindRelayOffer, transport.FromServers,
		func(session *transport.Session, offer *wire.RelayOffer) {
			if c := h.findCall(wire.ParseID(offer.Group)); c != nil && !c.hasLeft() {
				c.relayLink.handleOffer(session, offer)
			}
		})
	subscription.HandleLinkProbe(h.endpoint, transport.FromServers, h.handleLinkProbe)
	subscription.HandleTalkAck(h.endpoint, func(session *transport.Session, ack wire.TalkAck) {
		if c := h.findCall(ack.Group); c != nil && c.sender != nil {
			previousEnd := c.sender.acknowledgedEnd
			c.sender.handleAck(session.Peer().ID, ack)
			h.recordings.ObserveTalkAck(session, ack.Group)
			// A server that passes the frames to a replica hides that replica's crash.
			mayBeProxied := ack.Cause == wire.AckAfterServerDelay || c.subscription.Route().GetDelegated()
			if mayBeProxied || c.sender.acknowledgedEnd > previousEnd && ack.First > previousEnd {
				h.recordings.ObserveTalkGap(ack.Group)
			}
			// Without a confirmation, the user also sends its frames through another gateway, which may reach the other replicas.
			if h.remoteUser != nil && c.sender.acknowledgedEnd > previousEnd && ack.Cause != wire.AckOfIsolatedReplica {
				h.remoteUser.ConfirmFrames(c.name, ack.Token, c.sender.acknowledgedEnd)
			}
		}
	})
}

func (h *Handset) handleLinkProbe(session *transport.Session, probe wire.LinkProbe) {
	for _, c := range h.calls {
		switch {
		case !probe.MatchesGroup(c.group):
		case c.sender != nil && !c.sender.isFinished():
			c.sender.proveLoss(probe.Sequence())
		default:
			c.receiver.HandleLinkProbe(session.Peer().ID, probe.Sequence())
		}
	}
}

func (h *Handset) handleEstablished(session *transport.Session) {
	peer := session.Peer()
	for _, c := range h.calls {
		if peer.IsServer() {
			c.subscription.HandleEstablished(peer.ID)
		} else if c.relayLink.session == session {
			c.relayLink.sendProbe()
		}
	}
	h.updateConnection()
}

func (h *Handset) handleRediscovered(server wire.ID, address netip.AddrPort) {
	if h.feed.Feed != nil {
		return // It has no other parent than its own server.
	}
	for _, c := range h.calls {
		c.subscription.OfferEntry(server, address)
	}
}

func (h *Handset) receiveParentBatch(session *transport.Session, batch *wire.FrameBatch) (isSubscribed bool) {
	c := h.findCall(batch.Group)
	if c != nil {
		c.ageLimiter.limitAge(c.getTime(), batch, session.GetAssumedReceiveBias())
		c.receiveBatch(session, batch, subscription.FromParent)
	}
	return c != nil
}
