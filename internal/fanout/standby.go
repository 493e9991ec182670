package fanout

import (
	"slices"

	"ringtalk/internal/wire"
)

// retainStandbys keeps a fan-out server that the route no longer lists, for as long as it answers
// and its own route lists it. A primary that is cut off regards its standby as down and omits it,
// exactly when the subscriber needs it.
func (s *Subscription) retainStandbys() {
	if !s.route.GetDelegated() {
		return
	}
	for _, parent := range s.parents {
		parent.isAssigned = hasParent(s.route, parent.id) || parent.isSelfAssigned && parent.isConfirmed()
	}
}

func hasParent(route *wire.Route, server wire.ID) bool {
	return slices.ContainsFunc(route.GetParents(), func(named *wire.Parent) bool { return wire.ParseID(named.Id) == server })
}
