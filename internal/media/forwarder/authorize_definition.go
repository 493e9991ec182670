package forwarder

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// A group's definition travels along the same edges as its frames: each server tells the servers that
// subscribe to it, and they check their handsets again. Safety does not depend on that, but on the stamps.

// definition is what forwarding needs to know of a group.
type definition struct {
	// version is zero if the group does not exist or no replica has answered yet.
	version uint64
	// asOf is the newest state of the range in which the group is known to have had version.
	asOf        *wire.DirectoryRevision
	memberCount int
	isIncident  bool
}

// hasVersion reports whether a report describes the same members as d. A restore or a forced recovery
// reuses versions in a new generation.
func (d definition) hasVersion(version uint64, asOf *wire.DirectoryRevision) bool {
	return version == d.version && asOf.GetGeneration() == d.asOf.GetGeneration()
}

func buildRevision(version uint64, asOf *wire.DirectoryRevision) directory.GroupRevision {
	return directory.GroupRevision{Generation: asOf.GetGeneration(), Version: version}
}

// adoptVersion stores a report of the group's version, unless it returns false because a newer one is
// known. A change outdates every authorization, and makes the subscribed servers refresh and so learn it.
func (t *stream) adoptVersion(version uint64, asOf *wire.DirectoryRevision) bool {
	if t.definition.hasVersion(version, asOf) {
		if asOf.IsAfter(t.definition.asOf) {
			t.definition.asOf = asOf
		}
		return true
	}
	if t.definition.asOf.IsAfter(asOf) {
		return false
	}
	t.definition.version, t.definition.asOf = version, asOf
	t.outdateAuthorizations()
	return true
}

func (t *stream) outdateAuthorizations() {
	for _, child := range t.subscribers {
		if child.isOutdated = true; child.isServer {
			child.requestRefresh()
		}
	}
}

// adoptDefinition is adoptVersion for a report that includes the group's size and kind.
func (t *stream) adoptDefinition(reply *wire.AuthorizeReply) bool {
	isAdopted := t.adoptVersion(reply.Version, reply.AsOf)
	if isAdopted {
		t.definition.memberCount, t.definition.isIncident = int(reply.MemberCount), reply.IsIncident
	}
	return isAdopted
}

// readLocalReplica makes the stream a source if the local replica is current and has the newest known
// definition of the group.
func (t *stream) readLocalReplica() {
	t.sourceSince = t.service.getSourceTime(t.rangeID)
	if !t.isSource() {
		return
	}
	local := t.service.buildAuthorizeReply(t.group, nil)
	lacksRemoval := local.Version != 0 && buildRevision(local.Version, local.AsOf).Compare(t.fence.required) < 0
	if lacksRemoval || !t.adoptDefinition(local) {
		t.sourceSince = 0
	}
}

// addVersion puts the group's version in the reply to a server.
func (t *stream) addVersion(child *subscriber, reply *wire.SubscribeReply) {
	if !child.isServer {
		return
	}
	child.isOutdated = false
	if t.definition.asOf != nil {
		reply.GroupVersion, reply.AsOf = &t.definition.version, t.definition.asOf
	}
}

// noteGroupVersion records the version in a parent's SubscribeReply.
func (t *stream) noteGroupVersion(reply *wire.SubscribeReply) {
	isKnown := t.definition.hasVersion(reply.GetGroupVersion(), reply.AsOf)
	if t.adoptVersion(reply.GetGroupVersion(), reply.AsOf) && !isKnown && t.isSource() {
		t.refreshRole()
	}
}
