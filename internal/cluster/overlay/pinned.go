package overlay

import (
	"maps"
	"slices"

	"ringtalk/internal/base/wire"
)

const (
	// maxPinnedRangeCount bounds the descriptors of pinned ranges, except those of the present servers.
	maxPinnedRangeCount = 1024
	// minSiteVoterCount keeps the range of a site off a sole voter, whose old disk no peer would detect.
	minSiteVoterCount = 2
	// maxHeartbeatDelay is a tick and a round trip.
	maxHeartbeatDelay = heartbeatInterval / 2
)

// ListPinnedRanges returns the pinned ranges of which a descriptor has arrived, in ascending order.
func (o *Overlay) ListPinnedRanges() []wire.RangeID {
	return slices.Sorted(maps.Keys(o.pinnedDescriptors))
}

// HasPinnedRange reports whether a descriptor of the range of a fallback group has arrived.
func (o *Overlay) HasPinnedRange(group string) bool {
	return o.pinnedDescriptors[wire.GetPinnedRange(group)] != nil
}

// ListFallbackGroups returns the fallback groups of site and of its remaining servers, in order of preference.
func (o *Overlay) ListFallbackGroups(site string) []string {
	groups := []string{wire.FormatFallbackGroup(site)}
	for _, entry := range o.ring {
		if entry.Site == site && !entry.State.IsLeaving() {
			groups = append(groups, o.GetServerFallbackGroup(entry.Name))
		}
	}
	return slices.DeleteFunc(groups, func(group string) bool { return !o.HasPinnedRange(group) })
}

// SelectFallbackGroup returns the fallback group that suits the number of servers of site. It need not exist.
func (o *Overlay) SelectFallbackGroup(site string) string {
	servers := slices.DeleteFunc(slices.Clone(o.ring), func(entry *memberEntry) bool {
		return entry.Site != site || entry.State.IsLeaving()
	})
	if len(servers) == 1 {
		return o.GetServerFallbackGroup(servers[0].Name)
	}
	return wire.FormatFallbackGroup(site)
}

// SetRevocationSource sets the source of the earliest valid issue date of a server's certificates, which is zero unless
// the server was ever revoked.
func (o *Overlay) SetRevocationSource(getMinIssuedAt func(server string) (unixSeconds int64)) {
	o.getMinIssuedAt = getMinIssuedAt
}

// GetServerFallbackGroup returns the name of the fallback group of the present holder of a server's name.
func (o *Overlay) GetServerFallbackGroup(server string) string {
	if o.getMinIssuedAt == nil || o.getMinIssuedAt(server) == 0 {
		return wire.FormatServerFallbackGroup(server)
	}
	return wire.FormatReplacementFallbackGroup(server, o.getMinIssuedAt(server))
}

// NeedsOwnFallbackGroup reports whether this server's site has had a fallback group, and no other server can have one.
func (o *Overlay) NeedsOwnFallbackGroup() bool {
	if len(o.pinnedDescriptors) == 0 {
		return false
	}
	hadGroup := func(entry *memberEntry) bool {
		for rangeID, descriptor := range o.pinnedDescriptors {
			if rangeID.IsPinnedToServer() && slices.Equal(descriptor.ListVoters(), []wire.ID{entry.ID}) {
				return true
			}
		}
		// Protocol version 4 moved the range of a drained server to others.
		return o.HasPinnedRange(wire.FormatServerFallbackGroup(entry.Name))
	}
	local := o.ring.selectSite(wire.GetSiteRange(o.self.Site))
	hasSiteGroup := o.HasPinnedRange(wire.FormatFallbackGroup(o.self.Site))
	if slices.Equal(local.placeReplicas(0), []wire.ID{o.self.ID}) {
		return hasSiteGroup || slices.ContainsFunc(local, hadGroup)
	}
	return !hasSiteGroup && !o.self.State.IsLeaving() && hadGroup(o.members[o.self.ID])
}

// placeServerRange returns the server of a range, or nil if that has left or was replaced. Such a range never moves.
func (o *Overlay) placeServerRange(rangeID wire.RangeID) []wire.ID {
	for _, entry := range o.ring {
		if entry.State != StateLeft && wire.GetPinnedRange(o.GetServerFallbackGroup(entry.Name)) == rangeID {
			return []wire.ID{entry.ID}
		}
	}
	return nil
}

// isMovedByVersion4 reports whether a server's range must move to the whole ring, because its server may run protocol
// version 4, whose drain waits for that.
func (o *Overlay) isMovedByVersion4(rangeID wire.RangeID) bool {
	return o.ClusterVersion() < wire.ProtocolVersion5 && slices.ContainsFunc(o.ring, func(entry *memberEntry) bool {
		return entry.State.IsLeaving() && wire.GetPinnedRange(wire.FormatServerFallbackGroup(entry.Name)) == rangeID
	})
}

// IsRangeRetired reports whether rangeID is the range of a server that has left or was replaced.
func (o *Overlay) IsRangeRetired(rangeID wire.RangeID) bool {
	return rangeID.IsPinnedToServer() && o.placeServerRange(rangeID) == nil
}

