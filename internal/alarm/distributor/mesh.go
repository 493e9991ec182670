package distributor

import (
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

const (
	// hubsPerSite lets one hub crash without delaying any alarm.
	hubsPerSite = 2
	// batchInterval is the least time between two transmissions to a server without consoles.
	batchInterval = 500 * time.Millisecond
	// A server with consoles must notice sooner that it has lost its hubs.
	keepaliveInterval        = 15 * time.Second
	consoleKeepaliveInterval = time.Second
	subscriptionLifetime     = 3 * keepaliveInterval
	// selectionDelay lets a series of membership changes share one selection of hubs.
	selectionDelay = 20 * time.Millisecond
	// After silentRetryCount timeouts, about 500 ms within a site, a server no longer counts as a hub.
	silentRetryCount = 5
)

// hubPosition orders the servers of each site in the same way on every server.
var hubPosition = wire.HashID("alarm", "hub")

// mesh connects the servers. The hubs of a site are its first servers from hubPosition that answer.
// Every server subscribes to the hubs of its site, and a hub also to those of the other sites.
// Servers that can reach each other skip the same candidates, so each side of a partition finds
// common hubs. A change crosses at most three links between servers.
type mesh struct {
	service *Service
	// peers is in order of creation.
	peers     []*peer
	peersByID map[wire.ID]*peer
	isHub     bool
	bypass    bypass
	// announced is the subscription that the hubs were last told.
	announced                      wire.AlarmUpdate_Subscription
	selectionTimer, keepaliveTimer *clock.Timer
}

// serverLink is the part of a recipient that is common to all servers.
type serverLink struct {
	mesh *mesh
	id   wire.ID
}

// peer is a hub of this server, a subscriber to it, or both.
type peer struct {
	serverLink
	feed  *feed
	isHub bool
	// site is set once the peer is a hub. isLost means that the bypass has counted its present silence.
	site   string
	isLost bool
	// subscription is what the peer requested at subscribedAt.
	subscription wire.AlarmUpdate_Subscription
	subscribedAt clock.Time
	// historyDigest, unless zero, is that of a history that this server may have to pull, from nextPullAt on.
	historyDigest uint64
	nextPullAt    clock.Time
}

func newMesh(service *Service) *mesh {
	m := &mesh{service: service, peersByID: map[wire.ID]*peer{}}
	m.bypass = bypass{mesh: m, lostHubs: map[wire.ID]lostHub{}, targetsByID: map[wire.ID]*bypassTarget{}}
	m.selectionTimer = service.env.Scheduler.AfterFunc(0, m.selectHubs)
	m.keepaliveTimer = service.env.Scheduler.AfterFunc(service.env.AddJitter(keepaliveInterval), m.sendKeepalives)
	service.ring.OnMemberChange(func(id wire.ID) {
		m.scheduleSelection()
		// The peer may have restarted, and lost this server's subscription.
		if changed := m.peersByID[id]; changed != nil && changed.isHub {
			changed.feed.sendKeepalive()
		}
	})
	transport.HandleProto(service.endpoint, wire.KindAlarmUpdate, transport.FromServers, m.handleUpdate)
	return m
}

func (m *mesh) scheduleSelection() {
	m.selectionTimer.ResetIfEarlier(m.service.env.Scheduler.Now().Add(selectionDelay))
}

// listCandidates returns the hubs of site, with the silent candidates before them, which are retried.
func (m *mesh) listCandidates(site string) (candidates []overlay.Member) {
	silentCount := 0
	for _, known := range m.peers {
		if known.isSilent() {
			silentCount++
		}
	}
	hubCount := 0
	for _, member := range m.service.ring.ListSuccessors(hubPosition, site, hubsPerSite+silentCount) {
		if hubCount == hubsPerSite {
			break
		}
		if known := m.peersByID[member.ID]; known == nil || !known.isSilent() {
			hubCount++
		}
		candidates = append(candidates, member)
	}
	return candidates
}

func (m *mesh) selectHubs() {
	ring := m.service.ring
	for _, known := range m.peers {
		if known.isHub && !ring.IsAlive(known.id) {
			m.bypass.recordLoss(known)
		}
	}
	hubs := m.listCandidates(ring.Self().Site)
	isSelf := func(member overlay.Member) bool { return member.ID == ring.SelfID() }
	// A server that is stopping may have no other in its site.
	m.isHub = len(hubs) < hubsPerSite || slices.ContainsFunc(hubs, isSelf)
	if bypassesOwnSite := m.bypass.updateTargets(); m.isHub || bypassesOwnSite {
		for _, site := range ring.Sites() {
			if site != ring.Self().Site {
				hubs = append(hubs, m.listCandidates(site)...)
			}
		}
	}
	hubs = slices.DeleteFunc(hubs, isSelf)
	for _, known := range m.peers {
		isKnownHub := func(hub overlay.Member) bool { return hub.ID == known.id }
		known.isHub = known.isHub && slices.ContainsFunc(hubs, isKnownHub)
	}
	for _, hub := range hubs {
		if selected := m.getOrAddPeer(hub.ID); !selected.isHub {
			selected.isHub, selected.site = true, hub.Site
			selected.feed.sendKeepalive()
		}
	}
	m.removeUnusedPeers()
	m.announceSubscription()
	m.service.consoles.announceAlternates()
}

func (m *mesh) getOrAddPeer(id wire.ID) *peer {
	if m.peersByID[id] == nil {
		added := &peer{serverLink: serverLink{m, id}}
		added.feed = newFeed(m.service, added)
		m.peers, m.peersByID[id] = append(m.peers, added), added
	}
	return m.peersByID[id]
}

func (m *mesh) removeUnusedPeers() {
	m.peers = slices.DeleteFunc(m.peers, func(candidate *peer) bool {
		if candidate.isHub || candidate.isSubscribed() {
			return false
		}
		candidate.feed.timer.Stop()
		delete(m.peersByID, candidate.id)
		return true
	})
}

func (m *mesh) isUnreachable(server wire.ID) bool {
	known := m.peersByID[server]
	return !m.service.ring.IsAlive(server) || known != nil && known.isLost
}

// isForwarding reports whether other servers depend on this one for changes.
func (m *mesh) isForwarding() bool {
	return m.isHub || slices.ContainsFunc(m.peers, (*peer).isSubscribed)
}

func (m *mesh) getSubscription() wire.AlarmUpdate_Subscription {
	if m.service.consoles.countWatchers() > 0 || m.isForwarding() {
		return wire.AlarmUpdate_SUBSCRIPTION_IMMEDIATE
	}
	return wire.AlarmUpdate_SUBSCRIPTION_BATCHED
}

// announceSubscription tells the hubs at once if this server's subscription has changed.
func (m *mesh) announceSubscription() {
	if m.announced != m.getSubscription() {
		m.keepaliveTimer.ResetAfter(0)
	}
}

func (m *mesh) sendKeepalives() {
	m.removeUnusedPeers()
	m.announced = m.getSubscription()
	for _, known := range m.peers {
		if known.isHub {
			known.feed.sendKeepalive()
		}
	}
	interval := keepaliveInterval
	if m.service.consoles.hasPrimaryWatcher() {
		interval = consoleKeepaliveInterval
	}
	m.keepaliveTimer.ResetAfter(m.service.env.AddJitter(interval))
}

// notifyChange delays a change from one hub to another. The first has sent it to all that it reaches.
func (m *mesh) notifyChange(changed *entry) {
	m.bypass.notifyChange()
	source := m.peersByID[changed.source]
	for _, known := range m.peers {
		if known.isHub && source != nil && source.isHub {
			known.feed.scheduleChanges(batchInterval)
		} else {
			known.feed.scheduleChanges(0)
		}
	}
}

func (m *mesh) handleUpdate(session *transport.Session, update *wire.AlarmUpdate) {
	s, source := m.service, session.Peer().ID
	if update.UpdateId != 0 {
		receipt := &wire.AlarmReceipt{RunId: s.runID, UpdateId: update.UpdateId}
		if len(update.Records) == 0 {
			receipt.HistoryDigest = s.table.history.digest
		}
		session.SendProtoWithOptions(wire.KindAlarmReceipt, receipt, transport.SendOptions{IsDeferrable: true})
	}
	if update.Subscription != wire.AlarmUpdate_SUBSCRIPTION_NONE {
		subscriber := m.getOrAddPeer(source)
		subscriber.subscription, subscriber.subscribedAt = update.Subscription, s.env.Scheduler.Now()
		m.announceSubscription()
	}
	if known := m.peersByID[source]; known != nil {
		known.feed.observeRun(update.RunId)
		s.puller.observeDigest(known, update.HistoryDigest)
	}
	for _, record := range update.Records {
		if alarm.Validate(record) != nil {
			s.endpoint.CountDrop(transport.DropMalformed)
			continue
		}
		// No backlog would tell the sender of an old resolution.
		merged := s.mergeRecord(record, source).getRecord()
		if !alarm.IsResolved(record) && s.isResolvedBefore(merged, backlogAge) {
			session.SendProto(wire.KindAlarmUpdate, &wire.AlarmUpdate{
				RunId: s.runID, Records: []*wire.AlarmRecord{merged},
			})
		}
	}
}

func (m *mesh) handleReceipt(source wire.ID, receipt *wire.AlarmReceipt) {
	m.bypass.handleReceipt(source, receipt)
	if known := m.peersByID[source]; known != nil {
		known.isLost = false
		if known.isSilent() {
			m.scheduleSelection()
		}
		known.feed.handleReceipt(receipt)
		m.service.puller.observeDigest(known, receipt.HistoryDigest)
	}
}

func (p *peer) isSilent() bool { return p.feed.retryCount >= silentRetryCount }

func (p *peer) isSubscribed() bool {
	return p.subscribedAt != 0 && p.mesh.service.env.Scheduler.Since(p.subscribedAt) < subscriptionLifetime
}

func (p *peer) sendUpdate(update *wire.AlarmUpdate) {
	if p.isHub {
		update.Subscription = p.mesh.getSubscription()
		if len(update.Records) == 0 {
			update.HistoryDigest = p.mesh.service.table.history.digest
		}
	}
	p.serverLink.sendUpdate(update)
}

func (l serverLink) sendUpdate(update *wire.AlarmUpdate) {
	l.mesh.service.ring.SendProto(l.id, wire.KindAlarmUpdate, update)
}

func (l serverLink) getRoundTripTime() time.Duration {
	const assumedRoundTripTime = 50 * time.Millisecond
	if session := l.mesh.service.ring.GetSession(l.id); session != nil && session.IsEstablished() {
		return session.RoundTripTime()
	}
	return assumedRoundTripTime
}

func (p *peer) getBatchInterval() time.Duration {
	if p.isHub || p.subscription == wire.AlarmUpdate_SUBSCRIPTION_IMMEDIATE {
		return immediateInterval
	}
	return batchInterval
}

// needsChange keeps a server that is no hub from passing one hub's changes to the other.
func (l serverLink) needsChange(changed *entry) bool {
	return changed.source.IsZero() || changed.source != l.id && l.mesh.isForwarding()
}

func (p *peer) handleTimeout(retryCount int) {
	// A single timeout may be this server's own pause.
	if p.isHub && retryCount > 1 && p.mesh.service.env.Scheduler.Since(p.feed.unansweredSince) >= hubLossTimeout {
		p.mesh.bypass.recordLoss(p)
	}
	if p.isHub && retryCount == silentRetryCount {
		p.mesh.scheduleSelection()
	}
}
