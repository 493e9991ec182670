package forwarder

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

const (
	// After promptAuthorizeCount requests for one handset, the retry interval doubles up to its maximum.
	authorizeRetryInterval    = 80 * time.Millisecond
	maxAuthorizeRetryInterval = time.Second
	promptAuthorizeCount      = 4
	// maxAuthorizeBatchSize keeps a request and its reply within one datagram each.
	maxAuthorizeBatchSize = 56
	// minAuthorizeInterval separates the requests of a fan-out server in a large ring, so that a
	// replica's request rate does not grow with the rate of joins.
	minAuthorizeInterval = 20 * time.Millisecond
	// proxyTimeout is how long an entry server waits for any authorization from its fan-out servers.
	proxyTimeout = promptAuthorizeCount * authorizeRetryInterval
)

// membershipChecks is the state of a stream's requests for authorizations.
type membershipChecks struct {
	proxied         []proxiedCheck
	nextRequestAt   clock.Time
	unansweredSince clock.Time
}

// buildAuthorizeReply reads the local replica, which must exist.
func (s *Service) buildAuthorizeReply(groupID wire.ID, handsets [][]byte) *wire.AuthorizeReply {
	local, group := s.host.GetRange(groupID.Range(s.ring.RangeCount())), s.directory.GetGroup(groupID)
	reply := &wire.AuthorizeReply{
		Group: groupID.Bytes(), AsOf: &wire.DirectoryRevision{
			Generation: local.Generation(), Version: local.AppliedIndex(),
		},
	}
	if group == nil {
		reply.Denied = handsets
		return reply
	}
	reply.Version, reply.MemberCount, reply.IsIncident = group.Version, uint32(group.MemberCount()), group.IsIncident
	for _, handset := range handsets {
		if _, isMember := group.GetMember(wire.ParseID(handset)); isMember {
			reply.Allowed = append(reply.Allowed, handset)
		} else {
			reply.Denied = append(reply.Denied, handset)
		}
	}
	return reply
}

// authorizeHandset reports whether child is a member as far as this server knows, and starts a
// check if that knowledge is missing or outdated. It removes a child that is not a member.
func (t *stream) authorizeHandset(child *subscriber) bool {
	switch {
	case !child.needsAuthorization():
	case t.isSource() && t.service.getSourceTime(t.rangeID) != 0:
		t.applyAuthorization(child, t.service.buildAuthorizeReply(t.group, [][]byte{child.id[:]}))
	default:
		t.scheduleAuthorization(child.nextAuthorizeAt)
	}
	return child.mayListen()
}

func (t *stream) applyAuthorization(child *subscriber, reply *wire.AuthorizeReply) {
	isChild := func(handset []byte) bool { return wire.ParseID(handset) == child.id }
	// A replica that is cut off may lack a new group or member, so the join stays pending.
	isRefusable := child.isAuthorized || !t.layout.mayBeCutOff
	if slices.ContainsFunc(reply.Allowed, isChild) {
		child.isAuthorized, child.isOutdated = true, false
		child.checkedRevision = buildRevision(reply.Version, reply.AsOf)
		if child.mayListen() {
			child.nextAuthorizeAt, child.authorizeCount = 0, 0
		}
	} else if isRefusable && slices.ContainsFunc(reply.Denied, isChild) {
		reason := wire.Reason_REASON_NOT_MEMBER
		if reply.Version == 0 {
			reason = wire.Reason_REASON_NO_SUCH_GROUP
		}
		child.isAuthorized = false
		t.service.endpoint.CountDrop(transport.DropUnauthorized)
		t.service.sendRefusal(child.session, t.group, child.nonce, reason)
		t.removeSubscriber(child)
	}
}

// scheduleAuthorization makes requestAuthorization run at earliest, and after any Subscribe that is due.
func (t *stream) scheduleAuthorization(earliest clock.Time) {
	t.authorizeTimer.ResetIfEarlier(max(earliest, t.checks.nextRequestAt, t.getTime()))
}

func (c *subscriber) needsAuthorization() bool {
	return !c.isServer && (!c.mayListen() || c.isOutdated)
}

