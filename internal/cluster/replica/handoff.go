package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

const (
	// warmUpPeriod is how long a new or restarted replica is published and caught up before it
	// replaces a voter or takes the leadership. Handsets subscribe to it meanwhile.
	warmUpPeriod        = 2 * time.Second
	handoffPollInterval = 50 * time.Millisecond
	// maxVoterWait limits how long a step waits for a voter that is alive and does not answer.
	maxVoterWait = time.Second
	// maxAnswerAge is how long an answer shows that a replica can acknowledge the next configuration.
	maxAnswerAge = 2 * handoffPollInterval
	// shrinkDelay lets gossip announce a new server before a range gives up a voter for lack of one.
	shrinkDelay = 2 * time.Second
	// A server adds one learner per plannedHandoffInterval to the ranges that it leads, or one per
	// replacementInterval to replace a failed server. It can save up handoffBurstPeriod.
	plannedHandoffInterval = 5 * time.Millisecond
	replacementInterval    = 100 * time.Millisecond
	handoffBurstPeriod     = 200 * time.Millisecond
	// maxHandoffJitter spreads the planned handoffs that one ring change starts on all leaders.
	maxHandoffJitter = 3 * time.Second
)

// HandoffPhase is the step of a handoff that a replica observes.
type HandoffPhase uint8

// The phases of a handoff. Only the leader observes PhaseTransfer.
const (
	PhaseStable HandoffPhase = iota
	PhaseLearner
	PhaseJoint
	PhaseTransfer
)

// HandoffPhase returns the current step of the range's handoff.
func (r *Range) HandoffPhase() HandoffPhase {
	switch {
	case r.leadership != nil && r.leadership.transferTarget != raft.None:
		return PhaseTransfer
	case r.configuration.isJoint():
		return PhaseJoint
	case slices.ContainsFunc(r.configuration.members, func(m member) bool { return m.isLearner() && !r.isSuspended(m) }):
		return PhaseLearner
	default:
		return PhaseStable
	}
}

func (r *Range) scheduleHandoffStep(delay time.Duration) {
	if r.leadership != nil {
		r.leadership.handoffTimer.ResetIfEarlier(r.host.env.Scheduler.Now().Add(delay))
	}
}

// advanceHandoff takes one step toward the overlay's placement. Each step is derived from the
// committed configuration, so any leader continues the handoff of its predecessor.
func (r *Range) advanceHandoff() {
	switch l := r.leadership; {
	case l.transferTarget != raft.None:
		r.continueTransfer()
	case r.host.writer.isStalled:
		r.transferIfPreferred(0)
	case r.applied.term != r.Term():
		r.scheduleHandoffStep(handoffPollInterval)
	case r.applied.index < l.changeIndex:
		r.scheduleHandoffStep(handoffPollInterval)
	case r.host.overlay.IsJoined():
		if next, isChanged := r.planConfiguration(); !isChanged {
			r.transferIfPreferred(warmUpPeriod)
		} else if len(next.members) > len(r.configuration.members) ||
			!r.isAwaitingVoters() && (!next.isJoint() || r.confirmQuorum(next)) {
			r.proposeConfiguration(next)
		}
	}
	r.processReady()
	if r.HandoffPhase() != PhaseStable {
		r.scheduleHandoffStep(handoffPollInterval)
	}
}

// isAwaitingVoters reports whether a working voter has yet to learn that the configuration is
// committed. If it restarted two steps behind, it could recover only with both other voters.
func (r *Range) isAwaitingVoters() bool {
	l, now := r.leadership, r.host.env.Scheduler.Now()
	if l.awaitedIndex != r.configuration.entry.index {
		l.awaitedIndex, l.awaitedUntil = r.configuration.entry.index, now.Add(maxVoterWait)
	}
	return now < l.awaitedUntil && slices.ContainsFunc(r.configuration.members, func(m member) bool {
		return m.isVoter && m.id != r.replicaID && r.canAcknowledge(m) && r.getFollower(m.id).commit < l.awaitedIndex
	})
}

func (r *Range) proposeConfiguration(next configuration) {
	change := r.configuration.buildConfChange(next)
	change.Context = mustMarshal(r.markLostMembers(next).encode())
	l := r.leadership
	r.callRaft(func(node *raft.RawNode) {
		if node.ProposeConfChange(change) == nil {
			r.host.stats.ConfigurationChanges++
		}
	})
	r.scheduleRetransmission()
	r.processReady()
	l.changeIndex = r.log.getLast().index
}

