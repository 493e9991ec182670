package subscription

import (
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
	"ringtalk/internal/media/repair"
	"ringtalk/internal/network/transport"
)

const (
	// RefreshInterval is the mean time between refreshes at one parent. It keeps NAT mappings open.
	RefreshInterval = 12 * time.Second
	// MaxGroupsPerHandset is the most groups that one handset receives at a time.
	MaxGroupsPerHandset = 256

	// retirementDelay is how long an old parent overlaps with the assigned ones.
	retirementDelay = 500 * time.Millisecond
	// replyAllowance is added to a round trip for a parent that must first consult a replica.
	replyAllowance = 60 * time.Millisecond
	// queueAllowance is added too while no user waits. It covers a full queue in each direction, so that the
	// repetitions do not double the load of a server whose link has filled.
	queueAllowance  = 250 * time.Millisecond
	urgencyDuration = 2 * time.Second
	// stalledRetryInterval applies while all parents are silent in a burst or after signs of a queue, so
	// that 2 s of that cause no failover.
	stalledRetryInterval = 700 * time.Millisecond
	maxRetryInterval     = time.Second
	refusedRetryInterval = 5 * time.Second
	minDiscoveryInterval = 200 * time.Millisecond
	maxDiscoveryInterval = 4 * time.Second
	// entryTimeout bounds the wait for an entry server, whose round trip may be seconds.
	entryTimeout = time.Second
	// refusalThreshold hides the refusals of a replica that has not yet applied a new membership.
	refusalThreshold = 3
	// The first Subscribe of a join has extra copies, since its loss would triple the time to audio.
	extraJoinCopyCount = 2
)

// State summarizes a Subscription.
type State uint8

// The states of a Subscription.
const (
	Joining     State = iota // No parent has answered yet.
	Joined                   // A parent has confirmed the subscription.
	Interrupted              // The parents have stopped answering.
	Refused                  // The servers refuse; see Subscription.Refusal.
)

// Config connects a Subscription to its owner.
type Config struct {
	Group wire.ID
	// Self is never used as a parent.
	Self      wire.ID
	Connector Connector
	Link      *path.Link
	// Discover runs, with backoff, while no parent answers. It calls AddEntry or OfferRoute.
	Discover func(attempt int)
	// CompleteRequest sets the owner's fields of each outgoing Subscribe.
	CompleteRequest func(server wire.ID, request *wire.Subscribe)
	// OnChange runs after the state or the route has changed.
	OnChange func()
	// GetBridging, if not nil, replaces BridgeSilent.
	GetBridging func() Bridging
}

// Subscription keeps one node subscribed to a group: it refreshes its parents, follows route
// changes make-before-break, and bypasses parents that fail.
type Subscription struct {
	env    machine.Environment
	config Config
	timer  *clock.Timer
	// parents has the assigned ones first, in the order of the route.
	parents        []*parent
	route          *wire.Route
	routeChangedAt clock.Time
	// nextReassignment is minRouteInterval after the primary last replaced the route with one of the same version.
	nextReassignment clock.Time
	hasNewRoute      bool
	settledSince     clock.Time
	lastNonce        clock.Time
	refreshPhase     time.Duration
	probedAt         clock.Time
	nextProbe        clock.Time
	// silentBurstUntil is when a burst that has stopped arriving counts as ended.
	silentBurstUntil clock.Time
	// urgentUntil is urgencyDuration after the latest sign that a user waits.
	urgentUntil clock.Time
	// takeoverUntil is retirementDelay after the route has lost a replica that was delivering a burst.
	takeoverUntil clock.Time
	isPassive     bool
	// preferredReplica precedes the route's order for a talker's frames, unless it is zero.
	preferredReplica wire.ID
	// toleratedStall is what that replica had reported when it was chosen.
	toleratedStall time.Duration
	// candidates is the buffer of listCandidates.
	candidates []path.Candidate

	state            State
	refusal          wire.Reason
	refusalCount     int
	refusedNonce     int64
	discoveryAttempt int
	lastDiscovery    clock.Time
	nextDiscovery    clock.Time
	entryDeadline    clock.Time
	// standbySearchCount counts the discoveries since every parent that answers may be cut off.
	standbySearchCount int
	backups            backupState
}

