package sim

import (
	"fmt"
	"slices"

	"ringtalk/internal/handset/registration"
)

// verifyBroadcasts requires that each member of a broadcast group knows it as one. Its scan would otherwise not join it.
func (s *scenario) verifyBroadcasts() error {
	for _, group := range selectElements(s.groups, func(group *Group) bool { return group.IsBroadcast }) {
		isKnown := func(membership registration.Membership) bool {
			return membership.Name == group.Name && membership.IsBroadcast
		}
		for _, member := range s.Handsets {
			if !member.IsReceiving() || member.isRevoked || member.findMembership(group.Name) == nil {
				continue
			}
			s.coverage["broadcast_member"]++
			hasAssignment := func() bool { return slices.ContainsFunc(member.Core.Profile().Groups, isKnown) }
			if !hasAssignment() && !s.WaitUntil(hasAssignment, progressTimeout) {
				return fmt.Errorf("%s does not know %s as a broadcast group", member.Name(), group.Name)
			}
		}
	}
	return nil
}
