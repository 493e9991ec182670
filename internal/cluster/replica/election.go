package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

const (
	// campaignStagger, plus a round trip, separates the first campaigns of successive candidates.
	campaignStagger = 80 * time.Millisecond
	// A campaign is repeated after minCampaignTimeout plus two round trips. minCampaignTimeout
	// doubles with each failed pre-vote, up to maxPreVoteDoublings times, and with each term that
	// elects no leader, up to maxVoteDoublings times: votes wait for a disk that may be slow.
	minCampaignTimeout  = 100 * time.Millisecond
	maxPreVoteDoublings = 3
	maxVoteDoublings    = 6
	// A candidate that no voter has refused repeats its request in the same term for minVoteTimeout, which doubles with
	// each term up to maxVoteTimeout. A vote waits for two writes, and a new campaign would discard it.
	minVoteTimeout = 4 * diskStallTimeout
	maxVoteTimeout = 4 * minVoteTimeout
	// detectionLifetime is how long a detected failure supports a pre-vote after the leader has returned.
	detectionLifetime = 2 * time.Second
	// deferredPreVoteLifetime is how long a pre-vote waits for this replica's own failure detection.
	deferredPreVoteLifetime = time.Second
	// leaderQueryInterval is long because a query causes seven messages, and overload causes queries.
	leaderQueryInterval = 500 * time.Millisecond
	// A range that lacks a leader for longer than maxElectionDuration has probably lacked a majority.
	maxElectionDuration = time.Second
)

// election is a replica's state for finding or becoming a leader.
type election struct {
	// leaderlessSince is zero while the replica has a live leader.
	leaderlessSince clock.Time
	// leaderRegainedAt is the end of the latest time without one that exceeded maxElectionDuration.
	leaderRegainedAt clock.Time
	role             raft.StateType
	// leaderBootID is the boot ID of the leader's server when this replica recognized it.
	leaderBootID uint64
	// timer starts the next campaign. It is stopped while the replica has a live leader.
	timer *clock.Timer
	// attemptCount and termCount are the campaigns and the new terms since the last live leader.
	attemptCount, termCount int
	campaignedAt            clock.Time
	wasCutOff               bool
	queriedAt               clock.Time
	// voteDeadline ends the wait for the votes of the current term. It is zero after a refusal.
	voteDeadline clock.Time
	// The leader of failedTerm was last found to be down at failedAt.
	failedTerm uint64
	failedAt   clock.Time
	// deferredPreVote is the latest pre-vote that arrived during recovery or under a live leader.
	deferredPreVote *raftpb.Message
	deferredAt      clock.Time
}

func (e *election) reset() {
	e.timer.Stop()
	*e = election{timer: e.timer}
}

// SuspectLeader checks at once that the leader's server is alive and that it still leads. If not,
// an election follows. Frequent calls are cheap.
func (r *Range) SuspectLeader() {
	now := r.host.env.Scheduler.Now()
	if r.leaderID == raft.None || r.leadership != nil {
		return
	}
	r.host.overlay.Suspect(r.Leader())
	if now.Sub(r.election.queriedAt) < leaderQueryInterval {
		return
	}
	r.election.queriedAt = now
	// The other followers probe at the same time, so that all detect a failure together.
	r.broadcastNotice(wire.RangeNotice_RANGE_NOTICE_LEADER_QUERY)
}

func (r *Range) hasLiveLeader() bool {
	return r.leadership != nil || (r.leaderID != raft.None && r.host.overlay.IsAlive(r.Leader()))
}

// reviewLeader reacts to news about server on a replica that does not lead.
func (r *Range) reviewLeader(server wire.ID) {
	isMember := slices.ContainsFunc(r.configuration.members, func(m member) bool { return m.server == server })
	switch {
	case server == r.Leader():
		record, _ := r.host.overlay.GetMember(server)
		r.election.leaderBootID = cmp.Or(r.election.leaderBootID, record.BootID)
		if !r.hasLiveLeader() || record.BootID != r.election.leaderBootID {
			r.election.failedTerm, r.election.failedAt = r.Term(), r.host.env.Scheduler.Now()
			r.forgetLeader(r.leaderID)
		}
		r.updateElectionTimer()
	case isMember && r.leaderID == raft.None && r.election.role != raft.StateCandidate:
		r.scheduleFirstCampaign(r.getProbeAllowance())
	}
}

// getProbeAllowance returns how long a replica that was cut off waits for the probe of a leader
// that the others have probably elected.
func (r *Range) getProbeAllowance() time.Duration {
	if r.election.wasCutOff {
		return maxProbeJitter + campaignStagger + r.estimateRoundTrip()
	}
	return 0
}

