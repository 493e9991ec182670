package forwarder

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/floor"
	"ringtalk/internal/media/subscription"
)

// A group's definition travels along the same edges as its frames. The replica that accepts a burst has
// applied every change that precedes the grant, and each server tells the servers that subscribe to
// it. A server that hears of a newer definition than its replica has does not use that replica.

// maxLeaderSilence is how long after its last contact with a leader a replica accepts a talker's frames.
// Every renewal of a lease is such a contact, so a talker who continues has a leader that this replica
// does not hear.
const maxLeaderSilence = floor.LeaseDuration + time.Second

// minReporterCount is a majority of a range's replicas, which cannot all have missed a change.
const minReporterCount = overlay.ReplicaCount/2 + 1

// definition is what forwarding needs to know of a group.
type definition struct {
	// version is zero if the group does not exist or no replica has answered yet.
	version uint64
	// asOf is the newest state of the range in which the group is known to have had version. It is
	// nil if the report came from a server of an earlier release.
	asOf        *wire.DirectoryRevision
	memberCount int
	isIncident  bool
}

// hasVersion reports whether a report describes the same members as d. A restore or a forced recovery
// reuses versions in a new generation.
func (d definition) hasVersion(version uint64, asOf *wire.DirectoryRevision) bool {
	return version == d.version && (asOf == nil || d.asOf == nil || asOf.Generation == d.asOf.Generation)
}

// supersedes reports whether d is newer than a report.
func (d definition) supersedes(version uint64, asOf *wire.DirectoryRevision) bool {
	switch {
	case d.hasVersion(version, asOf):
		return false
	case asOf == nil || d.asOf == nil:
		return version != 0 && version < d.version
	}
	return d.asOf.IsAfter(asOf)
}

// adoptVersion stores a report of the group's version, unless it returns false because a newer one is
// known. A change outdates every authorization, and makes the subscribed servers refresh and so learn it.
func (t *stream) adoptVersion(version uint64, asOf *wire.DirectoryRevision) bool {
	if t.definition.supersedes(version, asOf) {
		return false
	}
	if t.definition.hasVersion(version, asOf) {
		if asOf.IsAfter(t.definition.asOf) {
			t.definition.asOf = asOf
		}
		return true
	}
	t.definition.version, t.definition.asOf = version, asOf
	t.outdateAuthorizations()
	return true
}

func (t *stream) outdateAuthorizations() {
	for _, child := range t.subscribers {
		if child.outdatedAt == 0 {
			child.outdatedAt = t.getTime()
		}
	}
	t.refreshServers()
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
	if t.upstream != nil && t.wasPausedSinceReport() {
		t.upstream.Refresh()
	}
	wasSource, wasProvisional := t.isSource(), t.isProvisional()
	t.sourceSince = t.service.getSourceTime(t.rangeID)
	if wasSource && !t.isSource() {
		local := t.service.host.GetRange(t.rangeID)
		resumedAt := t.service.env.Scheduler.ResumedAt()
		wasPaused := resumedAt != 0 && t.getTime().Sub(resumedAt) < outdatedAuthorizationLifetime
		hadSilentLeader := local != nil && !local.HasLeaderContact(maxLeaderSilence)
		t.checks.hasMissedChange = t.checks.hasMissedChange || wasPaused || hadSilentLeader
		t.outdateAuthorizations() // The replica is behind or gone, and the server may be unable to ask a parent what it lacks.
	}
	if t.isSource() && !t.adoptDefinition(t.service.buildAuthorizeReply(t.group, nil)) {
		t.sourceSince = 0
	}
	if wasProvisional && t.isSource() {
		t.refreshServers()
	}
}

// addVersion puts the group's version in the reply to a server. A provisional one may be that server's
// own, which it would take for a confirmation.
func (t *stream) addVersion(child *subscriber, reply *wire.SubscribeReply) {
	if !child.isServer {
		return
	}
	child.outdatedAt = 0
	if !t.isProvisional() {
		reply.GroupVersion, reply.AsOf = &t.definition.version, t.definition.asOf
	}
}