// IsFallbackGroupAbsent reports whether group is a fallback group that no server runs. Only a server that its descriptor
// names decides that it is retired, because another may lack the revocation that the group's name contains.
func (o *Overlay) IsFallbackGroupAbsent(group wire.ID) bool {
	if !group.IsFallbackGroup() {
		return false
	}
	descriptor := o.getDescriptor(group.Range(o.RangeCount()))
	hasServer := slices.ContainsFunc(descriptor.ListServers(), func(server wire.ID) bool {
		return o.members[server] == nil || o.members[server].State != StateLeft
	})
	return !hasServer || descriptor.HasReplica(o.self.ID) && o.IsRangeRetired(descriptor.ID)
}

// getDescriptor returns the newest known descriptor of any range. It has no replicas if none has arrived.
func (o *Overlay) getDescriptor(rangeID wire.RangeID) RangeDescriptor {
	if int(rangeID) < len(o.descriptors) {
		return o.descriptors[rangeID]
	}
	if pinned := o.pinnedDescriptors[rangeID]; pinned != nil {
		return *pinned
	}
	return RangeDescriptor{}
}

// storeDescriptor reports whether the table has room for the range of descriptor.
func (o *Overlay) storeDescriptor(descriptor RangeDescriptor) bool {
	hasRoom := o.pinnedDescriptors[descriptor.ID] != nil || len(o.pinnedDescriptors) < maxPinnedRangeCount
	switch {
	case int(descriptor.ID) < len(o.descriptors):
		o.descriptors[descriptor.ID] = descriptor
	case descriptor.ID.IsPinned() && (hasRoom || o.placeServerRange(descriptor.ID) != nil):
		o.pinnedDescriptors[descriptor.ID] = new(descriptor)
	default:
		return false
	}
	return true
}

// iterateDescriptors yields the descriptors that have arrived, in ascending order of their ranges.
func (o *Overlay) iterateDescriptors(yield func(RangeDescriptor) bool) {
	for _, descriptor := range o.descriptors {
		if len(descriptor.Replicas) > 0 && !yield(descriptor) {
			return
		}
	}
	for _, rangeID := range o.ListPinnedRanges() {
		if !yield(*o.pinnedDescriptors[rangeID]) {
			return
		}
	}
}

// placeSiteRange returns nil if the range has too few servers of its own. It then moves to the whole ring, so that
// they can drain, and returns when there are enough again.
func (r ring) placeSiteRange(rangeID wire.RangeID, position uint64) []wire.ID {
	if servers := r.selectSite(rangeID).placeReplicas(position); len(servers) >= minSiteVoterCount {
		return servers
	}
	return nil
}

func (r ring) selectSite(pinnedRange wire.RangeID) ring {
	isPinnedSite := map[string]bool{}
	return slices.DeleteFunc(slices.Clone(r), func(entry *memberEntry) bool {
		if _, isKnown := isPinnedSite[entry.Site]; !isKnown {
			isPinnedSite[entry.Site] = wire.GetSiteRange(entry.Site) == pinnedRange
		}
		return !isPinnedSite[entry.Site]
	})
}

// ListPinnedServers returns the servers of the site of pinnedRange that have not left, failed ones included.
func (o *Overlay) ListPinnedServers(pinnedRange wire.RangeID) (servers []wire.ID) {
	for _, entry := range o.ring.selectSite(pinnedRange) {
		if entry.State != StateLeft {
			servers = append(servers, entry.ID)
		}
	}
	return servers
}

// PlaceFallbackGroup is PlaceRanges for the first fallback group of site, which must have a member.
func PlaceFallbackGroup(members []Member, site string, rangeCount int) (group string, voters []wire.ID) {
	local := buildFounderRing(members).selectSite(wire.GetSiteRange(site))
	if voters = local.placeRange(wire.GetSiteRange(site), rangeCount); len(voters) < minSiteVoterCount {
		return wire.FormatServerFallbackGroup(local[local.findIndex(voters[0])].Name), voters
	}
	return wire.FormatFallbackGroup(site), voters
}

// AssessSites returns the other sites from which a peer has just answered, and those of the rest in which a peer is
// down or all have failed. It does not wait for a verdict on every peer, because each verdict starts a further link.
func (o *Overlay) AssessSites() (reachable, unreachable []string) {
	isReachable := map[string]bool{}
	for _, entry := range o.ring {
		if entry.IsFailed && entry.State != StateLeft && !slices.Contains(o.Sites(), entry.Site) {
			isReachable[entry.Site] = false
		}
	}
	period := o.GetHeartbeatInterval() + maxHeartbeatDelay + o.GetExcessLateness()
	if o.usesSparseHeartbeats() && !slices.ContainsFunc(o.linkList, func(link *link) bool { return link.isDown }) {
		period += sparseInterval // An alert, and with it the answers of all peers, precedes the first verdict.
	}
	for _, link := range o.linkList {
		hasAnswered := o.HasAnsweredWithin(link.id, period)
		if entry := o.members[link.id]; entry != nil && entry.State != StateLeft && (hasAnswered || link.isDown) {
			isReachable[entry.Site] = isReachable[entry.Site] || hasAnswered
		}
	}
	delete(isReachable, o.self.Site)
	for _, site := range slices.Sorted(maps.Keys(isReachable)) {
		if isReachable[site] {
			reachable = append(reachable, site)
		} else {
			unreachable = append(unreachable, site)
		}
	}
	return reachable, unreachable
}
