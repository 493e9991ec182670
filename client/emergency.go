package client

import "slices"

// PressEmergency is the emergency button: SelectEmergencyGroup, and then Press with PriorityEmergency in that group,
// which it returns for SendFrame and Release. It raises the alarm even if it returns an error.
func (h *Handset) PressEmergency() (group string, request RequestID, err error) {
	group = h.SelectEmergencyGroup()
	request, err = h.Press(group, PriorityEmergency)
	return group, request, err
}

// SelectEmergencyGroup selects and returns the emergency group of the handset's profile. Without one it keeps the
// selected group if the handset may talk in it, and otherwise selects one in which it may. The previous group stays
// scanned. While a Fallback replaces that group, it returns the fallback group.
func (h *Handset) SelectEmergencyGroup() (group string) {
	h.runOnLoop(func() { group = h.scanner.fallback.redirect(h.scanner.selectTalkGroup()) })
	return group
}

func (s *scanner) selectTalkGroup() string {
	s.endCall()
	s.endReadBack()
	selection := s.selection.clone()
	previous := selection.Selected
	if selection.Selected = s.findEmergencyGroup(); selection.Selected == previous {
		return previous
	}
	isKept := previous == "" || slices.Contains(selection.listGroups(), previous)
	if !isKept && len(selection.Scanned) < MaxScannedGroups {
		selection.Scanned = append(selection.Scanned, previous)
	}
	_ = s.setSelection(selection) // With ErrTooManyGroups it applies too, and EventJoinRefused reports that.
	return selection.Selected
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
