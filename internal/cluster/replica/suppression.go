package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/cluster/overlay"
)

// A leader omits some of Raft's messages. To Raft that is message loss, so safety does not depend on this file.

// sentAppend is what a follower knows once the latest append has arrived.
type sentAppend struct {
	lastIndex, commit uint64
	sentAt            clock.Time
}

// isRedundantAppend reports whether message is an empty append that repeats one in flight. Raft sends one for
// each heartbeat response that overtakes an acknowledgement.
func (r *Range) isRedundantAppend(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgApp || len(message.Entries) > 0 {
		return false
	}
	latest := r.getFollower(message.GetTo()).latestAppend
	return latest.lastIndex == message.GetIndex() && latest.commit == message.GetCommit() &&
		r.host.env.Scheduler.Since(latest.sentAt) < minRetransmitDelay+r.estimateRoundTrip()
}

func (r *Range) isOmittedHeartbeat(message *raftpb.Message) bool {
	isHeartbeat := message.GetType() == raftpb.MsgHeartbeat
	return isHeartbeat && r.leadership != nil && message.GetTo() == r.leadership.omittedFollower
}

// selectOmittedFollower returns the follower that the next ReadIndex can do without, or zero. Two healthy and
// about equally near followers take turns, so that each stays in contact with the leader.
func (r *Range) selectOmittedFollower() uint64 {
	members := r.configuration.members
	if r.leadership.hasUrgentRead || len(members) != overlay.ReplicaCount || r.configuration.isJoint() {
		return raft.None
	}
	omitted, omittedSentAt, longestRoundTrip := raft.None, clock.Time(-1), r.estimateRoundTrip()
	for _, m := range members {
		if m.id == r.replicaID {
			continue
		}
		isOverdue := r.measureSilence(m) >= minRetransmitDelay+longestRoundTrip
		isMuchNearer := r.host.overlay.EstimateRoundTrip(m.server)+minRetransmitDelay/2 < longestRoundTrip
		if !m.isVoter || !r.isReachable(m) || isOverdue || isMuchNearer {
			return raft.None
		}
		if sentAt := r.getFollower(m.id).heartbeatSentAt; sentAt > omittedSentAt {
			omitted, omittedSentAt = m.id, sentAt
		}
	}
	return omitted
}