// markLostMembers records the losses that this leader knows of, so that a voter which reboots before
// their replacement does not wait for them.
func (r *Range) markLostMembers(next configuration) configuration {
	next.members = slices.Clone(next.members)
	for index, m := range next.members {
		next.members[index].lostBootID = cmp.Or(r.getFollower(m.id).lostBootID, m.lostBootID)
	}
	return next
}

func (r *Range) planConfiguration() (next configuration, isChanged bool) {
	current, placement := r.configuration, r.host.overlay.PlaceRange(r.id)
	if current.isJoint() {
		// An outgoing leader transfers its leadership first.
		self, _ := current.findMember(r.replicaID)
		return current.leaveJoint(), self.isVoter || len(r.listLeaderCandidates()) == 0
	}
	for _, m := range current.members {
		if m.isLearner() && !r.isPlaced(m, placement) && !r.awaitsReplacement(m, placement) {
			return current.removeMember(m.id), true
		}
	}
	for _, server := range placement {
		needsReplica := !r.hasReplicaOn(current.members, server) && r.host.canLead(server)
		if needsReplica && len(current.members) < maxMemberCount && r.acquireHandoffPermit() {
			record, _ := r.host.overlay.GetMember(server)
			return current.addMember(member{server: server, bootID: record.BootID}), true
		}
	}
	if voters := r.selectVoters(placement); !slices.Equal(voters, current.listVoters()) {
		next = current.enterJoint(voters)
		return next, next.hasQuorum(r.canAcknowledge)
	}
	return current, false
}

// confirmQuorum reports whether a quorum of next has just answered, and otherwise requests answers. The failure
// detector misses a failure for over a second, and a range cannot leave a configuration that has no quorum.
func (r *Range) confirmQuorum(next configuration) bool {
	isConfirmed := next.hasQuorum(func(m member) bool {
		answeredAt := r.getFollower(m.id).answeredAt
		return m.id == r.replicaID || answeredAt != 0 && r.host.env.Scheduler.Since(answeredAt) <= maxAnswerAge
	})
	if !isConfirmed {
		r.sendHeartbeats()
		r.scheduleHandoffStep(handoffPollInterval)
	}
	return isConfirmed
}

// selectVoters adds the learners that are ready to the voters, and drops the voters that they
// replace. A range shrinks only when a server leaves or fails and the overlay has no other to take over.
func (r *Range) selectVoters(placement []wire.ID) []member {
	if voters := r.completeVoters(); len(voters) > len(r.configuration.listVoters()) {
		return voters
	}
	voters := slices.DeleteFunc(slices.Clone(r.configuration.members), func(m member) bool {
		return m.isLearner() && !r.isPromotable(m)
	})
	isPlacementCovered := !slices.ContainsFunc(placement, func(server wire.ID) bool {
		return !r.hasReplicaOn(voters, server)
	})
	dropVoters := func(minCount int, isSelected func(member) bool) {
		for index := len(voters) - 1; index >= 0 && len(voters) > minCount; index-- {
			if !r.isPlaced(voters[index], placement) && isSelected(voters[index]) {
				voters = slices.Delete(voters, index, index+1)
			}
		}
	}
	dropVoters(overlay.ReplicaCount, r.isLost)
	dropVoters(overlay.ReplicaCount, func(m member) bool { return !r.canAcknowledge(m) })
	// When two handoffs overlap, each learner must replace the voter of its own host or site.
	dropVoters(overlay.ReplicaCount, func(m member) bool {
		return r.sharesDomain(m, voters, (*overlay.Member).SharesHost)
	})
	dropVoters(overlay.ReplicaCount, func(m member) bool { return r.sharesDomain(m, voters, sharesSite) })
	dropVoters(overlay.ReplicaCount, r.isLeaving)
	dropVoters(overlay.ReplicaCount, func(member) bool { return true })
	if r.isShortageConfirmed(placement) && isPlacementCovered && len(placement) > 0 {
		dropVoters(len(placement), func(m member) bool {
			return r.isLost(m) || r.isLeaving(m) || r.isSurplusPinnedVoter(m)
		})
		if !r.toleratesReboot(voters) {
			dropVoters(overlay.ReplicaCount-1, func(m member) bool { return !r.canAcknowledge(m) })
		}
	}
	return voters
}

