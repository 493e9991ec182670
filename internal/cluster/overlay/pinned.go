package overlay

import (
	"maps"
	"slices"

	"ringtalk/internal/base/wire"
)

const (
	// maxPinnedRangeCount bounds the descriptors of pinned ranges, of which each site has at most one.
	maxPinnedRangeCount = 1024
	// maxSiteSilence is a heartbeat interval, a tick and a round trip.
	maxSiteSilence = heartbeatInterval * 3 / 2
)

// ListPinnedRanges returns the pinned ranges of which a descriptor has arrived, in ascending order.
func (o *Overlay) ListPinnedRanges() []wire.RangeID {
	return slices.Sorted(maps.Keys(o.pinnedDescriptors))
}

// HasPinnedRange reports whether a descriptor of the range of site has arrived.
func (o *Overlay) HasPinnedRange(site string) bool {
	return o.pinnedDescriptors[wire.GetPinnedRange(site)] != nil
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
	case descriptor.ID.IsPinned() && hasRoom:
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

// selectCandidates returns the members among which a range is placed. A pinned range whose servers all leave
// moves to the other sites, so that the last one can drain. It returns when the site has a server again.
func (r ring) selectCandidates(rangeID wire.RangeID) ring {
	if !rangeID.IsPinned() {
		return r
	}
	isStaying := func(entry *memberEntry) bool { return entry.State != StateDraining && entry.State != StateLeft }
	if local := r.selectSite(rangeID); slices.ContainsFunc(local, isStaying) {
		return local
	}
	return r
}

func (r ring) selectSite(pinnedRange wire.RangeID) ring {
	isPinnedSite := map[string]bool{}
	return slices.DeleteFunc(slices.Clone(r), func(entry *memberEntry) bool {
		if _, isKnown := isPinnedSite[entry.Site]; !isKnown {
			isPinnedSite[entry.Site] = wire.GetPinnedRange(entry.Site) == pinnedRange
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

// PlacePinnedRange is PlaceRanges for the range that is pinned to site.
func PlacePinnedRange(members []Member, site string, rangeCount int) []wire.ID {
	return buildFounderRing(members).placeRange(wire.GetPinnedRange(site), rangeCount)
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
	for _, link := range o.linkList {
		hasAnswered := o.HasAnsweredWithin(link.id, maxSiteSilence+o.GetExcessLateness())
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
