package location

import "ringtalk/internal/base/wire"

// PublishSoon publishes the pending changes of the group's range without the delay that a replica's have.
func (s *Service) PublishSoon(group wire.ID) {
	if p := s.publications[s.getRangeID(group)]; p != nil {
		s.schedulePublication(p, publishDelay)
	}
}

// MayLackRecentStores reports whether the group's range has had a leader for too short a time after an outage, during
// which stores could not publish.
func (s *Service) MayLackRecentStores(group wire.ID) bool {
	local := s.GetLocalRange(group)
	return local != nil && local.HasRegainedLeaderWithin(2*checkInterval)
}
