package replica

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// A voter that reboots without a durable marker waits for every other voter, including one that is down. Two voters
// could instead make the third a learner, but it could then not stand in for either (spec/recovery.pml). So a failed
// voter keeps its vote for the hold-down period. Only leaders of protocol version 4 suspend it sooner.

// toleratesReboot reports whether each of voters that works would need only a majority after a reboot.
func (r *Range) toleratesReboot(voters []member) bool {
	return !slices.ContainsFunc(voters, func(m member) bool {
		return r.canAcknowledge(m) && !r.host.overlay.HasDurableMarker(m.server)
	})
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
