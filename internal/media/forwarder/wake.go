package forwarder

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// wakeListeners runs on a group's controller shortly before a grant. An idle cellular radio receives only
// once per paging cycle, and any datagram ends that, so this one takes the wait in place of frame 0.
func (s *Service) wakeListeners(group wire.ID) {
	if t := s.streams[group]; t != nil {
		t.sendWakeUps(func(child *subscriber) bool { return child.mode >= subscription.ModeSource })
	}
}

// handleWakeUp passes the controller's message to the listeners that depend on this server alone.
func (s *Service) handleWakeUp(_ *transport.Session, group []byte) {
	if t := s.streams[wire.ParseID(group)]; t != nil && !t.leadsRange() {
		t.sendWakeUps(func(child *subscriber) bool { return child.mode == subscription.ModeAll && !child.isServer })
	}
}

func (t *stream) leadsRange() bool { return t.layout.descriptor.Leader == t.service.ring.SelfID() }

func (t *stream) sendWakeUps(isReceiver func(*subscriber) bool) {
	if t.local != nil {
		t.local.announceGrant()
	}
	for _, child := range t.subscribers {
		if isReceiver(child) && !child.isLocal() {
			child.session.Send(wire.KindWakeUp, t.group[:])
		}
	}
}
