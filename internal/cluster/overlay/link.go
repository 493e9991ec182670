package overlay

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// While a session is being established, a link holds the newest messages within these limits.
	maxHeldMessages = 256
	maxHeldBytes    = 1 << 20
	maxHoldDuration = time.Second
	// inboundSessionLifetime is how long after its last datagram a session that the peer dialed
	// substitutes for one that this server has not established.
	inboundSessionLifetime = time.Second
	// linkIdleTimeout is how long an unwatched link is kept after its last use.
	linkIdleTimeout = 45 * time.Second
	// maxRoundTripAllowance bounds EstimateRoundTrip, which a pause can inflate.
	maxRoundTripAllowance = 300 * time.Millisecond
)

type heldMessage struct {
	kind    wire.Kind
	payload []byte
	heldAt  clock.Time
}

// link is this server's relation to one other: sessions and liveness.
type link struct {
	id wire.ID
	// outbound is the session that this server dialed, or nil.
	outbound *transport.Session
	// inbound is the latest other session with the peer, or nil.
	inbound    *transport.Session
	held       []heldMessage
	heldBytes  int
	lastUsedAt clock.Time
	watchCount int
	liveness
	processes
	attachments    []attachment
	sentRumorCount int
	detour         detour
}

type linkTable struct {
	links map[wire.ID]*link
	// linkList holds the values of links in order of creation.
	linkList       []*link
	pingSequence   uint64
	isDiskStalled  bool
	isNearCapacity func(servers ...wire.ID) bool
	hasFastPeer    bool
	linkFastAt     clock.Time
	linkSlowAt     clock.Time
	isLinkSlow     bool
	// lateness has the samples of ticks and answers, and tickLateness only those of ticks.
	lateness, tickLateness latenessEstimator
	healthAnnouncements    clock.WindowLimit
	detourQueue            []queuedDetourMessage
	areDetoursDisabled     bool
	detourTimer            *clock.Timer
}

func (o *Overlay) initializeLinks() {
	o.links = map[wire.ID]*link{}
	// The random origin distinguishes echoes of this start from those of an earlier one.
	o.pingSequence = o.env.Random.Uint64() >> 1
	o.detourTimer = o.env.Scheduler.NewTimer(o.sendDetourQueue)
	o.endpoint.OnEstablished(o.handleEstablished)
	o.endpoint.OnClosed(o.handleClosed)
}

// Send transmits a message to the server with Node-ID id, without a guarantee of delivery. It dials
// on demand and does not retain payload. A message to this server is delivered after Send returns.
func (o *Overlay) Send(id wire.ID, kind wire.Kind, payload []byte) {
	if session, link := o.routeMessage(id); session != nil {
		session.Send(kind, payload)
	} else if link != nil {
		link.holdMessage(heldMessage{kind, slices.Clone(payload), o.env.Scheduler.Now()})
	}
}

// SendProto is Send for a Protocol Buffers message.
func (o *Overlay) SendProto(id wire.ID, kind wire.Kind, message proto.Message) {
	o.SendProtoWithOptions(id, kind, message, transport.SendOptions{})
}

// SendProtoWithOptions is SendProto with options, which apply if the session is established.
func (o *Overlay) SendProtoWithOptions(
	id wire.ID, kind wire.Kind, message proto.Message, options transport.SendOptions,
) {
	if session, link := o.routeMessage(id); session != nil {
		session.SendProtoWithOptions(kind, message, options)
	} else if payload, err := proto.Marshal(message); link != nil && err == nil {
		link.holdMessage(heldMessage{kind, payload, o.env.Scheduler.Now()})
	}
}

// GetSession returns the session on which Send would transmit, or the one that is being dialed. It
// returns nil if the server's address is unknown. Callers use the result at once and do not keep it.
func (o *Overlay) GetSession(id wire.ID) *transport.Session {
	session, link := o.routeMessage(id)
	if session == nil && link != nil {
		return link.outbound
	}
	return session
}

// EstimateRoundTrip returns the allowance for one round trip to a server in a timeout. It is zero for this
// server and for one that is down.
func (o *Overlay) EstimateRoundTrip(id wire.ID) time.Duration {
	if id == o.self.ID || !o.IsAlive(id) {
		return 0
	}
	return min(estimateRoundTrip(o.GetSession(id)), maxRoundTripAllowance) + o.GetExcessLateness()
}

// routeMessage returns an established session to id, or else the link that holds messages for it.
func (o *Overlay) routeMessage(id wire.ID) (*transport.Session, *link) {
	if id == o.self.ID {
		return o.endpoint.LoopbackSession(), nil
	}
	link := o.links[id]
	if link == nil {
		if o.members[id] == nil {
			return nil, nil
		}
		link = o.getOrCreateLink(id)
	}
	link.lastUsedAt = o.env.Scheduler.Now()
	o.dialIfRequired(link)
	return o.selectSession(link), link
}

