package registrar

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/transport"
)

// presenceTimeout is how long a query waits for a server that is not known to be down.
const presenceTimeout = 900 * time.Millisecond

// FetchPresence asks every server for its registered handsets. If group is not empty, it selects
// those that have acknowledged their membership of it. The handsets of a server that does not
// respond within a second are missing from the result.
func (r *Registrar) FetchPresence(group string, done func(directory.Presence)) {
	r.fetchPresence(&wire.PresenceRequest{Group: group}, done)
}

// FetchPagePresence is FetchPresence for the handsets of one result of FetchHandsetPage.
func (r *Registrar) FetchPagePresence(index int, done func(directory.Presence)) {
	span := r.GetPageSpan(index)
	r.fetchPresence(&wire.PresenceRequest{FirstRange: uint32(span.First), EndRange: uint32(span.End)}, done)
}

// FetchHandsetPresence is FetchPresence for a set that includes the named handset if it is connected.
func (r *Registrar) FetchHandsetPresence(name string, done func(directory.Presence)) {
	rangeID := uint32(r.FindRange(wire.HandsetID(name)))
	r.fetchPresence(&wire.PresenceRequest{FirstRange: rangeID, EndRange: rangeID + 1}, done)
}

// listPresenceServers returns the other servers that can have a selected handset.
// A handset registers at a replica of its range.
func (r *Registrar) listPresenceServers(request *wire.PresenceRequest) (servers []wire.ID) {
	if request.EndRange == 0 {
		return r.Overlay.ListPeers()
	}
	for rangeID := request.FirstRange; rangeID < request.EndRange; rangeID++ {
		servers = append(servers, r.Overlay.LocateRange(wire.RangeID(rangeID)).ListServers()...)
	}
	slices.SortFunc(servers, wire.ID.Compare)
	return slices.DeleteFunc(slices.Compact(servers), func(server wire.ID) bool { return server == r.Overlay.SelfID() })
}

// SetListenerSource sets the function that returns this server's listeners of a group.
func (r *Registrar) SetListenerSource(listListeners func(group wire.ID) []presence.Evidence) {
	r.listListeners = listListeners
}

// answerPresence returns this server's part of the answer to request.
func (r *Registrar) answerPresence(request *wire.PresenceRequest) *wire.PresenceResponse {
	response := &wire.PresenceResponse{}
	switch {
	case request.RequestsEvidence:
		evidence := append(r.listListeners(wire.GroupID(request.Group)), r.listRegisteredMembers(request)...)
		response.Evidence = presence.EncodeEvidence(evidence)
	case request.SelectsListeners:
		for _, listener := range r.listListeners(wire.GroupID(request.Group)) {
			if listener.IsListening() {
				response.HandsetIds = append(response.HandsetIds, listener.Handset[:]...)
			}
		}
	default:
		for _, id := range r.listPresentHandsets(request) {
			response.HandsetIds = append(response.HandsetIds, id[:]...)
		}
	}
	return response
}

// fetchPresence gathers the registrations, which are soft state, from the servers.
func (r *Registrar) fetchPresence(request *wire.PresenceRequest, done func(directory.Presence)) {
	connected := directory.Presence{}
	r.askServers(request, func(response *wire.PresenceResponse) {
		for id := range slices.Chunk(response.GetHandsetIds(), wire.IDSize) {
			connected[wire.ParseID(id)] = true
		}
	}, func([]wire.ID) { done(connected) })
}

// askServers calls visit with each response, and then done with the servers that are down or did not answer.
func (r *Registrar) askServers(request *wire.PresenceRequest, visit func(*wire.PresenceResponse), done func(silent []wire.ID)) {
	visit(r.answerPresence(request))
	var alive, silent []wire.ID
	for _, server := range r.listPresenceServers(request) {
		if r.Overlay.IsAlive(server) {
			alive = append(alive, server)
		} else {
			silent = append(silent, server)
		}
	}
	rpc.VisitAll(alive, func(server wire.ID, finish func()) {
		call := rpc.Call[*wire.PresenceRequest, *wire.PresenceResponse]{
			Server: server, Request: proto.CloneOf(request), Timeout: presenceTimeout,
		}
		call.Request.UndeliveredMembers = r.selectReplicatedHandsets(request.UndeliveredMembers, server)
		r.presenceCalls.Start(call, func(response *wire.PresenceResponse, err error) {
			if err == nil {
				visit(response)
			} else {
				silent = append(silent, server)
			}
			finish()
		})
	}, func() { done(silent) })
}

func (r *Registrar) initializePresenceCalls() {
	protocol := rpc.Protocol[*wire.PresenceRequest, *wire.PresenceResponse]{
		RequestKind: wire.KindPresenceRequest, ResponseKind: wire.KindPresenceResponse, Serve: r.servePresence,
		RequestID:  func(request *wire.PresenceRequest) *uint64 { return &request.RequestId },
		ResponseID: func(response *wire.PresenceResponse) *uint64 { return &response.RequestId },
	}
	r.presenceCalls = rpc.NewTable(r.Env, r.Endpoint, r.Overlay, protocol)
}

func (r *Registrar) servePresence(
	_ *transport.Session, request *wire.PresenceRequest, reply func(*wire.PresenceResponse, rpc.ReplyOptions),
) {
	reply(r.answerPresence(request), rpc.ReplyOptions{})
}
