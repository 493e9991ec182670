package forwarder

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

const (
	// delegationThreshold is the member count above which fan-out servers serve the listeners.
	delegationThreshold = 96
	membersPerServer    = 64
	// maxFanoutServerCount bounds the copies that a replica sends of each batch.
	maxFanoutServerCount = 96
	// relayThreshold is the member count from which a standing group uses relays. A delegated
	// incident group always does.
	relayThreshold = 1000
)

// layout is this server's view of which servers carry a group. Views may differ, since any server
// can serve any group.
type layout struct {
	descriptor overlay.RangeDescriptor
	// replicas has liveCount servers that are not known to be down, and then the others.
	replicas  []overlay.Member
	liveCount int
	// mayBeCutOff means that this server reaches no majority of the voters.
	mayBeCutOff bool
	// fanoutServers is empty unless the group is delegated.
	fanoutServers []overlay.Member
	usesRelays    bool
	// shedWeight is the sum of what the weights of fanoutServers lack to 1.
	shedWeight float64
}

func (l layout) isEqual(other layout) bool {
	return !l.descriptor.Supersedes(other.descriptor) && !other.descriptor.Supersedes(l.descriptor) &&
		l.liveCount == other.liveCount && l.usesRelays == other.usesRelays && l.shedWeight == other.shedWeight &&
		slices.Equal(l.replicas, other.replicas) && slices.Equal(l.fanoutServers, other.fanoutServers)
}

// isExtensionOf reports whether replicas have only joined or returned since previous, so that no burst is at risk.
func (l layout) isExtensionOf(previous layout) bool {
	return len(l.fanoutServers)+len(previous.fanoutServers) == 0 &&
		!slices.ContainsFunc(previous.replicas[:previous.liveCount], func(replica overlay.Member) bool {
			return !slices.Contains(l.replicas[:l.liveCount], replica)
		})
}

// hasOnlyReturnsSince reports whether the replicas are on the same servers as in previous, and each that was live still is.
func (l layout) hasOnlyReturnsSince(previous layout) bool {
	isAmong := func(replicas []overlay.Member, server wire.ID) bool {
		return slices.ContainsFunc(replicas, func(replica overlay.Member) bool { return replica.ID == server })
	}
	for index, replica := range previous.replicas {
		if !isAmong(l.replicas, replica.ID) || index < previous.liveCount && !isAmong(l.replicas[:l.liveCount], replica.ID) {
			return false
		}
	}
	return len(l.replicas) == len(previous.replicas)
}

// reachesMinority reports whether fewer voters are live than down. A handoff adds a second replica
// to one site, first as a learner and then as a fourth voter, so a tie is decided by the sites.
func (l layout) reachesMinority() bool {
	if l.liveCount == len(l.replicas) {
		return false
	}
	voters := l.descriptor.ListVoters()
	countVoters := func(replicas []overlay.Member) (voterCount, siteCount int) {
		sites := map[string]bool{}
		for _, replica := range replicas {
			if slices.Contains(voters, replica.ID) {
				voterCount, sites[replica.Site] = voterCount+1, true
			}
		}
		return voterCount, len(sites)
	}
	liveVoterCount, liveSiteCount := countVoters(l.replicas[:l.liveCount])
	downVoterCount, downSiteCount := countVoters(l.replicas[l.liveCount:])
	return cmp.Or(liveVoterCount-downVoterCount, liveSiteCount-downSiteCount) < 0
}

// redundancy is the best standby that the fan-out servers can offer a listener.
type redundancy int

const (
	noStandby redundancy = iota
	standbyInSameSite
	standbyInOtherSite
)

func (l layout) getRedundancy() redundancy {
	switch {
	case len(l.fanoutServers) < 2:
		return noStandby
	case slices.ContainsFunc(l.fanoutServers, func(server overlay.Member) bool {
		return server.Site != l.fanoutServers[0].Site
	}):
		return standbyInOtherSite
	}
	return standbyInSameSite
}

