package overlay

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	heartbeatInterval = time.Second
	// pollInterval is how long an answer satisfies PollPeer.
	pollInterval = 300 * time.Millisecond
	// keepaliveInterval keeps a dialed session from expiring at the peer.
	keepaliveInterval = 20 * time.Second
	// A peer is down once probeCount pings, probeInterval apart, are unanswered for a round trip.
	// Counting pings, not time, keeps a server that was itself paused from blaming its peers.
	probeCount    = 5
	probeInterval = 40 * time.Millisecond
	// maxProbeRoundTrip bounds the allowance for a round trip, whose estimate a pause can inflate.
	maxProbeRoundTrip = 500 * time.Millisecond
	// handshakeTimeout is the least time between the first dial and declaring a peer down.
	handshakeTimeout = 750 * time.Millisecond
	// A peer that is down is pinged as computeRetryInterval says for fastRetryPeriod, then every
	// heartbeatInterval.
	fastRetryPeriod      = 30 * time.Second
	retryIntervalPerPeer = 100 * time.Millisecond
	maxRetryInterval     = 2500 * time.Millisecond
	// A process that fails twice within stabilityPeriod is unstable for that period.
	stabilityPeriod = 15 * time.Second
)

// liveness is the failure detector's state for one peer.
type liveness struct {
	isDown        bool
	isDiskStalled bool
	// stallEndedAt is when isDiskStalled was last cleared, or zero.
	stallEndedAt clock.Time
	hasFastPeer  bool
	isLinkSlow   bool
	// hasDurableMarker is the peer's Config.HasDurableMarker.
	hasDurableMarker bool
	// unhealthySince is when the hold-down period started, or zero.
	unhealthySince    clock.Time
	sentSequence      uint64
	receivedSequence  uint64
	confirmedSequence uint64
	confirmedAt       clock.Time
	pingReceivedAt    clock.Time
	nextHeartbeatAt   clock.Time
	dialedAt          clock.Time
	restartSeenAt     clock.Time
	unansweredCount   int
	probeTimer        *clock.Timer
	probeStartedAt    clock.Time
	// isCorroborated says that Corroborate has been called since the latest answer.
	isCorroborated bool
	stall          recentStall
	// failedAt and previouslyFailedAt are when the peer's process last became unhealthy, or zero.
	failedAt, previouslyFailedAt clock.Time
	// awaitedSince is when the first unanswered ping left, or zero. slowAnswers has a bit for each of the last 8 answers.
	awaitedSince    clock.Time
	measuredAt      clock.Time
	awaitedSequence uint64
	slowAnswers     uint8
	// pollCount counts the pings of PollPeer since confirmedAt. The latest is overdue at nextPollAt.
	pollCount  int
	nextPollAt clock.Time
}

// Watch starts heartbeats with a server, which need not be a known member yet. Calls are counted.
func (o *Overlay) Watch(id wire.ID) {
	if id != o.self.ID {
		link := o.getOrCreateLink(id)
		link.watchCount++
		o.dialIfRequired(link)
	}
}

// Unwatch cancels one call of Watch.
func (o *Overlay) Unwatch(id wire.ID) {
	if link := o.links[id]; link != nil && link.watchCount > 0 {
		link.watchCount--
		link.lastUsedAt = o.env.Scheduler.Now()
	}
}

// IsWatched reports whether id is this server, or one with which it exchanges heartbeats.
func (o *Overlay) IsWatched(id wire.ID) bool {
	return id == o.self.ID || o.links[id] != nil && o.links[id].watchCount > 0
}

// IsAlive reports whether id is a member that is not known to be down. Only Watch, Suspect and Send
// produce that knowledge promptly. A server with a stalled disk is alive: it still forwards frames.
func (o *Overlay) IsAlive(id wire.ID) bool {
	entry, link := o.members[id], o.links[id]
	if entry == nil || !entry.Address.IsValid() || (link != nil && link.isDown) {
		return false
	}
	isConfirmed := entry == o.self || (link != nil && link.confirmedAt != 0 && link.outbound != nil)
	return isConfirmed || (!entry.IsFailed && entry.State != StateLeft)
}

// IsDiskStalled reports whether the server's latest heartbeat said that its writes do not complete.
func (o *Overlay) IsDiskStalled(id wire.ID) bool {
	if id == o.self.ID {
		return o.isDiskStalled
	}
	link := o.links[id]
	return link != nil && link.isDiskStalled
}

// MeasureFailure returns how long another server has been down or stalled without interruption, or zero.
func (o *Overlay) MeasureFailure(id wire.ID) time.Duration {
	if link := o.links[id]; link != nil && link.unhealthySince != 0 {
		return o.env.Scheduler.Since(link.unhealthySince)
	}
	return 0
}

