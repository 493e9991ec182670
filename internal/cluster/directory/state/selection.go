package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// A member that a group or a tag brought into an incident follows the incident's groups and tags: it stays while
// it has one of them, with the permissions that they give. Its selection is copied to its handset's record, which
// sees every change of its groups and tags, and reports it as a lapse of that selection through its own outbox.

// LapseActor is the actor of a lapse's audit entry. No handset can have this name.
const LapseActor = "(its groups or tags)"

// MergeSelections returns the union of known, which may be nil, and added.
func MergeSelections(known, added *wire.MemberSelection, version uint64) *wire.MemberSelection {
	merged := &wire.MemberSelection{
		Version: version, Groups: slices.Clip(added.Groups),
		Tags: sliceutil.SortUnique(slices.Concat(known.GetTags(), added.Tags)),
	}
	isAdded := indexGroups(map[string]bool{}, added)
	for _, group := range known.GetGroups() {
		if !isAdded[group.Name] {
			merged.Groups = append(merged.Groups, group)
		}
	}
	return merged
}

// planIncidentMember completes member for a change that selects it with record.Selection or, if that is nil, by name.
func (t *Transaction) planIncidentMember(
	incident *Group, member *identifiedMember, change *wire.GroupChange, record *wire.MemberRecord,
) {
	if inputs := t.planInputs(incident, change, record); inputs != nil {
		planRestriction(incident, member, change, record)
		member.applyInputs(inputs)
		return
	}
	added, storesRestrictions := record.Selection, t.MinorVersion >= AccessMinorVersion
	previous, isMember := incident.Members[member.id]
	known := incident.Selections[member.id]
	isLowered := member.ReceiveOnly && !previous.ReceiveOnly ||
		member.MaxPriority < cmp.Or(previous.MaxPriority, directory.DefaultMaxPriority)
	var granted *wire.MemberRecord // A derived change outdates the stored value.
	isRestriction := isLowered
	if storesRestrictions && !change.IsDerived {
		granted = incident.getGrantedPermissions(member.Name)
		// A lapse would undo a priority above the granted one, also that of a receive-only member.
		exceedsGranted := directory.PermitsMore(
			directory.DescribeMember(member.encodeForAudit()),
			directory.DescribeMember(granted),
		) ||
			int(record.MaxPriority) > directory.DescribeMember(granted).MaxPriority
		// An addition whose check has failed keeps the selection, so that its repetition finds the current permissions.
		isRestriction = !exceedsGranted &&
			(directory.RequestsRestriction(record) || t.isUnchecked[incidentMember{incident.Name, member.Name}])
	}
	switch {
	case t.Actor == LapseActor:
		member.selection, granted = added, member.encodeForAudit()
	case added != nil && (!isMember || known != nil):
		member.selection = MergeSelections(known, added, t.Version)
		mayBeRestricted := len(change.Group.Restrictions) > 0 ||
			incident.getRestriction(member.Name) != directory.NoRestriction
		member.selection.IsPartial = storesRestrictions && (len(incident.sources.GetGroups()) > 0 || mayBeRestricted)
	case isRestriction:
		// Restricting a selected member does not count as adding it by name.
		member.selection = known
	}
	if storesRestrictions {
		if member.selection != nil && member.selection.Granted != granted {
			member.selection = proto.CloneOf(member.selection)
			member.selection.Granted = granted
		}
		planRestriction(incident, member, change, record)
		return
	}
	// In earlier commands, IsIncident meant that the permissions come from the member's groups.
	member.isRestricted = previous.isRestricted || isLowered && !change.Group.IsIncident
	if added != nil && previous.isRestricted {
		member.ReceiveOnly = member.ReceiveOnly || previous.ReceiveOnly
		member.MaxPriority = min(member.MaxPriority, previous.MaxPriority)
	}
}

// exclude keeps groups and tags from selecting a handset for an incident.
func (g *Group) exclude(handset string) {
	if g.IsIncident {
		g.isExcluded[handset] = true
	}
}

