package client

import (
	"slices"

	"ringtalk/internal/base/wire"
)

// Assignment is the part of a Selection that the directory decides: the profile that the roster or a dispatcher has
// set, and the broadcast groups. It names only groups of which the handset is a member.
type Assignment struct {
	// HomeGroup is selected when it changes, and whenever no other group is. It is always heard.
	HomeGroup string `json:"homeGroup,omitempty"`
	// ScanGroups are always heard, in descending priority.
	ScanGroups []string `json:"scanGroups,omitempty"`
	// EmergencyGroup is selected by PressEmergency. The handset may talk in it.
	EmergencyGroup string `json:"emergencyGroup,omitempty"`
	// IsLocked limits Selection.Selected to HomeGroup, EmergencyGroup and the incidents. A new lock also clears
	// Selection.Scanned, and an application should then not let its user add to that.
	IsLocked bool `json:"isLocked,omitempty"`
	// BroadcastGroups are always heard, above the selected group. The handset never selects one for ordinary speech.
	BroadcastGroups []string `json:"broadcastGroups,omitempty"`
	// Dispatcher is the handset that StartCall reaches with an empty peer.
	Dispatcher string `json:"dispatcher,omitempty"`
}

// resolveAssignment returns what applies of stored, which may be nil, given the memberships of profile.
func resolveAssignment(stored *wire.SelectionProfile, profile Profile) (assigned Assignment) {
	assigned.Dispatcher = stored.GetDispatcher()
	isMember := map[string]bool{}
	for _, membership := range profile.Groups {
		if isMember[membership.Name] = true; membership.IsBroadcast {
			assigned.BroadcastGroups = append(assigned.BroadcastGroups, membership.Name)
		}
	}
	if isMember[stored.GetHomeGroup()] {
		assigned.HomeGroup, assigned.IsLocked = stored.HomeGroup, stored.IsSelectionLocked
	}
	for _, group := range stored.GetScanGroups() {
		if isMember[group] {
			assigned.ScanGroups = append(assigned.ScanGroups, group)
		}
	}
	switch group := stored.GetEmergencyGroup(); {
	case isMember[group] && !profile.IsReceiveOnly(group):
		assigned.EmergencyGroup = group
	case assigned.IsLocked && profile.IsReceiveOnly(assigned.HomeGroup):
		// A lock must not leave an emergency without speech.
		if talkGroups := profile.ListTalkGroups(); len(talkGroups) > 0 {
			assigned.EmergencyGroup = talkGroups[0]
		}
	}
	return assigned
}

func (a Assignment) clone() Assignment {
	a.ScanGroups, a.BroadcastGroups = slices.Clone(a.ScanGroups), slices.Clone(a.BroadcastGroups)
	return a
}

// followAssignment replaces s.Assigned. A new home group replaces the selected group, or if that is an incident, the
// group to which the handset returns afterwards.
func (s *Selection) followAssignment(assigned Assignment) {
	previous := s.Assigned
	s.Assigned = assigned.clone()
	isNewLock := assigned.IsLocked && !previous.IsLocked
	if isNewLock {
		s.Scanned = nil
	}
	if assigned.HomeGroup == "" || assigned.HomeGroup == previous.HomeGroup && !isNewLock {
		return
	}
	if !s.hasIncident(s.Selected) {
		s.Selected = assigned.HomeGroup
	}
	for index, incident := range s.Incidents {
		if !s.hasIncident(incident.Previous) {
			s.Incidents[index].Previous = assigned.HomeGroup
		}
	}
}

// MaySelect reports whether a lock permits group as the selected one.
func (s Selection) MaySelect(group string) bool {
	isAssigned := group != "" && (group == s.Assigned.HomeGroup || group == s.Assigned.EmergencyGroup)
	return !s.Assigned.IsLocked || isAssigned || s.hasIncident(group)
}
