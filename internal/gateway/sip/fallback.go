package sip

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/gateway/floorproxy"
)

// updateRedirection moves the call to an incident, or to the fallback group that replaces its own, and back. Queued speech
// does not move with it. It runs with each tick and event, and requires b.mutex.
func (b *bridge) updateRedirection() {
	previous := b.proxy.Group
	if wire.GroupID(previous).IsFallbackGroup() && !b.proxy.HasPress() {
		b.account.releaseFallbackPress(b.listener, b.proxy.IsIdle())
	}
	isAbandoned := floorproxy.IsAbandonedFallbackGroup(previous, b.fallback, time.Since(b.listener.connection.startedAt))
	if isAbandoned {
		appendSpeech(b.departedSpeech, b.proxy.TakeReturningBursts())
	}
	if b.hasEnded {
		return
	}
	group, returnGroup := cmp.Or(b.selectIncident(), b.listener.key), ""
	if b.fallback.Replaces(group) {
		group, returnGroup = b.fallback.Group, group
	}
	if group == previous {
		return
	}
	tone := floorproxy.SelectMoveTone(previous, group)
	if !b.canMoveTo(group, isAbandoned) || !b.proxy.PrepareRedirect(tone) || !b.account.redirectListener(b.listener, group) {
		return
	}
	b.account.logger.Info("the call moved", "group", group, "previous", previous)
	appendSpeech(b.departedSpeech, map[string][]floorproxy.Burst{previous: b.proxy.Redirect(group, returnGroup, tone)})
	if !wire.GroupID(group).IsFallbackGroup() {
		b.addAlarmGroup(group)
		b.announceAlarms(floorproxy.NeedsRepetition)
	}
	b.resumeBurst()
	b.reportHearing()
}

// canMoveTo waits for the caller's queued speech, unless its group is cut off or abandoned. A move ends no emergency that
// the caller hears, and no burst of a fallback group.
func (b *bridge) canMoveTo(group string, isAbandoned bool) bool {
	previous, heard := b.proxy.Group, b.proxy.GetHeardBurst()
	switch {
	case isAbandoned, wire.GroupID(group).IsFallbackGroup():
		return true
	case wire.GroupID(previous).IsFallbackGroup():
		return b.proxy.IsIdle() && heard.Token == 0
	}
	isClosed := b.listener.isRedirected() && !b.hasIncident(previous)
	return b.proxy.IsIdle() && (heard.Priority != client.PriorityEmergency || isClosed)
}

// redirectListener makes listener hear group, which other calls of the account may hear too. It keeps its entry and its
// subscription, so that a redial still replaces it. It requires the mutex of the listener's bridge.
func (s *sharedHandset) redirectListener(listener *groupListener, group string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connection, previous := listener.connection, listener.group
	if !wire.GroupID(group).IsFallbackGroup() && connection.cancelEndedListeners(group) {
		return false
	}
	if group == listener.key {
		// Only a new join repeats a refusal that the listener has missed.
		connection.leaveGroup(group)
		_ = connection.handset.Join(group) // An emergency call may have no valid group.
	} else if connection.handset.Join(group) != nil {
		return false
	}
	listener.group = group
	connection.releaseFallbackPress(listener, true)
	if connection.updateGroup(previous); len(connection.listOtherListeners(listener)) > 0 {
		go listener.onEvent(client.Event{Type: client.EventJoined, Group: group}) // A second Join has no event.
	}
	return true
}

// cancelEndedListeners frees the handset's only press in group for a call, which then takes over their speech. It
// reports whether one has yet to detach, and requires the mutex of the account.
func (c *handsetConnection) cancelEndedListeners(group string) (isAttached bool) {
	for _, other := range c.listeners {
		if other.group == group && other.hasEnded {
			other.cancel(errReplaced)
			isAttached = true
		}
	}
	return isAttached
}

