package replica

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// A server that has left does not limit the cluster version, and can return without an upgrade. Its replica
// would discard the state of the later version, and then apply commands differently.

// VersionedStateMachine is a StateMachine whose state can require a protocol version.
type VersionedStateMachine interface {
	// IsCompatibleWith reports whether a server of version keeps all of the present state.
	IsCompatibleWith(version wire.ProtocolVersion) bool
}

// getCompatiblePlacement is the overlay's placement without the servers that cannot hold the range's state.
func (r *Range) getCompatiblePlacement() []wire.ID {
	return r.host.overlay.PlaceRangeExcluding(r.id, r.isOutdated)
}

// isOutdated reports whether server has no vote, and needs an upgrade before it gets one.
func (r *Range) isOutdated(server *overlay.Member) bool {
	self, version := r.host.overlay.Self(), server.ProtocolVersion()
	if version == 0 || version >= self.ProtocolVersion() || r.hasReplicaOn(r.configuration.listVoters(), server.ID) {
		return false
	}
	return slices.ContainsFunc(r.stateMachines, func(stateMachine StateMachine) bool {
		versioned, isVersioned := stateMachine.(VersionedStateMachine)
		return isVersioned && !versioned.IsCompatibleWith(version)
	})
}