// ListFanoutServers returns the servers to which a group of memberCount members is delegated: in
// each site that is not cut off, the weighted successors of a position derived from the group's ID.
func (s *Service) ListFanoutServers(group wire.ID, memberCount int) []overlay.Member {
	if group.IsFallbackGroup() {
		return s.listFallbackServers(group)
	}
	sites := s.ring.Sites()
	if memberCount <= delegationThreshold || len(sites) == 0 {
		return nil
	}
	serverCount := min((memberCount+membersPerServer-1)/membersPerServer, maxFanoutServerCount)
	position := wire.HashID("fanout", string(group[:]))
	countPerSite := (serverCount + len(sites) - 1) / len(sites)
	var servers []overlay.Member
	for _, site := range sites {
		if !s.ring.IsSiteCutOff(site) {
			servers = append(servers, s.ring.ListWeightedSuccessors(position, site, countPerSite)...)
		}
	}
	if len(servers) == 1 { // No other site has a standby.
		return s.ring.ListWeightedSuccessors(position, servers[0].Site, serverCount)
	}
	return servers
}

// computeLayout returns a layout whose replicas are valid until the next call of this method or of listReplicas.
func (t *stream) computeLayout() layout {
	ring := t.service.ring
	result := layout{descriptor: ring.LocateRange(t.rangeID), replicas: t.service.replicaBuffer[:0]}
	if local := t.service.host.GetRange(t.rangeID); t.isSource() {
		if own := local.Descriptor(); own.Supersedes(result.descriptor) {
			result.descriptor = own
		}
	}
	var down, stopping []overlay.Member
	for _, id := range result.descriptor.ListServers() {
		switch member, isKnown := ring.GetMember(id); {
		case !isKnown || !member.Address.IsValid():
		case member.State == overlay.StateStopping:
			stopping = append(stopping, member)
		case !ring.IsAlive(id):
			down = append(down, member)
		default:
			result.replicas = append(result.replicas, member)
		}
	}
	if len(result.replicas) == 0 {
		result.replicas = stopping
	}
	result.liveCount = len(result.replicas)
	result.replicas = append(result.replicas, down...)
	result.mayBeCutOff = result.reachesMinority()
	result.fanoutServers = t.service.ListFanoutServers(t.group, t.definition.memberCount)
	// A server that may be cut off must not take its listeners away from those that it cannot reach.
	staysDelegated := len(result.fanoutServers) > 0 && len(t.layout.fanoutServers) > 0
	if result.mayBeCutOff && staysDelegated && ring.Self().State == overlay.StateActive {
		result.fanoutServers = t.layout.fanoutServers
	}
	result.usesRelays = len(result.fanoutServers) > 0 &&
		(t.definition.isIncident || t.definition.memberCount >= relayThreshold)
	for _, server := range result.fanoutServers {
		result.shedWeight += 1 - ring.GetWeight(server.Capacity)
	}
	return result
}

// isUrgentChange reports whether subscribers must learn of a new layout before their next refresh.
// They need not if servers have only returned, or if one of the replicas to which they all subscribe
// has failed: after a partition, that would concern every handset at once. A server that returns to
// give them a standby, or one in another site, is the exception.
func (t *stream) isUrgentChange(current layout) bool {
	previous, ring := t.layout, t.service.ring
	return len(current.replicas) != len(previous.replicas) || current.shedWeight > previous.shedWeight ||
		len(current.fanoutServers) > 0 && current.mayBeCutOff && !previous.mayBeCutOff ||
		current.getRedundancy() > previous.getRedundancy() || current.usesRelays != previous.usesRelays ||
		(len(current.fanoutServers) == 0) != (len(previous.fanoutServers) == 0) ||
		slices.ContainsFunc(previous.replicas, func(replica overlay.Member) bool {
			return !slices.ContainsFunc(current.replicas, func(other overlay.Member) bool { return isSameProcess(replica, other) })
		}) ||
		slices.ContainsFunc(previous.fanoutServers, func(server overlay.Member) bool {
			latest, _ := ring.GetMember(server.ID)
			return !isSameProcess(latest, server) ||
				(!ring.IsAlive(server.ID) || ring.GetWeight(latest.Capacity) < 1) && !slices.Contains(current.fanoutServers, latest)
		})
}

