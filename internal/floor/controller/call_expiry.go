package controller

import (
	"maps"
	"time"

	"ringtalk/internal/base/wire"
)

// arbiterRetention exceeds every wait of an arbiter. The floor of an expired call may be created again at once, and
// its arbiter then still knows when the last frames expire. spec/expiry.pml is the model.
const arbiterRetention = time.Minute

// removeExpiredCalls is a directoryservice.CallExpiryObserver.
func (s *Service) removeExpiredCalls(rangeID wire.RangeID, isExpired func(wire.ID) bool) {
	f := s.ranges[rangeID]
	if f == nil {
		return
	}
	f.table.RemoveIdleFloors(isExpired)
	s.env.Scheduler.AfterFunc(arbiterRetention, f.removeUnusedArbiters)
}

func (f *rangeFloors) removeUnusedArbiters() {
	maps.DeleteFunc(f.arbiters, func(group wire.ID, a *arbiter) bool {
		isUnused := group.IsCall() && a.getState() == nil && len(a.contacts) == 0 &&
			a.getTime() >= max(a.nextHoldAt, a.nextProposalAt, a.lastRequestAt.Add(arbiterRetention))
		if isUnused {
			a.timer.Stop()
		}
		return isUnused
	})
}
