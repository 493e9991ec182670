package replica

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// Range is this server's replica of one range.
type Range struct {
	host      *Host
	id        wire.RangeID
	replicaID uint64

	// The replicated state, as of the entry at applied. stateMachines parallels Host.modules.
	applied       position
	configuration configuration
	stateMachines []StateMachine

	hardState          *wire.RangeHardState
	log                raftLog
	stored             storedExtent
	lastSync           *writeGroup
	isCompactionQueued bool
	// cachedSnapshot is nil from snapshotExpiresAt on.
	cachedSnapshot    *outgoingSnapshot
	snapshotExpiresAt clock.Time

	// node is nil while the replica recovers and after it is closed.
	node         *raft.RawNode
	readyTimer   *clock.Timer
	isProcessing bool
	leaderID     uint64
	// unlistedSenders locates replicas that were added after configuration.
	unlistedSenders map[uint64]wire.ID

	election election
	// leadership is nil unless Raft has made this replica the leader.
	leadership *leadership
	// readBatch numbers the ReadIndex requests of all leaderships, so that none confirms a later read.
	readBatch uint64
	// takeoverTerm is the term that follows this replica's latest offer to take over a handoff.
	takeoverTerm uint64
	// recovery is nil unless the replica is consulting its peers after a restart.
	recovery *recovery
	// voteFloor is the newest entry that the replica may have acknowledged and does not have, or zero.
	voteFloor position
	currency
	notifiedStatus status
}

// status is everything whose change the state machines and observers are told about.
type status struct {
	term, generation, configurationIndex uint64
	leader                               wire.ID
	isLeader, isCurrent                  bool
}

func newRange(host *Host, rangeID wire.RangeID, hardState *wire.RangeHardState, state snapshot) *Range {
	r := &Range{
		host: host, id: rangeID, replicaID: hardState.ReplicaId, hardState: hardState,
		applied: state.last, log: raftLog{base: state.last},
	}
	r.readyTimer = host.env.Scheduler.NewTimer(r.processReady)
	r.election.timer = host.env.Scheduler.NewTimer(r.startCampaign)
	r.setConfiguration(state.configuration)
	return r
}

// ID returns the range's index on the ring.
func (r *Range) ID() wire.RangeID { return r.id }

// Term returns the replica's Raft term.
func (r *Range) Term() uint64 { return r.hardState.Term }

// Generation returns zero, or at least the Unix time of the latest forced recovery or import.
// It is replicated state, so Apply may depend on it.
func (r *Range) Generation() uint64 { return r.configuration.generation }

// Leader returns the server that this replica recognizes as the leader of Term, or the zero ID.
func (r *Range) Leader() wire.ID { return r.findServer(r.leaderID) }

// IsLeader reports whether this replica leads and has applied every entry of earlier terms.
// Another replica may already have replaced it: only ConfirmLeadership excludes that.
func (r *Range) IsLeader() bool { return r.leadership != nil && r.leadership.isEstablished }

// Descriptor returns this replica's view of the range. It lists each server once.
func (r *Range) Descriptor() overlay.RangeDescriptor {
	descriptor := overlay.RangeDescriptor{
		ID: r.id, Term: r.Term(), ConfigIndex: r.configuration.entry.index, Generation: r.Generation(),
		Replicas: make([]overlay.Replica, 0, len(r.configuration.members)),
	}
	for index, m := range r.configuration.members {
		// A server that lost its disk is a member twice, and only its newer replica exists.
		isOnSameServer := func(newer member) bool { return newer.server == m.server }
		if !slices.ContainsFunc(r.configuration.members[index+1:], isOnSameServer) {
			descriptor.Replicas = append(descriptor.Replicas, overlay.Replica{
				Server: m.server, IsLearner: m.isLearner(),
			})
		}
	}
	if descriptor.HasReplica(r.Leader()) {
		descriptor.Leader = r.Leader()
	}
	return descriptor
}

func (r *Range) findServer(replicaID uint64) wire.ID {
	if found, isMember := r.configuration.findMember(replicaID); isMember {
		return found.server
	}
	return r.unlistedSenders[replicaID]
}

func (r *Range) findStateMachine(module uint32) StateMachine {
	if index := r.host.findModule(module); index >= 0 {
		return r.stateMachines[index]
	}
	return nil
}

func (h *Host) findModule(module uint32) int {
	return slices.IndexFunc(h.modules, func(registered registration) bool {
		return uint32(registered.module) == module
	})
}

func (r *Range) setConfiguration(next configuration) {
	for _, m := range next.members {
		r.host.overlay.Watch(m.server)
	}
	for _, m := range r.configuration.members {
		r.host.overlay.Unwatch(m.server)
	}
	r.configuration = next
	maps.DeleteFunc(r.hardState.PeerLineages, func(replicaID, _ uint64) bool { return next.hasRemoved(replicaID) })
}

func (r *Range) notifyStatus() {
	current := status{r.Term(), r.Generation(), r.configuration.entry.index, r.Leader(), r.IsLeader(), r.IsCurrent()}
	if current == r.notifiedStatus {
		return
	}
	r.notifiedStatus = current
	if current.isLeader {
		r.host.overlay.PublishRange(r.Descriptor())
		r.leadership.handoffTimer.ResetAfter(0)
	}
	for _, stateMachine := range r.stateMachines {
		stateMachine.HandleStatusChange()
	}
	r.host.notifyObservers(r.id)
}

func (r *Range) handleMemberChange(server wire.ID) {
	switch {
	case r.recovery != nil:
		r.expediteRecovery(server)
	case r.leadership != nil:
		for _, m := range r.configuration.members {
			if m.server != server {
				continue
			}
			if r.host.overlay.IsStalling(server) && r.getProgress(m.id).State == tracker.StateReplicate && r.mayAnswer(m) {
				// Its entries wait in its socket, and a probe would hold back the later ones.
				r.scheduleRetransmission()
				continue
			}
			jitter := time.Duration(r.host.env.Random.Int64N(int64(maxProbeJitter)))
			if r.isUnderReplicated() {
				jitter /= urgentProbeFactor
			}
			r.probeFollower(m.id, jitter)
		}
		r.scheduleHandoffStep(0)
	default:
		r.reviewLeader(server)
	}
}

// estimateRoundTrip returns the round-trip time to the farthest live member.
func (r *Range) estimateRoundTrip() time.Duration {
	var longest time.Duration
	for _, m := range r.configuration.members {
		longest = max(longest, r.host.overlay.EstimateRoundTrip(m.server))
	}
	return longest
}
