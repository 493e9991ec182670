package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/mutation"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	minRecoveryRetryDelay = 50 * time.Millisecond
	maxRecoveryRetryDelay = 800 * time.Millisecond
	// soleVoterDelay is how long a restarted sole voter, which has no peer to ask, waits for gossip
	// that shows its configuration to be outdated.
	soleVoterDelay = 3 * time.Second
	// peerAnswerTimeout covers a handshake and the answers of the peers that run.
	peerAnswerTimeout = time.Second
	// maxRestrictedCampaigns is how many campaigns, about 3 s of them, may fail below the vote floor
	// while all voters are healthy.
	maxRestrictedCampaigns = 6
)

// recovery is the state of a restarted replica that asks its peers what its disk may have lost.
// Until enough have answered, it has no Raft node, so it neither votes nor acknowledges.
type recovery struct {
	nonce     uint64
	startedAt clock.Time
	// newest is the newest configuration that this replica or a peer knows to be committed.
	newest  configuration
	reports map[uint64]*wire.RangeLogReport
	// absences holds, for each peer replica, the boot ID of a process that has never run it.
	absences map[uint64]uint64
	// newLineages marks the peers that have recorded a lineage since the queries began. Their answers may be older.
	newLineages map[uint64]bool
	timer       *clock.Timer
	retryDelay  time.Duration
}

func (r *Range) startRecovery(delay time.Duration) {
	r.stopRecovery()
	r.recovery = &recovery{
		nonce: r.host.env.Random.Uint64(), newest: r.configuration, startedAt: r.host.env.Scheduler.Now().Add(delay),
		reports: map[uint64]*wire.RangeLogReport{}, absences: map[uint64]uint64{}, newLineages: map[uint64]bool{},
		timer: r.host.env.Scheduler.AfterFunc(delay, r.continueRecovery), retryDelay: minRecoveryRetryDelay,
	}
}

func (r *Range) stopRecovery() {
	if r.recovery != nil {
		r.recovery.timer.Stop()
		r.recovery = nil
	}
}

// IsAwaitingPeers reports whether the replica has restarted, and cannot vote because a peer does not answer.
func (r *Range) IsAwaitingPeers() bool {
	return r.recovery != nil && r.host.env.Scheduler.Since(r.recovery.startedAt) >= peerAnswerTimeout
}

// isContinuous reports whether the disk proves that it has every synchronous write of the last
// process that ran this replica on it.
func (r *Range) isContinuous() bool { return r.hardState.Lineage == r.host.disk.Lineage() }

func (r *Range) continueRecovery() {
	if r.hasEnoughReports() || mutation.IsRemoved(mutation.RecoveryRule) {
		r.finishRecovery()
		return
	}
	state := r.recovery
	state.timer.ResetAfter(state.retryDelay + r.estimateRoundTrip())
	state.retryDelay = min(2*state.retryDelay, maxRecoveryRetryDelay)
	query := &wire.RangeRecoveryQuery{
		Nonce: state.nonce, Lineage: r.host.disk.Lineage(), IsContinuous: r.isContinuous(),
	}
	for _, m := range r.listRecoveryPeers() {
		if m.server != r.host.selfID && state.reports[m.id] == nil && r.host.overlay.IsAlive(m.server) {
			r.sendEnvelope(m, &wire.RangeEnvelope{Body: &wire.RangeEnvelope_RecoveryQuery{RecoveryQuery: query}})
		}
	}
}

// listRecoveryPeers returns the members of the newest known configuration. All of them may have
// moved since an old disk was copied, so it adds the servers of a newer published descriptor.
func (r *Range) listRecoveryPeers() []member {
	peers, published := slices.Clip(r.recovery.newest.members), r.host.overlay.LocateRange(r.id)
	if r.recovery.newest.isOlderThan(published.Generation, published.ConfigIndex) {
		for _, server := range published.ListServers() {
			peers = append(peers, member{id: anyReplica, server: server})
		}
	}
	return peers
}

