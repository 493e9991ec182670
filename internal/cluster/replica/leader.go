package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/mutation"
	"ringtalk/internal/base/wire"
)

const (
	// A leader with unacknowledged messages sends a heartbeat, which makes Raft repeat them, after a
	// round trip plus a delay that doubles from minRetransmitDelay to maxRetransmitDelay.
	minRetransmitDelay = 30 * time.Millisecond
	maxRetransmitDelay = 240 * time.Millisecond
	// quorumTimeout, plus two round trips, is the least time for which a leader waits for a majority before it resigns.
	quorumTimeout = time.Second
)

// leadership is the state of one term as the leader.
type leadership struct {
	// isEstablished means that every entry of earlier terms has been applied.
	isEstablished bool
	followers     map[uint64]*follower

	// retransmitTimer is stopped while the range is quiescent.
	retransmitTimer *clock.Timer
	retransmitDelay time.Duration

	// proposals are in the log, in order. heldProposals wait for a leadership transfer to end.
	proposals, heldProposals []proposal
	reads                    []read
	// hasUrgentRead makes the next ReadIndex ask every follower.
	hasUrgentRead bool
	// omittedFollower gets no heartbeat from the Ready in progress, or is zero.
	omittedFollower uint64

	handoffTimer *clock.Timer
	// handoffStartAt is zero unless a planned handoff waits for its jitter.
	handoffStartAt clock.Time
	// placementSize is the number of servers in the range's placement since placementResizedAt.
	placementSize      int
	placementResizedAt clock.Time
	// changeIndex is at least the index of the latest proposed configuration change.
	changeIndex uint64
	// The step after the configuration at awaitedIndex waits for lagging voters until awaitedUntil.
	awaitedIndex uint64
	awaitedUntil clock.Time
	// transferTarget is the replica to which leadership is being transferred, or zero.
	transferTarget   uint64
	transferDeadline clock.Time
	// takeoverOfferedAt is the time of the first offer since the successor became unreachable, or zero.
	takeoverOfferedAt clock.Time
}

func (r *Range) beginLeadership() {
	scheduler := r.host.env.Scheduler
	r.leadership = &leadership{
		followers:       map[uint64]*follower{},
		retransmitTimer: scheduler.NewTimer(r.checkReplication),
		handoffTimer:    scheduler.NewTimer(r.advanceHandoff),
	}
	r.host.stats.Elections++
	r.host.env.Logger.Debug("elected leader", "range", r.id, "term", r.Term())
}

// establishLeadership waits for the first entry of the term only after a start. An elected replica has every committed entry,
// and its commands and reads complete only after that one (spec/lease.pml).
func (r *Range) establishLeadership() {
	if r.leadership != nil && !r.leadership.isEstablished &&
		(r.applied.term == r.Term() || r.IsCurrent() && r.log.getPosition(r.applied.index+1).term == r.Term()) {
		r.leadership.isEstablished = true
		r.catchUpIndex = r.applied.index
	}
}

func (r *Range) endLeadership() {
	ended := r.leadership
	if ended == nil {
		return
	}
	r.leadership = nil
	ended.retransmitTimer.Stop()
	ended.handoffTimer.Stop()
	for _, pending := range append(ended.proposals, ended.heldProposals...) {
		pending.complete(nil, ErrNotLeader)
	}
	for _, pending := range ended.reads {
		pending.done(ErrNotLeader)
	}
}

// scheduleRetransmission ends the quiescence of a leader and resets its backoff.
func (r *Range) scheduleRetransmission() {
	if l := r.leadership; l != nil && (!l.retransmitTimer.IsArmed() || l.retransmitDelay > minRetransmitDelay) {
		l.retransmitDelay = minRetransmitDelay
		l.retransmitTimer.ResetIfEarlier(r.host.env.Scheduler.Now().Add(minRetransmitDelay + r.estimateRoundTrip()))
	}
}

