package sim

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// linkActions leave a server able to vote, if it still has links to other voters.
var linkActions = []workload.Action{
	workload.ActionIsolate, ActionIsolateInbound, ActionIsolateOutbound, ActionCutLinks, workload.ActionStall,
}

// quorumLossKey distinguishes the periods in which a range may have no majority from those in
// which it certainly has none.
type quorumLossKey struct {
	rangeID   wire.RangeID
	isCertain bool
}

// quorumTracker derives from the faults, not from the replicas' behavior, when each range has no
// majority. The checker waives limits only for those groups and periods.
type quorumTracker struct {
	cluster *Cluster
	losses  map[quorumLossKey][]history.Record
	// outages are the periods in which every server has a fault that can keep handsets from reaching it.
	// Handset.outages has the other periods in which that holds for every server that one handset knows.
	outages   []history.Record
	isPolling bool
	// observedAt is the time of the previous observation.
	observedAt history.Time
}

// startTracking observes the ranges now, and then until the servers have recovered from all faults.
func (t *quorumTracker) startTracking() {
	t.observeRanges()
	if t.isPolling {
		return
	}
	t.isPolling = true
	// A handoff or a recovery changes the result only slowly, and an observation of a large ring is costly.
	c := t.cluster
	c.AfterFunc(max(5*pollInterval, time.Duration(len(c.Servers)*c.config.RangeCount)*time.Microsecond), func() {
		if t.isPolling = false; len(c.listUnrecoveredFaults()) > 0 {
			t.startTracking()
		} else {
			t.observeRanges()
		}
	})
}

func (t *quorumTracker) observeRanges() {
	c, faults := t.cluster, t.cluster.listUnrecoveredFaults()
	serversByID := map[wire.ID]*Server{}
	for _, server := range c.Servers {
		serversByID[server.ID] = server
	}
	listVoters := func(descriptor overlay.RangeDescriptor) (voters []*Server) {
		for _, id := range descriptor.ListVoters() {
			voters = append(voters, serversByID[id])
		}
		return voters
	}
	for rangeID := range wire.RangeID(c.config.RangeCount) {
		descriptor := c.LocateRange(rangeID)
		voters, applied := listVoters(descriptor), overlay.RangeDescriptor{}
		// If only a failed leader knows that a change has committed, the others need a majority of the earlier voters.
		for _, voter := range selectElements(voters, (*Server).IsHealthy) {
			if local := voter.Node.Host.GetRange(rangeID); local != nil && local.Descriptor().Supersedes(applied) {
				applied = local.Descriptor()
			}
		}
		mayLack := c.mayLackMajority(descriptor, voters, faults) ||
			c.mayLackMajority(applied, listVoters(applied), faults)
		hasThreeVoters := len(descriptor.Replicas) == 3 && len(voters) == 3
		t.updateLoss(quorumLossKey{rangeID, false}, mayLack)
		t.updateLoss(quorumLossKey{rangeID, true},
			mayLack && hasThreeVoters && countConnected(voters, (*Server).IsRunning, c.hasPath) < 2)
	}
	t.observedAt = c.getHistoryTime()
	answering := selectElements(c.Servers, func(server *Server) bool { return server.canCertainlyAnswer(faults) })
	t.outages = t.updateOutages(t.outages, "", len(answering) == 0)
	// A handset must overcome drains and the failure of any one server.
	failedCount := len(selectElements(c.Servers, func(server *Server) bool { return !server.IsRemoved && server.hasFailed(faults) }))
	for _, user := range c.Handsets {
		isOutage := len(answering) > 0 && failedCount > 1 && !user.knowsAnsweringServer(faults)
		user.outages = t.updateOutages(user.outages, user.Name(), isOutage)
	}
}

func (h *Handset) knowsAnsweringServer(faults []*Fault) bool {
	return slices.ContainsFunc(h.knownServers, func(server *Server) bool { return server.canCertainlyAnswer(faults) })
}

// canCertainlyAnswer reports whether none of faults keeps a handset from reaching the server.
func (s *Server) canCertainlyAnswer(faults []*Fault) bool {
	isJoining := slices.ContainsFunc(s.cluster.faults, func(fault *Fault) bool {
		return fault.Record.Action == history.ActionAdd && !fault.IsEnded() && fault.Record.Targets[0] == s.Name()
	})
	return s.isPermanent() && !isJoining && !s.hasFailed(faults)
}

func (s *Server) hasFailed(faults []*Fault) bool {
	return !s.IsRunning() || slices.ContainsFunc(faults, func(fault *Fault) bool {
		action := workload.Action(fault.Record.Action)
		return fault.affects(s) && !fault.IsEnded() && !slices.Contains(linkActions, action) && action != ActionFillDisk
	})
}

