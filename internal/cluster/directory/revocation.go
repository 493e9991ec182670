package directory

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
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
	// storedListGracePeriod is how long a restarted server may need to replace an outdated stored list.
	storedListGracePeriod = 5 * time.Second
)

// Authorize returns an error if peer's certificate is revoked. It wraps identity.ErrRevoked, which
// ends the handset's calls, unless the list was just restored and may lack a new enrollment.
func (s *Service) Authorize(peer identity.Identity) error {
	if revocation := s.revocations.entries[peer.ID]; revocation == nil || peer.IssuedAt.Unix() >= revocation.MinIssuedAtS {
		return nil
	}
	cause := identity.ErrRevoked
	if s.env.Scheduler.Now() < s.revocations.provisionalUntil {
		cause = errRevokedInStoredList
	}
	return fmt.Errorf("%w: handset %q, issued at %s", cause, peer.Name, peer.IssuedAt.Format(time.RFC3339))
}

var errRevokedInStoredList = errors.New("certificate revoked before the server's restart")

// OnRevocationChange sets the observer that runs when this server adopts a newer revocation list.
func (s *Service) OnRevocationChange(observer func()) { s.revocations.notifyChange = observer }

// ExportRevocations encodes this server's revocation list for RestoreRevocations.
func (s *Service) ExportRevocations() []byte {
	encoded, _ := proto.Marshal(s.revocations.encodeDifference(nil)) // Its strings were valid when decoded.
	return encoded
}

// RestoreRevocations adopts the list of the previous run. Any newer list replaces it.
func (s *Service) RestoreRevocations(encoded []byte) error {
	var list wire.RevocationList
	if err := proto.Unmarshal(encoded, &list); err != nil {
		return err
	}
	s.revocations.adoptList(&list)
	s.revocations.provisionalUntil = s.env.Scheduler.Now().Add(storedListGracePeriod)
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
	notifyChange   func()
	// provisionalUntil is the end of the grace period of a restored list.
	provisionalUntil clock.Time
}

func newRevocationCache(service *Service) *revocationCache {
	c := &revocationCache{
		service:        service,
		entries:        map[wire.ID]*wire.Revocation{},
		confirmed:      map[wire.ID]*wire.DirectoryRevision{},
		gossipInterval: minRevocationGossipInterval,
		notifyChange:   func() {},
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
	if base.GetGeneration() == c.revision.GetGeneration() {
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
	c.adoptList(list)
	session.SendProto(wire.KindRevocationStatus, &wire.RevocationStatus{Revision: c.revision})
}

func (c *revocationCache) adoptList(list *wire.RevocationList) {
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
}

// enforceRevision records the revision of c.entries and closes the sessions that they revoke.
func (c *revocationCache) enforceRevision(revision *wire.DirectoryRevision) {
	c.revision, c.provisionalUntil = revision, 0
	c.notifyChange()
	c.service.endpoint.CloseSessions(func(peer identity.Identity) bool { return c.service.Authorize(peer) != nil })
}
