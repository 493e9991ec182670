package subscription

import (
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
	"ringtalk/internal/media/repair"
)

const (
	// minRouteInterval keeps two servers that disagree from moving a subscriber back and forth. The first
	// correction of a route is immediate, since an entry server's may be outdated.
	minRouteInterval = time.Second
	// maxEntryCount is how many silent entries a node without a route retries, as many as a route has parents.
	maxEntryCount = 3
	// maxReactiveRoundTrip is the longest with which a probe and then a request for a bridge cause no long gap.
	maxReactiveRoundTrip = 100 * time.Millisecond
)

// AddEntry subscribes through a server that need not belong to the group's route. It delivers
// frames and names the route. It replaces earlier entries that do not answer, except the latest ones while there is
// no route: the silence may be the link's, and the new entry may have failed.
func (s *Subscription) AddEntry(server wire.ID, address netip.AddrPort) {
	if s.findParent(server) != nil {
		return
	}
	excessCount := len(s.parents)
	if s.route == nil {
		excessCount -= maxEntryCount - 1
	}
	s.removeParents(func(parent *parent) bool {
		isRemoved := excessCount > 0 && !parent.isAssigned && !parent.isResponsive()
		if isRemoved {
			excessCount--
		}
		return isRemoved
	})
	entry := s.connectParent(server, address)
	entry.requestedMode = ModeAll
	s.parents = append(s.parents, entry)
	s.entryDeadline = s.env.Scheduler.Now().Add(entryTimeout + s.config.Link.GetRetryDelay())
	s.timer.ResetAfter(0)
}

// followRedirect leaves an entry server that only names the replicas. The backoff of the discovery stays.
func (s *Subscription) followRedirect(entry *parent, route *wire.Route) {
	s.parents = slices.DeleteFunc(s.parents, func(other *parent) bool { return other == entry })
	s.disconnectParent(entry)
	if len(route.GetParents()) > 0 {
		s.OfferRoute(route)
	}
}

// OfferRoute adopts a route from another source than a parent, unless a newer one is in force.
func (s *Subscription) OfferRoute(route *wire.Route) {
	s.refreshRestartedParents(s.env.Scheduler.Now(), nil, route)
	if s.route == nil || route.CompareVersion(s.route) >= 0 && !hasSameAssignment(route, s.route) {
		s.adoptRoute(route)
	}
}

func (s *Subscription) connectParent(server wire.ID, address netip.AddrPort) *parent {
	s.config.Connector.Connect(server, address)
	return &parent{Estimator: s.config.Link.Acquire(server), minNonce: clock.Never}
}

func (s *Subscription) disconnectParent(removed *parent) {
	s.config.Connector.Disconnect(removed.Peer())
	s.config.Link.Release(removed.Estimator)
}

// getPrimary returns the best responsive parent of the route, or nil.
func (s *Subscription) getPrimary() *parent {
	candidates := s.listCandidates(func(candidate *parent) bool {
		return candidate.isAssigned && candidate.isResponsive()
	})
	if len(candidates) == 0 {
		return nil
	}
	if s.route.GetDelegated() {
		for index := range candidates {
			candidates[index].ToleratedStall = path.MaxHarmlessStall // A move also ends the use of a relay.
		}
	}
	return s.findParent(path.Select(candidates, 1)[0].Peer())
}

// considerRoute decides on the route that sender named. Servers compute fan-out assignments from
// their own view of the ring, so only the primary parent may change an assignment, unless it may be cut off.
func (s *Subscription) considerRoute(sender *parent, route *wire.Route) {
	if len(route.GetParents()) == 0 {
		return
	}
	now := s.env.Scheduler.Now()
	s.refreshRestartedParents(now, sender, route)
	order, primary := route.CompareVersion(s.route), s.getPrimary()
	switch {
	case s.route == nil || order > 0 && (!route.Delegated || !s.route.Delegated):
		s.adoptRoute(route)
	case hasSameAssignment(route, s.route):
		if order >= 0 {
			s.adoptRoute(route)
		}
	case order < 0 && !route.Delegated:
		// The epoch fence: the sender has not heard of the latest handoff.
	case removesOnlyReplicas(route, s.route) && hasParent(s.route, sender.Peer()) && !hasParent(route, sender.Peer()):
		s.adoptRoute(route) // The sender is stopping. The primary may be unreachable, and the talker does not wait for it.
	case primary != nil && primary != sender && (!primary.report.mayBeCutOff || sender.report.mayBeCutOff):
		if primary.unansweredCount == 0 {
			primary.nextSend = now
		}
		if s.needsStandby() {
			s.addEntryFromRoute(route)
		} else {
			s.addOmittedReplicas(route)
		}
	case now < s.nextReassignment && !removesOnlyReplicas(route, s.route):
		sender.nextSend = s.nextReassignment
		s.addOmittedReplicas(route)
	default:
		s.nextReassignment = now.Add(minRouteInterval)
		s.adoptRoute(route)
	}
}

