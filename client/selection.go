package client

import (
	"fmt"
	"slices"
)

// MaxScannedGroups is the maximum length of Selection.Scanned.
const MaxScannedGroups = 200

// maxPreferredCalls is how many private calls are joined in preference to the scan lists. Any number would let a surge
// of callers take a console out of its groups.
const maxPreferredCalls = 32

// Selection says which group the user talks on and which others are scanned. The handset joins
// and leaves groups to match it. The zero value follows the handset's profile and its incidents.
//
// Priority scan delivers the frames of one group at a time. An emergency burst wins, then one in a broadcast group,
// then an order, and then a private call. Otherwise the sequence is the group of the user's unacknowledged emergency,
// Selected, a fallback group, Incidents from the newest, the groups that they replaced,
// the home group and the scan groups of Assigned, and Scanned.
type Selection struct {
	// Selected is the group that the user works in, or empty. The talk button should use GetTalkGroup.
	Selected string `json:"selected,omitempty"`
	// ReadBackGroup, unless it is empty, is the group of an order that awaits the user's reply. The handset maintains it.
	ReadBackGroup string `json:"-"`
	// Calls lists the active private calls, which the handset hears. CallGroup, unless it is empty, is the one that the
	// user has just started or heard. The handset maintains both.
	Calls     []Call `json:"-"`
	CallGroup string `json:"-"`
	// NextTalkGroup, unless it is empty, gets Talk at Handset.ConfirmTalkGroup. It requires Config.ReportsTalk.
	NextTalkGroup string `json:"-"`
	// talkGroup is the result of GetTalkGroup if hasTalkGroup is set, and Selected otherwise.
	talkGroup    string
	hasTalkGroup bool
	// emergencyGroup is that of the user's unacknowledged emergency, unless that is Selected.
	emergencyGroup string
	// Fallback is set while the site is cut off. The handset maintains it.
	Fallback Fallback `json:"-"`
	// Scanned lists further groups to listen to, in descending priority.
	Scanned []string `json:"scanned,omitempty"`
	// MixesAudio disables priority scan: the frames of all groups are delivered, as for a console.
	MixesAudio bool `json:"mixesAudio,omitempty"`
	// IgnoresIncidents stops the handset from joining and selecting the incidents of its profile. A
	// dispatcher's or operator's handset joins them, but never selects one by itself.
	IgnoresIncidents bool `json:"ignoresIncidents,omitempty"`
	// IgnoresAssignment keeps Assigned empty and joins no fallback group and no private call, for a gateway whose
	// users each choose one group.
	IgnoresAssignment bool `json:"ignoresAssignment,omitempty"`
	// Assigned is the latest Profile.Assigned. The handset maintains it, and an application stores it like Incidents.
	Assigned Assignment `json:"assigned,omitzero"`
	// Incidents lists the open incidents, oldest first. The handset maintains it. An application
	// that stores a Selection keeps this field, so that a restart does not select them again.
	Incidents []Incident `json:"incidents,omitempty"`
}

// Incident is an open incident that the handset has been assigned to.
type Incident struct {
	Group string `json:"group"`
	// Previous is the group that the incident replaced as the selected one. It stays scanned, and is
	// selected again if Group is the selected group when the incident closes.
	Previous string `json:"previous,omitempty"`
	// OpenedAtMillis is the Unix time that distinguishes the incidents of one name, or 0 if it is unknown.
	OpenedAtMillis int64 `json:"openedAtMs,omitempty"`
}

// Selection returns the current selection. EventSelectionChanged reports each change.
func (h *Handset) Selection() (selection Selection) {
	h.runOnLoop(func() { selection = h.scanner.selection.clone() })
	return selection
}

// SetSelection replaces the selection. A change of Selected has the effects of SelectGroup. A group with an open press
// stays joined until Release. ErrTooManyGroups means that the selection applies, but that its groups of lowest priority
// are not joined until there is room.
func (h *Handset) SetSelection(selection Selection) error {
	return h.callInline(func() error { return h.scanner.setSelection(selection) })
}

// SelectGroup changes Selection.Selected and ends a private call and the wait for a read-back, or returns ErrSelectionLocked.
func (h *Handset) SelectGroup(group string) error {
	return h.callInline(func() error {
		selection := h.scanner.selection
		if selection.Selected = group; !selection.MaySelect(group) {
			return fmt.Errorf("%w: group %q cannot be selected", ErrSelectionLocked, group)
		}
		h.scanner.talk.Select(group)
		h.scanner.talk.hasEmergency = false
		return h.scanner.setSelection(selection)
	})
}