// completeVoters fills the vacancies among the voters with learners that are ready, from other sites and hosts if
// possible. It replaces nobody: an outgoing leader keeps the joint configuration during its successor's warm-up, and
// a half with two voters survives no failure (spec/promotion.pml).
func (r *Range) completeVoters() []member {
	voters := r.configuration.listVoters()
	isUnrestricted := func(_, _ *overlay.Member) bool { return false }
	for _, isShared := range []func(a, b *overlay.Member) bool{sharesSite, (*overlay.Member).SharesHost, isUnrestricted} {
		for _, m := range r.configuration.members {
			isCandidate := len(voters) < overlay.ReplicaCount && !slices.Contains(voters, m) && r.isPromotable(m)
			if isCandidate && !r.sharesDomain(m, voters, isShared) {
				voters = append(voters, m)
			}
		}
	}
	return voters
}

// isShortageConfirmed reports whether the placement has had too few servers for shrinkDelay.
func (r *Range) isShortageConfirmed(placement []wire.ID) bool {
	l, now := r.leadership, r.host.env.Scheduler.Now()
	if l.placementSize != len(placement) {
		l.placementSize, l.placementResizedAt = len(placement), now
	}
	return len(placement) < overlay.ReplicaCount && now.Sub(l.placementResizedAt) >= shrinkDelay
}

// isPromotable reports whether a learner may become a voter. The range is one failure away from
// losing its majority while it has a lost or failed voter, or too few, so then the learner skips the warm-up.
func (r *Range) isPromotable(learner member) bool {
	period := warmUpPeriod
	isReplaced := func(m member) bool { return m.server == learner.server && r.isLost(m) }
	if slices.ContainsFunc(r.configuration.members, isReplaced) || r.isUnderReplicated() || r.hasFailedVoter() {
		period = 0
	}
	return r.hasBeenCaughtUp(learner, period) && r.host.canLead(learner.server)
}

// hasFailedVoter reports whether the hold-down period of a voter has ended.
func (r *Range) hasFailedVoter() bool {
	return slices.ContainsFunc(r.configuration.members, func(m member) bool {
		record, _ := r.host.overlay.GetMember(m.server)
		return m.isVoter && record.IsFailed
	})
}

func (r *Range) isPlaced(m member, placement []wire.ID) bool {
	return slices.Contains(placement, m.server) && !r.isLost(m)
}

func (r *Range) hasReplicaOn(members []member, server wire.ID) bool {
	return slices.ContainsFunc(members, func(m member) bool { return m.server == server && !r.isLost(m) })
}

// sharesDomain reports whether isShared holds for the server of m and that of another of voters.
func (r *Range) sharesDomain(m member, voters []member, isShared func(a, b *overlay.Member) bool) bool {
	record, _ := r.host.overlay.GetMember(m.server)
	return slices.ContainsFunc(voters, func(other member) bool {
		otherRecord, _ := r.host.overlay.GetMember(other.server)
		return other.id != m.id && isShared(&record, &otherRecord)
	})
}

func sharesSite(a, b *overlay.Member) bool { return a.Site == b.Site }

func (r *Range) isLeaving(m member) bool {
	record, _ := r.host.overlay.GetMember(m.server)
	return record.State == overlay.StateDraining || record.State == overlay.StateLeft
}

func (r *Range) canAcknowledge(m member) bool {
	return r.isReachable(m) && !r.host.overlay.IsDiskStalled(m.server)
}

// acquireHandoffPermit applies the server's rate limit to the addition of a learner. If it refuses,
// it schedules another attempt.
func (r *Range) acquireHandoffPermit() bool {
	h, now := r.host, r.host.env.Scheduler.Now()
	if now < max(h.nextHandoffAt, r.drawHandoffStart(now)) {
		r.scheduleHandoffStep(handoffPollInterval)
		return false
	}
	interval := plannedHandoffInterval
	for _, m := range r.configuration.members {
		if record, _ := h.overlay.GetMember(m.server); record.IsFailed {
			interval = replacementInterval
		}
	}
	if interval == replacementInterval && h.overlay.IsMassFailure() {
		return false // The sweep repeats the attempt.
	}
	h.nextHandoffAt = max(h.nextHandoffAt, now.Add(-handoffBurstPeriod)).Add(interval)
	r.leadership.handoffStartAt = 0
	return true
}

// drawHandoffStart returns the earliest time for the next learner. A range that lacks a voter, or
// already has a learner, does not wait.
func (r *Range) drawHandoffStart(now clock.Time) clock.Time {
	l, voters := r.leadership, r.configuration.listVoters()
	hasLearner := len(r.configuration.members) > len(voters)
	if len(voters) < overlay.ReplicaCount || slices.ContainsFunc(voters, r.isLost) || r.hasFailedVoter() || hasLearner {
		return now
	}
	if l.handoffStartAt == 0 {
		l.handoffStartAt = now.Add(time.Duration(r.host.env.Random.Int64N(int64(maxHandoffJitter))))
	}
	return l.handoffStartAt
}
