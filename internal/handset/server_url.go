package handset

import (
	"errors"
	"net/netip"
	"strings"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// OnServerURL sets the receiver of the responses to RequestServerURL. Call it at most once.
func (h *Handset) OnServerURL(handle func(address netip.AddrPort, url string)) {
	h.endpoint.Handle(wire.KindServerURLResponse, transport.FromServers, func(_ *transport.Session, payload []byte) {
		text, url, _ := strings.Cut(string(payload), " ")
		if address, err := netip.ParseAddrPort(text); err == nil {
			handle(address, url)
		} else {
			h.endpoint.CountDrop(transport.DropMalformed)
		}
	})
}

// RequestServerURL asks a server that answers for the URL of the server at address. It is not retransmitted.
func (h *Handset) RequestServerURL(address netip.AddrPort) {
	if h.isClosed {
		return
	}
	if session := h.pool.PickEntry(0); session != nil {
		session.Send(wire.KindServerURLRequest, []byte(address.String()))
	}
}

// OnServerSession adds a receiver of the address of each server with which a handshake has succeeded.
func (h *Handset) OnServerSession(handle func(address netip.AddrPort)) {
	h.endpoint.OnEstablished(func(session *transport.Session) {
		if session.Peer().IsServer() {
			handle(session.RemoteAddress())
		}
	})
}

// OnWrongPeer adds a receiver of the addresses at which another node than the dialed one has answered.
func (h *Handset) OnWrongPeer(handle func(address netip.AddrPort)) {
	h.endpoint.OnRejected(func(session *transport.Session, err error) {
		if errors.Is(err, transport.ErrUnexpectedPeer) {
			handle(session.RemoteAddress())
		}
	})
}
