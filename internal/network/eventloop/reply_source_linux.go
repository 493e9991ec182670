//go:build !portable

package eventloop

import (
	"net/netip"

	"ringtalk/internal/base/clock"
)

// maxRepliesPerGeneration bounds a replySources at twice this many peers, or about 25 MB.
const maxRepliesPerGeneration = 1 << 17

func (r *replySources) recordArrival(peer netip.AddrPort, local netip.Addr) {
	if local == r.soleAddress && !r.findSource(peer).IsValid() || r.current[peer] == local {
		return
	}
	if local.Is4() && !local.IsLoopback() && local != r.soleAddress {
		r.soleAddress = netip.Addr{} // The host has gained an address.
	}
	if len(r.current) >= maxRepliesPerGeneration {
		r.current, r.previous = map[netip.AddrPort]netip.Addr{}, r.current
	}
	r.current[peer] = local
}

// receivePinned passes a datagram that was sent to local to the socket's port, and records that address.
func (s *socket) receivePinned(now clock.Time, peer netip.AddrPort, local netip.Addr, datagram []byte) {
	s.replySources.recordArrival(peer, local)
	port := s.port
	// An impairment can delay the authentication, which then proves nothing about this datagram.
	if port.countAuthenticated == nil || port.config.Impairment.Inbound != nil {
		port.receive(now, peer, datagram)
		return
	}
	previousCount := port.countAuthenticated()
	if port.receive(now, peer, datagram); port.countAuthenticated() != previousCount {
		s.sessionSources.recordArrival(peer, local)
	}
}
