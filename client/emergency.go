package client

import "slices"

// PressEmergency is the emergency button: Press with PriorityEmergency in the selected group, which it returns for
// SendFrame and Release. If no group is selected, or a receive-only one, it first selects one in which the handset may
// talk, and keeps scanning the previous one. It raises the alarm even if it returns an error.
func (h *Handset) PressEmergency() (group string, request RequestID, err error) {
	h.runOnLoop(func() { group = h.scanner.selectTalkGroup() })
	request, err = h.Press(group, PriorityEmergency)
	return group, request, err
}

// selectTalkGroup returns the selected group, after replacing one in which the handset may not talk. It prefers the
// groups of the selection.
func (s *scanner) selectTalkGroup() string {
	profile, selection := s.subscriber.Profile(), s.selection.clone()
	previous, talkGroups := selection.Selected, profile.ListTalkGroups()
	if previous != "" && !profile.IsReceiveOnly(previous) || len(talkGroups) == 0 {
		return previous
	}
	selection.Selected = talkGroups[0]
	mayTalk := func(group string) bool { return slices.Contains(talkGroups, group) }
	if index := slices.IndexFunc(s.priorityOrder, mayTalk); index >= 0 {
		selection.Selected = s.priorityOrder[index]
	}
	isKept := previous == "" || slices.Contains(selection.listGroups(), previous)
	if !isKept && len(selection.Scanned) < MaxScannedGroups {
		selection.Scanned = append(selection.Scanned, previous)
	}
	_ = s.setSelection(selection) // With ErrTooManyGroups it applies too, and EventJoinRefused reports that.
	return selection.Selected
}