func (t *Transaction) trackSelections(group *Group, change *wire.GroupChange, edit memberEdit) {
	if !t.isUpgraded || !group.IsIncident {
		return
	}
	isDerived := false
	if t.MinorVersion >= AccessMinorVersion {
		isDerived = change.IsDerived
		trackRestrictions(group, edit, isDerived)
		group.addSources(change.Group.Sources, t.Version)
	}
	for _, member := range edit.stored {
		group.Selections[member.id] = member.selection
		group.setInputs(member.Name, member.inputs)
		delete(group.isExcluded, member.Name)
		group.addSources(member.selection, t.Version)
	}
	for _, member := range edit.removed {
		delete(group.Selections, member.id)
		delete(group.inputs, member.Name)
		if !isDerived {
			group.exclude(member.Name)
		}
	}
}

// addSources accepts nil.
func (g *Group) addSources(added *wire.MemberSelection, version uint64) {
	if added != nil && countSources(g.filterSources(added)) < countSources(added) {
		g.sources = MergeSelections(g.sources, added, cmp.Or(g.sources.GetVersion(), version))
		indexGroups(g.isSourceGroup, added)
	}
}

func (g *Group) setSources(sources *wire.MemberSelection) {
	if g.IsIncident {
		g.sources, g.isSourceGroup = sources, indexGroups(map[string]bool{}, sources)
	}
}

// indexGroups adds the groups of selection to isSelected, and returns that.
func indexGroups(isSelected map[string]bool, selection *wire.MemberSelection) map[string]bool {
	for _, group := range selection.GetGroups() {
		isSelected[group.Name] = true
	}
	return isSelected
}

func selectsGroup(selection *wire.MemberSelection, name string) bool {
	return slices.ContainsFunc(selection.GetGroups(), func(g *wire.MemberSelection_Group) bool {
		return g.Name == name
	})
}

func countSources(selection *wire.MemberSelection) int {
	return len(selection.Groups) + len(selection.Tags)
}

// filterSources returns the part of selection that the incident g selects.
func (g *Group) filterSources(selection *wire.MemberSelection) *wire.MemberSelection {
	isOtherGroup := func(group *wire.MemberSelection_Group) bool { return !g.isSourceGroup[group.Name] }
	isOtherTag := func(tag string) bool { return !slices.Contains(g.sources.GetTags(), tag) }
	return &wire.MemberSelection{
		Version: selection.Version, Groups: slices.DeleteFunc(slices.Clone(selection.Groups), isOtherGroup),
		Tags: slices.DeleteFunc(slices.Clone(selection.Tags), isOtherTag),
	}
}

// selectSources returns the groups and tags of lapse that the incident g selects.
func (g *Group) selectSources(lapse *wire.SelectionLapse) *wire.MemberSelection {
	selection := &wire.MemberSelection{Version: lapse.SelectionVersion, Tags: lapse.Tags}
	for _, group := range lapse.StandingGroups {
		selection.Groups = append(selection.Groups, &wire.MemberSelection_Group{
			Name: group.Group, Version: group.Version,
		})
	}
	return g.filterSources(selection)
}

// sendLapses reports the selections of record that are outdated, as all are if its groups or tags haveChanged.
func (t *Transaction) sendLapses(record *wire.HandsetRecord, haveChanged bool) {
	t.sendLapsesOfChange(record, haveChanged, t.Version)
}

// findLatestGroupVersion returns the version of the latest change of the standing groups of record.
func findLatestGroupVersion(record *wire.HandsetRecord) (version uint64) {
	for _, assignment := range record.Assignments {
		if assignment.IncidentOpenedAtMs == 0 && assignment.Selection == nil {
			version = max(version, assignment.Version)
		}
	}
	return version
}