// GetTalkGroup returns the group that the talk button should use: that of a private call, of an emergency or of an order
// that awaits its read-back, or Selected, or the fallback group that replaces it. During a press in it, only the user's
// own actions change it. An application must tell its user of each change.
func (s Selection) GetTalkGroup() string {
	if s.hasTalkGroup {
		return s.talkGroup
	}
	return s.Selected
}

func (s Selection) validate() error {
	if len(s.Scanned) > MaxScannedGroups {
		return fmt.Errorf("%w: Selection.Scanned has %d groups; the limit is %d",
			ErrInvalidConfig, len(s.Scanned), MaxScannedGroups)
	}
	return nil
}

func (s Selection) clone() Selection {
	s.Scanned, s.Incidents, s.Assigned = slices.Clone(s.Scanned), slices.Clone(s.Incidents), s.Assigned.clone()
	s.Fallback, s.Calls = s.Fallback.clone(), slices.Clone(s.Calls)
	return s
}

// listGroups returns the groups to join, in descending priority. No group is repeated.
func (s Selection) listGroups() []string {
	groups := append([]string{s.Selected}, s.Assigned.BroadcastGroups...)
	if !s.IgnoresAssignment {
		groups = slices.Insert(groups, 1, s.Fallback.Group, s.CallGroup, s.talkGroup, s.NextTalkGroup)
		groups = slices.Insert(groups, 0, s.emergencyGroup)
	}
	if !s.IgnoresIncidents {
		for _, incident := range slices.Backward(s.Incidents) {
			groups = append(groups, incident.Group)
		}
		for _, incident := range slices.Backward(s.Incidents) {
			groups = append(groups, incident.Previous)
		}
	}
	groups = slices.DeleteFunc(append(groups, s.Assigned.HomeGroup, s.ReadBackGroup), func(group string) bool { return group == "" })
	var calls []string
	for _, call := range s.Calls {
		calls = append(calls, call.Group)
	}
	groups = slices.Concat(groups, calls[:min(len(calls), maxPreferredCalls)], s.Assigned.ScanGroups, s.Scanned, calls)
	isListed := map[string]bool{}
	return slices.DeleteFunc(groups, func(group string) bool {
		isRepeated := isListed[group]
		isListed[group] = true
		return isRepeated
	})
}

func (s Selection) hasIncident(group string) bool {
	return slices.ContainsFunc(s.Incidents, func(known Incident) bool { return known.Group == group })
}

// followProfile is the rule by which the directory changes what a handset hears and talks on.
func (s *Selection) followProfile(profile Profile, isDispatcher bool) {
	if s.IgnoresAssignment {
		profile.Assigned = Assignment{}
	}
	s.followAssignment(profile.Assigned)
	s.followIncidents(profile.Incidents, isDispatcher)
	if s.Selected == "" || !s.MaySelect(s.Selected) {
		s.Selected = s.Assigned.HomeGroup
	}
}

// followIncidents makes s.Incidents match openIncidents, which is ordered oldest first.
func (s *Selection) followIncidents(openIncidents []Membership, isDispatcher bool) {
	for index := len(s.Incidents) - 1; index >= 0; index-- {
		known := &s.Incidents[index]
		openIndex := slices.IndexFunc(openIncidents, func(open Membership) bool { return open.Name == known.Group })
		if openIndex >= 0 && known.OpenedAtMillis == 0 {
			known.OpenedAtMillis = getOpenedAtMillis(openIncidents[openIndex])
		}
		// An earlier opening time comes from an outdated profile.
		if openIndex < 0 || getOpenedAtMillis(openIncidents[openIndex]) > known.OpenedAtMillis {
			s.closeIncident(index)
		}
	}
	for _, open := range openIncidents {
		if s.hasIncident(open.Name) {
			continue
		}
		incident := Incident{Group: open.Name, OpenedAtMillis: getOpenedAtMillis(open)}
		if !s.IgnoresIncidents && !isDispatcher && s.Selected != open.Name {
			incident.Previous, s.Selected = s.Selected, open.Name
		}
		s.Incidents = append(s.Incidents, incident)
	}
}

func getOpenedAtMillis(incident Membership) int64 { return max(incident.OpenedAt.UnixMilli(), 0) }

// closeIncident removes s.Incidents[index] and every reference to its group.
func (s *Selection) closeIncident(index int) {
	closed := s.Incidents[index]
	s.Incidents = slices.Delete(s.Incidents, index, index+1)
	s.Scanned = slices.DeleteFunc(s.Scanned, func(group string) bool { return group == closed.Group })
	if s.Selected == closed.Group {
		s.Selected = closed.Previous
	}
	for i := range s.Incidents {
		if s.Incidents[i].Previous == closed.Group {
			s.Incidents[i].Previous = closed.Previous
		}
	}
}
