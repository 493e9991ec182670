package registrar

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

// A handset that reaches no replica of its record registers through a proxy, which is any other server. The replica has
// the binding, so profiles, presence and call notices work as for a direct registration.

// proxiedSession is a handset's session at its proxy.
type proxiedSession struct {
	id      uint64
	session *transport.Session
	replica wire.ID
	// isRegistered says that replica has accepted the latest request.
	isRegistered bool
	// acknowledgedIDs are the quality intervals that the next response acknowledges.
	acknowledgedIDs []uint64
	alternate       *wire.RegistrarAddress
}

type proxyTable struct {
	proxiesBySession map[*transport.Session]*proxiedSession
	proxiesByID      map[uint64]*proxiedSession
	handleCallList   func(HandsetPath, *wire.CallListRequest)
}

func (r *Registrar) startProxy() {
	r.proxiesBySession, r.proxiesByID = map[*transport.Session]*proxiedSession{}, map[uint64]*proxiedSession{}
	transport.HandleProto(r.Endpoint, wire.KindProxiedRequest, transport.FromServers, r.handleProxiedRequest)
	transport.HandleProto(r.Endpoint, wire.KindProxiedMessage, transport.FromServers, r.handleProxiedMessage)
}

// ServeCallLists passes each CallListRequest to handle, at the server that has the handset's binding.
func (r *Registrar) ServeCallLists(handle func(HandsetPath, *wire.CallListRequest)) {
	r.handleCallList = handle
	transport.HandleProto(r.Endpoint, wire.KindCallListRequest, transport.FromHandsets,
		func(session *transport.Session, request *wire.CallListRequest) {
			if proxied := r.proxiesBySession[session]; proxied != nil {
				r.sendToReplica(proxied, &wire.ProxiedRequest{CallList: request})
			} else {
				handle(NewDirectPath(session), request)
			}
		})
}

// listUsableReplicas returns the other voters of the handset's record that can probably serve it.
func (r *Registrar) listUsableReplicas(handsetID wire.ID) []wire.ID {
	ring := r.Overlay
	return slices.DeleteFunc(ring.LocateRange(r.FindRange(handsetID)).ListVoters(), func(server wire.ID) bool {
		member, _ := ring.GetMember(server)
		return server == ring.SelfID() || member.State != overlay.StateActive || !ring.IsAlive(server) || ring.IsDiskStalled(server)
	})
}

// selectAlternate returns RegistrationResponse.alternate.
func (r *Registrar) selectAlternate(handsetID wire.ID, request *wire.RegistrationRequest) *wire.RegistrarAddress {
	ring := r.Overlay
	if !request.NeedsAlternate {
		return nil
	}
	isLivePeer := func(server wire.ID) bool { return server != ring.SelfID() && ring.IsAlive(server) }
	peers := ring.ListSuccessorsWhere(handsetID, ring.Self().Site, 1, isLivePeer)
	if len(peers) == 0 {
		return nil
	}
	return r.describeServers([]wire.ID{peers[0].ID})[0]
}

// tryProxyRequest passes request to a replica, and reports whether it did. A request that follows an unanswered one
// goes to the next replica.
func (r *Registrar) tryProxyRequest(session *transport.Session, request *wire.RegistrationRequest) bool {
	proxied := r.proxiesBySession[session]
	if request.IsAcknowledgement {
		if proxied != nil {
			r.sendToReplica(proxied, &wire.ProxiedRequest{Registration: request})
		}
		return proxied != nil
	}
	if !request.AcceptsProxy || r.Overlay.ClusterVersion() < wire.ProtocolVersion5 || r.Overlay.Self().State != overlay.StateActive {
		return false
	}
	replicas := r.listUsableReplicas(session.Peer().ID)
	if len(replicas) == 0 {
		return false
	}
	if proxied == nil {
		r.removeBinding(NewDirectPath(session))
		proxied = &proxiedSession{id: r.Env.Random.Uint64(), session: session, replica: replicas[r.Env.Random.IntN(len(replicas))]}
		r.proxiesBySession[session], r.proxiesByID[proxied.id] = proxied, proxied
	} else if index := slices.Index(replicas, proxied.replica); index < 0 || !proxied.isRegistered {
		r.sendToReplica(proxied, &wire.ProxiedRequest{})
		proxied.replica = replicas[(index+1)%len(replicas)]
	}
	proxied.acknowledgedIDs, proxied.isRegistered = r.handleQuality(session, request.Quality, proxied.isRegistered), false
	proxied.alternate = r.selectAlternate(session.Peer().ID, request)
	request.Quality = &wire.QualityReport{Site: request.Quality.GetSite()}
	r.sendToReplica(proxied, &wire.ProxiedRequest{Registration: request})
	return true
}

