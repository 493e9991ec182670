package forwarder

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
)

// ListListeners returns the handsets that this server has admitted to the group, standbys included.
func (s *Service) ListListeners(group wire.ID) (handsets []wire.ID) {
	if listed := s.streams[group]; listed != nil {
		for _, child := range listed.subscribers {
			if !child.isServer && child.mode != subscription.ModeNone {
				handsets = append(handsets, child.id)
			}
		}
	}
	return handsets
}