// isSameProcess compares the fields on which a subscription depends. A new capacity, for example, changes the record too.
func isSameProcess(a, b overlay.Member) bool {
	return a.ID == b.ID && a.BootID == b.BootID && a.Address == b.Address && a.State == b.State
}

func (t *stream) isDelegated(child *subscriber) bool {
	return !child.isServer && (child.useHomeServer || child.isLocal() || len(t.layout.fanoutServers) > 0)
}

// assignParents returns the servers to which child should subscribe, the preferred one first.
func (t *stream) assignParents(child *subscriber) []overlay.Member {
	if child.isLocal() {
		return []overlay.Member{t.service.ring.Self()}
	}
	if !t.isDelegated(child) {
		return t.listReplicas(child.site)
	}
	candidates := t.layout.fanoutServers
	if child.useHomeServer {
		candidates = t.service.ListFanoutServers(child.id, delegationThreshold+1)
	}
	primary, isFound := t.service.selectPrimary(candidates, child.id, child.site)
	if !isFound {
		return nil
	}
	standby, isFound := t.service.selectStandby(candidates, child.id, primary, primary.Site)
	if !isFound {
		return []overlay.Member{primary}
	}
	// During a silence only a parent can reach a handset, so one must remain after failures in two sites.
	spare, _ := t.service.selectStandby(candidates, child.id, primary, standby.Site)
	if spare.Site != primary.Site && spare.Site != standby.Site {
		return []overlay.Member{primary, standby, spare}
	}
	parents := []overlay.Member{primary, standby}
	if child.hasSilentParent || len(t.service.ring.Sites()) < overlay.ReplicaCount && !child.useHomeServer {
		return t.appendSpare(parents, candidates, child)
	}
	return parents
}

// appendSpare adds another of the candidates to parents, or else a live replica, if there is one.
func (t *stream) appendSpare(parents, candidates []overlay.Member, child *subscriber) []overlay.Member {
	for _, servers := range [][]overlay.Member{candidates, t.layout.replicas[:t.layout.liveCount]} {
		unassigned := slices.DeleteFunc(slices.Clone(servers), func(server overlay.Member) bool {
			return slices.ContainsFunc(parents, func(parent overlay.Member) bool { return parent.ID == server.ID })
		})
		if spare, isFound := t.service.selectPrimary(unassigned, child.id, child.site); isFound {
			return append(parents, spare)
		}
	}
	return parents
}

// listReplicas orders the replicas for a talker in site. Those that probably have a majority come
// first, and among them those that have all listeners, then that of the site, then the leader. The result is valid
// until the next call.
func (t *stream) listReplicas(site string) []overlay.Member {
	getRank := func(member overlay.Member) (rank int) {
		if t.service.load.IsWarmingUp(member.ID) {
			rank += 4
		}
		if member.Site != site {
			rank += 2
		}
		if member.ID != t.layout.descriptor.Leader {
			rank++
		}
		return rank
	}
	replicas := append(t.service.replicaBuffer[:0], t.layout.replicas...)
	preferred := replicas[:t.layout.liveCount]
	if t.layout.mayBeCutOff {
		slices.Reverse(replicas)
		preferred = replicas[:len(replicas)-t.layout.liveCount]
	}
	slices.SortStableFunc(preferred, func(a, b overlay.Member) int { return cmp.Compare(getRank(a), getRank(b)) })
	return replicas
}