// considerSupersededReply follows the removal of a replica at once. On a slow link, each repeated notice supersedes
// the request before its reply arrives, and a talker would stay at a replica that its listeners have left.
func (s *Subscription) considerSupersededReply(sender *parent, reply *wire.SubscribeReply) {
	if s.route != nil && reply.Route != nil && clock.Time(reply.Nonce) > s.routeChangedAt &&
		len(reply.Route.Parents) < len(s.route.Parents) && removesOnlyReplicas(reply.Route, s.route) {
		s.considerRoute(sender, reply.Route)
	}
}

// addEntryFromRoute subscribes through the first server of route that is no parent yet.
func (s *Subscription) addEntryFromRoute(route *wire.Route) {
	for _, named := range route.Parents {
		id := wire.ParseID(named.Id)
		if address, err := netip.ParseAddrPort(named.Address); err == nil && s.findParent(id) == nil {
			s.AddEntry(id, address)
			return
		}
	}
}

// refreshRestartedParents subscribes again wherever route shows a new boot ID.
func (s *Subscription) refreshRestartedParents(now clock.Time, sender *parent, route *wire.Route) {
	for _, named := range route.Parents {
		parent := s.findParent(wire.ParseID(named.Id))
		if parent != nil && parent != sender && parent.report.bootID != 0 &&
			parent.report.bootID != named.BootId && parent.reportedBootID != named.BootId {
			parent.reportedBootID, parent.nextSend = named.BootId, now
			parent.report.isCold, parent.report.warmAt = true, clock.Never
			s.timer.ResetAt(now)
		}
	}
}

// removesOnlyReplicas reports whether next adds no parent to current, and so cannot start an
// oscillation. A talker must leave a stopping replica before its listeners do.
func removesOnlyReplicas(next, current *wire.Route) bool {
	return !next.Delegated && !current.Delegated &&
		!slices.ContainsFunc(next.Parents, func(named *wire.Parent) bool {
			return !hasParent(current, wire.ParseID(named.Id))
		})
}

// hasSameAssignment reports whether two routes need the same subscriptions. The order of replicas
// does not matter; that of a fan-out server and its standby does.
func hasSameAssignment(a, b *wire.Route) bool {
	listServers := func(route *wire.Route) []wire.ID {
		servers := make([]wire.ID, 0, 4) // A constant capacity keeps it on the stack.
		for _, named := range route.Parents {
			servers = append(servers, wire.ParseID(named.Id))
		}
		if !route.Delegated {
			slices.SortFunc(servers, wire.ID.Compare)
		}
		return servers
	}
	return a.Delegated == b.Delegated && slices.Equal(listServers(a), listServers(b))
}

func (s *Subscription) adoptRoute(route *wire.Route) {
	if s.route == nil || !hasSameAssignment(route, s.route) {
		s.routeChangedAt, s.settledSince = s.env.Scheduler.Now(), 0
	}
	if s.route != nil && (route.Delegated != s.route.Delegated || !route.Delegated && route.CompareVersion(s.route) > 0) {
		for _, parent := range s.parents {
			parent.report.isSelfAssigned = false
		}
	}
	var parents []*parent
	for _, named := range route.Parents {
		id := wire.ParseID(named.Id)
		address, err := netip.ParseAddrPort(named.Address)
		if err != nil || id == s.config.Self {
			continue
		}
		// Connecting again passes on a changed address.
		parent := s.connectParent(id, address)
		if existing := s.findParent(id); existing != nil {
			s.disconnectParent(parent)
			parent = existing
		}
		parent.isAssigned, parent.isLeader = true, named.IsLeader
		parents = append(parents, parent)
	}
	now, losesSource := s.env.Scheduler.Now(), false
	for _, parent := range s.parents {
		if !slices.Contains(parents, parent) {
			losesSource = losesSource || parent.isAssigned && now.Sub(parent.deliveredAt) < maxDeliveryInterval && parent.GetIntensity() == repair.Full
			if !route.Delegated && hasParent(s.route, parent.Peer()) && parent.report.isSelfAssigned {
				parent.scheduleRefresh(now) // Only its own reply shows whether it is stopping.
			}
			parent.isAssigned, parent.isLeader = false, false
			parents = append(parents, parent)
		}
	}
	s.route, s.parents, s.hasNewRoute = route, parents, true
	s.timer.ResetAfter(0)
	if losesSource && !route.Delegated {
		// The talker may move to a replica that this node cannot reach.
		s.takeoverUntil = now.Add(retirementDelay)
		s.expedite(now)
		s.Refresh()
	}
}

