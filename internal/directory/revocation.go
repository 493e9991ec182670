package directory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/clock"
	"ringtalk/internal/identity"
	"ringtalk/internal/transport"
	"ringtalk/internal/wire"
)

// revocationRange stores the revocation list.
const revocationRange wire.RangeID = 0

const (
	// revocationPushInterval is how often a replica of revocationRange announces the list to the
	// servers that have not confirmed it.
	revocationPushInterval = 500 * time.Millisecond
	// revocationPushDelay lets changes in quick succession share one announcement.
	revocationPushDelay = 20 * time.Millisecond
	// Every server compares its list with a random server's, at intervals that double from the
	// minimum after its start. So it learns the list even while revocationRange is unreachable.
	minRevocationGossipInterval = 50 * time.Millisecond
	maxRevocationGossipInterval = 30 * time.Second
)

// Authorize returns an error that wraps identity.ErrRevoked if peer's certificate is revoked.
func (s *Service) Authorize(peer identity.Identity) error {
	if revocation := s.revocations.entries[peer.ID]; revocation != nil && peer.IssuedAt.Unix() < revocation.MinIssuedAtS {
		return fmt.Errorf("%w: handset %q, issued at %s", identity.ErrRevoked, peer.Name, peer.IssuedAt.Format(time.RFC3339))
	}
	return nil
}

// GetRole returns the role in peer's certificate, unless it has been changed since.
func (s *Service) GetRole(peer identity.Identity) identity.Role {
	if role, err := identity.ParseRole(s.revocations.entries[peer.ID].GetRole()); err == nil {
		return role
	}
	return peer.Role
}

// revocationCache is this server's copy of the revocation list. Two servers that exchange their
// revisions both end up with the later list.
type revocationCache struct {
	service  *Service
	revision *wire.DirectoryRevision
	entries  map[wire.ID]*wire.Revocation
	// confirmed holds the revision that each server last reported.
	confirmed      map[wire.ID]*wire.DirectoryRevision
	pushTimer      *clock.Timer
	gossipTimer    *clock.Timer
	gossipInterval time.Duration
}

func newRevocationCache(service *Service) *revocationCache {
	c := &revocationCache{
		service:        service,
		entries:        map[wire.ID]*wire.Revocation{},
		confirmed:      map[wire.ID]*wire.DirectoryRevision{},
		gossipInterval: minRevocationGossipInterval,
	}
	c.pushTimer = service.env.Scheduler.NewTimer(c.pushList)
	c.gossipTimer = service.env.Scheduler.AfterFunc(0, c.gossipRevision)
	transport.HandleProto(service.endpoint, wire.KindRevocationStatus, transport.FromServers, c.handleStatus)
	transport.HandleProto(service.endpoint, wire.KindRevocationList, transport.FromServers, c.handleList)
	service.overlay.OnMemberChange(func(server wire.ID) {
		// The server may have restarted and lost its copy.
		delete(c.confirmed, server)
		c.schedulePush()
	})
	return c
}

func (c *revocationCache) schedulePush() {
	c.pushTimer.ResetIfEarlier(c.service.env.Scheduler.Now().Add(revocationPushDelay))
}

// pushList takes the list from the local replica, if there is one, and announces it.
func (c *revocationCache) pushList() {
	local := c.service.shards[revocationRange]
	if local == nil {
		return
	}
	if revision := local.newRevision(local.revocationsVersion); revision.IsAfter(c.revision) {
		c.entries = maps.Clone(local.revocations)
		c.enforceRevision(revision)
	}
	for _, server := range c.service.listOtherServers() {
		if c.revision.IsAfter(c.confirmed[server.ID]) {
			c.requestStatus(server.ID)
			c.pushTimer.ResetAfter(revocationPushInterval)
		}
	}
}

func (c *revocationCache) gossipRevision() {
	env := c.service.env
	if servers := c.service.listOtherServers(); len(servers) > 0 {
		c.requestStatus(servers[env.Random.IntN(len(servers))].ID)
	}
	c.gossipTimer.ResetAfter(env.AddJitter(c.gossipInterval))
	c.gossipInterval = min(2*c.gossipInterval, maxRevocationGossipInterval)
}

func (c *revocationCache) requestStatus(server wire.ID) {
	c.service.overlay.SendProto(server, wire.KindRevocationStatus, &wire.RevocationStatus{Revision: c.revision, ExpectsResponse: true})
}

func (c *revocationCache) handleStatus(session *transport.Session, status *wire.RevocationStatus) {
	c.confirmed[session.Peer().ID] = status.Revision
	if c.revision.IsAfter(status.Revision) {
		session.SendProto(wire.KindRevocationList, c.encodeDifference(status.Revision))
	} else if status.ExpectsResponse {
		session.SendProto(wire.KindRevocationStatus, &wire.RevocationStatus{Revision: c.revision})
	}
}

// encodeDifference returns what a server with the base revision lacks.
func (c *revocationCache) encodeDifference(base *wire.DirectoryRevision) *wire.RevocationList {
	list := &wire.RevocationList{Revision: c.revision}
	if base.GetGeneration() == c.revision.Generation {
		list.BaseVersion = base.GetVersion()
	}
	for _, revocation := range c.entries {
		if revocation.ListVersion > list.BaseVersion {
			list.Revocations = append(list.Revocations, revocation)
		}
	}
	slices.SortFunc(list.Revocations, func(a, b *wire.Revocation) int { return cmp.Compare(a.ListVersion, b.ListVersion) })
	return list
}

func (c *revocationCache) handleList(session *transport.Session, list *wire.RevocationList) {
	isComplete := list.BaseVersion == 0
	hasBase := list.Revision.GetGeneration() == c.revision.GetGeneration() && list.BaseVersion <= c.revision.GetVersion()
	if list.Revision.IsAfter(c.revision) && (isComplete || hasBase) {
		if isComplete {
			clear(c.entries)
		}
		for _, revocation := range list.Revocations {
			c.entries[wire.HandsetID(revocation.Handset)] = revocation
		}
		c.enforceRevision(list.Revision)
	}
	session.SendProto(wire.KindRevocationStatus, &wire.RevocationStatus{Revision: c.revision})
}

// enforceRevision records the revision of c.entries and closes the sessions that they revoke.
func (c *revocationCache) enforceRevision(revision *wire.DirectoryRevision) {
	c.revision = revision
	c.service.endpoint.CloseSessions(func(peer identity.Identity) bool { return c.service.Authorize(peer) != nil })
}