// sendLapsesOfChange is sendLapses for a change that its own range made at sourceVersion.
func (t *Transaction) sendLapsesOfChange(record *wire.HandsetRecord, haveChanged bool, sourceVersion uint64) {
	// A tag selects only a defined handset, so an undefined record has lost its tags in a rollback or with its overlay.
	areTagsUnknown := (t.Rollback != nil || t.RestoreState.GetAwaitsRestore()) && !record.IsDefined
	isLost := func(tag string) bool { return !areTagsUnknown && !slices.Contains(record.Tags, tag) }
	isOutdated := func(source *wire.MemberSelection_Group) bool {
		return directory.FindAssignment(record, source.Name).GetVersion() > source.Version
	}
	// The assignment of a source may arrive after the incident's, so only a later tombstone proves a removal.
	isInTransit := func(source *wire.MemberSelection_Group) bool {
		if t.Rollback.GetIsRepaired() && source.Version < t.Rollback.ResumeVersion {
			return false // The repair has delivered every earlier membership that still exists.
		}
		assignment := directory.FindAssignment(record, source.Name)
		return assignment == nil || assignment.RemovedAtMs != 0 && !isOutdated(source)
	}
	for _, assignment := range record.Assignments {
		selection := assignment.Selection
		if selection == nil || slices.ContainsFunc(selection.Groups, isInTransit) {
			continue
		}
		hasLostTag := slices.ContainsFunc(selection.Tags, isLost)
		lapse := &wire.SelectionLapse{
			Incident: assignment.Group, Handset: record.Name, SelectionVersion: selection.Version, Version: t.Version,
			StandingGroups: directory.ListStandingGroups(record), Tags: slices.Clone(record.Tags), Role: record.Role,
			IsProvisional: IsRepairPending(t.Rollback),
		}
		if t.MinorVersion >= InputsMinorVersion {
			lapse.SourceVersion = sourceVersion
		}
		if areTagsUnknown {
			lapse.Tags = selection.Tags
		}
		isPartial := selection.IsPartial && assignment.RemovedAtMs == 0
		if haveChanged || hasLostTag || isPartial || slices.ContainsFunc(selection.Groups, isOutdated) ||
			t.MinorVersion >= AccessMinorVersion && exceedsSources(assignment, lapse) {
			t.Outbox.add(wire.GroupID(assignment.Group).Range(t.rangeCount), outboxEntry{lapse: lapse})
		}
	}
}

// endSelections keeps a deleted handset's selections and exclusions from applying to the next handset of its name.
// The outbox delivers in order, so no earlier lapse can follow the end of an exclusion.
func (t *Transaction) endSelections(record *wire.HandsetRecord) {
	if t.MinorVersion < AccessMinorVersion {
		return
	}
	for index, assignment := range record.Assignments {
		record.Assignments[index] = proto.CloneOf(assignment)
		record.Assignments[index].Selection = nil
		// A tombstone does not say whether its group is an incident.
		lapse := &wire.SelectionLapse{Incident: assignment.Group, Handset: record.Name, Version: t.Version, IsDeletion: true}
		t.Outbox.add(wire.GroupID(assignment.Group).Range(t.rangeCount), outboxEntry{lapse: lapse})
	}
}

// exceedsSources reports whether an incident's assignment permits more than the groups in lapse do, as it does if it
// was selected while a restriction in one of them was in transit.
func exceedsSources(assignment *wire.Assignment, lapse *wire.SelectionLapse) bool {
	assigned := Member{ReceiveOnly: assignment.ReceiveOnly, MaxPriority: uint8(assignment.MaxPriority)}
	spec := directory.MemberSpec{ReceiveOnly: assigned.ReceiveOnly, MaxPriority: int(assigned.MaxPriority)}
	return assignment.RemovedAtMs == 0 &&
		directory.PermitsMore(spec, derivePermissions(lapse, assignment.Selection, assigned))
}

// isSelectionSource reports whether group brought the handset into an incident, so that its tombstone must stay.
func isSelectionSource(record *wire.HandsetRecord, group string) bool {
	return slices.ContainsFunc(record.Assignments, func(assignment *wire.Assignment) bool {
		return selectsGroup(assignment.GetSelection(), group)
	})
}

