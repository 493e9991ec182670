package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"ringtalk/internal/cluster/overlay"
)

const (
	// transferTimeout, plus three round trips, is how long a leadership transfer may hold proposals.
	transferTimeout = 250 * time.Millisecond
	// stallReportDelay, plus a round trip, is how much later than the leader an equally slow follower reports its stall.
	stallReportDelay = 50 * time.Millisecond
	// slowDiskPeriod is how long a disk counts as slow after a stall.
	slowDiskPeriod = 5 * time.Second
)

// transferIfPreferred transfers the leadership to the most preferred voter that ranks above this
// replica and has been caught up for minWarmUp. All candidates rank above a leader that is
// stopping, draining, stalled or outgoing. An unstable one gets the leadership only from a leader that cannot keep it.
func (r *Range) transferIfPreferred(minWarmUp time.Duration) {
	if r.isTakeoverPending() {
		return
	}
	candidates := r.listLeaderCandidates()
	if len(candidates) == 0 && r.host.writer.isStalled {
		// A voter that is stopping or draining is a better leader than one that cannot write.
		candidates = slices.DeleteFunc(r.configuration.listVoters(), func(m member) bool {
			return m.id == r.replicaID || !r.canAcknowledge(m)
		})
	}
	r.transferToFirstReady(candidates, minWarmUp)
}

// transferToFirstReady ignores the candidates after this replica.
func (r *Range) transferToFirstReady(candidates []member, minWarmUp time.Duration) {
	if !r.configuration.hasQuorum(r.canAcknowledge) {
		return
	}
	if r.canKeepLeading() && (r.mayElectionNeedSlowDisk() || !r.host.writer.isStalled && r.hasPendingTimeout()) {
		r.scheduleHandoffStep(handoffPollInterval)
		return
	}
	for _, candidate := range candidates {
		if candidate.id == r.replicaID {
			return
		}
		if r.host.overlay.IsUnstable(candidate.server) && r.canKeepLeading() {
			r.scheduleHandoffStep(diskStallTimeout)
			continue
		}
		isReplicating := r.getProgress(candidate.id).State == tracker.StateReplicate &&
			r.measureSilence(candidate) < transferTimeout
		// Behind a slow link, no follower ever seems to keep up.
		isOwnLinkSlow := r.host.overlay.IsLinkSlow(r.host.selfID) && !r.host.overlay.IsLinkSlow(candidate.server)
		if isOwnLinkSlow || isReplicating && r.hasBeenCaughtUp(candidate, minWarmUp) {
			if !r.canKeepLeading() || r.host.writer.isStalled || r.isStepDue(leadershipReturnPace) {
				r.startTransfer(candidate.id)
			}
			return
		}
		r.scheduleHandoffStep(handoffPollInterval)
	}
}

// mayElectionNeedSlowDisk reports whether every majority has a slow disk, or the followers may be about to report theirs.
// An election would then interrupt the renewal of leases for up to four slow writes.
func (r *Range) mayElectionNeedSlowDisk() bool {
	slowSince := r.host.writer.slowSince
	if slowSince != 0 && r.host.env.Scheduler.Since(slowSince) < stallReportDelay+r.estimateRoundTrip() {
		return true
	}
	return !r.configuration.hasQuorum(func(m member) bool { return r.canAcknowledge(m) && !r.isDiskSlow(m) })
}

// isDiskSlow reports whether m had a recent stall, unless it has since stored an entry that the leader is still writing.
func (r *Range) isDiskSlow(m member) bool {
	period, writer := slowDiskPeriod, r.host.writer
	if writer.isStalled && r.getProgress(m.id).Match > r.getProgress(r.replicaID).Match {
		period = min(period, r.host.env.Scheduler.Since(writer.active.openedAt))
	}
	return r.host.overlay.HasStallEndedWithin(m.server, period)
}

func (r *Range) hasPendingTimeout() bool {
	return slices.ContainsFunc(r.stateMachines, func(stateMachine StateMachine) bool {
		timed, isTimed := stateMachine.(TimedStateMachine)
		return isTimed && timed.HasPendingTimeout()
	})
}

// canKeepLeading reports whether this replica stays a voter, its link is not slow, and its disk is at worst slow.
func (r *Range) canKeepLeading() bool {
	self, _ := r.configuration.findMember(r.replicaID)
	isDiskFailed := r.host.writer.isStalled && r.host.env.Scheduler.Since(r.host.writer.startedAt) >= 2*diskStallTimeout
	return self.isVoter && !isDiskFailed && !r.host.overlay.IsLinkSlow(r.host.selfID) &&
		r.host.overlay.Self().State == overlay.StateActive
}

func (r *Range) startTransfer(target uint64) {
	r.leadership.transferTarget = target
	r.leadership.transferDeadline = r.host.env.Scheduler.Now().Add(transferTimeout + 3*r.estimateRoundTrip())
	r.host.optionalStepAt = r.host.env.Scheduler.Now()
	r.host.stats.LeadershipTransfers++
	r.callRaft(func(node *raft.RawNode) { node.TransferLeader(target) })
	r.host.notifyObservers(r.id)
}

// continueTransfer repeats the transfer's message, or abandons the transfer after its deadline.
func (r *Range) continueTransfer() {
	l := r.leadership
	// A transfer to the leader itself cancels the transfer in progress.
	r.callRaft(func(node *raft.RawNode) { node.TransferLeader(r.replicaID) })
	if r.host.env.Scheduler.Now() < l.transferDeadline {
		r.callRaft(func(node *raft.RawNode) { node.TransferLeader(l.transferTarget) })
		return
	}
	r.probeFollower(l.transferTarget, 0)
	if r.leadership != l {
		return
	}
	held := l.heldProposals
	l.transferTarget, l.heldProposals = raft.None, nil
	for _, pending := range held {
		r.appendProposal(pending, pending.data)
	}
}
