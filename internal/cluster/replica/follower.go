package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	// maxProbeJitter spreads the probes of the many idle ranges that two servers share.
	maxProbeJitter = 500 * time.Millisecond
	// urgentProbeFactor shortens that jitter in a range that survives no failure until the follower votes again.
	urgentProbeFactor = 4
	// maxCaughtUpLag is how many committed entries a follower may lack and still count as caught up.
	maxCaughtUpLag = 256
	// rollbackRejectionCount is how many consecutive rejections of an acknowledged entry show that
	// a follower has lost it. Reordering explains a single one.
	rollbackRejectionCount = 3
	// An unacknowledged snapshot is repeated after minSnapshotTimeout plus a duration per byte.
	minSnapshotTimeout     = 500 * time.Millisecond
	snapshotTimeoutPerByte = 4 * time.Microsecond
)

// follower is what a leader knows about another replica, beyond Raft's progress.
type follower struct {
	// commit is the follower's own commit index.
	commit          uint64
	latestAppend    sentAppend
	heartbeatSentAt clock.Time
	// awaitedSince is when the oldest unanswered message was sent, or zero.
	awaitedSince clock.Time
	answeredAt   clock.Time
	// caughtUpSince is when the follower caught up after its last failure, or zero.
	caughtUpSince    clock.Time
	snapshotDeadline clock.Time
	rejectionCount   int
	// lostBootID, unless zero, is the process of the follower's server that no longer has the replica.
	lostBootID uint64
}

// getFollower returns the leader's record of a replica. On other replicas it is always empty.
func (r *Range) getFollower(replicaID uint64) *follower {
	if r.leadership == nil {
		return &follower{}
	}
	state := r.leadership.followers[replicaID]
	if state == nil {
		state = &follower{}
		if _, isMember := r.configuration.findMember(replicaID); isMember {
			r.leadership.followers[replicaID] = state
		}
	}
	return state
}

func (r *Range) visitFollowers(visit func(member, tracker.Progress)) {
	if r.leadership == nil {
		return
	}
	r.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if m, isMember := r.configuration.findMember(replicaID); isMember && replicaID != r.replicaID {
			visit(m, progress)
		}
	})
}

func (r *Range) getProgress(replicaID uint64) (found tracker.Progress) {
	r.visitFollowers(func(m member, progress tracker.Progress) {
		if m.id == replicaID {
			found = progress
		}
	})
	return found
}

func (r *Range) isLost(m member) bool { return r.getFollower(m.id).lostBootID != 0 }

func (r *Range) isReachable(m member) bool { return r.host.overlay.IsAlive(m.server) && !r.isLost(m) }

func (r *Range) mayAnswer(m member) bool { return r.host.overlay.MayAnswer(m.server) && !r.isLost(m) }

// isIndispensable reports whether the other reachable voters are no quorum.
func (r *Range) isIndispensable(replicaID uint64) bool {
	return !r.configuration.hasQuorum(func(m member) bool { return m.id != replicaID && r.isReachable(m) })
}

// hasBeenCaughtUp reports whether m is reachable and caught up at least duration ago.
func (r *Range) hasBeenCaughtUp(m member, duration time.Duration) bool {
	since := r.getFollower(m.id).caughtUpSince
	return since != 0 && r.host.env.Scheduler.Since(since) >= duration && r.isReachable(m)
}

// measureSilence returns how long the leader has waited for an answer from m.
func (r *Range) measureSilence(m member) time.Duration {
	if since := r.getFollower(m.id).awaitedSince; since != 0 {
		return r.host.env.Scheduler.Since(since)
	}
	return 0
}

func (r *Range) recordTransmission(message *raftpb.Message) {
	state, now := r.getFollower(message.GetTo()), r.host.env.Scheduler.Now()
	state.awaitedSince = cmp.Or(state.awaitedSince, now)
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		state.heartbeatSentAt = now
	case raftpb.MsgApp:
		state.latestAppend = sentAppend{message.GetIndex() + uint64(len(message.Entries)), message.GetCommit(), now}
	case raftpb.MsgSnap:
		r.host.stats.SnapshotsSent++
		state.snapshotDeadline = now.Add(minSnapshotTimeout +
			time.Duration(len(message.Snapshot.Data))*snapshotTimeoutPerByte)
	}
	if r.leadership != nil && !r.leadership.retransmitTimer.IsArmed() {
		r.scheduleRetransmission()
	}
}

