package replica

import (
	"errors"
	"fmt"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// ErrUnsafeRemoval means that a range would have no majority without this server.
var ErrUnsafeRemoval = errors.New("replica: removal would leave a range without a majority")

// Stats holds gauges of the local replicas, and counters since the start of the server.
type Stats struct {
	ReplicaCount int
	LeaderCount  int
	// RecoveringCount is the number of replicas that are not yet current.
	RecoveringCount int
	// HandoffCount is the number of ranges that this server leads and that are not in PhaseStable.
	HandoffCount  int
	IsDiskStalled bool

	Proposals            uint64
	Elections            uint64
	LeadershipTransfers  uint64
	ConfigurationChanges uint64
	SnapshotsSent        uint64
	// MessagesSent counts the messages between replicas, before they are coalesced into datagrams.
	MessagesSent uint64
	// ReplicaRestarts counts the errors in Raft, each of which restarted one replica.
	ReplicaRestarts uint64
	DiskSyncs       uint64
	DiskErrors      uint64
}

// Stats returns the gauges and counters.
func (h *Host) Stats() Stats {
	stats := h.stats
	stats.IsDiskStalled, stats.DiskSyncs, stats.DiskErrors = h.writer.isStalled, h.writer.syncCount, h.writer.errorCount
	for r := range h.iterateRingReplicas {
		stats.ReplicaCount++
		if !r.IsCurrent() {
			stats.RecoveringCount++
		}
		if r.leadership != nil {
			stats.LeaderCount++
			if r.HandoffPhase() != PhaseStable {
				stats.HandoffCount++
			}
		}
	}
	return stats
}

// IsReady reports whether this server has joined the overlay, and has a current replica that can
// vote for every range that counts on it. A rolling restart waits for it before the next server.
func (h *Host) IsReady() bool {
	if h.startedAt == 0 || !h.overlay.IsJoined() || h.writer.isStalled || h.isAwaitingPinnedReplica() {
		return false
	}
	for rangeID, r := range h.ranges {
		if r == nil && h.isPublishedVoter(wire.RangeID(rangeID)) || h.isMissingVoter(wire.RangeID(rangeID)) {
			return false
		}
		if r != nil && (!r.IsCurrent() || !r.mayVoteForSelf() || r.isReplacingLostVoter()) {
			return false
		}
	}
	return true
}

// isPublishedVoter ignores a descriptor that predates this process's deletion of its replica.
func (h *Host) isPublishedVoter(rangeID wire.RangeID) bool {
	return h.removedReplicaIDs[rangeID] == 0 && h.overlay.LocateRange(rangeID).HasVoter(h.selfID)
}

// isMissingVoter reports whether a range has too few voters until this server's addition is complete.
func (h *Host) isMissingVoter(rangeID wire.RangeID) bool {
	voterCount, isVoter := h.overlay.LocateRange(rangeID).CountVoters(), false
	if r := h.ranges[rangeID]; r != nil {
		_, outgoing := r.configuration.listVoterIDs()
		voterCount, isVoter = len(outgoing), slices.Contains(outgoing, r.replicaID)
	}
	return voterCount < overlay.ReplicaCount && !isVoter && slices.Contains(h.overlay.PlaceRange(rangeID), h.selfID)
}

func (r *Range) isReplacingLostVoter() bool {
	return slices.ContainsFunc(r.configuration.members, func(m member) bool {
		return m.server == r.host.selfID && m.id != r.replicaID && !m.isLearner()
	})
}

// IsHandedOver reports whether a stopping server may exit: it leads no range that another voter
// could take over. A voter that is still recovering counts, so the server waits for it.
func (h *Host) IsHandedOver() bool {
	for r := range h.iterateReplicas {
		if r.leadership != nil && len(r.listLeaderCandidates()) > 0 {
			return false
		}
		// The successor may need this replica's vote.
		if r.node != nil && r.election.termCount > 0 && len(r.listLeaderCandidates()) > 0 {
			return false
		}
	}
	return true
}

// IsDrained reports whether this server has no replica and no range is known to count on it.
func (h *Host) IsDrained() bool {
	for rangeID, r := range h.ranges {
		if r != nil || h.overlay.LocateRange(wire.RangeID(rangeID)).HasReplica(h.selfID) {
			return false
		}
	}
	return h.overlay.IsJoined() && !h.hasPinnedReplica()
}

// CheckRemoval returns ErrUnsafeRemoval, with the first affected range, unless every range in which
// this server votes has a live majority now and would have one after a drain.
func (h *Host) CheckRemoval() error {
	var activeServers []overlay.Member
	for _, record := range h.overlay.Members() {
		if record.ID != h.selfID && h.canLead(record.ID) {
			activeServers = append(activeServers, record)
		}
	}
	for r := range h.iterateReplicas {
		if !r.configuration.canVote(r.replicaID) || !h.isAwaitedByDrain(r.id) {
			continue
		}
		after := r.configuration.leaveJoint().removeMember(r.replicaID)
		for index, m := range after.members {
			// The drain waits for a suspended voter, or else leaves the range with one voter.
			after.members[index].isVoter = m.isVoter || r.isSuspended(m)
		}
		voters := after.listVoters()
		isSuccessor := func(server overlay.Member) bool { return !r.hasReplicaOn(voters, server.ID) }
		if index := slices.IndexFunc(activeServers, isSuccessor); index >= 0 {
			after = after.addMember(member{server: activeServers[index].ID, isVoter: true})
		}
		if len(activeServers) == 0 || !r.configuration.hasQuorum(r.canAcknowledge) || !after.hasQuorum(r.canAcknowledge) {
			if r.id.IsPinned() {
				return fmt.Errorf("%w: that of a fallback group; see 'ringtalk fallback list'", ErrUnsafeRemoval)
			}
			return fmt.Errorf("%w: range %d, with %d other active servers", ErrUnsafeRemoval, r.id, len(activeServers))
		}
	}
	return nil
}
