// Package restore keeps a restore or a forced recovery from returning access that had ended. It corrects a snapshot
// before its import, and repairs a range afterwards.
package restore

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
)

// AccessHistory is what the audit log and the handsets' records know about changes of memberships. A group
// that a restore or a forced recovery has rolled back is compared with it. The zero value is empty.
type AccessHistory struct {
	groups   map[string]*groupHistory
	handsets enrollmentHistory
}

type groupHistory struct {
	// creations has the version of each creation, by its Unix time in milliseconds.
	creations map[int64]uint64
	deletions []uint64
	// deletedMembers has the versions of the deletions that name each member. unnamedDeletions may omit members.
	deletedMembers   map[string][]uint64
	unnamedDeletions []uint64
	// members has the changes of each member, in any order.
	members map[string][]membershipChange
}

// membershipChange is a change of one member. Its spec is unset for a removal.
type membershipChange struct {
	version                        uint64
	isRemoval, isAddition, isLapse bool
	spec                           directory.MemberSpec
	// restriction is zero unless the entry has it. spec then stands for it.
	restriction directory.Restriction
	// isNamed means that the member of an incident followed no group or tag after the change.
	isNamed bool
}

// memberHistory summarizes the changes of one member.
type memberHistory struct {
	// named is the latest change that was no lapse.
	latest, named                membershipChange
	addedVersion, removedVersion uint64
}

// AccessCorrection takes from a rolled-back group the access that had ended since.
type AccessCorrection struct {
	Group      string                 `json:"group"`
	Removed    []string               `json:"removed,omitempty"`
	Restricted []directory.MemberSpec `json:"restricted,omitempty"`
	// Rejoined is GroupChange.RejoinedMembers.
	Rejoined map[string]uint64 `json:"rejoined,omitempty"`
	// IsClosed means that the group is an incident that had been closed.
	IsClosed bool `json:"is_closed,omitempty"`
	// IsUndeleted means that a deleted standing group is back. That is what a restore is for, so it stays.
	IsUndeleted bool `json:"is_undeleted,omitempty"`
	// IsDeleted means that the group is a standing one that a replaced state had deleted.
	IsDeleted bool `json:"is_deleted,omitempty"`

	// lapsed has the selections of the removed and restricted members that only followed their groups and tags.
	// That of a member that the incident selects by name is nil.
	lapsed map[string]*wire.MemberSelection
	// named has the members of lapsed that have been added by name since.
	named []string
	// restrictions has those that an incident has lost. isAbsent has the handsets of Restricted that are no members.
	restrictions map[string]directory.Restriction
	isAbsent     map[string]bool
	// ClosedVersion is GroupChange.ClosedVersion.
	closedVersion uint64
}

func (h *AccessHistory) getOrAddGroup(name string) *groupHistory {
	if h.groups == nil {
		h.groups = map[string]*groupHistory{}
	}
	if h.groups[name] == nil {
		h.groups[name] = &groupHistory{
			creations: map[int64]uint64{}, deletedMembers: map[string][]uint64{}, members: map[string][]membershipChange{},
		}
	}
	return h.groups[name]
}

// AddAuditEntry accepts entries in any order.
func (h *AccessHistory) AddAuditEntry(entry directory.AuditEntry) {
	isAction := func(action string) bool {
		return entry.Action == "group."+action || entry.Action == state.IncidentActions[action]
	}
	// An entry of the first release has no sequence number. A version is at least its time in microseconds.
	version := cmp.Or(entry.Encode().Sequence, uint64(entry.Time.UnixMicro()))
	if !isAction("create") && !isAction("update") && !isAction("delete") {
		h.handsets.addAuditEntry(entry, version)
		return
	}
	group := h.getOrAddGroup(entry.Target)
	if isAction("delete") {
		group.deletions = append(group.deletions, version)
		if entry.Members == nil {
			group.unnamedDeletions = append(group.unnamedDeletions, version)
		}
		for _, member := range entry.Members.GetRemoved() {
			group.deletedMembers[member.Name] = append(group.deletedMembers[member.Name], version)
		}
		return
	}
	if isAction("create") {
		group.creations[entry.Time.UnixMilli()] = max(group.creations[entry.Time.UnixMilli()], version)
	}
	changes := entry.Members
	if changes == nil {
		changes = state.MigrateAuditDetail(entry.Detail)
	}
	for _, members := range state.ListMemberFields(changes) {
		change := membershipChange{
			version: version, isRemoval: members == &changes.Removed, isAddition: members == &changes.Added,
			isLapse: entry.Actor == state.LapseActor,
		}
		for _, member := range *members {
			if change.restriction = (directory.Restriction{}); member.Restriction != nil {
				change.restriction = directory.DecodeRestriction(member.Restriction)
			}
			if !change.isRemoval {
				change.spec, change.isNamed = directory.DescribeMember(member), member.IsNamed
			}
			group.members[member.Name] = append(group.members[member.Name], change)
		}
	}
}