func (t *quorumTracker) updateOutages(outages []history.Record, handset string, isOutage bool) []history.Record {
	switch last := len(outages) - 1; {
	case isOutage == (last >= 0 && outages[last].EndTime == 0):
	case isOutage:
		outages = append(outages, history.Record{Type: history.TypeServerOutage, Time: t.observedAt, Handset: handset})
	default:
		outages[last].EndTime = t.observedAt
	}
	return outages
}

func (c *Cluster) mayLackMajority(descriptor overlay.RangeDescriptor, voters []*Server, faults []*Fault) bool {
	voterFaults := selectElements(faults, func(fault *Fault) bool { return slices.ContainsFunc(voters, fault.affects) })
	// Both halves of a joint configuration have a majority if only one of its voters is missing.
	required := max(len(voters)-1, min(len(voters), 2))
	for _, voter := range voters {
		local := voter.Node.Host.GetRange(descriptor.ID)
		if len(voters) == 3 && local != nil && local.HandoffPhase() == replica.PhaseJoint &&
			local.Descriptor().ConfigIndex == descriptor.ConfigIndex {
			// One half has only two voters, and needs both.
			voters = selectElements(voters, func(other *Server) bool { return local.IsVoterRequired(other.ID) })
			required = len(voters)
			break
		}
	}
	return len(voterFaults) > 0 && countConnected(voters, func(voter *Server) bool {
		return voter.canCertainlyVote(descriptor, voterFaults)
	}, c.hasLink) < required
}

// countConnected returns the most available voters that any of them reaches.
func countConnected(voters []*Server, isAvailable func(*Server) bool, isReachable func(first, second *Server) bool) int {
	available, maxCount := selectElements(voters, isAvailable), 0
	for _, leader := range available {
		maxCount = max(maxCount, len(selectElements(available, func(peer *Server) bool { return isReachable(leader, peer) })))
	}
	return maxCount
}

// hasLink reports whether two servers reach each other directly, in both directions.
func (c *Cluster) hasLink(first, second *Server) bool {
	return !c.IsBlocked(first.Host, second.Host) && !c.IsBlocked(second.Host, first.Host)
}

// hasPath is hasLink, but also accepts a detour through a running server.
func (c *Cluster) hasPath(first, second *Server) bool {
	return c.hasLink(first, second) || slices.ContainsFunc(c.Servers, func(intermediary *Server) bool {
		return intermediary.IsRunning() && c.hasLink(first, intermediary) && c.hasLink(intermediary, second)
	})
}

// canCertainlyVote reports whether none of faults, which are those of the range's voters, keeps the
// server from voting. A replica that has rebooted or missed a handoff votes only after all others have answered.
func (s *Server) canCertainlyVote(descriptor overlay.RangeDescriptor, faults []*Fault) bool {
	local := s.Node.Host.GetRange(descriptor.ID)
	if !s.IsRunning() || local == nil {
		return false
	}
	if !local.IsCurrent() && (s.hasRebooted || local.Descriptor().ConfigIndex != descriptor.ConfigIndex) {
		return false
	}
	return !slices.ContainsFunc(faults, func(fault *Fault) bool {
		return fault.affects(s) && !fault.IsEnded() &&
			!slices.Contains(linkActions, workload.Action(fault.Record.Action))
	})
}

func (t *quorumTracker) updateLoss(key quorumLossKey, isLost bool) {
	now, records := t.cluster.getHistoryTime(), t.losses[key]
	isOpen := len(records) > 0 && records[len(records)-1].EndTime == 0
	switch {
	case isLost == isOpen:
	case isLost:
		t.losses[key] = append(records, history.Record{Type: history.TypeQuorumLoss, Time: now, Certain: key.isCertain})
	case key.isCertain:
		records[len(records)-1].EndTime = t.observedAt
	default:
		records[len(records)-1].EndTime = now
	}
}

// recordLosses adds the periods without a majority, or without any server, to the history.
func (t *quorumTracker) recordLosses() {
	for index := range t.outages {
		t.cluster.sink.Add(&t.outages[index])
	}
	c, groupsByRange := t.cluster, map[wire.RangeID]map[string]bool{}
	for _, user := range c.Handsets {
		for index := range user.outages {
			c.sink.Add(&user.outages[index])
		}
		for _, joined := range user.memberships {
			rangeID := wire.GroupID(joined.group).Range(c.config.RangeCount)
			if groupsByRange[rangeID] == nil {
				groupsByRange[rangeID] = map[string]bool{}
			}
			groupsByRange[rangeID][joined.group] = true
		}
	}
	t.recordCallLosses()
	for _, rangeID := range slices.Sorted(maps.Keys(groupsByRange)) {
		possible := t.losses[quorumLossKey{rangeID, false}]
		certain := t.losses[quorumLossKey{rangeID, true}]
		for _, record := range slices.Concat(possible, certain) {
			record.Groups = slices.Sorted(maps.Keys(groupsByRange[rangeID]))
			c.sink.Add(&record)
		}
	}
}
