package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"ringtalk/internal/base/wire"
)

// A leader cannot tell whether the successor of a leaving voter is down or only its own link to it. So it asks the other
// voters. One that reaches the whole placement gets the leadership, and keeps it until the leaving voter is replaced.

const (
	// takeoverDelay separates the first offer from the transfer. If the successor has just returned, the leader notices meanwhile.
	takeoverDelay = 3 * time.Second
	// maxPlacementContactAge covers the answer to the probe of the previous query.
	maxPlacementContactAge = 2 * sweepInterval
)

func (r *Range) hasLeavingVoter() bool {
	return slices.ContainsFunc(r.configuration.members, func(m member) bool { return !m.isLearner() && r.isLeaving(m) })
}

// isSuccessorUnreachable reports whether a voter is leaving, and a placed server without a vote seems to be down.
func (r *Range) isSuccessorUnreachable() bool {
	return r.hasLeavingVoter() && slices.ContainsFunc(r.host.overlay.PlaceRange(r.id), func(server wire.ID) bool {
		return !r.host.overlay.IsAlive(server) && !r.hasReplicaOn(r.configuration.listVoters(), server)
	})
}

// queryTakeover runs on the leader once per sweep.
func (r *Range) queryTakeover() {
	if !r.isSuccessorUnreachable() {
		r.leadership.takeoverOfferedAt = 0
		return
	}
	for _, candidate := range r.listLeaderCandidates() {
		if candidate.id != r.replicaID {
			r.sendNotice(candidate, wire.RangeNotice_RANGE_NOTICE_TAKEOVER_QUERY)
		}
	}
}

func (r *Range) handleTakeoverQuery(sender member) {
	if sender.id != r.leaderID || !r.canKeepLeading() {
		return
	}
	reachesPlacement := true
	for _, server := range r.host.overlay.PlaceRange(r.id) {
		r.host.overlay.Suspect(server)
		reachesPlacement = reachesPlacement && r.host.overlay.HasAnsweredWithin(server, maxPlacementContactAge)
	}
	if reachesPlacement {
		r.takeoverTerm = r.Term() + 1
		r.sendNotice(sender, wire.RangeNotice_RANGE_NOTICE_TAKEOVER_OFFER)
	}
}

func (r *Range) handleTakeoverOffer(sender member) {
	l := r.leadership
	if l == nil || l.transferTarget != raft.None || !r.isSuccessorUnreachable() {
		return
	}
	l.takeoverOfferedAt = cmp.Or(l.takeoverOfferedAt, r.host.env.Scheduler.Now())
	if r.host.env.Scheduler.Since(l.takeoverOfferedAt) >= takeoverDelay {
		isOther := func(m member) bool { return m.id != sender.id }
		r.transferToFirstReady(slices.DeleteFunc(r.listLeaderCandidates(), isOther), warmUpPeriod)
	}
}

// isTakeoverPending reports whether this leader has taken over a handoff that it can still finish.
func (r *Range) isTakeoverPending() bool {
	return r.takeoverTerm == r.Term() && r.canKeepLeading() && !r.host.writer.isStalled &&
		r.hasLeavingVoter() && !r.isSuccessorUnreachable()
}