// NewSubscription returns a subscription that starts at the scheduler's next Advance.
func NewSubscription(env machine.Environment, config Config) *Subscription {
	s := &Subscription{env: env, config: config, refreshPhase: time.Duration(env.Random.Int64N(int64(RefreshInterval)))}
	s.timer = env.Scheduler.AfterFunc(0, s.update)
	return s
}

// State returns the summary of the subscription.
func (s *Subscription) State() State { return s.state }

// IsJoinOverdue reports whether no server has admitted the node and some retry is in its backoff.
func (s *Subscription) IsJoinOverdue() bool {
	return s.state == Joining && slices.ContainsFunc(s.parents, func(entry *parent) bool { return !entry.isResponsive() })
}

// Refusal returns why the state is Refused.
func (s *Subscription) Refusal() wire.Reason { return s.refusal }

// Route returns the route in force, or nil before the first one.
func (s *Subscription) Route() *wire.Route { return s.route }

// Refresh sends a Subscribe to every parent now.
func (s *Subscription) Refresh() {
	for _, parent := range s.parents {
		parent.scheduleRefresh(s.env.Scheduler.Now())
	}
	s.timer.ResetAfter(0)
}

// UpdateModes applies a change of the result of Config.GetBridging.
func (s *Subscription) UpdateModes() { s.timer.ResetAfter(0) }

// RefreshParent sends a Subscribe to server now, and reports whether it is a parent.
func (s *Subscription) RefreshParent(server wire.ID) bool {
	parent := s.findParent(server)
	if parent != nil {
		parent.scheduleRefresh(s.env.Scheduler.Now())
		s.timer.ResetAfter(0)
	}
	return parent != nil
}

// HandleEstablished resumes whatever waited for a session to server.
func (s *Subscription) HandleEstablished(server wire.ID) {
	if s.RefreshParent(server) || !s.needsEntry() {
		return
	}
	if s.state == Refused {
		// The backoff stays, since each later attempt dials another server.
		s.config.Discover(0)
		return
	}
	s.nextDiscovery, s.discoveryAttempt = 0, 0
	s.timer.ResetAfter(0)
}

// OfferEntry subscribes through a server that has just proved reachable, unless a parent answers.
func (s *Subscription) OfferEntry(server wire.ID, address netip.AddrPort) {
	if s.needsEntry() && !s.RefreshParent(server) {
		s.AddEntry(server, address)
	}
}

// Close unsubscribes from every parent.
func (s *Subscription) Close() {
	s.timer.Stop()
	s.removeParents(func(*parent) bool { return true })
}

// Unsubscribe ends the subscription to group at the peer of session.
func Unsubscribe(now clock.Time, session *transport.Session, group wire.ID) {
	session.SendProto(wire.KindSubscribe, &wire.Subscribe{Group: group.Bytes(), Nonce: int64(now)})
}

