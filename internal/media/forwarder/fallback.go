package forwarder

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// listFallbackServers returns the fan-out servers of a fallback group. Every handset of its site may listen, so it
// uses as many servers as it can, and none that a cut would separate from its replicas.
func (s *Service) listFallbackServers(group wire.ID) []overlay.Member {
	for _, voter := range s.ring.LocateRange(group.Range(s.ring.RangeCount())).ListVoters() {
		if member, isKnown := s.ring.GetMember(voter); isKnown {
			return s.ring.ListSuccessors(group, member.Site, maxFanoutServerCount)
		}
	}
	return nil
}

func (s *Service) isUnknownFallbackGroup(group wire.ID) bool {
	return s.ring.IsFallbackGroupAbsent(group)
}
