package forwarder

import (
	"slices"
	"time"

	"ringtalk/internal/transport"
	"ringtalk/internal/wire"
)

const (
	authorizeRetryInterval = 80 * time.Millisecond
	// maxAuthorizeBatchSize keeps a request and its reply within one datagram each.
	maxAuthorizeBatchSize = 56
)

// definition is what forwarding needs to know of a group.
type definition struct {
	// version is zero if the group does not exist or no replica has answered yet.
	version     uint64
	memberCount int
	isIncident  bool
}

// buildAuthorizeReply reads the local replica.
func (s *Service) buildAuthorizeReply(groupID wire.ID, handsets [][]byte) *wire.AuthorizeReply {
	group := s.directory.GetGroup(groupID)
	if group == nil {
		return &wire.AuthorizeReply{Group: groupID.Bytes(), Denied: handsets}
	}
	reply := &wire.AuthorizeReply{Group: groupID.Bytes(), Version: group.Version, MemberCount: uint32(group.MemberCount()), IsIncident: group.IsIncident}
	for _, handset := range handsets {
		if _, isMember := group.GetMember(wire.ParseID(handset)); isMember {
			reply.Allowed = append(reply.Allowed, handset)
		} else {
			reply.Denied = append(reply.Denied, handset)
		}
	}
	return reply
}

// setDefinition stores the group's version. On a replica, a new one makes the fan-out servers
// refresh, learn it, and check their subscribers again.
func (t *stream) setDefinition(reply *wire.AuthorizeReply) {
	if reply.Version != t.definition.version && t.isSource() {
		for _, child := range t.subscribers {
			if child.isServer {
				child.requestRefresh()
			}
		}
	}
	t.definition = definition{reply.Version, int(reply.MemberCount), reply.IsIncident}
}

// authorizeHandset reports whether child is a member as far as this server knows, and starts a
// check if that knowledge is missing or outdated. It removes a child that is not a member.
func (t *stream) authorizeHandset(child *subscriber) bool {
	switch {
	case child.authorizedVersion != 0 && child.authorizedVersion == t.definition.version:
	case t.isSource():
		t.applyVerdict(child, t.service.buildAuthorizeReply(t.group, [][]byte{child.id[:]}))
	default:
		t.authorizeTimer.ResetIfEarlier(child.authorizeRequestedAt.Add(authorizeRetryInterval))
	}
	return child.authorizedVersion != 0
}

func (t *stream) applyVerdict(child *subscriber, reply *wire.AuthorizeReply) {
	isChild := func(handset []byte) bool { return wire.ParseID(handset) == child.id }
	if slices.ContainsFunc(reply.Allowed, isChild) {
		child.authorizedVersion, child.authorizeRequestedAt = reply.Version, 0
	} else if slices.ContainsFunc(reply.Denied, isChild) {
		reason := wire.Reason_REASON_NOT_MEMBER
		if reply.Version == 0 {
			reason = wire.Reason_REASON_NO_SUCH_GROUP
		}
		child.authorizedVersion = 0
		t.service.endpoint.CountDrop(transport.DropUnauthorized)
		t.service.sendRefusal(child.session, t.group, child.nonce, reason)
		t.removeSubscriber(child)
	}
}

// requestAuthorization asks the nearest replica about the subscribers whose membership is unknown
// or outdated. A repeated request goes to every replica.
func (t *stream) requestAuthorization() {
	if t.isSource() || t.upstream == nil {
		return
	}
	now := t.getTime()
	var handsets [][]byte
	isRepeated := false
	for _, child := range t.subscribers {
		if child.isServer || child.authorizedVersion != 0 && child.authorizedVersion == t.definition.version {
			continue
		}
		if child.authorizeRequestedAt == 0 || now.Sub(child.authorizeRequestedAt) >= authorizeRetryInterval {
			isRepeated = isRepeated || child.authorizeRequestedAt != 0
			handsets, child.authorizeRequestedAt = append(handsets, child.id[:]), now
		}
		t.authorizeTimer.ResetIfEarlier(child.authorizeRequestedAt.Add(authorizeRetryInterval))
	}
	for batch := range slices.Chunk(handsets, maxAuthorizeBatchSize) {
		t.upstream.SendRequest(wire.KindAuthorizeRequest, &wire.AuthorizeRequest{Group: t.group.Bytes(), Handsets: batch}, 0, isRepeated, transport.SendOptions{})
	}
}

func (s *Service) handleAuthorizeRequest(session *transport.Session, request *wire.AuthorizeRequest) {
	if group := wire.ParseID(request.Group); s.getSourceTime(group.Range(s.ring.RangeCount())) != 0 {
		session.SendProto(wire.KindAuthorizeReply, s.buildAuthorizeReply(group, request.Handsets))
	}
}

func (s *Service) handleAuthorizeReply(_ *transport.Session, reply *wire.AuthorizeReply) {
	t := s.streams[wire.ParseID(reply.Group)]
	if t == nil || t.isSource() {
		return
	}
	// A lagging replica may report an older version, or not have the group yet.
	if reply.Version < t.definition.version {
		return
	}
	if t.definition != (definition{reply.Version, int(reply.MemberCount), reply.IsIncident}) {
		t.setDefinition(reply)
		t.refreshRole()
	}
	for _, child := range slices.Backward(t.subscribers) {
		if !child.isServer {
			t.applyVerdict(child, reply)
		}
	}
	t.admitSubscribers()
}

// noteGroupVersion records the version in a replica's SubscribeReply. If it is newer, or says that
// the group is gone, every membership is checked again.
func (t *stream) noteGroupVersion(version uint64) {
	if !t.isSource() && (version == 0 || version > t.definition.version) {
		t.definition.version = version
	}
}
