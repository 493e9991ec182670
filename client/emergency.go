package client

import (
	"cmp"
	"slices"
)

// PressEmergency is the emergency button: SelectEmergencyGroup, and then Press with PriorityEmergency in that group,
// which it returns for SendFrame and Release. It raises the alarm even if it returns an error.
func (h *Handset) PressEmergency() (group string, request RequestID, err error) {
	group = h.SelectEmergencyGroup()
	request, err = h.Press(group, PriorityEmergency)
	return group, request, err
}

// SelectEmergencyGroup selects and returns the emergency group of the handset's profile. Without one it keeps the
// selected group if the handset may talk in it, and otherwise selects one in which it may. The previous group stays
// scanned. While a Fallback replaces that group, it returns the fallback group. Neither an order nor an incident moves
// Talk from there before the alarm is acknowledged or withdrawn.
func (h *Handset) SelectEmergencyGroup() (group string) {
	h.runOnLoop(func() { group = h.scanner.startEmergency() })
	return group
}

func (s *scanner) startEmergency() string {
	s.talk.hasEmergency = true
	if open := s.talk.GetOpenEmergencyGroup(); open != "" && open == cmp.Or(s.selection.Assigned.EmergencyGroup, open) {
		s.talk.ContinueEmergency(open)
		s.refreshSelection()
	} else {
		group := s.findEmergencyGroup()
		s.talk.StartEmergency(group)
		s.selectEmergencyGroup(group)
	}
	return s.talk.GetGroup()
}

// findAlarmGroup returns the group of the latest open alarm, or the empty string.
func (s *scanner) findAlarmGroup() string {
	var latest Alarm
	for _, own := range s.subscriber.OwnAlarms() {
		if isAlarmOpen(own) && own.Sequence >= latest.Sequence {
			latest = own
		}
	}
	return latest.Group
}

func (s *scanner) selectEmergencyGroup(group string) {
	selection := s.selection.clone()
	previous := selection.Selected
	selection.Selected = group
	isKept := previous == "" || slices.Contains(selection.listGroups(), previous)
	if !isKept && len(selection.Scanned) < MaxScannedGroups {
		selection.Scanned = append(selection.Scanned, previous)
	}
	_ = s.applySelection(selection, !s.defersIncidents, false) // EventJoinRefused reports ErrTooManyGroups.
}

// findEmergencyGroup prefers the groups of the selection, except the broadcast groups.
func (s *scanner) findEmergencyGroup() string {
	profile, selected, assigned := s.subscriber.Profile(), s.selection.Selected, s.selection.Assigned
	if assigned.EmergencyGroup != "" {
		return assigned.EmergencyGroup
	}
	talkGroups := slices.DeleteFunc(profile.ListTalkGroups(), func(group string) bool {
		return !s.selection.MaySelect(group)
	})
	if len(talkGroups) == 0 || slices.Contains(talkGroups, selected) {
		return selected
	}
	for _, group := range s.priorityOrder {
		if slices.Contains(talkGroups, group) && !slices.Contains(assigned.BroadcastGroups, group) {
			return group
		}
	}
	return talkGroups[0]
}
