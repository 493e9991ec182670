package transport

import "ringtalk/internal/base/wire"

// ListHandsetSessions returns the established sessions of handsets with at least minVersion, in creation order.
func (e *Endpoint) ListHandsetSessions(minVersion wire.ProtocolVersion) []*Session {
	return e.listSessions(func(s *Session) bool {
		return s.IsEstablished() && !s.peer.ID.IsZero() && !s.peer.IsServer() && s.protocolVersion >= minVersion
	})
}
