package directory

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

// A presence request is sent presenceAttempts times to a server that does not respond.
const (
	presenceAttempts      = 3
	presenceRetryInterval = 300 * time.Millisecond
)

// Presence is a set of connected handsets.
type Presence map[wire.ID]bool

// Contains reports whether the named handset is in the set.
func (p Presence) Contains(handset string) bool { return p[wire.HandsetID(handset)] }

// FetchPresence asks every server for its registered handsets. If group is not empty, it selects
// those that have acknowledged their membership of it. The handsets of a server that does not
// respond within a second are missing from the result.
func (s *Service) FetchPresence(group string, done func(Presence)) {
	s.presence.startQuery(&wire.PresenceRequest{Group: group}, done)
}

// FetchListeners is like FetchPresence for the handsets that are subscribed to the group's audio.
func (s *Service) FetchListeners(group string, done func(Presence)) {
	s.presence.startQuery(&wire.PresenceRequest{Group: group, SelectsListeners: true}, done)
}

// FetchPagePresence is FetchPresence for the handsets of one result of FetchHandsetPage.
func (s *Service) FetchPagePresence(index int, done func(Presence)) {
	span := s.getPageSpan(index)
	s.presence.startQuery(&wire.PresenceRequest{FirstRange: uint32(span.first), EndRange: uint32(span.end)}, done)
}

// FetchHandsetPresence is FetchPresence for a set that includes the named handset if it is connected.
func (s *Service) FetchHandsetPresence(name string, done func(Presence)) {
	rangeID := uint32(s.findRange(wire.HandsetID(name)))
	s.presence.startQuery(&wire.PresenceRequest{FirstRange: rangeID, EndRange: rangeID + 1}, done)
}

// listPresenceServers returns the other servers that can have a selected handset. A handset registers at a replica of its range.
func (s *Service) listPresenceServers(request *wire.PresenceRequest) (servers []wire.ID) {
	if request.EndRange == 0 {
		return convertAll(s.listOtherServers(), func(server overlay.Member) wire.ID { return server.ID })
	}
	for rangeID := request.FirstRange; rangeID < request.EndRange; rangeID++ {
		servers = append(servers, s.overlay.LocateRange(wire.RangeID(rangeID)).ListServers()...)
	}
	return slices.DeleteFunc(servers, func(server wire.ID) bool { return server == s.overlay.SelfID() || !s.overlay.IsAlive(server) })
}

// SetListenerSource sets the function that returns this server's listeners of a group.
func (s *Service) SetListenerSource(listListeners func(group wire.ID) []wire.ID) {
	s.presence.listListeners = listListeners
}

func (c *presenceCollector) listLocalHandsets(request *wire.PresenceRequest) []wire.ID {
	if request.SelectsListeners {
		return c.listListeners(wire.GroupID(request.Group))
	}
	return c.service.registrar.listPresentHandsets(request)
}

func (c *presenceCollector) startQuery(request *wire.PresenceRequest, done func(Presence)) {
	s := c.service
	request.RequestId = s.env.Random.Uint64()
	query := &presenceQuery{
		request:  request,
		awaited:  map[wire.ID]struct{}{},
		presence: Presence{},
		done:     done,
	}
	for _, id := range c.listLocalHandsets(request) {
		query.presence[id] = true
	}
	for _, server := range s.listPresenceServers(request) {
		query.awaited[server] = struct{}{}
	}
	query.timer = s.env.Scheduler.NewTimer(func() { c.sendRequests(query) })
	c.queries[query.request.RequestId] = query
	c.sendRequests(query)
}

// presenceCollector gathers the registrations, which are soft state, from all servers.
type presenceCollector struct {
	service       *Service
	queries       map[uint64]*presenceQuery
	listListeners func(group wire.ID) []wire.ID
}

type presenceQuery struct {
	request      *wire.PresenceRequest
	awaited      map[wire.ID]struct{}
	presence     Presence
	attemptCount int
	timer        *clock.Timer
	done         func(Presence)
}

func newPresenceCollector(service *Service) *presenceCollector {
	c := &presenceCollector{service: service, queries: map[uint64]*presenceQuery{}}
	transport.HandleProto(service.endpoint, wire.KindPresenceRequest, transport.FromServers, c.handleRequest)
	transport.HandleProto(service.endpoint, wire.KindPresenceResponse, transport.FromServers, c.handleResponse)
	return c
}

func (c *presenceCollector) sendRequests(query *presenceQuery) {
	if query.attemptCount == presenceAttempts || len(query.awaited) == 0 {
		c.finish(query)
		return
	}
	query.attemptCount++
	for _, server := range wire.SortedIDs(query.awaited) {
		c.service.overlay.SendProto(server, wire.KindPresenceRequest, query.request)
	}
	query.timer.ResetAfter(presenceRetryInterval)
}

func (c *presenceCollector) finish(query *presenceQuery) {
	query.timer.Stop()
	delete(c.queries, query.request.RequestId)
	query.done(query.presence)
}

func (c *presenceCollector) handleRequest(session *transport.Session, request *wire.PresenceRequest) {
	response := &wire.PresenceResponse{RequestId: request.RequestId}
	for _, id := range c.listLocalHandsets(request) {
		response.HandsetIds = append(response.HandsetIds, id[:]...)
	}
	session.SendProto(wire.KindPresenceResponse, response)
}

func (c *presenceCollector) handleResponse(session *transport.Session, response *wire.PresenceResponse) {
	query := c.queries[response.RequestId]
	if query == nil {
		return
	}
	for id := range slices.Chunk(response.HandsetIds, wire.IDSize) {
		query.presence[wire.ParseID(id)] = true
	}
	delete(query.awaited, session.Peer().ID)
	for server := range query.awaited {
		if c.service.overlay.IsAlive(server) {
			return
		}
	}
	c.finish(query)
}