// updateGroup leaves group if no listener uses it, and reports it as muted unless a caller hears it. It requires the
// mutex of the account.
func (c *handsetConnection) updateGroup(group string) {
	isBroadcast := slices.Contains(c.broadcastGroups, group)
	isUsed, isHeard := isBroadcast, false
	for _, listener := range c.listeners {
		isReplaced := listener.key == group && wire.GroupID(listener.group).IsFallbackGroup()
		hears := listener.group == group || isReplaced || isBroadcast && listener.bridge != nil
		isUsed, isHeard = isUsed || hears || listener.key == group, isHeard || hears && !listener.isMuted
	}
	if isUsed {
		c.handset.SetGroupMuted(group, !isHeard)
	} else {
		c.leaveGroup(group)
	}
}

func (c *handsetConnection) leaveGroup(group string) {
	c.handset.Leave(group)
	delete(c.bursts, group)
}

func (c *handsetConnection) listOtherListeners(listener *groupListener) (others []*groupListener) {
	for _, other := range c.listeners {
		if other != listener && other.group == listener.group {
			others = append(others, other)
		}
	}
	return others
}

// acquireFallbackPress fails while another call uses the handset's only press in the listener's group. An emergency
// pre-empts that call, or else follows it.
func (s *sharedHandset) acquireFallbackPress(listener *groupListener, isEmergency bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !wire.GroupID(listener.group).IsFallbackGroup() {
		return nil
	}
	c := listener.connection
	c.releaseFallbackPress(listener, !isEmergency)
	switch talker, successor := c.fallbackTalker, c.fallbackSuccessor; {
	case talker == nil && (successor == nil || successor == listener):
		c.fallbackTalker, c.fallbackSuccessor = listener, nil
		return nil
	case !isEmergency:
		return client.ErrAlreadyPressed
	case successor == nil:
		c.fallbackSuccessor = listener
		go talker.bridge.updateState(talker.bridge.proxy.YieldPress)
	}
	return floorproxy.ErrPressPending
}

func (s *sharedHandset) releaseFallbackPress(listener *groupListener, cancelsWait bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	listener.connection.releaseFallbackPress(listener, cancelsWait)
}

// releaseFallbackPress takes a listener without an open press. It requires the mutex of the account.
func (c *handsetConnection) releaseFallbackPress(listener *groupListener, cancelsWait bool) {
	if c.fallbackTalker == listener {
		c.fallbackTalker = nil
	}
	if c.fallbackSuccessor == listener && cancelsWait {
		c.fallbackSuccessor = nil
	}
}

// setHearing applies to every group that the listener's call would hear.
func (s *sharedHandset) setHearing(listener *groupListener, isMuted, hasEnded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	listener.isMuted, listener.hasEnded = isMuted, hasEnded
	if listener.connection.updateGroup(listener.group); listener.isRedirected() {
		listener.connection.updateGroup(listener.key)
	}
	listener.connection.updateBroadcastGroups()
}

func (h callHandset) Press(group string, priority client.Priority) (client.RequestID, error) {
	if err := h.preparePress(group, false); err != nil {
		return 0, err
	}
	return h.Handset.Press(group, priority)
}

func (h callHandset) PressForAlarm(group string) (client.RequestID, error) {
	if err := h.preparePress(group, true); err != nil {
		return 0, err
	}
	return h.Handset.PressForAlarm(group)
}

func (h callHandset) PressForAudience(audience client.Audience, priority client.Priority) (client.RequestID, error) {
	if err := h.preparePress(audience.Group, priority == client.PriorityEmergency); err != nil {
		return 0, err
	}
	return h.Handset.PressForAudience(audience, priority)
}

func (h callHandset) preparePress(group string, isEmergency bool) error {
	if getAlarmGroup(group) == "" {
		return floorproxy.ErrNoGroup
	}
	return h.bridge.account.acquireFallbackPress(h.bridge.listener, isEmergency)
}

// getAudience returns the group whose listener gets event, or the empty string for all. A burst may be stored after its
// talker has moved.
func getAudience(event client.Event) string {
	if event.Type == client.EventBurstStored || event.Type == client.EventBurstNotStored {
		return ""
	}
	return event.Group
}