// noteGroupVersion records the version in a parent's SubscribeReply.
func (t *stream) noteGroupVersion(parent wire.ID, reply *wire.SubscribeReply) {
	wasAbsent := t.isAbsentParent(parent)
	delete(t.checks.failedParents, parent)
	t.discardRefutedAuthorizations(parent, reply.GetGroupVersion(), reply.AsOf)
	t.addReporter(parent)
	t.checks.reportedAt = max(t.checks.reportedAt, clock.Time(reply.Nonce))
	isKnown := t.definition.hasVersion(reply.GetGroupVersion(), reply.AsOf)
	if !t.adoptVersion(reply.GetGroupVersion(), reply.AsOf) || isKnown {
		return
	}
	t.checks.hasMissedChange = t.checks.hasMissedChange || wasAbsent
	if t.isSource() {
		t.refreshRole()
	}
}

// isProvisional reports whether the definition may come from nothing but a replica that is cut off.
func (t *stream) isProvisional() bool {
	return !t.isSource() && len(t.checks.reporters) < minReporterCount
}

func (t *stream) addReporter(parent wire.ID) {
	if slices.Contains(t.checks.reporters, parent) {
		return
	}
	wasProvisional := t.isProvisional()
	t.checks.reporters = append(t.checks.reporters, parent)
	if wasProvisional && !t.isProvisional() {
		t.refreshServers()
	}
}

// refreshServers makes the subscribed servers refresh, and so learn the group's version.
func (t *stream) refreshServers() {
	for _, child := range t.subscribers {
		if child.isServer {
			child.outdatedAt = t.getTime()
			child.requestRefresh()
		}
	}
}

// discardRefutedAuthorizations makes every handset wait for an authorization if a further parent has a newer
// version than the provisional one. That change may be of any age.
func (t *stream) discardRefutedAuthorizations(parent wire.ID, version uint64, asOf *wire.DirectoryRevision) {
	isNewer := !t.definition.hasVersion(version, asOf) && !t.definition.supersedes(version, asOf)
	if !isNewer || !t.isProvisional() || slices.Contains(t.checks.reporters, parent) {
		return
	}
	for _, child := range t.subscribers {
		if child.isAuthorized {
			child.isAuthorized, child.mode = false, subscription.ModeNone
		}
	}
}

// noteParentHealth runs when the overlay's view of a parent has changed.
func (t *stream) noteParentHealth(parent wire.ID) {
	if t.service.ring.IsAlive(parent) || t.checks.failedParents[parent] != 0 {
		return
	}
	if t.checks.failedParents == nil {
		t.checks.failedParents = map[wire.ID]clock.Time{}
	}
	t.checks.failedParents[parent] = t.getTime()
}

// isAbsentParent reports whether parent may have known of a change for longer than an authorization outlives one.
func (t *stream) isAbsentParent(parent wire.ID) bool {
	failedAt := t.checks.failedParents[parent]
	return failedAt != 0 && t.getTime().Sub(failedAt) > outdatedAuthorizationLifetime || t.wasPausedSinceReport()
}

func (t *stream) wasPausedSinceReport() bool {
	return t.checks.reportedAt != 0 && t.checks.reportedAt < t.service.env.Scheduler.ResumedAt()
}

// hasSilentLeader reports whether the local replica, if there is one, would have heard from the leader
// of a burst in progress and has not.
func (t *stream) hasSilentLeader() bool {
	local := t.service.host.GetRange(t.rangeID)
	return local != nil && local.IsCurrent() && !local.HasLeaderContact(maxLeaderSilence)
}

// mayForwardFrom reports whether the authorizations are recent enough for a parent's frames. After a silence
// of the leader or of that parent, or while provisional, they may be of any age, so a parent must
// confirm them first.
func (t *stream) mayForwardFrom(parent wire.ID) bool {
	hasSilentLeader := t.hasSilentLeader()
	needsReport := hasSilentLeader || t.isProvisional()
	if t.isAbsentParent(parent) || needsReport && !slices.Contains(t.checks.reporters, parent) {
		return false
	}
	return !hasSilentLeader && !t.checks.hasMissedChange || !t.hasOutdatedAuthorization()
}

func (t *stream) hasOutdatedAuthorization() bool {
	return slices.ContainsFunc(t.subscribers, func(child *subscriber) bool { return child.isAuthorized && child.outdatedAt != 0 })
}
