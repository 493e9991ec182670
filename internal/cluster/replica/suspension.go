package replica

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// A voter that reboots without a durable marker waits for every other voter, including one that is down. So the
// other two make a failed voter a learner, and either may then reboot. Like any learner of a range with too few
// voters, it is promoted as soon as it has caught up. Until then it cannot stand in for another voter that fails.
// No rule allows both, so the suspension comes as late as it can, and only if it is needed (spec/recovery.pml).

const (
	// suspensionDelay, the failure's detection and two commits take under 10 s, after which a reboot stops no range.
	suspensionDelay = 7500 * time.Millisecond
	// A follower consents once per sweep, from consentDelay on. It may detect the failure a heartbeat after its leader.
	consentDelay    = suspensionDelay - 3*sweepInterval
	consentLifetime = sweepInterval * 3 / 2
)

// findSuspensionCandidate returns a voter that has been failing for consentDelay, if the other two work and
// gain from its suspension.
func (r *Range) findSuspensionCandidate() (candidate member, isFound bool) {
	ring := r.host.overlay
	index := slices.IndexFunc(r.configuration.members, func(m member) bool {
		return m.isVoter && ring.MeasureFailure(m.server) >= consentDelay
	})
	if index < 0 || r.configuration.isJoint() {
		return member{}, false
	}
	candidate = r.configuration.members[index]
	others := r.configuration.removeMember(candidate.id).listVoters()
	return candidate, len(others) == overlay.ReplicaCount-1 && !r.toleratesReboot(others) &&
		!slices.ContainsFunc(others, func(m member) bool { return !r.canAcknowledge(m) })
}

// toleratesReboot reports whether each of voters that works would need only a majority after a reboot.
func (r *Range) toleratesReboot(voters []member) bool {
	return !slices.ContainsFunc(voters, func(m member) bool {
		return r.canAcknowledge(m) && !r.host.overlay.HasDurableMarker(m.server)
	})
}

// consentToSuspension runs on a follower once per sweep. Without its consent, a leader that has lost only its own
// link to a voter would make the range depend on itself.
func (r *Range) consentToSuspension() {
	leader, isMember := r.configuration.findMember(r.leaderID)
	if _, isFound := r.findSuspensionCandidate(); isFound && isMember && r.configuration.canVote(r.replicaID) {
		r.sendNotice(leader, wire.RangeNotice_RANGE_NOTICE_SUSPENSION_CONSENT)
	}
}

func (r *Range) handleSuspensionConsent(sender member) {
	r.getFollower(sender.id).consentedAt = r.host.env.Scheduler.Now()
	r.scheduleHandoffStep(0)
}

// planSuspension returns the joint configuration that starts a suspension, if one is due.
func (r *Range) planSuspension() (next configuration, isDue bool) {
	candidate, isFound := r.findSuspensionCandidate()
	if !isFound {
		return r.configuration, false
	}
	if wait := suspensionDelay - r.host.overlay.MeasureFailure(candidate.server); wait > 0 {
		r.scheduleHandoffStep(wait)
		return r.configuration, false
	}
	others := r.configuration.removeMember(candidate.id).listVoters()
	hasConsent := slices.ContainsFunc(others, func(m member) bool {
		consentedAt := r.getFollower(m.id).consentedAt
		return consentedAt != 0 && r.host.env.Scheduler.Since(consentedAt) < consentLifetime
	})
	return r.configuration.enterJoint(others), hasConsent && !r.host.overlay.IsMassFailureSuspected()
}

// isSuspended reports whether m is a learner that fails, and that would otherwise become a voter at once.
func (r *Range) isSuspended(m member) bool {
	return m.isLearner() && !r.canAcknowledge(m) && r.isUnderReplicated()
}

// awaitsReplacement reports whether m is a suspended voter that the ring can replace. Like a failed voter it stays in
// the descriptor until then, because the audit log and the recordings expect their data on the listed servers.
func (r *Range) awaitsReplacement(m member, placement []wire.ID) bool {
	members := r.configuration.members
	return r.isSuspended(m) && m == members[slices.IndexFunc(members, member.isLearner)] && !r.isLost(m) &&
		!r.isShortageConfirmed(placement)
}

// IsVoterRequired reports whether every quorum of the replica's configuration includes a voter on server.
func (r *Range) IsVoterRequired(server wire.ID) bool {
	return !r.configuration.hasQuorum(func(m member) bool { return m.server != server })
}

func (r *Range) isUnderReplicated() bool {
	return len(r.configuration.listVoters()) < overlay.ReplicaCount
}
