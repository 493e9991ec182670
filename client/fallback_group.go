package client

import (
	"slices"

	"ringtalk/internal/handset"
	"ringtalk/internal/handset/talkgroup"
)

// EventFallbackChanged reports a change of Selection.Fallback. An application should tell its user when that changes
// the result of Selection.GetTalkGroup.
const EventFallbackChanged = EventType(handset.EventFallbackChanged)

// Fallback says whether the fallback group of a site that is cut off stands in for the handset's own groups. Every
// handset may talk and listen in it. The zero value is normal service.
type Fallback struct {
	// Group is the fallback group, or empty. A Handset scans it, also for some seconds after the cut.
	Group string `json:"group,omitempty"`
	// IsActive means that every server that the handset reaches is cut off.
	IsActive bool `json:"isActive,omitempty"`
	// AvailableGroups have a majority nevertheless, and UnavailableGroups have none. A group that the handset has just
	// joined can be in neither.
	AvailableGroups   []string `json:"availableGroups,omitempty"`
	UnavailableGroups []string `json:"unavailableGroups"`
}

// Replaces reports whether speech for group should go to f.Group.
func (f Fallback) Replaces(group string) bool { return f.convert().Replaces(group) }

func (f Fallback) convert() talkgroup.Fallback {
	if !f.IsActive {
		return talkgroup.Fallback{}
	}
	return talkgroup.Fallback{Group: f.Group, UnavailableGroups: f.UnavailableGroups}
}

// Fallback returns what a Handset has in Selection.Fallback. An InlineHandset must join the group itself.
func (h *InlineHandset) Fallback() Fallback {
	state := h.core.Fallback()
	return Fallback{state.Group, state.IsActive, state.AvailableGroups, h.core.ListUnavailableGroups()}.clone()
}

func (f Fallback) clone() Fallback {
	f.AvailableGroups, f.UnavailableGroups = slices.Clone(f.AvailableGroups), slices.Clone(f.UnavailableGroups)
	return f
}