// selectSession returns the established session that is most likely to reach the peer, or nil.
func (o *Overlay) selectSession(link *link) *transport.Session {
	isEstablished := link.outbound != nil && link.outbound.IsEstablished()
	switch {
	case isEstablished && link.outbound.LastReceived() >= link.restartSeenAt:
		return link.outbound
	case link.inbound != nil && o.env.Scheduler.Since(link.inbound.LastReceived()) < inboundSessionLifetime:
		return link.inbound
	case isEstablished:
		return link.outbound
	default:
		return nil
	}
}

func (o *Overlay) getOrCreateLink(id wire.ID) *link {
	if existing := o.links[id]; existing != nil {
		return existing
	}
	created := &link{id: id, lastUsedAt: o.env.Scheduler.Now()}
	created.confirmedSequence = o.pingSequence
	created.probeTimer = o.env.Scheduler.NewTimer(func() { o.continueProbe(created) })
	o.links[id] = created
	o.linkList = append(o.linkList, created)
	return created
}

func (o *Overlay) dialIfRequired(link *link) {
	if link.outbound != nil {
		return
	}
	if entry := o.members[link.id]; entry != nil && entry.Address.IsValid() {
		link.outbound = o.endpoint.Dial(entry.Address, link.id)
		link.dialedAt = o.env.Scheduler.Now()
		o.scheduleProbe(link, link.dialedAt.Add(probeInterval))
	}
}

func (l *link) holdMessage(message heldMessage) {
	l.held = append(l.held, message)
	l.heldBytes += len(message.payload)
	l.trimHeldMessages(message.heldAt)
}

func (l *link) trimHeldMessages(now clock.Time) {
	for len(l.held) > 0 &&
		(len(l.held) > maxHeldMessages || l.heldBytes > maxHeldBytes || now.Sub(l.held[0].heldAt) > maxHoldDuration) {
		l.heldBytes -= len(l.held[0].payload)
		l.held[0] = heldMessage{}
		l.held = l.held[1:]
	}
}

func (l *link) closeOutbound() {
	if session := l.outbound; session != nil {
		l.outbound = nil
		session.Close()
	}
}

func (o *Overlay) handleEstablished(session *transport.Session) {
	peer := session.Peer()
	if !peer.IsServer() || peer.ID == o.self.ID {
		return
	}
	link := o.getOrCreateLink(peer.ID)
	if session != link.outbound {
		link.inbound = session
	}
	o.sendMember(session, o.self)
	o.sendPing(link, session, true)
	if session == o.joinSession {
		o.nextJoinAt = 0 // The peer has closed the session, and with it discarded the request.
	}
	o.requestJoin(session)
	link.trimHeldMessages(o.env.Scheduler.Now())
	for _, message := range link.held {
		session.Send(message.kind, message.payload)
	}
	link.held, link.heldBytes = nil, 0
}

func (o *Overlay) handleClosed(session *transport.Session) {
	switch link := o.links[session.Peer().ID]; {
	case link == nil:
	case session == link.inbound:
		link.inbound = nil
	case session == link.outbound:
		link.outbound = nil
	}
}

// updateLink applies a changed member record to the link, if one exists.
func (o *Overlay) updateLink(previous Member, entry *memberEntry) {
	link := o.links[entry.ID]
	if link == nil {
		return
	}
	now := o.env.Scheduler.Now()
	if entry.Version > previous.Version && link.unhealthySince != 0 {
		link.unhealthySince = now
	}
	switch {
	case entry.Address != previous.Address && (link.outbound != nil || link.watchCount > 0):
		link.closeOutbound()
		if entry.BootID != previous.BootID && previous.BootID != 0 {
			o.closeSessionsOf(entry.ID)
		}
		o.dialIfRequired(link)
	case entry.BootID != previous.BootID && previous.BootID != 0 && link.outbound != nil:
		// The peer has lost the session's keys. The ping makes the transport repeat the handshake.
		link.restartSeenAt = now
		o.sendPing(link, link.outbound, true)
	}
}

// maintainLinks runs once per tick.
func (o *Overlay) maintainLinks() {
	now := o.env.Scheduler.Now()
	retryInterval := o.computeRetryInterval()
	o.updateLocalAlert()
	for _, link := range o.linkList {
		link.trimHeldMessages(now)
		isInUse := link.watchCount > 0 || now.Sub(link.lastUsedAt) < linkIdleTimeout
		if isInUse {
			o.maintainDetour(link)
			o.sendHeartbeatIfDue(link, retryInterval)
			o.reportFailureIfDue(link)
			continue
		}
		link.probeTimer.Stop()
		link.closeOutbound()
		o.endDetour(link)
		if now.Sub(link.pingReceivedAt) >= linkIdleTimeout || link.pingReceivedAt == 0 {
			o.setHealth(link, false, false)
			delete(o.links, link.id)
		}
	}
	if len(o.linkList) != len(o.links) {
		o.linkList = slices.DeleteFunc(o.linkList, func(link *link) bool { return o.links[link.id] != link })
	}
}
