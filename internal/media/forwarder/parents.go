package forwarder

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// SelectGateways returns the servers at which the page of handset adds no stream of a group with memberCount members:
// up to three of its fan-out servers, or else of its voters, in different sites if possible. They are in service and
// accept the handset by their weight. Their order depends on the handset, which spreads pages and standbys evenly.
func (s *Service) SelectGateways(group, handset wire.ID, memberCount int) (gateways []overlay.Member) {
	candidates := s.ListFanoutServers(group, memberCount)
	if len(candidates) == 0 {
		for _, voter := range s.ring.LocateRange(group.Range(s.ring.RangeCount())).ListVoters() {
			if member, isKnown := s.ring.GetMember(voter); isKnown {
				candidates = append(candidates, member)
			}
		}
	}
	candidates = slices.DeleteFunc(candidates, func(member overlay.Member) bool {
		return member.State != overlay.StateActive || !s.ring.IsAlive(member.ID) || !s.ring.AcceptsKey(&member, handset)
	})
	for len(gateways) < overlay.ReplicaCount && len(candidates) > 0 {
		selected, _ := selectServer(candidates, handset, wire.ID{}, func(candidate *overlay.Member) (bool, bool) {
			return !slices.ContainsFunc(gateways, func(gateway overlay.Member) bool { return gateway.Site == candidate.Site }), false
		})
		gateways = append(gateways, selected)
		candidates = slices.DeleteFunc(candidates, func(member overlay.Member) bool { return member.ID == selected.ID })
	}
	return gateways
}

// GetGateways is SelectGateways for a group that this server carries, and returns none for an incident. isKnown is
// false if this server does not know the group's size, or may be cut off from the servers that it should name.
func (s *Service) GetGateways(group, handset wire.ID) (gateways []overlay.Member, isKnown bool) {
	t := s.streams[group]
	switch {
	case t == nil || t.definition.memberCount == 0 || t.layout.mayBeCutOff:
		return nil, false
	case t.definition.isIncident:
		return nil, true
	}
	return s.SelectGateways(group, handset, t.definition.memberCount), true
}