// selectPrimary picks a candidate that accepts subscriber, and among those one in its site, if there is any.
func (s *Service) selectPrimary(candidates []overlay.Member, subscriber wire.ID, site string) (overlay.Member, bool) {
	return selectServer(candidates, subscriber, wire.ID{}, func(candidate *overlay.Member) (bool, bool) {
		return s.ring.AcceptsKey(candidate, subscriber), candidate.Site == site
	})
}

// selectStandby picks a candidate outside the site of primary and excludedSite, and among those one that accepts
// subscriber, if there is any. A standby carries little, so its site matters more than its weight.
func (s *Service) selectStandby(
	candidates []overlay.Member, subscriber wire.ID, primary overlay.Member, excludedSite string,
) (overlay.Member, bool) {
	return selectServer(candidates, subscriber, primary.ID, func(candidate *overlay.Member) (bool, bool) {
		return candidate.Site != primary.Site && candidate.Site != excludedSite, s.ring.AcceptsKey(candidate, subscriber)
	})
}

// selectServer picks a candidate other than excluded by the two results of rate, and then by rendezvous hashing.
// A change of the candidates therefore moves only the subscribers that it must.
func selectServer(
	candidates []overlay.Member, subscriber, excluded wire.ID, rate func(*overlay.Member) (isSuitable, isPreferred bool),
) (selected overlay.Member, isFound bool) {
	var key [2 * wire.IDSize]byte
	copy(key[:], subscriber[:])
	var bestScore uint64
	for index := range candidates {
		candidate := &candidates[index]
		copy(key[wire.IDSize:], candidate.ID[:])
		score := xxhash.Sum64(key[:]) >> 2
		isSuitable, isPreferred := rate(candidate)
		if isSuitable {
			score |= 1 << 63
		}
		if isPreferred {
			score |= 1 << 62
		}
		if candidate.ID != excluded && score >= bestScore {
			selected, bestScore, isFound = *candidate, score, true
		}
	}
	return selected, isFound
}

// getRouteEpoch returns the epoch of a route. A delegated one names no replicas, so it need not wait for the
// descriptor of a restore that the upstream subscription has reported.
func (t *stream) getRouteEpoch(isDelegated bool) (generation, term uint64) {
	if isDelegated && t.upstream != nil {
		if epoch := t.upstream.Route().GetEpoch(); epoch.GetGeneration() > t.layout.descriptor.Generation {
			return epoch.Generation, epoch.Term
		}
	}
	return t.layout.descriptor.Generation, t.layout.descriptor.Term
}

func (t *stream) buildRoute(parents []overlay.Member, isDelegated bool) *wire.Route {
	descriptor := t.layout.descriptor
	generation, term := t.getRouteEpoch(isDelegated)
	route := &wire.Route{
		Epoch:       &wire.FloorEpoch{Generation: generation, Term: term},
		ConfigIndex: descriptor.ConfigIndex, Delegated: isDelegated, UsesRelays: isDelegated && t.layout.usesRelays,
	}
	for _, member := range parents {
		route.Parents = append(route.Parents, &wire.Parent{
			Id: member.ID.Bytes(), Address: member.Address.String(), BootId: member.BootID,
			IsLeader: !isDelegated && member.ID == descriptor.Leader,
		})
	}
	return route
}

// computeFingerprint returns a nonzero hash of what a subscriber must learn at once: its parents,
// their restarts, the preferred one, and whether this server may be cut off. A new leader can wait
// for the next refresh, since any parent forwards floor requests.
func (t *stream) computeFingerprint(parents []overlay.Member) (fingerprint uint64) {
	for index, member := range parents {
		hash := xxhash.Sum64(member.ID[:]) ^ member.BootID
		if index == 0 {
			hash *= 3
		}
		fingerprint += hash
	}
	if t.layout.mayBeCutOff {
		fingerprint++
	}
	fingerprint <<= 2
	switch {
	case t.layout.usesRelays:
		return fingerprint | 3
	case len(t.layout.fanoutServers) > 0:
		return fingerprint | 2
	}
	return fingerprint | 1
}
