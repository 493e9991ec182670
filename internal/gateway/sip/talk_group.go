package sip

import (
	"slices"

	"ringtalk/client"
)

// beginEmergency precedes each alarm of the call, and returns the group for it.
func (b *bridge) beginEmergency() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.hasEmergency = true; b.isRunning {
		b.leaveReceiveOnlyGroup()
	}
	return b.proxy.Group
}

// continueEmergency follows each event, because the profile can arrive after the alarm. It requires b.mutex.
func (b *bridge) continueEmergency() {
	if b.hasEmergency && b.hasActiveAlarm() {
		b.leaveReceiveOnlyGroup()
	}
}

func (b *bridge) hasActiveAlarm() bool {
	return slices.ContainsFunc(b.handset.OwnAlarms(), func(own client.Alarm) bool {
		return own.Group == b.proxy.Group && !own.IsWithdrawn && own.State != client.AlarmAcknowledged
	})
}

// leaveReceiveOnlyGroup moves the call to a group in which its account may talk, if any. It requires b.mutex.
func (b *bridge) leaveReceiveOnlyGroup() {
	profile, previous := b.handset.Profile(), b.proxy.Group
	if !profile.IsReceiveOnly(previous) || b.hasEnded || !b.proxy.IsIdle() {
		return
	}
	hasAlarm, group := b.hasActiveAlarm(), b.account.moveListener(b.listener, profile.ListTalkGroups())
	if group == "" {
		return
	}
	b.account.logger.Info("an emergency moved the call from a receive-only group", "group", group, "previous", previous)
	b.proxy.SetGroup(group)
	b.reportHearing()
	b.handset.alarmGroups = []string{group}
	if hasAlarm { // A dispatcher listens to the group that an alarm names.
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
