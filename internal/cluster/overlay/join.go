package overlay

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	joinRetryInterval   = 2 * time.Second
	joinWarningInterval = 10 * time.Second
)

type joinState struct {
	isJoined          bool
	hasInitialMembers bool
	// bootstrapSessions has one element per address of Config.Bootstrap, which is nil while it is not dialed.
	bootstrapSessions []*transport.Session
	nextBootstrapAt   clock.Time
	// joinSession carried the latest join request.
	joinSession         *transport.Session
	nextJoinAt          clock.Time
	nextJoinWarningAt   clock.Time
	nextMismatchLogAt   clock.Time
	admitWithoutTableAt clock.Time
}

// IsJoined reports whether this server has received the tables of another since it started, or is
// the only server that it knows of.
func (o *Overlay) IsJoined() bool { return o.isJoined && o.conflict == nil }

// KnowsRing is false for a server with an empty disk until it has joined. It then seems to be the only member.
func (o *Overlay) KnowsRing() bool { return o.isJoined || o.hasInitialMembers }

// ListMembersToStore returns the table for Config.Members of the next start. A new server stores no
// other until it has joined: two that knew only each other would form a ring of their own.
func (o *Overlay) ListMembersToStore() []Member {
	if !o.KnowsRing() {
		return []Member{o.Self()}
	}
	return o.Members()
}

// canAdmit reports whether this server is known to belong to the ring, and so may answer a join request.
// If no server has its membership table, a replica shows that: after a wait for a better answer, it suffices to
// know a majority of the voters of each range that has one here.
func (o *Overlay) canAdmit() bool {
	if o.KnowsRing() {
		return true
	}
	hasReplica := false
	for _, descriptor := range o.descriptors {
		if descriptor.HasReplica(o.self.ID) {
			voters := descriptor.ListVoters()
			unknown := slices.DeleteFunc(slices.Clone(voters), func(voter wire.ID) bool { return o.members[voter] != nil })
			if hasReplica = true; 2*len(unknown) >= len(voters) {
				return false
			}
		}
	}
	return hasReplica && o.env.Scheduler.Now() >= o.admitWithoutTableAt
}

func (o *Overlay) initializeJoin() {
	o.hasInitialMembers = slices.ContainsFunc(o.ring, func(entry *memberEntry) bool {
		return entry != o.self && entry.State != StateLeft
	})
	o.SetBootstrap(o.config.Bootstrap)
	// Only a server that has joined stores other members. If they have all left, it is the whole ring.
	o.isJoined = !o.hasInitialMembers && (len(o.bootstrapSessions) == 0 || len(o.ring) > 1)
	o.nextJoinWarningAt = o.env.Scheduler.Now().Add(joinWarningInterval)
	o.admitWithoutTableAt = o.nextJoinWarningAt
}

// maintainBootstrapSessions dials the bootstrap addresses until this server has joined. Afterwards it dials
// those that belong to no live member for as long as any peer is down, because that peer may have moved there.
func (o *Overlay) maintainBootstrapSessions() {
	if o.env.Scheduler.Now() < o.nextBootstrapAt {
		return
	}
	o.nextBootstrapAt = o.env.Scheduler.Now().Add(heartbeatInterval)
	isAnyDown := slices.ContainsFunc(o.linkList, func(link *link) bool { return link.isDown })
	for index, address := range o.config.Bootstrap {
		isOwner := func(entry *memberEntry) bool { return entry.Address == address && o.IsAlive(entry.ID) }
		isRequired := !o.isJoined || isAnyDown && !slices.ContainsFunc(o.ring, isOwner)
		switch session := o.bootstrapSessions[index]; {
		case isRequired && (session == nil || session.IsClosed()):
			o.bootstrapSessions[index] = o.endpoint.Dial(address, wire.ID{})
		case !isRequired && session != nil:
			session.Close()
			o.bootstrapSessions[index] = nil
		}
	}
}

// continueJoin repeats the join request on a random established session. Without one it dials a
// further known member, since the neighbors and the bootstrap servers may all be gone.
func (o *Overlay) continueJoin() {
	now := o.env.Scheduler.Now()
	if o.isJoined || now < o.nextJoinAt {
		return
	}
	if now >= o.nextJoinWarningAt {
		o.nextJoinWarningAt = now.Add(joinWarningInterval)
		o.env.Logger.Warn("no server has answered the join request", "bootstrap", o.config.Bootstrap)
		o.GetSession(o.ring[o.env.Random.IntN(len(o.ring))].ID)
	}
	var sessions []*transport.Session
	for _, link := range o.linkList {
		sessions = append(sessions, o.selectSession(link))
	}
	sessions = slices.DeleteFunc(append(sessions, o.bootstrapSessions...), func(session *transport.Session) bool {
		return session == nil || !session.IsEstablished() || session.Peer().ID == o.self.ID
	})
	if len(sessions) > 0 {
		o.requestJoin(sessions[o.env.Random.IntN(len(sessions))])
	}
}

func (o *Overlay) requestJoin(session *transport.Session) {
	if o.isJoined || o.env.Scheduler.Now() < o.nextJoinAt {
		return
	}
	o.joinSession, o.nextJoinAt = session, o.env.Scheduler.Now().Add(joinRetryInterval)
	request := o.newBucketDigest()
	request.IsJoin = true
	o.sendMember(session, o.self)
	session.SendProto(wire.KindOverlayDigest, request)
}

func (o *Overlay) completeJoin() {
	if o.isJoined {
		return
	}
	o.isJoined = true
	o.env.Logger.Info("joined the overlay", "member_count", len(o.ring))
	// The delay lets replies arrive that peers have addressed to the bootstrap sessions.
	o.nextBootstrapAt = o.env.Scheduler.Now().Add(2 * inboundSessionLifetime)
	o.queueMember(o.self)
	o.queueNotification(o.self.ID)
}

// checkRangeCount reports whether the peer cuts the ring as this server does.
func (o *Overlay) checkRangeCount(session *transport.Session, rangeCount uint32) bool {
	if int(rangeCount) == o.config.RangeCount {
		return true
	}
	o.reportIgnoredPeer(transport.DropUnauthorized, "ignoring a server with a different range_count",
		"peer", session.Peer().Name, "peer_range_count", rangeCount, "range_count", o.config.RangeCount)
	return false
}

// reportIgnoredPeer counts a drop, and logs at most one error per joinWarningInterval.
func (o *Overlay) reportIgnoredPeer(reason transport.DropReason, message string, attributes ...any) {
	o.endpoint.CountDrop(reason)
	if now := o.env.Scheduler.Now(); now >= o.nextMismatchLogAt {
		o.nextMismatchLogAt = now.Add(joinWarningInterval)
		o.env.Logger.Error(message, attributes...)
	}
}
