package client

import (
	"slices"

	"ringtalk/internal/handset"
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
	// AvailableGroups are the joined groups that have a majority nevertheless.
	AvailableGroups []string `json:"availableGroups,omitempty"`
}

// Replaces reports whether speech for group should go to f.Group.
func (f Fallback) Replaces(group string) bool {
	return f.IsActive && !slices.Contains(f.AvailableGroups, group)
}

func (f Fallback) redirect(group string) string {
	if f.Replaces(group) {
		return f.Group
	}
	return group
}

// Fallback returns what a Handset has in Selection.Fallback. An InlineHandset must join the group itself.
func (h *InlineHandset) Fallback() Fallback { return Fallback(h.core.Fallback()).clone() }

func (f Fallback) clone() Fallback {
	f.AvailableGroups = slices.Clone(f.AvailableGroups)
	return f
}

// followFallback joins and leaves the fallback group. Selected stays as it is, so there is nothing to restore.
func (s *scanner) followFallback() {
	s.fallback = s.getFallback()
	if err := s.applySelection(s.selection, !s.defersIncidents); err != nil {
		s.reportUnjoinedGroups(err)
	}
}
