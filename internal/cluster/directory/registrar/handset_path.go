package registrar

import (
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

// HandsetPath leads to one session of a handset: at this server, or at a proxy. It is comparable.
type HandsetPath struct {
	HandsetID   wire.ID
	isDelegated bool
	// session is nil for a path through a proxy, which has the other fields.
	session *transport.Session
	ring    *overlay.Overlay
	proxy   wire.ID
	proxyID uint64
}

// NewDirectPath returns the path of a handset's session at this server.
func NewDirectPath(session *transport.Session) HandsetPath {
	return HandsetPath{HandsetID: session.Peer().ID, isDelegated: session.Peer().IsDelegated, session: session}
}

// SendProto sends message to the handset.
func (p HandsetPath) SendProto(kind wire.Kind, message proto.Message) {
	if p.session != nil {
		p.session.SendProto(kind, message)
		return
	}
	p.ring.SendProto(p.proxy, wire.KindProxiedMessage,
		&wire.ProxiedMessage{ProxyId: p.proxyID, Kind: uint32(kind), Payload: wire.MustMarshal(message)})
}

// hasVersion5 is true for a path through a proxy, which no earlier handset requests.
func (p HandsetPath) hasVersion5() bool {
	return p.session == nil || p.session.ProtocolVersion() >= wire.ProtocolVersion5
}

func (p HandsetPath) isValidatingAddress() bool {
	return p.session != nil && p.session.IsValidatingAddress()
}
