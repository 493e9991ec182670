package handset

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/netip"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

const (
	// An offered relay must answer within probeAttemptCount probes.
	probeInterval     = 250 * time.Millisecond
	probeAttemptCount = 8
	// maxRelayedAge is the age beyond which a relayed frame counts as delayed.
	maxRelayedAge = 300 * time.Millisecond
	// relayRepairMargin covers the jitter of four links and of a repair.
	relayRepairMargin = 75 * time.Millisecond
	// relaySilenceLimit is longer than almost every burst of losses. The server's repairs carry
	// the audio meanwhile.
	relaySilenceLimit = 450 * time.Millisecond
	// Each gap in the relayed frames and each delayed batch adds missPenalty to the relay's score,
	// and each other batch subtracts 1. A relay that misses more than a sixth reaches bypassScore.
	missPenalty = 5
	bypassScore = 6 * missPenalty
	// expiryPenalty rejects a relay that is too slow for any frame while the server still delivers directly.
	expiryPenalty = bypassScore / 2
)

// relayLink is a listener's use of a relay. The listener stays subscribed to its server, which
// authenticates each batch, repairs losses, and resumes delivery if the relay is bypassed.
type relayLink struct {
	call  *call
	timer *clock.Timer

	relay wire.ID
	// session is to the relay, and server is the session on which the relay was offered.
	session, server *transport.Session
	probeCount      int
	probedAt        clock.Time
	// wasProbeSlow says that the latest answer of an attached relay took too long.
	wasProbeSlow bool
	// isReachable is set once the relay has answered; the next Subscribe then names it.
	isReachable bool
	score       int
	// silentSince is when the server delivered the first frames since the relay last did, or zero.
	silentSince  clock.Time
	nextSequence uint32
	rejected     wire.ID
}

func (l *relayLink) handleOffer(server *transport.Session, offer *wire.RelayOffer) {
	address, err := netip.ParseAddrPort(offer.Address)
	if err != nil || server != l.call.subscription.GetPrimarySession() {
		return
	}
	l.disconnect()
	l.relay, l.server, l.rejected = wire.ParseID(offer.Relay), server, wire.ID{}
	l.session = l.call.handset.endpoint.Dial(address, l.relay)
	l.timer.ResetAfter(probeInterval)
}

func (l *relayLink) disconnect() {
	if l.session != nil {
		l.session.Close()
	}
	l.timer.Stop()
	l.call.receiver.SetRelayDelay(0)
	*l = relayLink{call: l.call, timer: l.timer, rejected: l.rejected}
}

// reject returns to direct delivery, and tells the server not to offer the relay for a while.
func (l *relayLink) reject() {
	l.call.handset.stats.RelaysBypassed++
	l.rejected = l.relay
	l.call.subscription.RefreshParent(l.server.Peer().ID)
	l.disconnect()
}

// sendProbe checks reachability, keeps the session and the mappings of both NATs open, and tells
// the relay a new address.
func (l *relayLink) sendProbe() {
	if l.session != nil {
		l.probedAt = l.call.getTime()
		l.session.SendProto(wire.KindRelayProbe, &wire.RelayProbe{Group: l.call.group.Bytes()})
	}
}

// handleTimer repeats the probe of an offered relay. If none is answered, the listener has never
// left its server, whose offer expires.
func (l *relayLink) handleTimer() {
	if l.probeCount++; l.probeCount == probeAttemptCount {
		l.disconnect()
		return
	}
	l.timer.ResetAfter(probeInterval)
	l.sendProbe()
}

func (h *Handset) handleRelayProbe(session *transport.Session, probe *wire.RelayProbe) {
	switch c := h.findCall(wire.ParseID(probe.Group)); {
	case c == nil:
	case !probe.IsReply:
		h.relay.acceptChild(session, c)
	case c.relayLink.session == session && !c.relayLink.isReachable:
		c.relayLink.attach()
	case c.relayLink.session == session:
		c.relayLink.checkRoundTrip(c.getTime().Sub(c.relayLink.probedAt))
	}
}

// checkRoundTrip rejects a relay whose path has become too slow, before a burst shows it. One slow answer may
// have waited for a radio to wake, so a second probe must confirm it.
func (l *relayLink) checkRoundTrip(roundTrip time.Duration) {
	switch isSlow := isRelayTooSlow(roundTrip); {
	case isSlow && l.wasProbeSlow:
		l.reject()
	case isSlow:
		l.wasProbeSlow = true
		l.sendProbe()
	default:
		l.wasProbeSlow = false
	}
}

// estimateRelayedAge returns the age at which a relayed frame arrives. The direct path takes about one
// serverRoundTrip, if the talker's link is like this one.
func estimateRelayedAge(serverRoundTrip, relayDelay time.Duration) time.Duration {
	return serverRoundTrip + relayFramesPerDatagram*wire.FrameDuration + relayDelay
}

