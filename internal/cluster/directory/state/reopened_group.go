package state

import (
	"slices"

	"ringtalk/internal/base/wire"
)

// continuesMembership reports whether a handset is still the member that it was in closed. That is so if one restore
// has dropped the group, another has brought it back, and nobody has removed the handset since.
func (g *Group) continuesMembership(closed *Group, handsetID wire.ID) bool {
	if !isSameIncarnation(g, closed) {
		return false
	}
	member, isMember := g.Members[handsetID]
	return isMember && !slices.ContainsFunc(g.formerMembers, func(former *wire.FormerMember) bool {
		return former.Name == member.Name && former.RemovedVersion > closed.Version+1
	})
}
