package directory

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

// maxCatchUpDuration is how long a server that reaches no other waits before it serves with its stored list.
const maxCatchUpDuration = 2 * time.Second

// beginCatchUp exchanges no audio with handsets until the list includes the revocations that this server missed
// while it was down. Sessions, floor requests and alarms do not wait.
func (c *revocationCache) beginCatchUp() {
	c.comparedServers = map[wire.ID]bool{}
	endpoint := c.service.endpoint
	endpoint.SuspendHandsetKinds(wire.KindSubscribe, wire.KindTalk, wire.KindListRequest, wire.KindDownloadRequest)
	endpoint.OnEstablished(func(session *transport.Session) {
		if c.isCatchingUp() && session.Peer().IsServer() {
			session.SendProto(wire.KindRevocationStatus, c.newStatus(true))
		}
	})
	// The period starts with the event loop, because loading the replicas may take longer than it.
	c.service.env.Scheduler.AfterFunc(0, func() { c.service.env.Scheduler.AfterFunc(maxCatchUpDuration, c.endCatchUp) })
}

func (c *revocationCache) isCatchingUp() bool { return c.comparedServers != nil }

// continueCatchUp ends the wait once this list is as new as that of a server that has caught up, or as all others.
func (c *revocationCache) continueCatchUp(server wire.ID, status *wire.RevocationStatus) {
	if !c.isCatchingUp() || status.Revision.IsAfter(c.revision) {
		return
	}
	c.comparedServers[server] = true
	isPending := func(member overlay.Member) bool { return !c.comparedServers[member.ID] }
	hasComparedAll := c.service.overlay.IsJoined() && !slices.ContainsFunc(c.service.listOtherServers(), isPending)
	if !status.IsCatchingUp || hasComparedAll {
		c.endCatchUp()
	}
}

func (c *revocationCache) endCatchUp() {
	c.comparedServers = nil
	c.service.endpoint.SuspendHandsetKinds()
}

func (c *revocationCache) newStatus(expectsResponse bool) *wire.RevocationStatus {
	return &wire.RevocationStatus{Revision: c.revision, ExpectsResponse: expectsResponse, IsCatchingUp: c.isCatchingUp()}
}
