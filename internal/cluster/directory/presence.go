package directory

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/transport"
)

// presenceTimeout is how long a query waits for a server that is not known to be down.
const presenceTimeout = 900 * time.Millisecond

// Presence is a set of connected handsets.
type Presence map[wire.ID]bool

// Contains reports whether the named handset is in the set.
func (p Presence) Contains(handset string) bool { return p[wire.HandsetID(handset)] }

// FetchPresence asks every server for its registered handsets. If group is not empty, it selects
// those that have acknowledged their membership of it. The handsets of a server that does not
// respond within a second are missing from the result.
func (s *Service) FetchPresence(group string, done func(Presence)) {
	s.fetchPresence(&wire.PresenceRequest{Group: group}, done)
}

// FetchListeners is like FetchPresence for the handsets that are subscribed to the group's audio.
func (s *Service) FetchListeners(group string, done func(Presence)) {
	s.fetchPresence(&wire.PresenceRequest{Group: group, SelectsListeners: true}, done)
}

// FetchPagePresence is FetchPresence for the handsets of one result of FetchHandsetPage.
func (s *Service) FetchPagePresence(index int, done func(Presence)) {
	span := s.getPageSpan(index)
	s.fetchPresence(&wire.PresenceRequest{FirstRange: uint32(span.first), EndRange: uint32(span.end)}, done)
}

// FetchHandsetPresence is FetchPresence for a set that includes the named handset if it is connected.
func (s *Service) FetchHandsetPresence(name string, done func(Presence)) {
	rangeID := uint32(s.findRange(wire.HandsetID(name)))
	s.fetchPresence(&wire.PresenceRequest{FirstRange: rangeID, EndRange: rangeID + 1}, done)
}

// listPresenceServers returns the other servers that can have a selected handset.
// A handset registers at a replica of its range.
func (s *Service) listPresenceServers(request *wire.PresenceRequest) (servers []wire.ID) {
	if request.EndRange == 0 {
		return s.overlay.ListPeers()
	}
	for rangeID := request.FirstRange; rangeID < request.EndRange; rangeID++ {
		servers = append(servers, s.overlay.LocateRange(wire.RangeID(rangeID)).ListServers()...)
	}
	slices.SortFunc(servers, wire.ID.Compare)
	return slices.DeleteFunc(slices.Compact(servers), func(server wire.ID) bool { return server == s.overlay.SelfID() })
}

// SetListenerSource sets the function that returns this server's listeners of a group.
func (s *Service) SetListenerSource(listListeners func(group wire.ID) []wire.ID) {
	s.listListeners = listListeners
}

func (s *Service) listLocalHandsets(request *wire.PresenceRequest) []wire.ID {
	if request.SelectsListeners {
		return s.listListeners(wire.GroupID(request.Group))
	}
	return s.registrar.listPresentHandsets(request)
}

// fetchPresence gathers the registrations, which are soft state, from the servers.
func (s *Service) fetchPresence(request *wire.PresenceRequest, done func(Presence)) {
	presence := Presence{}
	for _, id := range s.listLocalHandsets(request) {
		presence[id] = true
	}
	isDown := func(server wire.ID) bool { return !s.overlay.IsAlive(server) }
	rpc.VisitAll(slices.DeleteFunc(s.listPresenceServers(request), isDown), func(server wire.ID, finish func()) {
		call := rpc.Call[*wire.PresenceRequest, *wire.PresenceResponse]{
			Server: server, Request: proto.CloneOf(request), Timeout: presenceTimeout,
		}
		s.presenceCalls.Start(call, func(response *wire.PresenceResponse, _ error) {
			for id := range slices.Chunk(response.GetHandsetIds(), wire.IDSize) {
				presence[wire.ParseID(id)] = true
			}
			finish()
		})
	}, func() { done(presence) })
}

func (s *Service) initializePresenceCalls() {
	protocol := rpc.Protocol[*wire.PresenceRequest, *wire.PresenceResponse]{
		RequestKind: wire.KindPresenceRequest, ResponseKind: wire.KindPresenceResponse, Serve: s.servePresence,
		RequestID:  func(request *wire.PresenceRequest) *uint64 { return &request.RequestId },
		ResponseID: func(response *wire.PresenceResponse) *uint64 { return &response.RequestId },
	}
	s.presenceCalls = rpc.NewTable(s.env, s.endpoint, s.overlay, protocol)
}

func (s *Service) servePresence(
	_ *transport.Session, request *wire.PresenceRequest, reply func(*wire.PresenceResponse, rpc.ReplyOptions),
) {
	response := &wire.PresenceResponse{}
	for _, id := range s.listLocalHandsets(request) {
		response.HandsetIds = append(response.HandsetIds, id[:]...)
	}
	reply(response, rpc.ReplyOptions{})
}
