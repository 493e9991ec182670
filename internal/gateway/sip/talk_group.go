package sip

import (
	"slices"

	"ringtalk/client"
)

// leaveReceiveOnlyGroup moves a call with an emergency from a receive-only group to one in which its account may talk.
// It requires b.mutex, and is repeated after each event until the profile is known and the proxy is idle.
func (b *bridge) leaveReceiveOnlyGroup() {
	if !b.needsTalkGroup || b.hasEnded || !b.proxy.IsIdle() {
		return
	}
	profile, previous := b.handset.Profile(), b.proxy.Group
	if b.needsTalkGroup = profile.Version == 0; !profile.IsReceiveOnly(previous) {
		return
	}
	group := b.account.moveListener(b.listener, profile.ListTalkGroups())
	if group == "" {
		return
	}
	b.account.logger.Info("an emergency moved the call from a receive-only group", "group", group, "previous", previous)
	b.proxy.SetGroup(group)
	b.handset.alarmGroups = []string{group}
	// A dispatcher listens to the group that an alarm names.
	isActive := func(own client.Alarm) bool { return own.Group == previous && !own.IsWithdrawn && needsRepetition(own) }
	if slices.ContainsFunc(b.handset.OwnAlarms(), isActive) {
		b.handset.alarmGroups = append(b.handset.alarmGroups, previous)
		_, _ = b.handset.RaiseAlarm(group) // It logs its error.
	}
}

// moveListener moves listener to the first of groups that has no other, and returns that or the empty string.
// It requires the mutex of the listener's bridge.
func (s *sharedHandset) moveListener(listener *groupListener, groups []string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connection := listener.connection
	for _, group := range groups {
		if connection.listeners[group] == nil && connection.handset.Join(group) == nil {
			connection.handset.Leave(listener.group)
			delete(connection.listeners, listener.group)
			listener.group, connection.listeners[group] = group, listener
			return group
		}
	}
	return ""
}

// beginEmergency precedes each alarm of the call, and returns the group for it.
func (b *bridge) beginEmergency() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.needsTalkGroup = true; b.isRunning {
		b.leaveReceiveOnlyGroup()
	}
	return b.proxy.Group
}
