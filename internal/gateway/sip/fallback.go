package sip

import (
	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/gateway/floorproxy"
)

// followFallback moves the call to its site's fallback group while that replaces its own, and back between two bursts.
// It runs with each tick and event, and requires b.mutex.
func (b *bridge) followFallback() {
	own, isAway := b.listener.ownGroup, b.listener.isInFallback
	if !isAway {
		own = b.proxy.Group
	}
	group, tone := own, floorproxy.ToneReturned
	if b.fallback.Replaces(own) {
		group, tone = b.fallback.Group, floorproxy.ToneFallback
	}
	isFinished := !isAway || b.proxy.IsIdle() && (!b.proxy.IsHearingBurst() || b.fallback.Group != b.proxy.Group)
	if group == b.proxy.Group || b.hasEnded || !isFinished || !b.proxy.CanRedirect() ||
		!b.account.redirectListener(b.listener, group, own) {
		return
	}
	b.account.logger.Info("a fallback moved the call", "group", group, "previous", b.proxy.Group)
	b.proxy.Redirect(group, tone)
	b.reportHearing()
}

// redirectListener makes listener hear group, unless another call of the account does. It keeps its entry and its
// subscription for own, so that a redial still replaces it. It requires the mutex of the listener's bridge.
func (s *sharedHandset) redirectListener(listener *groupListener, group, own string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connection := listener.connection
	if other := connection.listeners[group]; other != nil && other != listener {
		return false
	}
	if group == own {
		// Only a new join repeats a refusal that the listener has missed.
		connection.handset.Leave(own)
		_ = connection.handset.Join(own) // An emergency call may have no valid group.
	} else if connection.handset.Join(group) != nil {
		return false
	}
	if listener.isInFallback {
		connection.handset.Leave(listener.group)
		delete(connection.listeners, listener.group)
	}
	listener.group, listener.ownGroup, listener.isInFallback = group, own, group != own
	connection.listeners[group] = listener
	return true
}

// getAudience returns the group whose listener gets event, or the empty string for all. A burst in a fallback group
// is stored only after the cut, when its talker has returned.
func getAudience(event client.Event) string {
	_, isFallback := wire.ParseFallbackGroup(event.Group)
	if isFallback && (event.Type == client.EventBurstStored || event.Type == client.EventBurstNotStored) {
		return ""
	}
	return event.Group
}