// attach asks the server to send through the relay, unless a repair would then miss the deadline.
func (l *relayLink) attach() {
	// The relay's session is new, so it shows a slower link long before the average of the server's does.
	relayDelay := l.session.RoundTripTime() / 2
	roundTrip := max(l.server.RoundTripTime(), relayDelay)
	relayedAge := estimateRelayedAge(roundTrip, relayDelay)
	if relayedAge > maxRelayedAge || relayedAge+roundTrip+relayRepairMargin > subscription.PlayoutDeadline {
		l.disconnect()
		return
	}
	l.isReachable = true
	l.timer.Stop()
	l.call.receiver.SetRelayDelay(relayDelay)
	l.call.subscription.RefreshParent(l.server.Peer().ID)
}

func (l *relayLink) completeSubscribe(server wire.ID, request *wire.Subscribe) {
	if l.isReachable && server == l.server.Peer().ID {
		request.Relay = l.relay.Bytes()
		l.sendProbe() // Every refresh has woken the radio already.
	} else if !l.rejected.IsZero() {
		request.RejectedRelay = l.rejected.Bytes()
	}
}

// handleSubscribeReply drops the relay once a server delivers directly.
func (l *relayLink) handleSubscribeReply(server *transport.Session, reply *wire.SubscribeReply) {
	if l.isReachable && !reply.IsRelayed && (server == l.server || server == l.call.subscription.GetPrimarySession()) {
		l.disconnect()
	}
	// The path to the relay has this handset's link and one like it.
	if roundTrip := server.PredictRoundTripTime(); l.isReachable && server != l.server && isRelayTooSlow(2*roundTrip) {
		l.sendProbe()
	}
}

func isRelayTooSlow(roundTrip time.Duration) bool {
	return estimateRelayedAge(roundTrip/2, roundTrip/2) > maxRelayedAge
}

func (h *Handset) handleRelayedFrames(session *transport.Session, message []byte) {
	for _, c := range h.calls {
		if c.relayLink.session == session {
			c.relayLink.receiveMessage(message)
			return
		}
	}
	h.endpoint.CountDrop(transport.DropUnauthorized)
}

func (l *relayLink) receiveMessage(message []byte) {
	h := l.call.handset
	bundle := &h.relay.bundle
	if bundle.Parse(message) == nil && len(bundle.Tags) == 1 {
		expected := l.server.GetTagKey().ComputeTag(sha256.Sum256(bundle.Batch))
		if subtle.ConstantTimeCompare(expected[:], bundle.Tags[0].Tag[:]) == 1 {
			batch, err := h.codec.Decode(l.call.getTime(), l.server, bundle.Batch)
			if err == nil && batch.Group == l.call.group {
				l.call.receiveBatch(l.server, batch, subscription.FromRelay)
				return
			}
		}
	}
	h.endpoint.CountDrop(transport.DropUnauthenticated)
	l.reject()
}

// rateDelivery bypasses a relay that is silent while the server has frames, or that drops or delays
// too many.
func (l *relayLink) rateDelivery(batch *wire.FrameBatch, insertion subscription.Insertion, origin subscription.Origin) {
	now, delivered := l.call.getTime(), insertion.NewFromOrigin
	// The server sends the first batch of a burst and delayed batches directly, whatever the relay does.
	if !l.isReachable || insertion.StartsBurst || insertion.Resumes || batch.Flags&wire.BatchIsDelayed != 0 {
		l.silentSince, l.nextSequence = 0, 0
		return
	}
	if len(batch.Frames) == 0 {
		return
	}
	isExpired := origin == subscription.FromRelay && now.Sub(batch.Frames[0].Capture) >= subscription.PlayoutDeadline
	if delivered.IsEmpty() && !isExpired {
		return
	}
	if origin == subscription.FromRelay {
		hasGap := l.nextSequence != 0 && delivered.First > l.nextSequence
		switch {
		case isExpired:
			l.score += expiryPenalty
		case hasGap || now.Sub(batch.Frames[0].Capture) > maxRelayedAge:
			l.score += missPenalty
		case delivered.First < l.nextSequence:
			l.score = max(l.score-missPenalty, 0) // The gap was a reordering.
		default:
			l.score = max(l.score-1, 0)
		}
		l.silentSince, l.nextSequence = 0, max(l.nextSequence, delivered.End)
	} else if l.silentSince == 0 {
		l.silentSince = now
	}
	isSilent := l.silentSince != 0 && now.Sub(l.silentSince) > relaySilenceLimit
	if l.score >= bypassScore || isSilent {
		l.reject()
	}
}