// AddHandset adds the removals that a handset's record remembers. Call it after the last AddAuditEntry,
// which tells the deletion of a group from the removal of a member.
func (h *AccessHistory) AddHandset(handset directory.HandsetInfo) {
	for name, version := range handset.FormerGroups {
		h.addTombstone(name, handset.Name, version)
	}
}

// addAssignment is AddHandset for one assignment. Its group has lost no change from resumeVersion on.
func (h *AccessHistory) addAssignment(copied *wire.AssignmentChange, resumeVersion uint64) {
	switch assignment := copied.Assignment; {
	case directory.IsRemoval(assignment):
		h.addTombstone(assignment.Group, copied.Handset, assignment.Version)
	case !assignment.IsRepair && assignment.Version < resumeVersion:
		h.addCopiedRestriction(copied.Handset, assignment)
	}
}

// addCopiedRestriction takes a restriction that the audit log lacks as one by name.
func (h *AccessHistory) addCopiedRestriction(handset string, assignment *wire.Assignment) {
	record := &wire.MemberRecord{Name: handset, ReceiveOnly: assignment.ReceiveOnly, MaxPriority: assignment.MaxPriority}
	if !directory.RequestsRestriction(record) {
		return
	}
	group := h.getOrAddGroup(assignment.Group)
	latest := h.summarizeMember(group, handset, math.MaxUint64).latest
	isStricter := !latest.isRemoval && directory.DecodeRestriction(record).LimitMember(latest.spec) != latest.spec
	if assignment.Version > latest.version && (latest.version == 0 || isStricter) {
		change := membershipChange{version: assignment.Version, spec: directory.DescribeMember(record)}
		group.members[handset] = append(group.members[handset], change)
	}
}

// addTombstone takes a removal that the audit log lacks as one by name.
func (h *AccessHistory) addTombstone(groupName, handset string, version uint64) {
	group := h.getOrAddGroup(groupName)
	// An entry of the first release has no exact version.
	isSameSecond := func(deletion uint64) bool { return deletion/state.VersionsPerSecond == version/state.VersionsPerSecond }
	if !slices.ContainsFunc(group.deletions, isSameSecond) &&
		version > group.summarizeMember(handset, math.MaxUint64).latest.version {
		group.members[handset] = append(group.members[handset], membershipChange{version: version, isRemoval: true})
	}
}

// summarizeMember omits the changes from endVersion on.
func (g *groupHistory) summarizeMember(handset string, endVersion uint64) (summary memberHistory) {
	for _, change := range g.members[handset] {
		if change.version >= endVersion {
			continue
		}
		if change.version > summary.latest.version {
			summary.latest = change
		}
		if !change.isLapse && change.version > summary.named.version {
			summary.named = change
		}
		if change.isAddition {
			summary.addedVersion = max(summary.addedVersion, change.version)
		} else if change.isRemoval {
			summary.removedVersion = max(summary.removedVersion, change.version)
		}
	}
	return summary
}

// findEndVersion returns the version that closed an incident after group.Version, or math.MaxUint64. The changes
// after it belong to other groups of that name.
func (g *groupHistory) findEndVersion(group directory.GroupInfo) uint64 {
	endVersion := uint64(math.MaxUint64)
	for _, version := range g.deletions {
		if group.IsIncident && version > max(group.Version, g.creations[group.CreatedAt.UnixMilli()]) {
			endVersion = min(endVersion, version)
		}
	}
	return endVersion
}

