package controller

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/network/transport"
)

const (
	// maxHopCount allows a fan-out server and then a follower to forward a request.
	maxHopCount = 2
	// proxyRetention exceeds the interval at which a handset repeats an open request.
	proxyRetention = 5 * time.Second
)

// requester identifies one run of a handset's program.
type requester struct {
	handset  string
	instance uint64
}

func getRequester(entry *wire.FloorEntry) requester {
	return requester{entry.GetHandset(), entry.GetInstance()}
}

type proxyKey struct {
	requester
	group wire.ID
}

// transmission is one received FloorRequest, with the path for its answer.
type transmission struct {
	*wire.FloorRequest
	session *transport.Session
}

func (s *Service) handleRequest(session *transport.Session, request *wire.FloorRequest) {
	group := wire.ParseID(request.Group)
	if group.IsZero() || request.Entry == nil {
		s.endpoint.CountDrop(transport.DropMalformed)
		return
	}
	s.stats.RequestsReceived++
	floors := s.ranges[s.getRangeID(group)]
	if floors != nil && !floors.replica.IsLeader() && !floors.hasOtherLeader() && request.VoiceMessage == nil {
		floors.holdRequest(transmission{request, session})
	}
	if peer := session.Peer(); !peer.IsServer() {
		request.Entry.Handset, request.Proxy, request.HopCount = peer.Name, nil, 0
		request.IssuedAtMs, request.SentAt, request.SentAtHopCount = peer.IssuedAt.UnixMilli(), request.Nonce, 0
		// The entry goes into the log, which must not store whatever a handset appends to it.
		request.Entry.ProtoReflect().SetUnknown(nil)
		request.ProtoReflect().SetUnknown(nil)
		s.shortenTurnover(group, session, request)
	}
	if request.VoiceMessage != nil && !s.acceptsVoiceMessage(transmission{request, session}) {
		return
	}
	s.raiseMissingAlarm(group, request.Entry)
	if s.isForwardedForRevokedHandset(request) {
		s.endpoint.CountDrop(transport.DropUnauthorized)
		return
	}
	if convertSendTime(session, request); s.isExpired(request) {
		s.endpoint.CountDrop(transport.DropReplayed)
		return
	}
	if floors != nil && floors.syncLeadership() {
		floors.handleRequest(group, transmission{request, session})
	} else {
		s.forwardRequest(group, transmission{request, session})
	}
}

// raiseMissingAlarm raises the alarm of an emergency request whose handset raises none.
func (s *Service) raiseMissingAlarm(group wire.ID, request *wire.FloorEntry) {
	if floor.LacksAlarm(request) {
		s.alarms.RaiseForRequest(group, request)
	}
}

func (s *Service) forwardRequest(group wire.ID, request transmission) {
	rangeID := s.getRangeID(group)
	descriptor := s.ring.LocateRange(rangeID)
	local := s.host.GetRange(rangeID)
	if local != nil && (request.Overdue || local.Leader().IsZero()) {
		local.SuspectLeader()
	}
	if request.HopCount >= maxHopCount || s.isSheddable(request, descriptor.Leader) {
		return
	}
	targets := []wire.ID{descriptor.Leader}
	if local != nil && local.IsCurrent() && !local.Leader().IsZero() {
		targets[0] = local.Leader()
	} else if request.Overdue || !s.ring.IsAlive(descriptor.Leader) {
		targets = descriptor.ListServers()
	}
	if request.HopCount == 0 {
		request.Proxy = s.ring.SelfID().Bytes()
		s.proxied.store(s.env.Scheduler.Now(), proxyRetention,
			proxyKey{getRequester(request.Entry), group}, request.session)
	} else if floors := s.ranges[rangeID]; floors != nil {
		floors.earlierProxies.store(s.env.Scheduler.Now(), proxyRetention,
			proxyKey{getRequester(request.Entry), group}, wire.ParseID(request.Proxy))
	}
	request.HopCount++
	s.stats.RequestsForwarded++
	for _, target := range targets {
		if target != s.ring.SelfID() {
			s.ring.SendProto(target, wire.KindFloorRequest, request.FloorRequest)
		}
	}
}

// sendStatus answers through the proxy, and also through the follower that forwarded request if the proxy seems to be down.
func (s *Service) sendStatus(request transmission, status *wire.FloorStatus) {
	if request.Proxy == nil {
		request.session.SendProto(wire.KindFloorStatus, status)
		return
	}
	proxy, sender := wire.ParseID(request.Proxy), request.session.Peer().ID
	s.ring.SendProto(proxy, wire.KindFloorStatus, status)
	switch {
	case sender == proxy:
	case !s.ring.IsAlive(proxy):
		s.ring.SendProto(sender, wire.KindFloorStatus, status)
	case request.Overdue:
		s.ring.Suspect(proxy) // This server may have an idle session to it, which no heartbeat tests.
	}
}

func (s *Service) handleProxiedStatus(sender *transport.Session, status *wire.FloorStatus) {
	key := proxyKey{getRequester(status.Entry), wire.ParseID(status.Group)}
	if session, _ := s.proxied.find(key); session != nil {
		session.SendProto(wire.KindFloorStatus, status)
	}
	// The handset may also have sent its request here without receiving from here, so the status takes both paths.
	floors := s.ranges[s.getRangeID(key.group)]
	if floors == nil || floors.replica.Leader() != sender.Peer().ID {
		return // Only a status from the leader takes a further hop, so none circulates.
	}
	if proxy, isFound := floors.earlierProxies.find(key); isFound && proxy != sender.Peer().ID {
		s.ring.SendProto(proxy, wire.KindFloorStatus, status)
	}
}
