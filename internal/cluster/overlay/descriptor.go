package overlay

import (
	"cmp"
	"slices"

	"ringtalk/internal/base/wire"
)

// maxDescriptorReplicas is the width of OverlayRange.learner_mask.
const maxDescriptorReplicas = 32

// Replica is one member of a range's Raft group.
type Replica struct {
	Server    wire.ID
	IsLearner bool
}

// RangeDescriptor says where the replicas of a range are. Replicas is shared and immutable.
type RangeDescriptor struct {
	ID       wire.RangeID
	Replicas []Replica
	// Leader is one of Replicas, or zero if unknown.
	Leader wire.ID
	Term   uint64
	// ConfigIndex is the log index of the configuration that Replicas reflects.
	ConfigIndex uint64
	// Generation rises with each forced recovery or restore.
	Generation uint64
}

// HasReplica reports whether server is a voter or a learner of the range.
func (d RangeDescriptor) HasReplica(server wire.ID) bool { return d.findReplica(server) >= 0 }

// ListServers returns the Node-IDs of all replicas, learners included.
func (d RangeDescriptor) ListServers() []wire.ID {
	servers := make([]wire.ID, len(d.Replicas))
	for index, replica := range d.Replicas {
		servers[index] = replica.Server
	}
	return servers
}

// ListVoters returns the Node-IDs of the replicas that are not learners.
func (d RangeDescriptor) ListVoters() []wire.ID {
	var voters []wire.ID
	for _, replica := range d.Replicas {
		if !replica.IsLearner {
			voters = append(voters, replica.Server)
		}
	}
	return voters
}

// HasVoter reports whether ListVoters contains server.
func (d RangeDescriptor) HasVoter(server wire.ID) bool {
	return slices.ContainsFunc(d.Replicas, func(replica Replica) bool { return replica.Server == server && !replica.IsLearner })
}

// CountVoters returns the length of ListVoters.
func (d RangeDescriptor) CountVoters() (voterCount int) {
	for _, replica := range d.Replicas {
		if !replica.IsLearner {
			voterCount++
		}
	}
	return voterCount
}

// Supersedes reports whether d is newer than other. The order is total, so all servers converge.
func (d RangeDescriptor) Supersedes(other RangeDescriptor) bool {
	return cmp.Or(
		cmp.Compare(d.Generation, other.Generation),
		cmp.Compare(d.ConfigIndex, other.ConfigIndex),
		cmp.Compare(d.Term, other.Term),
		compareBool(!d.Leader.IsZero(), !other.Leader.IsZero()),
		cmp.Compare(hashDescriptor(d), hashDescriptor(other)),
	) > 0
}

// changesOnlyRoles reports whether d differs from previous at most in its ConfigIndex and in which replicas vote.
func (d RangeDescriptor) changesOnlyRoles(previous RangeDescriptor) bool {
	return d.Generation == previous.Generation && d.Term == previous.Term && d.Leader == previous.Leader &&
		slices.EqualFunc(d.Replicas, previous.Replicas, func(a, b Replica) bool { return a.Server == b.Server })
}

func (d RangeDescriptor) findReplica(server wire.ID) int {
	return slices.IndexFunc(d.Replicas, func(replica Replica) bool { return replica.Server == server })
}

// Encode returns the wire form of d.
func (d RangeDescriptor) Encode() *wire.OverlayRange {
	record := &wire.OverlayRange{
		RangeId: uint32(d.ID), Generation: d.Generation, ConfigIndex: d.ConfigIndex, Term: d.Term,
		Servers: make([]byte, 0, len(d.Replicas)*wire.IDSize), LeaderNumber: uint32(d.findReplica(d.Leader) + 1),
	}
	for index, replica := range d.Replicas {
		record.Servers = append(record.Servers, replica.Server[:]...)
		if replica.IsLearner {
			record.LearnerMask |= 1 << index
		}
	}
	return record
}

// DecodeDescriptor is the inverse of RangeDescriptor.Encode.
func DecodeDescriptor(record *wire.OverlayRange) (descriptor RangeDescriptor, isValid bool) {
	count := len(record.GetServers()) / wire.IDSize
	hasPartialID := len(record.GetServers())%wire.IDSize != 0
	if count == 0 || count > maxDescriptorReplicas || hasPartialID || int(record.LeaderNumber) > count {
		return RangeDescriptor{}, false
	}
	descriptor = RangeDescriptor{
		ID: wire.RangeID(record.RangeId), Replicas: make([]Replica, count),
		Term: record.Term, ConfigIndex: record.ConfigIndex, Generation: record.Generation,
	}
	for index := range count {
		descriptor.Replicas[index] = Replica{
			Server: wire.ID(record.Servers[index*wire.IDSize:]), IsLearner: record.LearnerMask&(1<<index) != 0,
		}
	}
	if record.LeaderNumber > 0 {
		descriptor.Leader = descriptor.Replicas[record.LeaderNumber-1].Server
	}
	return descriptor, true
}

// LocateRange returns the newest known descriptor of the range. If none has arrived yet, it
// returns PlaceRange as voters, with no leader and zero Term and ConfigIndex. An unknown pinned
// range, or another rangeID beyond RangeCount, has no replicas.
func (o *Overlay) LocateRange(rangeID wire.RangeID) RangeDescriptor {
	if known := o.getDescriptor(rangeID); len(known.Replicas) > 0 {
		return known
	}
	descriptor := RangeDescriptor{ID: rangeID}
	for _, server := range o.PlaceRange(rangeID) {
		descriptor.Replicas = append(descriptor.Replicas, Replica{Server: server})
	}
	return descriptor
}

// PublishRange stores and gossips a copy of descriptor if it supersedes the known one. Any replica
// may call it at any time: a call without news sends nothing.
func (o *Overlay) PublishRange(descriptor RangeDescriptor) {
	previous := o.getDescriptor(descriptor.ID)
	// The round trip yields the copy that other servers will hold, and so the same hash.
	if normalized, isValid := DecodeDescriptor(descriptor.Encode()); isValid && o.mergeDescriptor(normalized) {
		o.queueRange(previous, descriptor.ID)
	}
}

// mergeDescriptor stores descriptor if it supersedes the known one, and reports whether it did.
func (o *Overlay) mergeDescriptor(descriptor RangeDescriptor) bool {
	known := o.getDescriptor(descriptor.ID)
	if !descriptor.Supersedes(known) || !o.storeDescriptor(descriptor) {
		return false
	}
	o.digest.replace(getRangeBucket(descriptor.ID), hashDescriptor(known), hashDescriptor(descriptor))
	return true
}