// findCreatedVersion returns the version of the latest creation before endVersion, or zero.
func (g *groupHistory) findCreatedVersion(endVersion uint64) (createdVersion uint64) {
	for _, version := range g.creations {
		if version < endVersion {
			createdVersion = max(createdVersion, version)
		}
	}
	return createdVersion
}

// isSubstituted reports whether the first creation after groupVersion follows no deletion. The name was then free only
// because the group had been lost, and a deletion until createdVersion has removed only the members that it names.
func (g *groupHistory) isSubstituted(groupVersion, createdVersion uint64) bool {
	firstVersion := createdVersion
	for _, version := range g.creations {
		if version > groupVersion {
			firstVersion = min(firstVersion, version)
		}
	}
	return createdVersion > groupVersion && findLatestVersion(g.deletions, firstVersion) <= groupVersion &&
		findLatestVersion(g.unnamedDeletions, createdVersion) <= groupVersion
}

// findLatestVersion returns the highest of versions that does not exceed maxVersion, or zero.
func findLatestVersion(versions []uint64, maxVersion uint64) (latest uint64) {
	for _, version := range versions {
		if version <= maxVersion {
			latest = max(latest, version)
		}
	}
	return latest
}

// addRemoval counts a removal by name at version, which may be zero.
func (m *memberHistory) addRemoval(version uint64) {
	if version > m.latest.version {
		m.latest = membershipChange{version: version, isRemoval: true}
		m.named = m.latest
	}
	m.removedVersion = max(m.removedVersion, version)
}

// summarizeMember counts the deletion of a handset as a removal by name. A group that was deleted or lost at that time
// has no record of it, and must not return with the next holder of the name.
func (h *AccessHistory) summarizeMember(group *groupHistory, handset string, endVersion uint64) memberHistory {
	summary := group.summarizeMember(handset, endVersion)
	if version := h.handsets.deletedVersions[handset]; version < endVersion {
		summary.addRemoval(version)
	}
	summary.removedVersion = max(summary.removedVersion, h.handsets.deletedVersions[handset])
	return summary
}

// mayCorrect reports whether h has a change of group or the deletion of one of its members.
func (h *AccessHistory) mayCorrect(group *state.Group) bool {
	if h.groups[group.Name] != nil {
		return true
	}
	for _, member := range group.Members {
		if h.handsets.deletedVersions[member.Name] != 0 {
			return true
		}
	}
	return false
}

// planCorrection compares group with the changes that are later than its version. A correction
// never adds a member or a permission.
func (h *AccessHistory) planCorrection(group directory.GroupInfo) (correction AccessCorrection) {
	history := cmp.Or(h.groups[group.Name], &groupHistory{})
	endVersion := history.findEndVersion(group)
	createdVersion := history.findCreatedVersion(endVersion)
	isLater := func(version uint64) bool { return version > max(group.Version, createdVersion) }
	correction = AccessCorrection{
		Group: group.Name, IsClosed: endVersion != math.MaxUint64,
		IsUndeleted: !group.IsIncident && slices.ContainsFunc(history.deletions, isLater),
	}
	if history.findCreatedVersion(math.MaxUint64) > endVersion {
		correction.closedVersion = endVersion
	}
	var substituteVersion uint64
	isSubstituted := history.isSubstituted(group.Version, createdVersion)
	if isSubstituted {
		substituteVersion, createdVersion = createdVersion, 0
	}
	for _, member := range group.Members {
		summary := h.summarizeMember(history, member.Name, endVersion)
		summary.addRemoval(findLatestVersion(history.deletedMembers[member.Name], substituteVersion))
		change := summary.latest
		if max(change.version, createdVersion) <= group.Version {
			continue
		}
		if selection := group.Selections[member.Name]; (selection != nil || group.IsSelectedByName[member.Name]) &&
			createdVersion <= group.Version && (summary.named.version <= group.Version || summary.named.restriction != directory.Restriction{}) {
			if correction.lapsed == nil {
				correction.lapsed = map[string]*wire.MemberSelection{}
			}
			correction.lapsed[member.Name] = selection
		}
		switch {
		// A group that was deleted and created again has only the members that were added since.
		case change.isRemoval || change.version < createdVersion:
			correction.Removed = append(correction.Removed, member.Name)
			continue
		case change.spec.ReceiveOnly && !member.ReceiveOnly || change.spec.MaxPriority < member.MaxPriority:
			correction.Restricted = append(correction.Restricted, directory.MemberSpec{
				Name: member.Name, ReceiveOnly: member.ReceiveOnly || change.spec.ReceiveOnly,
				MaxPriority: min(member.MaxPriority, change.spec.MaxPriority),
			})
		}
		if change.isNamed && correction.lapsed[member.Name] != nil {
			correction.named = append(correction.named, member.Name)
		}
		if summary.addedVersion > group.Version && (!isSubstituted || summary.removedVersion > group.Version) {
			if correction.Rejoined == nil {
				correction.Rejoined = map[string]uint64{}
			}
			correction.Rejoined[member.Name] = summary.addedVersion
		}
	}
	if group.IsIncident && !correction.IsClosed && createdVersion <= group.Version {
		correction.Removed = append(correction.Removed, history.listLostExclusions(group)...)
		correction.addLostRestrictions(group, history)
	}
	return correction
}

