package ingest

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording/location"
	"ringtalk/internal/recording/replication"
)

// Listeners do not poll. Each refresh tells them which holds have ended and which bursts were amended.
// Notices, which may be lost, tell them sooner.

const (
	maxWatcherCount = 1024
	// Servers can subscribe to each other, so each passes a notice on only once per noticeInterval.
	noticeInterval = 500 * time.Millisecond
)

// watchers were told that a burst is not complete.
type watchers struct {
	watchingListeners []watchingListener
	watchingServers   []wire.ID
	noticedAt         clock.Time
}

type watchingListener struct {
	session *transport.Session
	request *wire.ListRequest
}

// parentStatus is what the parents of a server without a replica have said about a group's bursts.
type parentStatus struct {
	endedToken                   *uint64
	isHeld                       bool
	amendmentCount, amendedToken uint64
}

// HandleParentReply implements forwarder.Observer.
func (s *Service) HandleParentReply(id wire.ID, reply *wire.SubscribeReply) {
	if reply.EndedToken == nil {
		return
	}
	if g := s.useGroup(id); g.endedToken == nil || reply.GetEndedToken() >= *g.endedToken {
		g.parentStatus = parentStatus{
			new(reply.GetEndedToken()), reply.IsHeld, reply.AmendmentCount, reply.AmendedToken,
		}
	}
}

// CompleteReply implements forwarder.Observer.
func (s *Service) CompleteReply(id wire.ID, reply *wire.SubscribeReply) {
	if s.Locations.HasCurrentReplica(id) {
		state, stores := s.Controller.GetFloor(id), s.Locations.GetLocation(id)
		endedToken := max(floor.GetLatestToken(state), location.FindLastBurstToken(stores))
		if state.GetHeld() {
			endedToken = state.Token - 1
		}
		reply.EndedToken, reply.IsHeld = &endedToken, state.GetHeld()
		reply.AmendmentCount, reply.AmendedToken = stores.GetAmendmentCount(), stores.GetAmendedToken()
	} else if g := s.groups[id]; g != nil {
		reply.EndedToken, reply.IsHeld = g.endedToken, g.isHeld
		reply.AmendmentCount, reply.AmendedToken = g.amendmentCount, g.amendedToken
	}
}

// SetListHandler sets the function that answers the requests of WatchBurst.
func (s *Service) SetListHandler(handler func(*transport.Session, *wire.ListRequest)) {
	s.handleListRequest = handler
}

// WatchBurst passes request to the handler of SetListHandler when the burst with token has changed.
func (s *Service) WatchBurst(token uint64, session *transport.Session, request *wire.ListRequest) {
	if s.isMemoryExhausted() {
		return
	}
	b := s.useBurst(wire.ParseID(request.Group), token)
	isOfSession := func(earlier watchingListener) bool { return earlier.session == session }
	index := slices.IndexFunc(b.watchingListeners, isOfSession)
	if index >= 0 {
		request.Prefetch = cmp.Or(request.Prefetch, b.watchingListeners[index].request.Prefetch)
		b.watchingListeners[index].request = request
	} else if len(b.watchingListeners) < maxWatcherCount {
		b.watchingListeners = append(b.watchingListeners, watchingListener{session, request})
	}
}

func (b *Burst) addWatchingServer(server wire.ID) {
	if len(b.watchingServers) < maxWatcherCount && !slices.Contains(b.watchingServers, server) {
		b.watchingServers = append(b.watchingServers, server)
	}
}

// notifyWatchers runs when the burst has changed on this server. A notice is not passed on to watching
// servers: those that watch each other would answer each one with a query and a further notice.
func (b *Burst) notifyWatchers() {
	for _, server := range b.watchingServers {
		notice := &wire.BurstNotice{Group: b.group.id.Bytes(), Token: b.token, IsForWatchers: true}
		b.service.Overlay.SendProto(server, wire.KindBurstNotice, notice)
	}
	b.watchingServers = nil
	b.answerWatchingListeners()
}

func (b *Burst) answerWatchingListeners() {
	listeners := b.watchingListeners
	b.watchingListeners = nil
	b.service.invalidateListing(NewBurstKey(b.group.id, b.token, replication.AskIndexedStores))
	for _, listener := range listeners {
		b.service.handleListRequest(listener.session, listener.request)
	}
}

// announce tells the watchers of a version that is about to be stored. It tells every listener if they may
// have stopped waiting, or may not know of the burst.
func (b *Burst) announce(isAmendment bool) {
	if b.info.IsComplete() {
		b.notifyWatchers()
	}
	if s := b.service; isAmendment {
		notice := &wire.BurstNotice{Group: b.group.id.Bytes(), Token: b.token}
		for _, server := range s.Locations.ListReplicas(b.group.id) {
			s.Overlay.SendProto(server, wire.KindBurstNotice, notice)
		}
	}
}

func (s *Service) handleNotice(_ *transport.Session, notice *wire.BurstNotice) {
	b := s.useBurst(wire.ParseID(notice.Group), notice.Token)
	b.answerWatchingListeners()
	if !notice.IsForWatchers && (b.noticedAt == 0 || s.env.Scheduler.Since(b.noticedAt) > noticeInterval) {
		b.noticedAt = s.getTime()
		s.Forwarder.SendToSubscribers(b.group.id, wire.KindBurstNotice, notice)
	}
}