// Bridging says when a subscriber asks one replica for the frames that another accepts.
type Bridging uint8

// The values of Bridging.
const (
	BridgeNever       Bridging = iota
	BridgeSilent               // Once the other has left several requests unanswered.
	BridgeUnconfirmed          // Until the other has answered, because a listener is already without audio.
)

// selectMode returns the mode that the route requires of an assigned parent. primary is the result of getPrimary.
func (s *Subscription) selectMode(assigned, primary *parent) wire.SubscribeMode {
	if s.isPassive {
		return ModeStandby
	}
	isPrimary := assigned == primary
	if s.route.Delegated {
		if isPrimary {
			return ModeAll
		}
		return ModeStandby
	}
	// The talker may be using the replica that this node cannot reach.
	bridging := BridgeSilent
	if s.config.GetBridging != nil {
		bridging = s.config.GetBridging()
	}
	needsBridge := func(other *parent) bool {
		return other.isAssigned && (isPrimary && (!other.isResponsive() || other != assigned && other.isBypassed(s.env.Scheduler.Now())) ||
			bridging == BridgeUnconfirmed && other != assigned && !other.isConfirmed())
	}
	// On a slow link, there is no time to find out that the talker's next replica is unreachable, and then to ask.
	isPrecaution := s.env.Scheduler.Now() < s.takeoverUntil && assigned.MinRoundTrip() > maxReactiveRoundTrip &&
		!assigned.report.needsLargeBatches
	if bridging != BridgeNever && (isPrecaution || slices.ContainsFunc(s.parents, needsBridge)) {
		return ModeAll
	}
	return ModeSource
}

// isSettled reports whether the assigned parents, or else a backup, deliver every frame.
func (s *Subscription) isSettled(primary, deliverer *parent) bool {
	if deliverer != nil && deliverer.isBackup {
		return deliverer.confirmedMode >= s.selectBackupMode(deliverer, deliverer)
	}
	return primary != nil && !slices.ContainsFunc(s.parents, func(parent *parent) bool {
		return parent.isAssigned && parent.isResponsive() && parent.confirmedMode < s.selectMode(parent, primary)
	})
}

// assignModes raises modes at once. It lowers them, and removes old parents, only after the
// assigned parents have been settled for retirementDelay.
func (s *Subscription) assignModes(now clock.Time) {
	mayRetire, primary, deliverer := false, s.getPrimary(), s.getDeliverer()
	if s.isSettled(primary, deliverer) {
		if s.settledSince == 0 {
			s.settledSince = now
		}
		retireAt := s.settledSince.Add(retirementDelay)
		if mayRetire = now >= retireAt; !mayRetire {
			s.timer.ResetIfEarlier(retireAt)
		}
	} else {
		s.settledSince = 0
	}
	if mayRetire {
		s.removeParents(func(parent *parent) bool {
			return !parent.isAssigned && !s.mayNeedAsBackup(parent) && (!deliverer.report.mayBeCutOff || !parent.mayReachReplicas())
		})
	}
	for _, parent := range s.parents {
		mode := parent.requestedMode
		if parent.isAssigned {
			mode = s.selectMode(parent, primary)
		} else if parent.isBackup {
			mode = s.selectBackupMode(parent, deliverer)
		}
		if mode > parent.requestedMode || mayRetire && mode < parent.requestedMode {
			parent.requestedMode, parent.confirmedMode = mode, min(mode, parent.confirmedMode)
			parent.scheduleRefresh(now)
		}
	}
}