// applyLapse selects a member anew, removes it, or takes back one that an earlier lapse removed. It does nothing
// if the handset has been added or removed by name, or selected again, since.
func (t *Transaction) applyLapse(lapse *wire.SelectionLapse) *apierror.Error {
	incident, id := t.Groups[wire.GroupID(lapse.Incident)], wire.HandsetID(lapse.Handset)
	if incident != nil && lapse.IsDeletion {
		delete(incident.isExcluded, lapse.Handset)
		if _, isMember := incident.Members[id]; !isMember {
			incident.setRestriction(lapse.Handset, directory.NoRestriction)
			delete(incident.inputs, lapse.Handset)
		}
		return nil
	}
	if incident == nil || incident.isExcluded[lapse.Handset] {
		return nil
	}
	// Only a selection by name can precede the incident's first group or tag.
	if lapse.SelectionVersion < incident.sources.GetVersion() && !incident.inputs[lapse.Handset].GetIsSelectedByName() {
		return nil
	}
	if incident.inputs[lapse.Handset].GetCommandVersion() != 0 {
		return t.applyLapseToInputs(incident, lapse)
	}
	selection := incident.selectSources(lapse)
	previous, isMember := incident.Members[id]
	derived := derivePermissions(lapse, selection, previous)
	if t.MinorVersion >= AccessMinorVersion {
		derived = deriveGrantedPermissions(lapse, selection, decodeMember(incident.getGrantedPermissions(lapse.Handset)))
	}
	switch {
	case isMember && incident.Selections[id].GetVersion() != lapse.SelectionVersion:
		return nil
	case lapse.IsProvisional && (!isMember || directory.PermitsMore(derived, directory.DescribeMember(previous.encodeForAudit())) && countSources(selection) > 0):
		return nil
	case countSources(selection) > 0:
		return t.storeLapsedMember(incident, derived, selection)
	case !isMember:
		return nil
	}
	inputs := incident.copyInputs(lapse.Handset)
	err := t.removeLapsedMember(incident, lapse.Handset)
	if err == nil && inputs != nil && t.MinorVersion >= InputsMinorVersion {
		addLapse(inputs, selection, derived, getSourceVersion(lapse))
		incident.setInputs(lapse.Handset, inputs)
	}
	return err
}

func (t *Transaction) storeLapsedMember(
	incident *Group, member directory.MemberSpec, selection *wire.MemberSelection,
) *apierror.Error {
	return t.applyLapsedChange(incident, member.Name, directory.GroupChange{
		Members: []directory.MemberSpec{member}, Selections: map[string]*wire.MemberSelection{member.Name: selection},
	})
}

func (t *Transaction) removeLapsedMember(incident *Group, handset string) *apierror.Error {
	return t.applyLapsedChange(incident, handset, directory.GroupChange{RemovedMembers: []string{handset}})
}

func (t *Transaction) applyLapsedChange(incident *Group, handset string, change directory.GroupChange) *apierror.Error {
	change.Mode, change.Name, change.IsIncident, change.IsDerived = directory.ModeUpdate, incident.Name, true, true
	t.Actor = LapseActor
	err := t.changeGroup(change.EncodeForActor(LapseActor).GetGroup())
	delete(incident.isExcluded, handset)
	return err
}

// deriveGrantedPermissions is derivePermissions, but permits everything to a dispatcher that only a tag selects.
func deriveGrantedPermissions(
	lapse *wire.SelectionLapse, selection *wire.MemberSelection, previous Member,
) directory.MemberSpec {
	if len(selection.Groups) == 0 && hasDispatcherRole(lapse) {
		return directory.MemberSpec{Name: lapse.Handset, MaxPriority: directory.DefaultMaxPriority}
	}
	return derivePermissions(lapse, selection, previous)
}

func hasDispatcherRole(lapse *wire.SelectionLapse) bool {
	role, _ := identity.ParseRole(lapse.Role)
	return role >= identity.RoleDispatcher
}

// derivePermissions applies the rule of selector. What no group determines stays as in previous.
func derivePermissions(
	lapse *wire.SelectionLapse,
	selection *wire.MemberSelection,
	previous Member,
) directory.MemberSpec {
	previousPriority := int(cmp.Or(previous.MaxPriority, directory.DefaultMaxPriority))
	derived := directory.MemberSpec{Name: lapse.Handset, ReceiveOnly: previous.ReceiveOnly, MaxPriority: previousPriority}
	countsAllGroups, isFirst := len(selection.Groups) == 0 && !hasDispatcherRole(lapse), true
	for _, group := range lapse.StandingGroups {
		priority := cmp.Or(int(group.MaxPriority), previousPriority)
		granted := directory.MemberSpec{Name: lapse.Handset, ReceiveOnly: group.ReceiveOnly, MaxPriority: priority}
		if (countsAllGroups || selectsGroup(selection, group.Group)) && (isFirst || directory.PermitsMore(granted, derived)) {
			derived, isFirst = granted, false
		}
	}
	return derived
}

// NewGroupSelection returns the selection of a member that group had at version.
func NewGroupSelection(group string, version uint64) *wire.MemberSelection {
	return &wire.MemberSelection{Groups: []*wire.MemberSelection_Group{{Name: group, Version: version}}}
}
