package client

import (
	"slices"

	"ringtalk/internal/handset"
)

// EventFallbackChanged reports a new result of Handset.Fallback. An application should tell its user when that
// changes the result of Handset.TalkGroup.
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

// Fallback returns the current state of fallback.
func (h *Handset) Fallback() (fallback Fallback) {
	h.runOnLoop(func() { fallback = h.inline.Fallback() })
	return fallback
}

// TalkGroup returns the group that the talk button should use: Selection.Selected, unless a Fallback replaces it.
func (h *Handset) TalkGroup() (group string) {
	h.runOnLoop(func() { group = h.scanner.fallback.redirect(h.scanner.selection.Selected) })
	return group
}

// Fallback is like Handset.Fallback. An InlineHandset must join the group itself.
func (h *InlineHandset) Fallback() Fallback {
	fallback := Fallback(h.core.Fallback())
	fallback.AvailableGroups = slices.Clone(fallback.AvailableGroups)
	return fallback
}

// followFallback joins and leaves the fallback group. It never changes the selection, so there is nothing to restore.
func (s *scanner) followFallback() {
	s.fallback = s.getFallback()
	s.priorityOrder, s.unjoinedGroups = s.listGroups(), s.listGroups()
	s.leaveUnusedGroups()
	if err := s.joinSelectedGroups(); err != nil {
		s.reportUnjoinedGroups(err)
	}
}

// listGroups is Selection.listGroups with the fallback group, which ranks just below the selected one.
func (s *scanner) listGroups() []string {
	groups := s.selection.listGroups()
	if s.fallback.Group == "" || s.selection.IgnoresAssignment || slices.Contains(groups, s.fallback.Group) {
		return groups
	}
	return slices.Insert(groups, slices.Index(groups, s.selection.Selected)+1, s.fallback.Group)
}
