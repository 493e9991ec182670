package handset

import (
	"bytes"
	"fmt"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// OnRenewal sets the receiver of the answers to RequestRenewal. Call it at most once.
func (h *Handset) OnRenewal(handle func(response []byte, err error)) {
	h.endpoint.Handle(wire.KindRenewalResponse, transport.FromServers, func(_ *transport.Session, payload []byte) {
		handle(bytes.Clone(payload), nil)
	})
	h.endpoint.Handle(wire.KindRenewalRefusal, transport.FromServers, func(session *transport.Session, reason []byte) {
		handle(nil, fmt.Errorf("server %q refused the renewal: %s", session.Peer().Name, reason))
	})
}

// RequestRenewal asks a server for a new certificate of the current key, and reports whether it reaches one.
// The request is not retransmitted. Successive attempts go to different servers.
func (h *Handset) RequestRenewal(attempt int) (isSent bool) {
	if h.isClosed {
		return false
	}
	session := h.pool.PickEntry(attempt)
	if session != nil {
		session.Send(wire.KindRenewalRequest, h.endpoint.Credentials().PublicKey[:])
	}
	return session != nil
}