func (r *Range) recordResponse(response *raftpb.Message) {
	state := r.getFollower(response.GetFrom())
	// A learner's first answer also waits for its snapshot.
	if sender, _ := r.configuration.findMember(response.GetFrom()); sender.isVoter && state.answeredAt != 0 {
		r.host.overlay.ObserveAnswer(sender.server, state.awaitedSince)
	}
	state.awaitedSince, state.commit = 0, max(state.commit, response.GetCommit())
	state.answeredAt = r.host.env.Scheduler.Now()
	isCaughtUp := state.commit >= r.configuration.entry.index && state.commit+maxCaughtUpLag >= r.hardState.Commit
	if state.caughtUpSince == 0 && isCaughtUp {
		state.caughtUpSince = r.host.env.Scheduler.Now()
	}
	if response.GetType() != raftpb.MsgAppResp {
		return
	}
	if !response.GetReject() || response.GetIndex() > r.getProgress(response.GetFrom()).Match {
		state.rejectionCount = 0
	} else if state.rejectionCount++; state.rejectionCount >= rollbackRejectionCount {
		// Raft never lowers a match index within a term.
		r.host.env.Logger.Info("a follower has lost acknowledged entries; starting a new term",
			"range", r.id, "replica", response.GetFrom())
		r.restartTerm(r.Term() + 1)
	}
}

// probeFollower makes a leader verify, after delay, the log of a replica that may have restarted or missed entries.
func (r *Range) probeFollower(replicaID uint64, delay time.Duration) {
	if r.leadership == nil || replicaID == r.replicaID {
		return
	}
	state := r.getFollower(replicaID)
	state.commit, state.caughtUpSince = 0, 0
	r.callRaft(func(node *raft.RawNode) { node.ReportUnreachable(replicaID) })
	if l := r.leadership; l != nil {
		l.retransmitDelay = minRetransmitDelay
		l.retransmitTimer.ResetIfEarlier(
			r.host.env.Scheduler.Now().Add(delay + minRetransmitDelay + r.estimateRoundTrip()))
	}
}

// pipelineEntries sends new entries to each follower that a commit needs, and whose log Raft is probing. Raft would
// send them only after the answer to its probe, which takes a whole stall or write of that follower.
func (r *Range) pipelineEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 || r.leadership == nil {
		return
	}
	r.visitFollowers(func(m member, progress tracker.Progress) {
		if progress.State != tracker.StateProbe || progress.Next >= entries[0].GetIndex() ||
			!r.mayAnswer(m) || !r.isIndispensable(m.id) || measureEntries(entries...) > maxAppendBytes {
			return
		}
		previous := r.log.getPosition(entries[0].GetIndex() - 1)
		r.sendRaftMessage(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), To: new(m.id), Term: new(r.Term()),
			Index: &previous.index, LogTerm: &previous.term, Entries: entries, Commit: new(r.hardState.Commit),
		})
	})
}

// handleFollowerAbsence sends a new learner its first snapshot, or marks a replica as lost.
func (r *Range) handleFollowerAbsence(replicaID uint64, absence *wire.RangeAbsence) {
	m, isMember := r.configuration.findMember(replicaID)
	if r.leadership == nil || !isMember {
		return
	}
	if absence.IsRemoved || absence.BootId != m.bootID {
		if state := r.getFollower(replicaID); state.lostBootID != absence.BootId {
			state.lostBootID = absence.BootId
			r.scheduleHandoffStep(0)
		}
	} else if progress := r.getProgress(replicaID); progress.State == tracker.StateProbe && progress.Match == 0 {
		// This is how a replica with an empty log would answer.
		r.stepNode(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: &replicaID,
			Term: new(r.Term()), Index: new(progress.Next - 1), Reject: new(true),
		})
	}
}

// expireSnapshot lets Raft repeat a snapshot that m has not acknowledged in time.
func (r *Range) expireSnapshot(m member) {
	state := r.getFollower(m.id)
	if state.snapshotDeadline != 0 && r.host.env.Scheduler.Now() >= state.snapshotDeadline && r.isReachable(m) {
		state.snapshotDeadline = 0
		r.callRaft(func(node *raft.RawNode) { node.ReportSnapshot(m.id, raft.SnapshotFailure) })
	}
}