// forgetLeader starts an election if replicaID is the leader that this replica follows.
func (r *Range) forgetLeader(replicaID uint64) {
	if replicaID == r.leaderID && r.leadership == nil {
		r.callRaft(func(node *raft.RawNode) { _ = node.ForgetLeader() })
		r.processReady()
		r.beginElection()
	}
}

// beginElection schedules this replica's campaign, and answers a candidate that was earlier.
func (r *Range) beginElection() {
	if r.node == nil {
		return
	}
	r.scheduleFirstCampaign(0)
	preVote := r.election.deferredPreVote
	r.election.deferredPreVote = nil
	if preVote != nil && r.host.env.Scheduler.Since(r.election.deferredAt) < deferredPreVoteLifetime {
		r.handlePreVote(preVote)
		r.processReady()
	}
}

// scheduleFirstCampaign staggers the campaigns in the order of preference, which avoids split votes.
func (r *Range) scheduleFirstCampaign(delay time.Duration) {
	rank := 0
	for _, m := range r.listLeaderCandidates() {
		if m.id == r.replicaID {
			break
		}
		rank++
	}
	r.election.attemptCount = 0
	delay += time.Duration(rank) * (campaignStagger + r.estimateRoundTrip())
	r.election.timer.ResetIfEarlier(r.host.env.Scheduler.Now().Add(delay))
}

// listLeaderCandidates returns the voters whose servers can lead, the preferred one first and those on slow links last.
func (r *Range) listLeaderCandidates() []member {
	placement := r.host.overlay.PlaceRange(r.id)
	computeRank := func(m member) int {
		rank := slices.Index(placement, m.server)
		if rank < 0 {
			rank = overlay.ReplicaCount
		}
		if r.host.overlay.IsLinkSlow(m.server) {
			rank += overlay.ReplicaCount + 1
		}
		return rank
	}
	candidates := slices.DeleteFunc(slices.Clone(r.configuration.members), func(m member) bool {
		return !m.isVoter || !r.host.canLead(m.server)
	})
	slices.SortStableFunc(candidates, func(a, b member) int { return computeRank(a) - computeRank(b) })
	return candidates
}

// HasLostLeaderWithin reports whether the replica has been without a live leader for less than period.
func (r *Range) HasLostLeaderWithin(period time.Duration) bool {
	return r.election.leaderlessSince != 0 && r.host.env.Scheduler.Since(r.election.leaderlessSince) < period
}

// HasRegainedLeaderWithin reports whether the replica has had a live leader for less than period, after more than an
// election's time without one.
func (r *Range) HasRegainedLeaderWithin(period time.Duration) bool {
	return r.election.leaderRegainedAt != 0 && r.host.env.Scheduler.Since(r.election.leaderRegainedAt) < period
}

// LeaderRegainedAt returns when the replica last found a leader after more than an election's time without one, or zero.
func (r *Range) LeaderRegainedAt() clock.Time { return r.election.leaderRegainedAt }

func (r *Range) updateElectionTimer() {
	if r.hasLiveLeader() {
		if r.election.leaderlessSince != 0 && !r.HasLostLeaderWithin(maxElectionDuration) {
			r.election.leaderRegainedAt = r.host.env.Scheduler.Now()
		}
		r.election.leaderlessSince = 0
	} else if r.election.leaderlessSince == 0 {
		r.election.leaderlessSince = r.host.env.Scheduler.Now()
	}
	switch {
	case r.node == nil:
	case r.hasLiveLeader():
		r.election.timer.Stop()
		r.election.attemptCount, r.election.termCount, r.election.wasCutOff = 0, 0, false
	case !r.election.timer.IsArmed():
		r.postponeCampaign()
	}
}

// postponeCampaign gives the campaign in progress, of any replica, time to finish.
func (r *Range) postponeCampaign() {
	if r.hasLiveLeader() {
		return
	}
	doublingCount := min(r.election.termCount-1, maxVoteDoublings)
	if r.election.role == raft.StatePreCandidate || !r.configuration.canVote(r.replicaID) {
		doublingCount = min(r.election.attemptCount-1, maxPreVoteDoublings)
	}
	r.election.timer.ResetAfter(r.host.env.AddJitter(minCampaignTimeout<<max(doublingCount, 0)) +
		2*r.estimateRoundTrip())
}

