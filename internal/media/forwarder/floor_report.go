package forwarder

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// buildFloorReport returns nil unless the local replica is current and has a live leader, and this server reaches a majority.
func (t *stream) buildFloorReport() *wire.FloorReport {
	s := t.service
	local := s.host.GetRange(t.rangeID)
	if local == nil || !local.IsCurrent() || !s.ring.IsAlive(local.Leader()) || t.layout.mayBeCutOff {
		return nil
	}
	report := &wire.FloorReport{Epoch: &wire.FloorEpoch{Generation: local.Generation(), Term: local.Term()}}
	if state := s.controller.GetFloor(t.group); local.IsLeader() && !state.GetHeld() && len(state.GetQueue()) == 0 {
		report.FreeToken = new(state.GetToken())
	}
	return report
}

// GetFreeFloorAge returns how long ago the group's controller reported a floor without holder or queue whose latest token
// was token, and a majority of the voters reported the controller's epoch. It sends nothing, and is for display only.
func (s *Service) GetFreeFloorAge(group wire.ID, token uint64) (age time.Duration, isReported bool) {
	t := s.streams[group]
	if t == nil {
		return 0, false
	}
	leader, leaderReportedAt := t.getFloorReport(t.layout.descriptor.Leader)
	if leader == nil || leader.FreeToken == nil || leader.GetFreeToken() != token {
		return 0, false
	}
	voters := t.layout.descriptor.ListVoters()
	var ages []time.Duration
	for _, voter := range voters {
		report, reportedAt := t.getFloorReport(voter)
		if report != nil && report.Epoch.GetGeneration() == leader.Epoch.GetGeneration() && report.Epoch.GetTerm() == leader.Epoch.GetTerm() {
			ages = append(ages, s.env.Scheduler.Since(min(reportedAt, leaderReportedAt)))
		}
	}
	if slices.Sort(ages); 2*len(ages) <= len(voters) {
		return 0, false
	}
	return ages[len(voters)/2], true
}

func (t *stream) getFloorReport(server wire.ID) (*wire.FloorReport, clock.Time) {
	switch {
	case server == t.service.ring.SelfID():
		return t.buildFloorReport(), t.getTime()
	case t.upstream == nil:
		return nil, 0
	}
	return t.upstream.GetFloorReport(server)
}
