package status

import (
	"errors"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/cluster/rpc"
)

// FetchGroup describes a group. Without a majority it returns what is known, not an error.
func (s *Service) FetchGroup(name string, done func(Group, error)) {
	s.Directory.FetchGroup(name, func(info directory.GroupInfo, err error) {
		if refusal, isRefusal := errors.AsType[*apierror.Error](err); isRefusal {
			done(Group{}, refusal)
			return
		}
		info.Name = name
		status := s.newGroupStatus(info)
		steps := []func(*Group, func()){s.fillTree}
		if err == nil {
			steps = append(steps, s.fillFloor, s.fillPresence)
		}
		runStep := func(step func(*Group, func()), finish func()) { step(status, finish) }
		rpc.VisitAll(steps, runStep, func() { done(*status, nil) })
	})
}

func (s *Service) newGroupStatus(info directory.GroupInfo) *Group {
	status := &Group{GroupInfo: info, Queue: []FloorRequest{}, Emergencies: []string{}, Connected: []string{}}
	rangeID := wire.GroupID(info.Name).Range(s.Overlay.RangeCount())
	status.Range = s.describeRange(rangeID, func(id wire.ID) bool { return !s.Overlay.IsAlive(id) })
	status.Controller = status.Range.Leader
	return status
}

func (s *Service) fillFloor(status *Group, done func()) {
	s.Controller.FetchFloor(wire.GroupID(status.Name), func(floor *wire.FloorDescription, err error) {
		defer done()
		if err != nil {
			return
		}
		status.HasMajority, status.Epoch, status.Token = true, floor.Epoch, floor.Token
		if floor.Holder != nil {
			status.Holder = new(describeRequest(floor.Holder))
		}
		for _, entry := range floor.Queue {
			status.Queue = append(status.Queue, describeRequest(entry))
		}
	})
}

func describeRequest(entry *wire.FloorEntry) FloorRequest {
	return FloorRequest{Handset: entry.Handset, Priority: int(entry.Priority)}
}

func (s *Service) fillPresence(status *Group, done func()) {
	s.Directory.FetchMemberPresence(status.GroupInfo, func(report presence.Report) {
		status.Report = report
		status.Connected = report.SelectNames(func(state presence.State) bool { return state != presence.Offline && state != presence.Unknown })
		done()
	})
}