// requestAuthorization asks the nearest parent about the subscribers whose membership is unknown
// or outdated. A repeated request goes to every parent.
func (t *stream) requestAuthorization() {
	if t.isSource() || t.upstream == nil {
		return
	}
	t.checkAuthorizationTimeout()
	if !t.hasUpstreamSession() {
		t.authorizeTimer.ResetAfter(authorizeRetryInterval)
		return
	}
	now := t.getTime()
	handsets, isRepeated := t.appendProxiedChecks(nil)
	for _, child := range t.subscribers {
		if !child.needsAuthorization() {
			continue
		}
		if now >= child.nextAuthorizeAt {
			handsets, isRepeated = append(handsets, child.id[:]), isRepeated || child.authorizeCount > 0
			child.authorizeCount++
			retryCount := child.authorizeCount - promptAuthorizeCount
			backoff := t.service.env.ComputeBackoff(authorizeRetryInterval, maxAuthorizeRetryInterval, retryCount)
			child.nextAuthorizeAt = now.Add(backoff + t.service.endpoint.GetRetryDelay())
		}
		t.scheduleAuthorization(child.nextAuthorizeAt)
	}
	for batch := range slices.Chunk(handsets, maxAuthorizeBatchSize) {
		t.sendAuthorizeRequest(batch, isRepeated)
	}
}

// endAuthorizationBackoff runs when a parent may have become reachable.
func (t *stream) endAuthorizationBackoff() {
	for _, child := range t.subscribers {
		if child.authorizeCount > promptAuthorizeCount {
			child.nextAuthorizeAt = 0
		}
	}
	t.scheduleAuthorization(0)
}

// checkAuthorizationTimeout moves an entry server to the replicas if its fan-out servers give no authorization.
func (t *stream) checkAuthorizationTimeout() {
	switch {
	case !t.usesFanoutServers() || !slices.ContainsFunc(t.subscribers, (*subscriber).needsAuthorization):
		t.checks.unansweredSince = 0
	case t.checks.unansweredSince == 0:
		t.checks.unansweredSince = t.getTime()
	case t.getTime().Sub(t.checks.unansweredSince) >= proxyTimeout:
		t.subscribeToReplicas()
	}
}

func (t *stream) sendAuthorizeRequest(handsets [][]byte, isRepeated bool) {
	parentIndex := 0
	self := t.service.ring.Self()
	if t.service.isLargeRing() && slices.ContainsFunc(t.layout.fanoutServers, t.service.isSelf) {
		t.checks.nextRequestAt = t.getTime().Add(minAuthorizeInterval)
		// Without a replica in this site, the first parent is the controller. The followers have less to do.
		isInOwnSite := func(replica overlay.Member) bool { return replica.Site == self.Site }
		if !slices.ContainsFunc(t.layout.replicas, isInOwnSite) {
			parentIndex = 1 + int(self.ID[0])%(overlay.ReplicaCount-1)
		}
	}
	request := &wire.AuthorizeRequest{Group: t.group.Bytes(), Handsets: handsets}
	t.upstream.Uplink().SendRequest(wire.KindAuthorizeRequest, request,
		parentIndex, isRepeated, transport.SendOptions{})
}

func (s *Service) handleAuthorizeRequest(session *transport.Session, request *wire.AuthorizeRequest) {
	group := wire.ParseID(request.Group)
	child := s.findSubscriber(session, group)
	if s.getSourceTime(group.Range(s.ring.RangeCount())) != 0 && (child == nil || child.stream.isSource()) {
		session.SendProto(wire.KindAuthorizeReply, s.buildAuthorizeReply(group, request.Handsets))
		if child != nil {
			child.stream.announceIfOverloaded()
		}
	} else if child != nil && child.isEntry {
		child.stream.addProxiedChecks(session, request.Handsets)
	}
}

func (s *Service) handleAuthorizeReply(_ *transport.Session, reply *wire.AuthorizeReply) {
	t := s.streams[wire.ParseID(reply.Group)]
	if t == nil || t.isSource() {
		return
	}
	t.checks.unansweredSince = 0
	previous := t.definition
	if !t.adoptDefinition(reply) {
		return
	}
	if previous.memberCount != t.definition.memberCount || previous.isIncident != t.definition.isIncident {
		t.refreshRole()
	}
	t.answerProxiedChecks(reply)
	for _, child := range slices.Backward(t.subscribers) {
		if !child.isServer {
			t.applyAuthorization(child, reply)
		}
	}
	t.admitSubscribers()
}
