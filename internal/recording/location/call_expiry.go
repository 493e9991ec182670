package location

import (
	"maps"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/directoryservice"
)

const callExpiryInterval = time.Minute

// FollowCallExpiry removes expired private calls from the indexes, and from what this server publishes.
func (s *Service) FollowCallExpiry(directory *directoryservice.Service) {
	directory.OnCallExpiry(func(rangeID wire.RangeID, isExpired func(wire.ID) bool) {
		if local := s.indexes[rangeID]; local != nil {
			maps.DeleteFunc(local.groups, func(group wire.ID, _ *wire.GroupLocation) bool { return isExpired(group) })
		}
	})
	var removeExpired func()
	removeExpired = func() {
		s.env.Scheduler.AfterFunc(callExpiryInterval, removeExpired)
		s.removeCallsBefore(directory.GetCallCutoff())
	}
	s.env.Scheduler.AfterFunc(callExpiryInterval, removeExpired)
}

func (s *Service) removeCallsBefore(cutoffMillis int64) {
	for _, p := range s.publications {
		for group, recordedAt := range p.callRecordedAt {
			if recordedAt < cutoffMillis && !p.isInFlight { // A failed command is repeated from intervals.
				delete(p.callRecordedAt, group)
				delete(p.intervals, group)
				delete(p.pending, group)
			}
		}
	}
}
