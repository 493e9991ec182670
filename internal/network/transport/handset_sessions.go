package transport

// ListHandsetSessions returns the established sessions of handsets, in creation order.
func (e *Endpoint) ListHandsetSessions() []*Session {
	return e.listSessions(func(s *Session) bool {
		return s.IsEstablished() && !s.peer.ID.IsZero() && !s.peer.IsServer()
	})
}