// HandleReply processes a SubscribeReply, and reports whether it confirms the latest request.
func (s *Subscription) HandleReply(server wire.ID, reply *wire.SubscribeReply) bool {
	now, parent := s.env.Scheduler.Now(), s.findParent(server)
	if parent == nil {
		return false
	}
	s.config.Link.ReportLateness(time.Duration(reply.LatenessMs) * time.Millisecond)
	s.checkLateReply(now, parent, now.Sub(clock.Time(reply.Nonce)))
	if reply.Mode != ModeNone {
		parent.ReportHost(time.Duration(reply.StallMs)*time.Millisecond, reply.IsBusy)
	}
	parent.Confirm(s.buildKey(wire.KindSubscribe, uint64(reply.Nonce)))
	if parent.wasSuspended(now) {
		return false
	}
	if clock.Time(reply.Nonce) < parent.minNonce {
		s.considerSupersededReply(parent, reply)
		return false
	}
	s.timer.ResetAt(now)
	s.resumePromptRetries(now)
	if reply.Refusal != wire.Reason_REASON_UNSPECIFIED {
		if parent.confirmedMode != ModeNone {
			parent.scheduleRefresh(now)
		}
		parent.confirmedMode, s.refusal = ModeNone, reply.Refusal
		if reply.Nonce != s.refusedNonce { // The copies of one request count once.
			s.refusedNonce = reply.Nonce
			s.refusalCount++
		}
		return false
	}
	if reply.Mode == ModeNone && !parent.isAssigned {
		s.followRedirect(parent, reply.Route)
		return false
	}
	hasMoved := parent.report.observedAddress != "" && parent.report.observedAddress != reply.ObservedAddress
	hasRestarted := parent.report.bootID != 0 && parent.report.bootID != reply.BootId &&
		parent.reportedBootID != reply.BootId // Otherwise another parent has answered since.
	if hasMoved || hasRestarted {
		// The other parents probably have the old address, or restarted too.
		for _, other := range s.parents {
			other.nextSend, other.report.observedAddress = now, ""
		}
	}
	periodicAt := s.computeRefreshTime(now, parent)
	parent.confirmedMode, parent.nextSend = reply.Mode, periodicAt
	parent.unansweredCount, parent.countedAt = 0, 0
	parent.report = parentReport{
		bootID: reply.BootId, observedAddress: reply.ObservedAddress, mayBeCutOff: reply.MayBeCutOff,
		isSelfAssigned: s.isSelfAssignment(server, reply.Route),
		isCold:         reply.WarmUpMs > 0, needsLargeBatches: reply.NeedsLargeBatches || reply.IsBusy,
		warmAt: now.Add(time.Duration(reply.WarmUpMs) * time.Millisecond), lacksRelays: reply.LacksRelays, isLeaving: reply.IsLeaving,
	}
	parent.ReportLink(reply.IsLinkFull)
	s.refusalCount = 0
	if !reply.MayBeCutOff {
		s.discoveryAttempt, s.standbySearchCount = 0, 0
	}
	s.considerRoute(parent, reply.Route)
	s.addBackup(reply.Backups)
	s.enableRenewal(parent, reply, periodicAt)
	return true
}

// resumePromptRetries ends the postponement of retries by a silence of the link, since a reply has arrived.
func (s *Subscription) resumePromptRetries(now clock.Time) {
	for _, parent := range s.parents {
		if parent.unansweredCount > 0 && parent.isResponsive() {
			parent.nextSend = min(parent.nextSend, max(parent.promptRetryAt, now))
		}
	}
}

// computeRefreshTime spreads the parents' refreshes evenly over RefreshInterval. If all parents
// restart during a silence, only a refresh reveals it, and the next one is then at most a
// fraction of the interval away.
func (s *Subscription) computeRefreshTime(now clock.Time, refreshed *parent) clock.Time {
	rank, count := 0, 1
	for _, other := range s.parents {
		if other.isAssigned && other != refreshed {
			rank, count = rank+max(refreshed.Peer().Compare(other.Peer()), 0), count+1
		}
	}
	earliest := now.Add(maxRetryInterval)
	phase := s.refreshPhase + RefreshInterval*time.Duration(rank)/time.Duration(count)
	refreshAt := earliest.Add(RefreshInterval - (time.Duration(earliest)+phase)%RefreshInterval)
	if session := refreshed.Session(); session != nil {
		return session.AlignSendTime(refreshAt)
	}
	return refreshAt
}

// HasParent reports whether the node subscribes to server, or tries to.
func (s *Subscription) HasParent(server wire.ID) bool { return s.findParent(server) != nil }

func (s *Subscription) findParent(server wire.ID) *parent {
	for _, parent := range s.parents {
		if parent.Peer() == server {
			return parent
		}
	}
	return nil
}

func (s *Subscription) removeParents(shouldRemove func(*parent) bool) {
	s.parents = slices.DeleteFunc(s.parents, func(parent *parent) bool {
		if !shouldRemove(parent) {
			return false
		}
		if session := parent.Session(); session != nil {
			Unsubscribe(s.issueNonce(), session, s.config.Group)
		}
		s.disconnectParent(parent)
		return true
	})
}

// issueNonce returns the current time, made strictly increasing.
func (s *Subscription) issueNonce() clock.Time {
	s.lastNonce = max(s.lastNonce+1, s.env.Scheduler.Now())
	return s.lastNonce
}

