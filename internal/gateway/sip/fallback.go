package sip

import (
	"cmp"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/gateway/floorproxy"
)

// updateRedirection moves the call to an incident, or to the fallback group that replaces its own, and back. It runs
// with each tick and event, and requires b.mutex.
func (b *bridge) updateRedirection() {
	own, previous := b.listener.ownGroup, b.proxy.Group
	if !b.listener.isRedirected {
		own = previous
	} else if b.proxy.IsIdle() {
		b.account.releaseFallbackPress(b.listener)
	}
	if b.hasEnded && !b.hasLostFallbackGroup() {
		return
	}
	group := cmp.Or(b.selectIncident(), own)
	if b.fallback.Replaces(group) {
		group = b.fallback.Group
	}
	if group == previous || !b.canMoveTo(group) || !b.account.redirectListener(b.listener, group, own) {
		return
	}
	b.account.logger.Info("the call moved", "group", group, "previous", previous)
	b.proxy.Redirect(group, floorproxy.SelectMoveTone(previous, group))
	if !wire.GroupID(group).IsFallbackGroup() && group != b.proxy.AlarmGroup {
		b.proxy.AlarmGroup = getAlarmGroup(group)
		b.handset.addAlarmGroup(b.proxy.AlarmGroup)
	}
	b.reportHearing()
}

// hasLostFallbackGroup reports whether the call is in a fallback group that the handsets have left. It may never grant.
func (b *bridge) hasLostFallbackGroup() bool {
	return b.listener.isRedirected && wire.GroupID(b.proxy.Group).IsFallbackGroup() && b.fallback.Group != b.proxy.Group
}

// canMoveTo keeps queued speech in its group, unless that is cut off or abandoned. A move ends no emergency that the
// caller hears, and no burst of a fallback group.
func (b *bridge) canMoveTo(group string) bool {
	previous, heard := b.proxy.Group, b.proxy.GetHeardBurst()
	switch {
	case b.hasLostFallbackGroup(): // A receive-only group would discard the speech.
		return b.proxy.CanRedirect() && (b.proxy.IsIdle() || !b.handset.Profile().IsReceiveOnly(group))
	case wire.GroupID(previous).IsFallbackGroup():
		return b.proxy.IsIdle() && heard.Token == 0
	case wire.GroupID(group).IsFallbackGroup():
		return b.proxy.CanRedirect()
	}
	isClosed := b.listener.isRedirected && !b.hasIncident(previous)
	return b.proxy.IsIdle() && (heard.Priority != client.PriorityEmergency || isClosed)
}

// redirectListener makes listener hear group, which other calls of the account may hear too. It keeps its entry and its
// subscription for own, so that a redial still replaces it. It requires the mutex of the listener's bridge.
func (s *sharedHandset) redirectListener(listener *groupListener, group, own string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connection := listener.connection
	if group == own {
		// Only a new join repeats a refusal that the listener has missed.
		connection.handset.Leave(own)
		_ = connection.handset.Join(own) // An emergency call may have no valid group.
	} else if connection.handset.Join(group) != nil {
		return false
	}
	if group != own && !wire.GroupID(group).IsFallbackGroup() {
		connection.handset.SetGroupMuted(own, true)
	}
	if listener.isRedirected {
		connection.leaveGroup(listener)
	}
	listener.group, listener.ownGroup, listener.isRedirected = group, own, group != own
	if len(connection.listOtherListeners(listener)) > 0 {
		go listener.onEvent(client.Event{Type: client.EventJoined, Group: group}) // A second Join has no event.
	}
	return true
}

// leaveGroup ends the listener's use of its present group. It requires the mutex of the account.
func (c *handsetConnection) leaveGroup(listener *groupListener) {
	if c.fallbackTalker == listener {
		c.fallbackTalker = nil
	}
	if len(c.listOtherListeners(listener)) == 0 {
		c.handset.Leave(listener.group)
	}
}

func (c *handsetConnection) listOtherListeners(listener *groupListener) (others []*groupListener) {
	for _, other := range c.listeners {
		if other != listener && other.group == listener.group {
			others = append(others, other)
		}
	}
	return others
}

// acquireFallbackPress returns client.ErrAlreadyPressed while another call uses the handset's only press in the
// listener's group.
func (s *sharedHandset) acquireFallbackPress(listener *groupListener) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch connection := listener.connection; {
	case !wire.GroupID(listener.group).IsFallbackGroup():
	case connection.fallbackTalker == nil:
		connection.fallbackTalker = listener
	case connection.fallbackTalker != listener:
		return client.ErrAlreadyPressed
	}
	return nil
}

func (s *sharedHandset) releaseFallbackPress(listener *groupListener) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if listener.connection.fallbackTalker == listener {
		listener.connection.fallbackTalker = nil
	}
}

// setMuted reports the listener's group as muted only if all of its calls are.
func (s *sharedHandset) setMuted(listener *groupListener, isMuted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	listener.isMuted = isMuted
	for _, other := range listener.connection.listOtherListeners(listener) {
		isMuted = isMuted && other.isMuted
	}
	listener.connection.handset.SetGroupMuted(listener.group, isMuted)
}

func (h callHandset) Press(group string, priority client.Priority) (client.RequestID, error) {
	if err := h.account.acquireFallbackPress(h.listener); err != nil {
		return 0, err
	}
	return h.Handset.Press(group, priority)
}

func (h callHandset) PressForAlarm(group string) (client.RequestID, error) {
	if err := h.account.acquireFallbackPress(h.listener); err != nil {
		return 0, err
	}
	return h.Handset.PressForAlarm(group)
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