// listLostExclusions returns the handsets that were removed from an incident by name, and that it lacks as members.
// Its groups and tags would select them again.
func (g *groupHistory) listLostExclusions(incident directory.GroupInfo) (names []string) {
	for name := range g.members {
		change := g.summarizeMember(name, math.MaxUint64).latest
		_, isMember := incident.Selections[name]
		_, isExcluded := slices.BinarySearch(incident.ExcludedMembers, name)
		if change.isRemoval && change.version > incident.Version && !change.isLapse &&
			incident.Selections != nil && !isMember && !isExcluded {
			names = append(names, name)
		}
	}
	return sliceutil.SortUnique(names)
}

// buildChanges returns the changes that apply the correction, if the group grants access that had ended. An
// incident loses members before it closes, because those that it has then keep its recordings.
func (c AccessCorrection) buildChanges() (changes []directory.GroupChange) {
	named := directory.GroupChange{Mode: directory.ModeUpdate, Name: c.Group, RejoinedMembers: c.Rejoined}
	derived := directory.GroupChange{
		Mode:       directory.ModeUpdate,
		Name:       c.Group,
		IsIncident: true,
		IsDerived:  true,
		Selections: maps.Clone(c.lapsed),
	}
	derived.Restrictions = c.restrictions
	selectChange := func(handset string) *directory.GroupChange {
		if _, isLapsed := c.lapsed[handset]; isLapsed {
			return &derived
		}
		return &named
	}
	for _, name := range c.named {
		named.Members = append(named.Members, directory.MemberSpec{Name: name, KeepsReceiveOnly: true})
		delete(derived.Selections, name)
	}
	for _, name := range c.Removed {
		selectChange(name).RemovedMembers = append(selectChange(name).RemovedMembers, name)
	}
	for _, member := range c.Restricted {
		if !c.isAbsent[member.Name] {
			selectChange(member.Name).Members = append(selectChange(member.Name).Members, member)
		}
	}
	changes = slices.DeleteFunc([]directory.GroupChange{named, derived}, func(change directory.GroupChange) bool {
		return len(change.RemovedMembers)+len(change.Members)+len(change.RejoinedMembers)+len(change.Restrictions) == 0
	})
	if c.IsDeleted {
		changes = append(changes, directory.GroupChange{Mode: directory.ModeDelete, Name: c.Group})
	}
	if c.IsClosed {
		changes = append(
			changes,
			directory.GroupChange{Mode: directory.ModeDelete, Name: c.Group, IsIncident: true, ClosedVersion: c.closedVersion},
		)
	}
	return changes
}

// CorrectGroup plans the correction of a rolled-back group and passes its changes to apply. The result is empty
// if there is nothing to report.
func (h *AccessHistory) CorrectGroup(
	group directory.GroupInfo,
	apply func(directory.GroupChange) error,
) ([]AccessCorrection, error) {
	correction := h.planCorrection(group)
	changes := correction.buildChanges()
	for _, change := range changes {
		if err := apply(change); err != nil {
			return nil, err
		}
	}
	if len(changes) == 0 && !correction.IsUndeleted {
		return nil, nil
	}
	correction.lapsed, correction.restrictions, correction.isAbsent, correction.closedVersion = nil, nil, nil, 0
	correction.named = nil
	return []AccessCorrection{correction}, nil
}