// update does everything that is due, and arms the timer for what is not.
func (s *Subscription) update() {
	now := s.env.Scheduler.Now()
	s.retainParents()
	s.selectBackups(now)
	s.assignModes(now)
	for _, parent := range s.parents {
		if now >= parent.nextSend {
			s.sendSubscribe(now, parent)
		}
		s.timer.ResetIfEarlier(parent.nextSend)
	}
	if s.needsEntry() {
		s.discoverParents(now)
	} else if s.route == nil {
		s.timer.ResetIfEarlier(s.entryDeadline)
	}
	if state := s.computeState(); state != s.state || s.hasNewRoute {
		s.state, s.hasNewRoute = state, false
		s.config.OnChange()
	}
}

func (s *Subscription) sendSubscribe(now clock.Time, parent *parent) {
	isRetry := parent.unansweredCount > 0 && parent.minNonce != clock.Never
	mayBeStalled := s.config.Link.IsDelayed() || s.config.Link.IsProneToStalls() || now < s.silentBurstUntil
	mayBeQueued := isRetry && mayBeStalled && !parent.IsOvertaken()
	// The loss of a request for more frames prolongs a gap, so only a link that is known to queue postpones its repetition.
	// The talker may move to a new replica, so that includes the first request to one, unless batches are late.
	isNewReplica := s.state == Joined && parent.isAssigned && parent.isResponsive() && !s.config.Link.IsDelayed()
	isUpgrade := parent.confirmedMode < parent.requestedMode && (parent.confirmedMode != ModeNone || isNewReplica)
	if mayBeQueued && (!isUpgrade || s.config.Link.IsQueueing()) && now.Sub(parent.sentAt) < stalledRetryInterval {
		parent.nextSend = now.Add(replyAllowance)
		return
	}
	if parent.IsHandshakeQueued() && !s.isUserWaiting(now) { // The end of the handshake causes a refresh.
		parent.nextSend = now.Add(maxRetryInterval)
		return
	}
	parent.sentAt = now
	if parent.wasSuspended(now) {
		parent.scheduleRefresh(now)
	}
	isPeriodic := parent.minNonce != clock.Never && parent.unansweredCount == 0 && parent.confirmedMode == parent.requestedMode
	nonce := s.issueNonce()
	parent.minNonce = min(parent.minNonce, nonce)
	if session := parent.Session(); session != nil {
		request := &wire.Subscribe{Group: s.config.Group.Bytes(), Nonce: int64(nonce), Mode: parent.requestedMode}
		request.IsLinkQueueing = s.isLinkQueueing()
		request.SilentParents, request.NeedsBackup = s.listSilentParents(), s.backups.isNeeded
		request.IsEntry = !parent.isAssigned && !parent.isBackup && parent.confirmedMode == ModeNone
		s.config.CompleteRequest(parent.Peer(), request)
		parent.renewal.listenerCount, parent.renewal.isLinkQueueing = request.GetListenerCount(), request.IsLinkQueueing
		if !isRetry || !session.IsReconnecting() { // The end of the handshake causes a refresh.
			isDeferrable := isPeriodic || !s.isUrgent(now, parent) && (parent.IsSilent() || s.config.Link.IsSilent())
			session.SendProtoWithOptions(wire.KindSubscribe, request, transport.SendOptions{IsDeferrable: isDeferrable})
		}
		parent.Expect(s.buildKey(wire.KindSubscribe, uint64(nonce)), replyAllowance)
		if s.route == nil && s.discoveryAttempt == 1 && parent.unansweredCount == 0 {
			for range extraJoinCopyCount {
				session.Flush()
				session.SendProto(wire.KindSubscribe, request)
			}
		}
	}
	wasResponsive, isSilent := parent.isResponsive(), parent.IsSilent()
	mayHaveTalker := now < s.takeoverUntil && parent.isAssigned && parent.IsOvertaken() && parent.GetIntensity() == repair.Full
	parent.countAttempt(now, mayBeQueued)
	if isRetry && (isSilent || mayHaveTalker) {
		// The requests of another group have shown that already, or further attempts would cost audio.
		parent.unansweredCount = max(parent.unansweredCount, maxUnansweredCount+1)
	}
	if wasResponsive && !parent.isResponsive() {
		s.timer.ResetAt(now) // The other parents' modes change.
		s.reportSilentParents(now)
	}
	limit := maxRetryInterval
	if s.state == Refused {
		limit = refusedRetryInterval
	}
	roundTrip := parent.RoundTrip()
	backoff := s.env.ComputeBackoff(roundTrip/4+replyAllowance, limit, parent.unansweredCount-maxUnansweredCount)
	if !s.isUrgent(now, parent) {
		backoff = max(backoff, replyAllowance+queueAllowance)
	}
	if parent.HasFullLink() {
		backoff = s.env.AddJitter(path.FullLinkRetryInterval)
	}
	parent.promptRetryAt = now.Add(roundTrip + backoff + s.drawRetryDelay(now))
	parent.nextSend = parent.promptRetryAt
	if s.state != Joining && !s.isUrgent(now, parent) && (isSilent && isRetry || s.config.Link.IsSilent() && !parent.IsOvertaken()) {
		parent.nextSend = parent.ScheduleRetry(s.env.AddJitter).Add(s.config.Link.GetRetryDelay())
	}
}

