package replica

import (
	"errors"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// A server that has left does not limit the cluster version, and can return without an upgrade. Its replica
// would discard the state of the later version, and then apply commands differently. So it gets no replica of such a range,
// and a range in which it has one refuses the writes of servers that have not learned of its return.

var errOutdatedReplica = errors.New("replica: a replica's protocol version is below the request's cluster version")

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

// isOutdatedFor reports whether server has announced a protocol version below the cluster version of request.
func (h *Host) isOutdatedFor(request *wire.RangeRequest, server wire.ID) bool {
	if request.ClusterVersion == 0 {
		return false
	}
	record, _ := h.overlay.GetMember(server)
	return record.ProtocolVersion() != 0 && uint32(record.ProtocolVersion()) < request.ClusterVersion
}

// hasOutdatedReplica ignores a server that is down and was removed, whose replica may never be replaced.
func (r *Range) hasOutdatedReplica(request *wire.RangeRequest) bool {
	return slices.ContainsFunc(r.configuration.members, func(m member) bool {
		if !r.host.isOutdatedFor(request, m.server) {
			return false
		}
		record, _ := r.host.overlay.GetMember(m.server)
		return record.State != overlay.StateLeft || r.host.overlay.IsAlive(m.server)
	})
}
