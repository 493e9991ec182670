package overlay

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// A server's weight rises linearly from 0 to 1 between these shares of the median capacity.
const (
	// Up to zeroWeightShare, the replicas and one large burst can fill the server, and it would add little capacity.
	zeroWeightShare = 0.125
	// From fullWeightShare on, the error of the estimates can explain the difference.
	fullWeightShare = 0.5
)

// medianSampleSize bounds the announcements that one slow server causes in a large ring.
const medianSampleSize = 8

// reweighDelay combines the capacities that many servers announce together.
const reweighDelay = 20 * time.Millisecond

// successorRetention outlasts the stalls and short pauses of a host. The listeners of a fan-out server use their standbys
// meanwhile. Its replacement would move them and all for which it is a standby, and its return would move them again.
const successorRetention = 4 * time.Second

// weights derives the servers' shares of the media streams from their capacities.
type weights struct {
	// medianCapacity is that of the placeable servers that have announced one, or zero.
	medianCapacity  uint32
	reweighTimer    *clock.Timer
	weightObservers []func(wire.ID)
}

// AnnounceCapacity sets this server's Capacity.
func (o *Overlay) AnnounceCapacity(capacity uint32) {
	// A new version of the record would refute a report of the stalled disk, or supersede that of another process.
	if member := o.self.Member; capacity != member.Capacity && o.isJoined && !o.isDiskStalled && o.conflict == nil {
		member.Capacity = capacity
		o.announceSelf(member)
	}
}

// ShouldRaiseMedian reports whether this server should announce capacity because the median is far below it, as it is
// while only slow servers have announced theirs. It is true for about medianSampleSize of the servers that call it.
func (o *Overlay) ShouldRaiseMedian(capacity uint32) bool {
	return o.medianCapacity != 0 && float64(o.medianCapacity) < fullWeightShare*float64(capacity) &&
		o.env.Random.IntN(len(o.members)) < medianSampleSize
}

// OnWeightChange adds an observer of the servers whose weight has changed.
func (o *Overlay) OnWeightChange(observer func(id wire.ID)) {
	o.weightObservers = append(o.weightObservers, observer)
}

// GetWeight returns the share, from 0 to 1, of its keys that a server with capacity accepts. It is 1 for zero.
func (o *Overlay) GetWeight(capacity uint32) float64 {
	if capacity == 0 || o.medianCapacity == 0 {
		return 1
	}
	share := float64(capacity) / float64(o.medianCapacity)
	return min(max((share-zeroWeightShare)/(fullWeightShare-zeroWeightShare), 0), 1)
}

// AcceptsKey reports whether member should carry the streams of a subscriber. Rendezvous hashing among the
// servers that accept key is weighted, and a change of one weight moves only keys to or from that server.
func (o *Overlay) AcceptsKey(member *Member, key wire.ID) bool {
	weight := o.GetWeight(member.Capacity)
	return weight == 1 || float64(hashValues(getPosition(&member.ID), getPosition(&key))) < weight*(1<<64)
}

// IsAliveOrBrieflyDown is IsAlive, except that a failure counts only once it has lasted for successorRetention.
func (o *Overlay) IsAliveOrBrieflyDown(id wire.ID) bool {
	entry, link := o.members[id], o.links[id]
	wasAlive := entry != nil && link != nil && link.confirmedAt != 0 && !entry.IsFailed
	return o.IsAlive(id) || wasAlive && link.isDown && o.MeasureFailure(id) < successorRetention
}

// ListWeightedSuccessors returns the first successors that IsAliveOrBrieflyDown and whose weights add up to count, which
// are at most twice as many. Servers without weight only fill what the others leave of count.
func (o *Overlay) ListWeightedSuccessors(position wire.ID, site string, count int) []Member {
	list := func(hasWeight bool, count int) []Member {
		return o.ListSuccessorsWhere(position, site, count, func(id wire.ID) bool {
			return (o.GetWeight(o.members[id].Capacity) > 0) == hasWeight && o.IsAliveOrBrieflyDown(id)
		})
	}
	members, weightSum := list(true, 2*count), 0.0
	for index, member := range members {
		if weightSum += o.GetWeight(member.Capacity); weightSum >= float64(count) {
			return members[:index+1]
		}
	}
	return append(members, list(false, max(count-len(members), 0))...)
}

func (o *Overlay) updateWeights() {
	var capacities []uint32
	for _, entry := range o.ring {
		if entry.Capacity != 0 && entry.isPlaceable() {
			capacities = append(capacities, entry.Capacity)
		}
	}
	if o.medianCapacity = 0; len(capacities) > 0 {
		slices.Sort(capacities)
		o.medianCapacity = capacities[len(capacities)/2]
	}
	for _, entry := range o.ring {
		if weight := o.GetWeight(entry.Capacity); weight != entry.notifiedWeight {
			entry.notifiedWeight = weight
			for _, observer := range o.weightObservers {
				observer(entry.ID)
			}
		}
	}
}