func (s *Subscription) isLinkQueueing() bool {
	return s.config.Link.IsQueueing() || s.config.Link.IsMostlyLate()
}

// isUrgent reports whether a user may be waiting for the reply of parent.
func (s *Subscription) isUrgent(now clock.Time, parent *parent) bool {
	return s.isUserWaiting(now) || s.state == Joining && parent.isResponsive()
}

// isUserWaiting reports whether a press or a burst depends on the subscription.
func (s *Subscription) isUserWaiting(now clock.Time) bool {
	return now < max(s.silentBurstUntil, s.urgentUntil)
}

// drawRetryDelay returns what a timeout adds for an overload of the servers.
func (s *Subscription) drawRetryDelay(now clock.Time) time.Duration {
	if delay := s.config.Link.GetRetryDelay(); delay > 0 && !s.isUserWaiting(now) {
		return s.env.AddJitter(delay)
	}
	return 0
}

// expedite repeats the unanswered requests without the queueAllowance, for the next urgencyDuration.
func (s *Subscription) expedite(now clock.Time) {
	for _, parent := range s.parents {
		if parent.unansweredCount > 0 && parent.isResponsive() && !parent.HasFullLink() && !s.isUrgent(now, parent) {
			parent.nextSend = max(min(parent.nextSend, now), parent.nextSend.Add(-queueAllowance))
			s.timer.ResetIfEarlier(parent.nextSend)
		}
	}
	s.urgentUntil = now.Add(urgencyDuration)
}

// needsEntry reports whether no parent answers, none has named a route within entryTimeout, or all may be cut off.
func (s *Subscription) needsEntry() bool {
	return !slices.ContainsFunc(s.parents, (*parent).isResponsive) || s.route == nil && s.env.Scheduler.Now() >= s.entryDeadline || s.needsStandby()
}

func (s *Subscription) discoverParents(now clock.Time) {
	if now >= s.nextDiscovery {
		s.lastDiscovery = now
		retryCount := s.discoveryAttempt
		if s.needsStandby() {
			// Servers answer, so nothing is overloaded, and one pick in three is in the same site.
			retryCount = s.standbySearchCount - promptStandbySearchCount
			s.standbySearchCount++
		}
		backoff := s.env.ComputeBackoff(minDiscoveryInterval, maxDiscoveryInterval, retryCount)
		s.nextDiscovery = now.Add(backoff + s.drawRetryDelay(now))
		s.addBackup(s.backups.named) // The parent and its backup may have failed together.
		s.config.Discover(s.discoveryAttempt)
		s.discoveryAttempt++
	}
	s.timer.ResetIfEarlier(s.nextDiscovery)
}

// endDiscoveryBackoff looks for a parent soon if none answers, because a request waits for one.
func (s *Subscription) endDiscoveryBackoff() {
	if s.needsEntry() {
		s.nextDiscovery = min(s.nextDiscovery, s.lastDiscovery.Add(minDiscoveryInterval))
		s.timer.ResetIfEarlier(s.nextDiscovery)
	}
}

func (s *Subscription) computeState() State {
	switch {
	case slices.ContainsFunc(s.parents, (*parent).isConfirmed):
		return Joined
	case s.refusalCount >= refusalThreshold:
		return Refused
	case s.state == Joined && s.refusalCount == 0:
		return Interrupted
	}
	return s.state
}