func (r *Registrar) sendToReplica(proxied *proxiedSession, request *wire.ProxiedRequest) {
	handset := proxied.session.Peer()
	request.Handset, request.IsDelegated, request.ProxyId = handset.ID.Bytes(), handset.IsDelegated, proxied.id
	r.Overlay.SendProto(proxied.replica, wire.KindProxiedRequest, request)
}

func (r *Registrar) endProxying(session *transport.Session) {
	if proxied := r.proxiesBySession[session]; proxied != nil {
		r.sendToReplica(proxied, &wire.ProxiedRequest{})
		delete(r.proxiesBySession, session)
		delete(r.proxiesByID, proxied.id)
	}
}

// hintProxiedHandsets makes the handsets refresh whose proxy or replica is server.
func (r *Registrar) hintProxiedHandsets(server wire.ID) {
	compareIDs := func(a, b *proxiedSession) int { return cmp.Compare(a.id, b.id) }
	for _, proxied := range slices.SortedFunc(maps.Values(r.proxiesByID), compareIDs) {
		if server == proxied.replica || server == r.Overlay.SelfID() {
			r.requestRefresh(proxied)
		}
	}
}

func (r *Registrar) requestRefresh(proxied *proxiedSession) {
	if proxied.isRegistered {
		proxied.session.Send(wire.KindRegistrarHint, r.Overlay.SelfID().Bytes())
	}
}

func (r *Registrar) handleProxiedMessage(sender *transport.Session, message *wire.ProxiedMessage) {
	proxied := r.proxiesByID[message.ProxyId]
	if proxied == nil || proxied.replica != sender.Peer().ID {
		return
	}
	response := &wire.RegistrationResponse{}
	switch kind := wire.Kind(message.Kind); {
	case kind == wire.KindCallNotice, kind == wire.KindCallListReply:
		proxied.session.Send(kind, message.Payload)
	case kind != wire.KindRegistrationResponse || proto.Unmarshal(message.Payload, response) != nil:
		r.Endpoint.CountDrop(transport.DropMalformed)
	case !response.IsRegistered:
		r.requestRefresh(proxied)
		proxied.isRegistered = false
	default:
		response.IsProxied, response.AcknowledgedIntervals, response.Alternate = true, proxied.acknowledgedIDs, proxied.alternate
		response.Registrars = r.describeServers(r.listUsableReplicas(proxied.session.Peer().ID))
		proxied.isRegistered, proxied.acknowledgedIDs = true, nil
		proxied.session.SendProto(kind, response)
	}
}

func (r *Registrar) handleProxiedRequest(proxy *transport.Session, request *wire.ProxiedRequest) {
	path := HandsetPath{
		HandsetID: wire.ParseID(request.Handset), isDelegated: request.IsDelegated,
		ring: r.Overlay, proxy: proxy.Peer().ID, proxyID: request.ProxyId,
	}
	switch {
	case request.CallList != nil:
		r.handleCallList(path, request.CallList)
	case request.Registration == nil:
		r.removeBinding(path)
	case r.checkService(r.FindRange(path.HandsetID)):
		r.register(path, request.Registration, nil)
	default:
		r.redirect(path, nil)
	}
}
