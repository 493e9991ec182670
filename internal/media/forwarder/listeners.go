package forwarder

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// maxListenerSilence covers the longest interval between two refreshes, and the repetition of a lost one.
const maxListenerSilence = subscription.RefreshInterval + 3*time.Second

// ListListeners describes the handsets that this server has admitted to the group, standbys included.
func (s *Service) ListListeners(group wire.ID) (listeners []presence.Evidence) {
	if listed := s.streams[group]; listed != nil {
		for _, child := range listed.subscribers {
			if !child.isServer && child.mode != subscription.ModeNone {
				evidence := child.user.NewEvidence(child.id, s.env.Scheduler.Since(child.lastHeard), maxListenerSilence)
				evidence.IsSubscription = true
				listeners = append(listeners, evidence)
			}
		}
	}
	return listeners
}

// IsListener reports whether this server has admitted the handset of session to the group.
func (s *Service) IsListener(session *transport.Session, group wire.ID) bool {
	child := s.findSubscriber(session, group)
	return child != nil && child.mode != subscription.ModeNone
}