// expediteRecovery repeats the queries at once if server, whose status changed, is a member.
func (r *Range) expediteRecovery(server wire.ID) {
	if slices.ContainsFunc(r.recovery.newest.members, func(m member) bool { return m.server == server }) {
		r.recovery.retryDelay = minRecoveryRetryDelay
		r.recovery.timer.ResetAfter(0)
	}
}

func (r *Range) handleRecoveryQuery(sender member, query *wire.RangeRecoveryQuery) {
	r.forgetLeader(sender.id)
	r.getFollower(sender.id).lostBootID = 0
	r.probeFollower(sender.id, 0)
	recorded := r.hardState.PeerLineages[sender.id]
	if !query.IsContinuous && recorded != query.Lineage {
		r.recordPeerLineage(sender.id, query.Lineage)
	}
	if !query.IsContinuous && r.recovery != nil {
		r.recovery.newLineages[sender.id] = true
	}
	answer := &wire.RangeRecoveryAnswer{
		Nonce: query.Nonce, Report: r.buildLogReport(),
		IsLineageSuperseded: query.IsContinuous && recorded != 0 && recorded != query.Lineage,
	}
	if r.recovery == nil && r.isContinuous() {
		answer.Lineage = r.host.disk.Lineage()
	}
	// An entry that is reported and then lost in a crash would be a vote floor that no log reaches.
	r.runWhenDurable(func() {
		answer.Report.Configuration = r.configuration.encode()
		r.sendEnvelope(sender, &wire.RangeEnvelope{Body: &wire.RangeEnvelope_RecoveryAnswer{RecoveryAnswer: answer}})
	})
}

func (r *Range) recordPeerLineage(replicaID, lineage uint64) {
	if r.hardState.PeerLineages == nil {
		r.hardState.PeerLineages = map[uint64]uint64{}
	}
	r.hardState.PeerLineages[replicaID] = lineage
	r.writeHardState()
	r.requireSync()
}

func (r *Range) buildLogReport() *wire.RangeLogReport {
	last := r.log.getLast()
	return &wire.RangeLogReport{
		Term: r.Term(), LastTerm: last.term, LastIndex: last.index,
		Configuration: r.configuration.encode(), IsLeader: r.leadership != nil, IsAwaitingPeers: r.IsAwaitingPeers(),
	}
}

func getReportedPosition(report *wire.RangeLogReport) position {
	return position{report.GetLastTerm(), report.GetLastIndex()}
}

func (r *Range) handleRecoveryAnswer(senderID uint64, answer *wire.RangeRecoveryAnswer) {
	state := r.recovery
	if state == nil || answer.Nonce != state.nonce {
		return
	}
	reported, isValid := decodeConfiguration(answer.Report.GetConfiguration())
	if !isValid || answer.Report.Term >= maxCounter {
		r.host.endpoint.CountDrop(transport.DropMalformed)
		return
	}
	if answer.IsLineageSuperseded {
		r.hardState.Lineage = 0
		r.writeHardState()
		r.requireSync()
		r.startRecovery(0)
		return
	}
	// An old copy of this disk has old lineages, and would object to the current ones.
	if recorded := r.hardState.PeerLineages[senderID]; recorded != 0 && answer.Lineage != 0 &&
		answer.Lineage != recorded && !state.newLineages[senderID] {
		r.recordPeerLineage(senderID, answer.Lineage)
	}
	state.reports[senderID] = answer.Report
	if state.newest.isOlderThan(reported.generation, reported.entry.index) {
		state.newest = reported
		state.timer.ResetAfter(0)
	}
	if r.hasEnoughReports() {
		r.finishRecovery()
	}
}

func (r *Range) handleRecoveryAbsence(senderID uint64, absence *wire.RangeAbsence) {
	if r.recovery == nil || !absence.HasNeverRun || !r.recovery.newest.canVote(senderID) {
		return
	}
	r.recovery.absences[senderID] = absence.BootId
	if r.hasEnoughReports() {
		r.finishRecovery()
	}
}

// isSilent reports whether m may have been in a quorum that no report covers. It cannot if it has
// not run since before the committed entry that marked it as lost.
func (s *recovery) isSilent(m member) bool {
	return s.reports[m.id] == nil && (m.lostBootID == 0 || s.absences[m.id] != m.lostBootID)
}

