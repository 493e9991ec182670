package directory

import (
	"cmp"
	"slices"

	"ringtalk/internal/base/wire"
)

// A member that a group or a tag brought into an incident leaves it together with the last of those. Its
// selection is copied to its handset's record, which sees every change of its groups and tags, and reports the
// lapse to the incident through its own outbox.

// lapseActor is the actor of a lapse's audit entry. No handset can have this name.
const lapseActor = "(left its sources)"

// mergeSelections returns the union of known, which may be nil, and added.
func mergeSelections(known, added *wire.MemberSelection, version uint64) *wire.MemberSelection {
	merged := &wire.MemberSelection{
		Version: version, Groups: slices.Clip(added.Groups), Tags: sortUnique(slices.Concat(known.GetTags(), added.Tags)),
	}
	for _, group := range known.GetGroups() {
		isSame := func(other *wire.MemberSelection_Group) bool { return other.Name == group.Name }
		if !slices.ContainsFunc(added.Groups, isSame) {
			merged.Groups = append(merged.Groups, group)
		}
	}
	return merged
}

// planIncidentMember completes member for a change that selects it with added or, if that is nil, by name.
// hasDerivedPermissions means that they come from the member's groups, so that lower ones are no restriction.
func (t *transaction) planIncidentMember(
	incident *Group, member *identifiedMember, added *wire.MemberSelection, hasDerivedPermissions bool,
) {
	previous, isMember := incident.members[member.id]
	known := incident.selections[member.id]
	isLowered := member.ReceiveOnly && !previous.ReceiveOnly ||
		member.MaxPriority < cmp.Or(previous.MaxPriority, DefaultMaxPriority)
	switch {
	case added != nil && (!isMember || known != nil):
		member.selection = mergeSelections(known, added, t.version)
	case isLowered:
		// Restricting a selected member does not count as adding it by name.
		member.selection = known
	}
	member.isRestricted = previous.isRestricted || isLowered && !hasDerivedPermissions
	if added != nil && previous.isRestricted {
		member.Member = previous
	}
}

// exclude keeps groups and tags from selecting a handset for an incident.
func (g *Group) exclude(handset string) {
	if g.IsIncident {
		g.isExcluded[handset] = true
	}
}

func (t *transaction) trackSelections(group *Group, edit memberEdit) {
	if !t.isUpgraded || !group.IsIncident {
		return
	}
	for _, member := range edit.stored {
		group.selections[member.id] = member.selection
		delete(group.isExcluded, member.Name)
	}
	for _, member := range edit.removed {
		delete(group.selections, member.id)
		group.exclude(member.Name)
	}
}

// sendLapses runs after a handset's record has lost a group or a tag, or has gained a selection.
func (t *transaction) sendLapses(record *wire.HandsetRecord) {
	hasTag := func(tag string) bool { return slices.Contains(record.Tags, tag) }
	// The assignment of a source may arrive after the incident's, so only a later tombstone proves a removal.
	isMember := func(source *wire.MemberSelection_Group) bool {
		assignment := findAssignment(record, source.Name)
		return assignment.GetRemovedAtMs() == 0 || assignment.Version <= source.Version
	}
	for _, assignment := range record.Assignments {
		selection := assignment.Selection
		if selection == nil || slices.ContainsFunc(selection.Tags, hasTag) ||
			slices.ContainsFunc(selection.Groups, isMember) {
			continue
		}
		t.outbox.add(wire.GroupID(assignment.Group).Range(t.rangeCount), outboxEntry{lapse: &wire.SelectionLapse{
			Incident: assignment.Group, Handset: record.Name, SelectionVersion: selection.Version, Version: t.version,
		}})
	}
}

// isSelectionSource reports whether group brought the handset into an incident, so that its tombstone must stay.
func isSelectionSource(record *wire.HandsetRecord, group string) bool {
	isGroup := func(source *wire.MemberSelection_Group) bool { return source.Name == group }
	return slices.ContainsFunc(record.Assignments, func(assignment *wire.Assignment) bool {
		return slices.ContainsFunc(assignment.GetSelection().GetGroups(), isGroup)
	})
}

// removeLapsedMember does nothing if the member has been added by name or selected again since.
func (t *transaction) removeLapsedMember(lapse *wire.SelectionLapse) *Error {
	incident := t.groups[wire.GroupID(lapse.Incident)]
	if incident == nil || incident.selections[wire.HandsetID(lapse.Handset)].GetVersion() != lapse.SelectionVersion {
		return nil
	}
	t.actor = lapseActor
	removal := GroupChange{Mode: ModeUpdate, Name: lapse.Incident, RemovedMembers: []string{lapse.Handset}}
	err := t.changeGroup(removal.encode().GetGroup())
	delete(incident.isExcluded, lapse.Handset)
	return err
}
