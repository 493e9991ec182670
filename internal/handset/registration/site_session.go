package registration

import (
	"net/netip"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/sessionpool"
	"ringtalk/internal/network/transport"
)

// siteSession keeps a session to a server of the handset's own site, because only such a server announces that the site
// is cut off.
type siteSession struct {
	pool    *sessionpool.Pool
	session *transport.Session
}

// follow takes the site_server of each response, which may be nil. Its query keeps the session and its NAT mapping open.
func (s *siteSession) follow(server *wire.RegistrarAddress) {
	previous := s.session
	s.session = nil
	if address, err := netip.ParseAddrPort(server.GetAddress()); err == nil {
		if s.session = s.pool.Acquire(wire.ParseID(server.Id), address); s.session.IsEstablished() {
			s.session.SendProto(wire.KindFallbackQuery, &wire.FallbackQuery{})
		}
	}
	if previous != nil {
		s.pool.Release(previous)
	}
}