// HasDurableMarker returns Config.HasDurableMarker of this server or of a watched one.
func (o *Overlay) HasDurableMarker(id wire.ID) bool {
	if id == o.self.ID {
		return o.config.HasDurableMarker
	}
	return o.links[id] != nil && o.links[id].hasDurableMarker
}

// HasStallEndedWithin reports whether the disk of another server has resumed its writes within period.
func (o *Overlay) HasStallEndedWithin(id wire.ID, period time.Duration) bool {
	link := o.links[id]
	return link != nil && link.stallEndedAt != 0 && o.env.Scheduler.Since(link.stallEndedAt) < period
}

// IsUnstable reports whether the server keeps alternating between healthy and down or stalled, as a lossy link
// or a slow disk makes it do, or keeps answering late.
func (o *Overlay) IsUnstable(id wire.ID) bool {
	link := o.links[id]
	return link != nil && link.previouslyFailedAt > link.restartSeenAt &&
		link.failedAt.Sub(link.previouslyFailedAt) < stabilityPeriod && o.env.Scheduler.Since(link.failedAt) < stabilityPeriod
}

// SetDiskStalled sets the flag in this server's heartbeats, and announces it.
func (o *Overlay) SetDiskStalled(isStalled bool) {
	if isStalled == o.isDiskStalled {
		return
	}
	o.isDiskStalled = isStalled
	o.announceHealth()
}

// announceHealth tells the watched peers, which include all that share a range with this server. Other peers, and
// further changes within a second, wait for the next ping.
func (o *Overlay) announceHealth() {
	const maxAnnouncementRate = 2 // The start and the end of one stall.
	o.queueNotification(o.self.ID)
	o.raiseLocalAlert()
	if !o.healthAnnouncements.TryAdd(o.env.Scheduler.Now(), 1, maxAnnouncementRate) {
		return
	}
	for _, link := range o.linkList {
		if link.watchCount > 0 {
			o.sendPing(link, o.selectSession(link), false)
		}
	}
}

// Suspect probes a server now. If it is down, OnMemberChange reports that after about 200 ms plus
// a round trip. Frequent calls are cheap: they cause at most one ping per probeInterval.
func (o *Overlay) Suspect(id wire.ID) {
	_, link := o.routeMessage(id)
	if link == nil {
		return
	}
	aliveAt := link.confirmedAt
	if o.env.Scheduler.HasStalled(probeInterval) { // The answer may have waited for the whole stall.
		aliveAt = link.probeStartedAt
	}
	o.scheduleProbe(link, max(o.env.Scheduler.Now(), aliveAt.Add(o.getProbeInterval())))
}

// PollPeer returns how many consecutive polls a server has left unanswered, and sends the next one if it is due.
// Repeated calls notice a failure sooner than heartbeats. Unlike Suspect, they never declare the server down.
func (o *Overlay) PollPeer(id wire.ID) (unansweredCount int) {
	session, link := o.routeMessage(id)
	if link == nil {
		return 0
	}
	if now := o.env.Scheduler.Now(); now >= link.nextPollAt {
		link.pollCount, link.nextPollAt = link.pollCount+1, now.Add(o.getProbeInterval()+estimateRoundTrip(session))
		o.sendPing(link, session, true)
	}
	return max(link.pollCount-1, 0)
}

func (o *Overlay) scheduleProbe(link *link, start clock.Time) {
	if !link.isDown && !link.probeTimer.IsArmed() {
		link.unansweredCount = 0
		link.probeTimer.ResetAt(start)
	}
}

func (o *Overlay) continueProbe(link *link) {
	session := o.selectSession(link)
	handshakeWait := handshakeTimeout - probeCount*probeInterval + 2*o.GetExcessLateness()
	switch {
	case session == nil && o.env.Scheduler.Since(link.dialedAt) < handshakeWait:
		link.probeTimer.ResetAfter(o.getProbeInterval())
	case link.unansweredCount >= probeCount && o.IsOverloaded(): // The next heartbeat starts another probe.
	case link.unansweredCount >= probeCount || o.isCorroboratedProbeOverdue(link):
		o.setHealth(link, true, link.isDiskStalled)
		o.replaceDetours(link)
	default:
		o.sendPing(link, session, true)
		if link.unansweredCount++; link.unansweredCount == 1 {
			link.probeStartedAt = o.env.Scheduler.Now()
		}
		delay := o.getProbeInterval()
		if link.unansweredCount == probeCount {
			delay += estimateRoundTrip(session)
		}
		link.probeTimer.ResetAfter(delay)
		if link.unansweredCount == alertProbeCount+1 {
			o.raiseAlert(alertDuration)
		}
	}
}