// hasEnoughReports is the recovery rule. docs/replication.md has the argument.
func (r *Range) hasEnoughReports() bool {
	newest, published := r.recovery.newest, r.host.overlay.LocateRange(r.id)
	incoming, outgoing := newest.findMajorities(r.recovery.isSilent)
	isAwaitingPeer := slices.ContainsFunc(newest.listVoters(), func(m member) bool {
		return m.id != r.replicaID && r.recovery.isSilent(m)
	})
	if r.id.IsPinned() && newest.isSoleVoter(r.replicaID) && (r.id.IsPinnedToServer() || !r.isContinuous()) {
		// A pinned range is meant to serve beyond a partition, so silent gossip proves nothing. That of a server begins a
		// new generation. That of a site has one voter only for a moment after its founding or its recovery.
		return false
	}
	if (incoming || outgoing) && !isAwaitingPeer {
		// This replica is the sole voter, at least of one half of a joint configuration.
		return !newest.isOlderThan(published.Generation, published.ConfigIndex) &&
			(r.isContinuous() || r.host.env.Scheduler.Since(r.host.startedAt) >= soleVoterDelay)
	}
	// This replica and the silent ones must not be a majority of either set of voters.
	return !incoming && !outgoing || r.canSkipVoteFloor()
}

// canSkipVoteFloor reports whether the replica has lost nothing. Had it run on another copy of its
// disk, a quorum of the voters at that time would include a peer that recorded it.
func (r *Range) canSkipVoteFloor() bool {
	newest := r.recovery.newest
	hasReported := func(m member) bool { return m.id == r.replicaID || r.recovery.reports[m.id] != nil }
	return r.isContinuous() && r.configuration.isWithinOneVoterChange(newest) &&
		r.configuration.hasQuorum(hasReported) && newest.hasQuorum(hasReported)
}

func (r *Range) finishRecovery() {
	isRestricted := !r.canSkipVoteFloor() && !mutation.IsRemoved(mutation.RecoveryRule)
	hasLeader := false
	r.voteFloor = position{}
	for _, m := range r.recovery.newest.listVoters() {
		report := r.recovery.reports[m.id]
		hasLeader = hasLeader || report.GetIsLeader()
		if isRestricted {
			// A vote for itself stands for whichever vote the replica may have cast in this term.
			r.hardState.Term, r.hardState.Vote = max(r.Term(), report.GetTerm()), r.replicaID
			r.voteFloor = selectNewer(r.voteFloor, getReportedPosition(report))
		}
	}
	if isRestricted {
		r.hardState.Lineage = 0
		r.clearVoteFloorIfReached()
		r.writeHardState()
		r.requireSync()
	}
	r.stopRecovery()
	r.startNode()
	if hasLeader {
		r.broadcastNotice(wire.RangeNotice_RANGE_NOTICE_LEADER_QUERY)
		r.postponeCampaign()
	} else {
		r.runWhenDurable(r.beginElection)
	}
	r.notifyStatus()
}

// clearVoteFloorIfReached ends the restriction once the log holds all that the replica may have
// lost. The caller writes the hard state.
func (r *Range) clearVoteFloorIfReached() {
	if r.mayVoteForSelf() {
		r.voteFloor, r.hardState.Lineage = position{}, r.host.disk.Lineage()
	}
}

// isVoteFloorUnreachable reports whether recovery must be repeated because no log reaches the vote
// floor. The peer that reported the entry has then restarted on an old disk.
func (r *Range) isVoteFloorUnreachable() bool {
	return !r.mayVoteForSelf() && r.election.attemptCount > maxRestrictedCampaigns &&
		!slices.ContainsFunc(r.configuration.listVoters(), func(m member) bool { return !r.canAcknowledge(m) })
}

func (r *Range) mayVoteFor(voteRequest *raftpb.Message) bool {
	return getCandidatePosition(voteRequest).compare(r.voteFloor) >= 0
}

func (r *Range) mayVoteForSelf() bool { return r.log.getLast().compare(r.voteFloor) >= 0 }
