package sip

import (
	"cmp"
	"slices"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
)

// beginEmergency precedes each alarm of the call, and returns the group for it.
func (b *bridge) beginEmergency() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.hasEmergency = true; b.isRunning {
		b.updateRedirection()
		b.leaveReceiveOnlyGroup()
		b.addAlarmGroup(b.proxy.Group)
	}
	return b.proxy.Group
}

// continueEmergency follows each event, because the profile can arrive after the alarm. It requires b.mutex.
func (b *bridge) continueEmergency() {
	if b.hasEmergency && b.hasActiveAlarm(b.proxy.Group) {
		b.leaveReceiveOnlyGroup()
	}
}

func (b *bridge) hasActiveAlarm(group string) bool {
	return slices.ContainsFunc(b.alarms, func(own client.Alarm) bool {
		return own.Group == group && floorproxy.IsAlarmActive(own)
	})
}

// leaveReceiveOnlyGroup moves the call to a group in which its account may talk, if any. It requires b.mutex.
func (b *bridge) leaveReceiveOnlyGroup() {
	profile, previous := b.handset.Profile(), b.proxy.Group
	if !profile.IsReceiveOnly(previous) || b.hasEnded || b.listener.isRedirected() || !b.proxy.IsIdle() {
		return
	}
	b.alarms = b.handset.OwnAlarms()
	hasAlarm, group := b.hasActiveAlarm(previous), b.account.moveListener(b.listener, sortEmergencyGroups(profile.ListTalkGroups(), b.alarms))
	if group == "" {
		return
	}
	b.account.logger.Info("an emergency moved the call from a receive-only group", "group", group, "previous", previous)
	b.proxy.SetGroup(group)
	b.resumeBurst()
	b.reportHearing()
	b.proxy.AlarmGroups = []string{group}
	if hasAlarm { // A dispatcher listens to the group that an alarm names.
		b.handset.Post(func(inline *client.InlineHandset) { moveAlarm(inline, previous, group) })
		if len(listOpenAlarms(b.handset.OwnAlarms(), previous)) > 0 {
			b.addAlarmGroup(previous)
		}
	} else {
		b.announceAlarms(floorproxy.NeedsRepetition)
	}
}

// moveEmergencySpeech queues refused for the group to which the call is about to move. It requires b.mutex.
func (b *bridge) moveEmergencySpeech(refused floorproxy.Burst, talkGroups []string) {
	group := sortEmergencyGroups(talkGroups, b.alarms)[0]
	b.departedSpeech[group] = append(b.departedSpeech[group], refused)
}

// sortEmergencyGroups puts those of groups first that have an open alarm.
func sortEmergencyGroups(groups []string, alarms []client.Alarm) []string {
	countOpenAlarms := func(group string) int { return len(listOpenAlarms(slices.Clone(alarms), group)) }
	slices.SortStableFunc(groups, func(a, b string) int { return countOpenAlarms(b) - countOpenAlarms(a) })
	return groups
}

// findMovedAlarmGroup returns the group to which an open alarm has moved from group, or else group. A redial then joins
// that alarm. It requires the mutex of the account.
func (c *handsetConnection) findMovedAlarmGroup(group string) string {
	profile, alarms := c.handset.Profile(), c.handset.OwnAlarms()
	if !profile.IsReceiveOnly(group) || c.listeners[group] != nil {
		return group
	}
	for _, candidate := range profile.ListTalkGroups() {
		other := c.listeners[candidate]
		if (other == nil || other.dialedGroup == group) && len(listOpenAlarms(slices.Clone(alarms), candidate)) > 0 {
			return candidate
		}
	}
	return group
}

func listOpenAlarms(alarms []client.Alarm, group string) []client.Alarm {
	return slices.DeleteFunc(alarms, func(own client.Alarm) bool {
		return own.Group != group || own.State == client.AlarmAcknowledged
	})
}

// moveAlarm makes a further press in group, which joins the latest open alarm of previous. If group has an open alarm,
// the press joins that instead, so that redials do not accumulate alarms.
func moveAlarm(handset *client.InlineHandset, previous, group string) {
	candidates := listOpenAlarms(handset.OwnAlarms(), previous)
	if len(candidates) > 0 && len(listOpenAlarms(handset.OwnAlarms(), group)) == 0 {
		moved := slices.MaxFunc(candidates, func(a, b client.Alarm) int { return cmp.Compare(a.Sequence, b.Sequence) })
		// Only a higher sequence changes the group. ResumeAlarm does not reserve it, so RaiseAlarm must follow at once.
		moved.Group, moved.Sequence, moved.IsWithdrawn = group, moved.Sequence+1, false
		_ = handset.ResumeAlarm(moved) // After an error, RaiseAlarm creates a second alarm.
	}
	_, _ = handset.RaiseAlarm(group) // A closed handset has saved the alarm of previous.
}

// moveListener moves listener to the first of groups that has no other, and returns that or the empty string.
// It requires the mutex of the listener's bridge.
func (s *sharedHandset) moveListener(listener *groupListener, groups []string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connection := listener.connection
	for _, group := range groups {
		if connection.listeners[group] == nil && connection.handset.Join(group) == nil {
			connection.cancelEndedListeners(group)
			previous := listener.group
			delete(connection.listeners, previous)
			listener.group, listener.key, connection.listeners[group] = group, group, listener
			connection.updateGroup(previous)
			connection.updateBroadcastGroups()
			return group
		}
	}
	return ""
}