func (r *Range) startCampaign() {
	if r.node == nil || r.hasLiveLeader() {
		return
	}
	r.election.attemptCount++
	switch {
	case r.isVoteFloorUnreachable():
		r.stopNode()
		r.startRecovery(0)
	case !r.configuration.canVote(r.replicaID):
		r.broadcastNotice(wire.RangeNotice_RANGE_NOTICE_LEADER_QUERY)
	case !r.configuration.hasQuorum(r.mayAnswer):
		// reviewLeader schedules a campaign when a member returns.
		r.election.wasCutOff = r.election.attemptCount > maxPreVoteDoublings
	case r.election.role == raft.StateCandidate && r.host.env.Scheduler.Now() < r.election.voteDeadline:
		r.repeatVoteRequests()
	case r.isDurable():
		r.election.campaignedAt = r.host.env.Scheduler.Now()
		r.callRaft(func(node *raft.RawNode) { _ = node.Campaign() })
		r.processReady()
	}
	r.updateElectionTimer()
}

func (e *election) recordNewTerm(now clock.Time) {
	e.voteDeadline = now.Add(min(minVoteTimeout<<min(e.termCount, maxVoteDoublings), maxVoteTimeout))
	e.termCount++
}

// repeatVoteRequests sends what Raft sent at the start of this candidate's term. To Raft that is duplication.
func (r *Range) repeatVoteRequests() {
	last := r.log.getLast()
	for _, m := range r.configuration.members {
		if m.id != r.replicaID && r.configuration.canVote(m.id) {
			r.sendRaftMessage(&raftpb.Message{
				Type: raftpb.MsgVote.Enum(), To: new(m.id), Term: new(r.Term()), Index: &last.index, LogTerm: &last.term,
			})
		}
	}
}

// handlePreVote keeps one replica's suspicion from deposing a leader that the others can reach.
func (r *Range) handlePreVote(message *raftpb.Message) {
	if message.GetTerm() > r.Term() {
		r.forgetLeader(message.GetFrom())
		// On a lossy link a leader alternates between up and down, and two followers rarely agree.
		if r.leaderID != raft.None && r.hasRecentLeaderFailure() {
			r.forgetLeader(r.leaderID)
		}
	}
	switch {
	case r.leadership != nil:
		r.sendHeartbeats()
	case r.node == nil || r.hasLiveLeader():
		r.election.deferredPreVote, r.election.deferredAt = message, r.host.env.Scheduler.Now()
		if r.SuspectLeader(); message.GetTerm() > r.Term() {
			r.host.overlay.Corroborate(r.Leader())
		}
	case r.mayVoteFor(message) && !r.hasPrecedenceOver(message):
		r.stepNode(message)
		isCandidateBehind := getCandidatePosition(message).compare(r.log.getLast()) < 0
		if isCandidateBehind && r.election.role == raft.StateFollower && message.GetTerm() > r.Term() {
			r.election.timer.ResetAfter(0)
		}
	}
}

// isReplacingFailedLeader reports whether this replica awaits the answers to a pre-vote that follows its failure
// detection of the leader's failure. On a lossy link, one stray message of that leader would
// otherwise end the campaign. The detection must expire, because a live leader's answer to a pre-vote
// always arrives during that wait.
func (r *Range) isReplacingFailedLeader(leaderID uint64) bool {
	return r.hasRecentLeaderFailure() && r.isAwaitingPreVotes() && !r.isIndispensable(leaderID)
}

// hasRecentLeaderFailure reports whether this term's leader was found to be down within detectionLifetime.
func (r *Range) hasRecentLeaderFailure() bool {
	return r.election.failedTerm == r.Term() && r.host.env.Scheduler.Since(r.election.failedAt) < detectionLifetime
}

func (r *Range) isAwaitingPreVotes() bool {
	return r.election.role == raft.StatePreCandidate &&
		r.host.env.Scheduler.Since(r.election.campaignedAt) < campaignStagger/2+r.estimateRoundTrip()
}

// hasPrecedenceOver breaks the tie between two simultaneous pre-votes with equal logs. If each
// candidate granted the other's, both would vote for themselves.
func (r *Range) hasPrecedenceOver(preVote *raftpb.Message) bool {
	return r.isAwaitingPreVotes() && r.replicaID < preVote.GetFrom() &&
		preVote.GetTerm() == r.Term()+1 && getCandidatePosition(preVote) == r.log.getLast()
}

func getCandidatePosition(voteRequest *raftpb.Message) position {
	return position{voteRequest.GetLogTerm(), voteRequest.GetIndex()}
}
