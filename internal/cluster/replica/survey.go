package replica

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// survey is what the servers say about their replicas of one range. It needs no majority.
type survey struct {
	host       *Host
	rangeID    wire.RangeID
	isSelected func(wire.ID) bool
	done       func(*survey)
	// hasAnswered has a key for each server that was considered. One without a replica answers without a report.
	hasAnswered  map[wire.ID]bool
	pendingCount int
	reports      map[wire.ID]*wire.RangeLogReport
	newest       configuration
}

// surveyReplicas asks the selected servers among those that have or should have a replica. It always selects this one.
func (h *Host) surveyReplicas(rangeID wire.RangeID, isSelected func(wire.ID) bool, done func(*survey)) {
	s := &survey{
		host: h, rangeID: rangeID, isSelected: isSelected, done: done,
		hasAnswered: map[wire.ID]bool{}, reports: map[wire.ID]*wire.RangeLogReport{},
	}
	for _, server := range append(h.listPossibleReplicas(rangeID), h.selfID) {
		s.inspectServer(server)
	}
}

// inspectServer asks server for its replica, and then the members that this replica names.
func (s *survey) inspectServer(server wire.ID) {
	if _, isConsidered := s.hasAnswered[server]; isConsidered {
		return
	}
	if s.hasAnswered[server] = false; server != s.host.selfID && !s.isSelected(server) {
		return
	}
	s.pendingCount++
	request := newRequest(s.rangeID, wire.RangeOperation_RANGE_OPERATION_INSPECT, 0, nil)
	s.host.callServer(server, request, inspectionTimeout, func(result []byte, err error) {
		s.hasAnswered[server] = err == nil
		s.recordReport(server, result)
		if s.pendingCount--; s.pendingCount == 0 {
			s.done(s)
		}
	})
}

func (s *survey) recordReport(server wire.ID, encoded []byte) {
	report := &wire.RangeLogReport{}
	if proto.Unmarshal(encoded, report) != nil {
		return
	}
	reported, isValid := decodeConfiguration(report.Configuration)
	if !isValid {
		return
	}
	if s.reports[server] = report; s.newest.isOlderThan(reported.generation, reported.entry.index) {
		s.newest = reported
	}
	for _, m := range reported.members {
		s.inspectServer(m.server)
	}
}

// excludesMajority reports whether every silent server has certainly failed, and the others can elect no leader.
func (s *survey) excludesMajority() bool {
	ring := s.host.overlay
	if !ring.KnowsRing() || ring.LocateRange(s.rangeID).ConfigIndex == 0 {
		return false // A replica may be on a server that was not asked.
	}
	// The overlay may have learned of further servers since the survey began.
	for _, server := range append(wire.SortedIDs(s.hasAnswered), s.host.listPossibleReplicas(s.rangeID)...) {
		record, _ := ring.GetMember(server)
		isGone := record.IsFailed || record.State == overlay.StateLeft || ring.MeasureFailure(server) >= minVoterOutage
		if !s.hasAnswered[server] && (ring.IsAlive(server) || !isGone) {
			return false
		}
	}
	canVote := func(m member) bool { return s.reports[m.server] != nil && !s.reports[m.server].IsAwaitingPeers }
	// Without a missing voter, the replicas that await each other are only slow.
	lacksVoter := len(s.reports) == 0 ||
		slices.ContainsFunc(s.newest.listVoters(), func(m member) bool { return s.reports[m.server] == nil })
	return lacksVoter && !s.newest.hasQuorum(canVote)
}