// GetHeartbeatInterval grows while this server is starved, since heartbeats would then be most of its work.
func (o *Overlay) GetHeartbeatInterval() time.Duration {
	return heartbeatInterval + 2*o.GetStarvation()
}

func (o *Overlay) getProbeInterval() time.Duration {
	return probeInterval + o.GetExcessLateness()/2
}

func estimateRoundTrip(session *transport.Session) time.Duration {
	if session == nil {
		return 0
	}
	return min(session.RoundTripTime(), maxProbeRoundTrip)
}

// computeRetryInterval returns the mean time between the pings to a peer that has recently failed.
// It grows with the number of such peers, so that after a partition they return one after another,
// and their ranges do not all catch up in the same instant.
func (o *Overlay) computeRetryInterval() (interval time.Duration) {
	for _, link := range o.linkList {
		if link.isDown {
			interval += retryIntervalPerPeer
		}
	}
	return min(interval, maxRetryInterval)
}

func (o *Overlay) sendHeartbeatIfDue(link *link, retryInterval time.Duration) {
	now := o.env.Scheduler.Now()
	if link.watchCount > 0 {
		o.dialIfRequired(link)
	}
	if link.outbound == nil {
		return
	}
	lastReceived := link.outbound.LastReceived()
	isKeepaliveDue := !link.isDown && (now.Sub(lastReceived) >= keepaliveInterval || lastReceived < link.restartSeenAt)
	isHeartbeatDue := (link.watchCount > 0 || link.isDown || link.isDiskStalled) &&
		now >= link.nextHeartbeatAt.Add(o.computeHeartbeatDelay(link))
	if !isKeepaliveDue && !isHeartbeatDue {
		return
	}
	if link.isDown {
		o.searchDetour(link)
	}
	o.sendHeartbeat(link, link.outbound)
	if link.isDown && now.Sub(link.unhealthySince) < fastRetryPeriod {
		link.nextHeartbeatAt = now.Add(o.env.AddJitter(retryInterval))
	}
}

func (o *Overlay) sendHeartbeat(link *link, session *transport.Session) {
	now := o.env.Scheduler.Now()
	link.nextHeartbeatAt = now.Add(o.GetHeartbeatInterval() - tickInterval/2)
	if o.usesSparseHeartbeats() && link.awaitedSince == 0 {
		// The echo of an answer that is seconds old would end the probe of a one-way partition.
		link.confirmedSequence = max(link.confirmedSequence, link.sentSequence)
	}
	o.sendPing(link, session, true)
	o.scheduleProbe(link, now.Add(max(probeInterval, o.lateness.estimate)+estimateRoundTrip(session)))
}

func (o *Overlay) sendPing(link *link, session *transport.Session, isReplyRequested bool) {
	if session == nil || !session.IsEstablished() {
		return
	}
	link.sendAttachments(session)
	o.pingSequence++
	o.stats.PingsSent++
	link.sentSequence = o.pingSequence
	if isReplyRequested && link.awaitedSince == 0 {
		link.awaitedSince, link.awaitedSequence = o.env.Scheduler.Now(), o.pingSequence
	}
	ping := &wire.OverlayPing{
		Sequence: o.pingSequence, EchoedSequence: link.receivedSequence, BootId: o.self.BootID,
		IsDiskStalled: o.isDiskStalled, IsLinkSlow: o.isLinkSlow, HasFastPeer: o.hasFastPeer,
		IsReplyRequested: isReplyRequested, Rumors: o.takeRumors(link), HasDurableMarker: o.config.HasDurableMarker,
		WallClockMs: o.env.WallClock().UnixMilli(), MonotonicMs: time.Duration(o.env.Scheduler.Now()).Milliseconds(),
		ClusterVersion: uint32(o.clusterVersion), AlertRemainingMs: o.getAlertRemainingMs(),
	}
	if entry := o.members[link.id]; entry != nil {
		ping.ReceiverVersion = entry.Version
	}
	session.SendProtoWithOptions(wire.KindOverlayPing, ping, transport.SendOptions{IsDeferrable: true})
}

