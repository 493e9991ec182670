package status

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/quality"
)

// FetchCluster asks every server for its report, and combines those that arrive. It needs no majority.
func (s *Service) FetchCluster(done func(Cluster)) {
	if s.statusWaiters = append(s.statusWaiters, done); len(s.statusWaiters) > 1 {
		return
	}
	members, servers := s.Overlay.ListCurrentMembers(), append(s.Overlay.ListPeers(), s.Overlay.SelfID())
	reportMethod.CallAll(s.Methods, servers, true, func(reports map[wire.ID]report) {
		status, waiters := s.combineReports(members, reports), s.statusWaiters
		s.statusWaiters = nil
		for _, waiter := range waiters {
			waiter(status)
		}
	})
}

// rangeEvidence is what the reports say about one range.
type rangeEvidence struct {
	isAvailable, isInHandoff bool
	// isListed means that a replica has reported its groups, which may be none.
	isListed bool
	groups   []string
}

func (s *Service) combineReports(members []overlay.Member, reports map[wire.ID]report) Cluster {
	status := Cluster{
		OverlayID: s.Endpoint.Credentials().OverlayID.String(), Time: s.env.WallClock().UTC(),
		ReportedBy: s.Overlay.Self().Name, RangeCount: s.Overlay.RangeCount(), Handoffs: []Range{},
		UnderReplicated: []Range{}, WithoutMajority: []Range{}, GroupsWithoutMajority: []string{},
		ClusterVersion: s.Overlay.ClusterVersion(), RemovedServers: s.listRemovedServers(),
	}
	evidence := make([]rangeEvidence, status.RangeCount)
	var windows []quality.Window
	for _, member := range members {
		server := describeMember(member)
		if result, hasAnswered := reports[member.ID]; hasAnswered {
			server, windows = result.Server, append(windows, result.Quality)
			result.addEvidence(evidence)
			status.add(result.Losses)
		}
		status.Servers, status.Sites = append(status.Servers, server), append(status.Sites, member.Site)
	}
	status.Quality = quality.CombineWindows(windows)
	for _, member := range s.Overlay.Members() {
		if member.State == overlay.StateLeft {
			status.LeftServers = append(status.LeftServers, member.Name)
		}
	}
	isUnhealthy := func(id wire.ID) bool { return !reports[id].Server.IsReachable || reports[id].Server.IsDiskStalled }
	var lostNames []string
	for index, known := range evidence {
		rangeID := wire.RangeID(index)
		description := s.describeRange(rangeID, isUnhealthy)
		// A report may predate a failure that this round of calls has detected.
		healthyCount := len(description.Voters) - len(description.Unhealthy)
		if !known.isAvailable || 2*healthyCount <= len(description.Voters) {
			description.Wait = s.explainWait(rangeID, reports)
			lostNames = append(lostNames, description.Wait.Awaited...)
			status.WithoutMajority = append(status.WithoutMajority, description)
			status.GroupsWithoutMajority = append(status.GroupsWithoutMajority, known.groups...)
			if !known.isListed {
				status.UnlistedRangeCount++
			}
			continue
		}
		// The replica of a healthy server may still be behind, or cut off from the leader.
		description = s.describeRange(rangeID, func(id wire.ID) bool {
			_, isUnavailable := reports[id].UnavailableGroups[rangeID]
			return isUnavailable || isUnhealthy(id)
		})
		if len(description.Voters)-len(description.Unhealthy) < overlay.ReplicaCount {
			status.UnderReplicated = append(status.UnderReplicated, description)
		}
		if known.isInHandoff || len(description.From)+len(description.To) > 0 {
			status.Handoffs = append(status.Handoffs, description)
		}
	}
	for _, names := range []*[]string{&status.Sites, &status.GroupsWithoutMajority, &lostNames} {
		slices.Sort(*names)
		*names = slices.Compact(*names)
	}
	status.FallbackGroups = s.describeFallbackGroups(status.Sites, reports)
	if len(lostNames) > 0 {
		status.RecoveryCommand = FormatRecoveryCommand(lostNames)
	}
	return status
}

func (r report) addEvidence(evidence []rangeEvidence) {
	getEvidence := func(id wire.RangeID) *rangeEvidence {
		if int(id) >= len(evidence) {
			return &rangeEvidence{}
		}
		return &evidence[id]
	}
	for _, id := range r.Available {
		getEvidence(id).isAvailable = true
	}
	for _, id := range r.Server.HandoffRanges {
		getEvidence(id).isInHandoff = true
	}
	for id, groups := range r.UnavailableGroups {
		getEvidence(id).isListed = true
		getEvidence(id).groups = append(getEvidence(id).groups, groups...)
	}
}

func (s *Service) describeRange(rangeID wire.RangeID, isUnhealthy func(wire.ID) bool) Range {
	descriptor, placement := s.Overlay.LocateRange(rangeID), s.Overlay.PlaceRange(rangeID)
	voters := descriptor.ListVoters()
	isNotVoter := func(id wire.ID) bool { return !slices.Contains(voters, id) }
	isSuspended := func(id wire.ID) bool {
		return len(voters) < overlay.ReplicaCount && isNotVoter(id) && descriptor.HasReplica(id) && isUnhealthy(id)
	}
	return Range{
		ID: rangeID, Leader: s.Overlay.GetServerName(descriptor.Leader), Term: descriptor.Term,
		Voters:    s.Overlay.ListServerNames(voters, nil),
		Learners:  s.Overlay.ListServerNames(descriptor.ListServers(), isNotVoter),
		Unhealthy: s.Overlay.ListServerNames(voters, isUnhealthy),
		From:      s.Overlay.ListServerNames(voters, func(id wire.ID) bool { return !slices.Contains(placement, id) }),
		Suspended: s.Overlay.ListServerNames(descriptor.ListServers(), isSuspended),
		To:        s.Overlay.ListServerNames(placement, func(id wire.ID) bool { return isNotVoter(id) && !isSuspended(id) }),
	}
}