func (r *Range) sendHeartbeats() { r.callRaft((*raft.RawNode).Tick) }

// checkReplication makes the range quiescent, repeats unanswered messages, or resigns.
func (r *Range) checkReplication() {
	l, roundTrip := r.leadership, r.estimateRoundTrip()
	if r.isReplicationComplete() {
		for _, m := range r.configuration.members {
			r.getFollower(m.id).awaitedSince = 0
		}
		return
	}
	isResponsive := func(m member) bool {
		return r.measureSilence(m) < max(quorumTimeout, r.host.overlay.EstimateStall(m.server))+2*roundTrip
	}
	if !r.configuration.hasQuorum(isResponsive) && !mutation.IsRemoved(mutation.EpochFence) {
		r.resignLeadership()
		return
	}
	if r.areAnswersInFlight(minRetransmitDelay + roundTrip) {
		l.retransmitTimer.ResetAfter(minRetransmitDelay)
		return
	}
	l.retransmitDelay = min(2*l.retransmitDelay, maxRetransmitDelay)
	l.retransmitTimer.ResetAfter(l.retransmitDelay + roundTrip)
	for _, m := range r.configuration.members {
		if r.measureSilence(m) > 2*minRetransmitDelay+roundTrip {
			r.host.overlay.Suspect(m.server)
		}
		r.expireSnapshot(m)
	}
	r.sendHeartbeats()
	r.processReady()
	r.expireProposals()
}

// isReplicationComplete reports whether a majority is reachable and every reachable follower knows
// that the whole log is committed.
func (r *Range) isReplicationComplete() bool {
	isComplete := r.applied.index == r.log.getLast().index &&
		len(r.leadership.reads) == 0 && r.configuration.hasQuorum(r.isReachable)
	r.visitFollowers(func(m member, progress tracker.Progress) {
		isComplete = isComplete && !r.isFollowerBehind(m, progress)
	})
	return isComplete
}

func (r *Range) isFollowerBehind(m member, progress tracker.Progress) bool {
	state := r.getFollower(m.id)
	return r.isReachable(m) &&
		(progress.State != tracker.StateReplicate || state.commit < r.log.getLast().index || state.caughtUpSince == 0)
}

// areAnswersInFlight reports whether a read is pending or a follower is behind, and each of those has
// awaited an answer for less than timeout.
func (r *Range) areAnswersInFlight(timeout time.Duration) bool {
	behindCount, inFlightCount := 0, 0
	r.visitFollowers(func(m member, progress tracker.Progress) {
		if !r.isFollowerBehind(m, progress) {
			return
		}
		behindCount++
		// The answer to an earlier message clears awaitedSince while the latest append is still in flight.
		state := r.getFollower(m.id)
		owesAnswer := state.awaitedSince != 0 || r.host.env.Scheduler.Since(state.latestAppend.sentAt) < timeout
		if progress.State == tracker.StateReplicate && owesAnswer && r.measureSilence(m) < timeout {
			inFlightCount++
		}
	})
	if reads := r.leadership.reads; len(reads) > 0 {
		return inFlightCount == behindCount && r.host.env.Scheduler.Since(reads[0].startedAt) < timeout
	}
	return behindCount > 0 && inFlightCount == behindCount
}

// resignLeadership makes the leader a follower in the same term.
func (r *Range) resignLeadership() {
	r.host.env.Logger.Debug("resigning without a majority", "range", r.id, "term", r.Term())
	// The first check marks all followers inactive, so the second one fails.
	for range 2 {
		r.stepNode(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
	r.broadcastNotice(wire.RangeNotice_RANGE_NOTICE_NOT_LEADER)
	r.processReady()
}

// restartTerm makes the leader a follower in a higher term, and has it campaign at once.
func (r *Range) restartTerm(term uint64) {
	r.stepNode(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(r.replicaID), Term: &term})
	r.processReady()
	r.runWhenDurable(r.startCampaign)
}