func (o *Overlay) handlePing(session *transport.Session, ping *wire.OverlayPing) {
	if session.Peer().ID == o.self.ID {
		return
	}
	link, now := o.getOrCreateLink(session.Peer().ID), o.env.Scheduler.Now()
	if !o.admitPing(link, session, ping) {
		return
	}
	if session != link.outbound {
		link.inbound = session
	}
	if !isLaterSequence(link.receivedSequence, ping.Sequence) {
		link.receivedSequence = ping.Sequence
	}
	o.RaiseClusterVersion(ping.ClusterVersion)
	link.pingReceivedAt, link.hasDurableMarker = now, ping.HasDurableMarker
	o.observePeerClock(session, ping)
	isRoundTrip := ping.EchoedSequence > link.confirmedSequence && ping.EchoedSequence <= o.pingSequence
	if link.awaitedSince != 0 && ping.EchoedSequence == link.awaitedSequence && !ping.IsReplyRequested {
		// The first unanswered ping and its answer have arrived, so no loss explains the wait.
		o.lateness.addSample(link.id, now.Sub(link.awaitedSince)-min(session.BaseRoundTripTime(), maxProbeRoundTrip))
	}
	o.setHealth(link, link.isDown && !isRoundTrip, ping.IsDiskStalled)
	if link.hasFastPeer = ping.HasFastPeer; link.isLinkSlow != ping.IsLinkSlow {
		link.isLinkSlow = ping.IsLinkSlow
		o.queueNotification(link.id)
	}
	if isRoundTrip {
		link.confirmedSequence, link.confirmedAt = ping.EchoedSequence, now
		link.pollCount, link.nextPollAt = 0, now.Add(pollInterval)
		link.probeTimer.Stop()
		link.isCorroborated = false
		o.ObserveAnswer(link.id, link.awaitedSince)
		link.measureAnswer(now)
	}
	// One exchange per interval serves both sides, so the side that answers defers its own heartbeat
	// for as long as the peer's arrive on time and echo its latest ping. If two heartbeats cross,
	// the higher Node-ID defers.
	hasCrossed := isRoundTrip || o.usesSparseHeartbeats() && link.awaitedSince != 0 && link.probeTimer.IsArmed()
	if ping.IsReplyRequested && (ping.EchoedSequence == link.sentSequence || hasCrossed && link.id.Compare(o.self.ID) < 0) {
		link.nextHeartbeatAt = now.Add(o.GetHeartbeatInterval() + probeInterval + o.GetStarvation())
	}
	o.reconcileRecords(session, ping)
	for _, record := range ping.Rumors {
		o.addRumor(wire.ParseID(record.Server), time.Duration(record.AgeMs)*time.Millisecond)
	}
	if ping.IsReplyRequested {
		o.sendPing(link, session, link.isDown)
	}
	o.raiseAlert(min(time.Duration(ping.AlertRemainingMs)*time.Millisecond, alertDuration) - alertHopCost)
}

// reconcileRecords makes the two ends of a session agree on their own records without gossip.
func (o *Overlay) reconcileRecords(session *transport.Session, ping *wire.OverlayPing) {
	if ping.ReceiverVersion < o.self.Version {
		o.sendMember(session, o.self)
	} else if ping.ReceiverVersion > o.self.Version {
		o.requireVersionAbove(ping.ReceiverVersion)
	}
	if peer := o.members[session.Peer().ID]; peer != nil && peer.isReportedFailed() {
		o.sendMember(session, peer)
	}
}

func (o *Overlay) setHealth(link *link, isDown, isDiskStalled bool) {
	if isDown == link.isDown && isDiskStalled == link.isDiskStalled {
		return
	}
	if isDown && !link.isDown {
		o.stats.DownDeclarations++
		link.nextHeartbeatAt = 0
	}
	if link.isDiskStalled && !isDiskStalled {
		link.stallEndedAt = o.env.Scheduler.Now()
	}
	link.isDown, link.isDiskStalled = isDown, isDiskStalled
	if !isDown && !isDiskStalled {
		link.unhealthySince = 0
	} else if link.unhealthySince == 0 {
		link.unhealthySince = o.env.Scheduler.Now()
		link.failedAt, link.previouslyFailedAt = link.unhealthySince, link.failedAt
	}
	if entry := o.members[link.id]; entry != nil {
		if !entry.IsFailed {
			o.env.Logger.Info("peer health changed",
				"peer", entry.Name, "is_down", isDown, "is_disk_stalled", isDiskStalled)
		}
		o.queueNotification(link.id)
	}
}

// reportFailureIfDue tells the ring about a peer that has been unhealthy for the hold-down period.
func (o *Overlay) reportFailureIfDue(link *link) {
	if link.unhealthySince == 0 || o.env.Scheduler.Since(link.unhealthySince) < o.config.HoldDown {
		return
	}
	if entry := o.members[link.id]; entry != nil && !entry.isReportedFailed() && entry.State != StateLeft {
		o.queueMember(o.mergeMember(entry.Member, true))
	}
}
