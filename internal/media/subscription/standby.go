package subscription

import (
	"net/netip"
	"slices"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
)

const (
	// promptStandbySearchCount is the number of searches for a standby before the backoff starts.
	promptStandbySearchCount = 3
	// maxStandbySearchCount ends the search, since the group may have no majority at all.
	maxStandbySearchCount = promptStandbySearchCount + 8
)

// retainParents keeps a server that the route does not list, for as long as it answers and its own route lists it.
// A primary that is cut off omits the servers that it regards as down or stopping, exactly when the subscriber needs them.
func (s *Subscription) retainParents() {
	for _, parent := range s.parents {
		mayDeliver := parent.isConfirmed() || parent.isResponsive() && !s.route.GetDelegated()
		parent.isAssigned = hasParent(s.route, parent.Peer()) || parent.report.isSelfAssigned && mayDeliver
	}
}

// isSelfAssignment reports whether route, which server has sent, lists that server and is no older than the one in force.
func (s *Subscription) isSelfAssignment(server wire.ID, route *wire.Route) bool {
	return hasParent(route, server) && (route.Delegated || s.route != nil && !s.route.Delegated && route.CompareVersion(s.route) >= 0)
}

// addOmittedReplicas subscribes to the replicas that route has and the one in force omits, until they omit themselves.
func (s *Subscription) addOmittedReplicas(route *wire.Route) {
	if route.Delegated || s.route.Delegated {
		return
	}
	for _, named := range route.Parents {
		id := wire.ParseID(named.Id)
		if address, err := netip.ParseAddrPort(named.Address); err == nil && id != s.config.Self && s.findParent(id) == nil {
			added := s.connectParent(id, address)
			added.report.isSelfAssigned = true
			s.parents = append(s.parents, added)
		}
	}
}

// needsStandby reports whether parents answer but all of those may be cut off. They cannot name a
// server beyond their partition, so the subscriber must find one.
func (s *Subscription) needsStandby() bool {
	return s.route.GetDelegated() && s.standbySearchCount < maxStandbySearchCount &&
		slices.ContainsFunc(s.parents, (*parent).isResponsive) &&
		!slices.ContainsFunc(s.parents, (*parent).mayReachReplicas)
}

// listSilentParents returns the IDs of the fan-out servers that do not answer.
func (s *Subscription) listSilentParents() (servers [][]byte) {
	for _, parent := range s.parents {
		if s.route.GetDelegated() && parent.isAssigned && !parent.isResponsive() {
			servers = append(servers, parent.Peer().Bytes())
		}
	}
	return servers
}

// reportSilentParents refreshes the primary, which replaces a standby that has failed.
func (s *Subscription) reportSilentParents(now clock.Time) {
	if primary := s.getPrimary(); s.route.GetDelegated() && primary != nil && primary.unansweredCount == 0 {
		primary.nextSend = now
	}
}

// isSpare reports whether standby is needed only if two other fan-out servers fail.
func (s *Subscription) isSpare(standby *parent) bool {
	if !s.route.GetDelegated() {
		return false
	}
	spares := path.ListSpares(s.listCandidates(func(candidate *parent) bool { return candidate.isAssigned }), 2)
	return slices.ContainsFunc(spares, func(candidate path.Candidate) bool { return candidate.Estimator == standby.Estimator })
}

func (p *parent) mayReachReplicas() bool { return p.isResponsive() && !p.report.mayBeCutOff }

func hasParent(route *wire.Route, server wire.ID) bool {
	return slices.ContainsFunc(route.GetParents(), func(named *wire.Parent) bool {
		return wire.ParseID(named.Id) == server
	})
}
