package forwarder

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// ListBetterGateways returns the servers that carry a group whether or not they have pages in it: its fan-out
// servers, or else its live replicas. It returns none if this server is such a one, or does not know the group.
func (s *Service) ListBetterGateways(group wire.ID) []overlay.Member {
	t := s.streams[group]
	if t == nil || t.definition.version == 0 || t.layout.mayBeCutOff {
		return nil
	}
	parents := t.layout.fanoutServers
	if len(parents) == 0 {
		parents = t.layout.replicas[:t.layout.liveCount]
	}
	if slices.ContainsFunc(parents, s.isSelf) {
		return nil
	}
	return slices.Clone(parents)
}
