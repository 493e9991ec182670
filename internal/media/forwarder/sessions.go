package forwarder

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// ListSessions is a directoryservice.SessionSource.
func (s *Service) ListSessions(group, handset wire.ID) (sessions []*transport.Session) {
	if t := s.streams[group]; t != nil {
		for _, child := range t.subscribers {
			if child.id == handset && !child.isServer {
				sessions = append(sessions, child.session)
			}
		}
	}
	return sessions
}
