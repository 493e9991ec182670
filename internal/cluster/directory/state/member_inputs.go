package state

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// A selected member of an incident has two independent sets of inputs. Lapses write what its groups and tags grant.
// Commands write its restriction, and which permissions they have named. Neither reads the other's inputs, and
// computeMember derives the membership from both. The result is therefore the same whether a lapse arrives before or
// after a command, and no command waits for another range.
//
// The incident stores wire.MemberInputs for a member that a command has changed or that has left. For any other one,
// its selection and its restriction say everything.

// InputsMinorVersion is that of the commands that store wire.MemberInputs.
const InputsMinorVersion = 4

// computeMember returns the permissions that inputs and limit give. isPermanent means that the handset is a member
// without its groups and tags.
func computeMember(inputs *wire.MemberInputs, limit directory.Restriction) (_ directory.MemberSpec, isPermanent bool) {
	// A named permission may exceed the granted one, until the groups change that or if the member was added by name.
	overrides := func(versions *wire.MemberInputs_Versions) bool {
		return versions.GetNamed() > versions.GetGranted() || inputs.IsNamed && versions.GetNamed() > 0
	}
	granted := directory.DescribeMember(inputs.Selection.Granted)
	member := limit.LimitMember(granted)
	isPermanent = inputs.IsNamed || inputs.LeftVersion != 0 && inputs.CommandVersion > inputs.LeftVersion
	if granted.ReceiveOnly && !limit.IsReceiveOnly && overrides(inputs.ReceiveOnly) {
		member.ReceiveOnly, isPermanent = false, true
	}
	if granted.MaxPriority < int(limit.MaxPriority) && overrides(inputs.MaxPriority) {
		member.MaxPriority, isPermanent = int(limit.MaxPriority), true
	}
	return member, isPermanent
}

// copyInputs returns a mutable copy of the inputs of a handset, or nil if no group or tag has selected it.
func (g *Group) copyInputs(handset string) *wire.MemberInputs {
	if stored := g.inputs[handset]; stored != nil {
		return proto.CloneOf(stored)
	}
	selection := proto.CloneOf(g.Selections[wire.HandsetID(handset)])
	if selection == nil {
		return nil
	}
	selection.Granted = proto.CloneOf(g.getGrantedPermissions(handset))
	return newInputs(handset, selection)
}

func newInputs(handset string, selection *wire.MemberSelection) *wire.MemberInputs {
	return &wire.MemberInputs{
		Name: handset, Selection: selection,
		ReceiveOnly: &wire.MemberInputs_Versions{}, MaxPriority: &wire.MemberInputs_Versions{},
	}
}

// setInputs removes the inputs of a handset if inputs is nil.
func (g *Group) setInputs(handset string, inputs *wire.MemberInputs) {
	if inputs == nil {
		delete(g.inputs, handset)
	} else {
		g.inputs[handset] = inputs
	}
}

// getReportedSelection returns the selection whose changes the record of a member reports, or nil.
func (g *Group) getReportedSelection(id wire.ID) *wire.MemberSelection {
	return cmp.Or(g.inputs[g.Members[id].Name].GetSelection(), g.Selections[id])
}

// planInputs returns the inputs of the member record after change. It is nil if change determines the member by itself,
// as a replacement does.
func (t *Transaction) planInputs(
	incident *Group, change *wire.GroupChange, record *wire.MemberRecord,
) *wire.MemberInputs {
	stored := incident.inputs[record.Name]
	isByName := change.KeepsNamedInputs && record.Selection == nil
	switch {
	case change.Mode == wire.GroupChange_MODE_REPLACE:
		return nil
	case isByName && change.IsDerived:
		return incident.planSelectionByName(record, t.Version, t.Actor == LapseActor)
	case isByName && t.Actor == RestoreActor && (stored.GetIsNamed() || !directory.RequestsRestriction(record)):
		// The correction's permissions are a restriction.
		return incident.planCommand(&wire.MemberRecord{Name: record.Name, KeepsReceiveOnly: true}, t.Version)
	case t.Actor == RestoreActor:
		return nil
	case isByName && incident.Version != 0: // The change that creates an incident determines its members.
		return incident.planCommand(record, t.Version)
	case !change.IsDerived && (t.MinorVersion >= InputsMinorVersion || stored != nil):
		return addCommand(incident.copyInputs(record.Name), record, t.Version)
	case stored.GetCommandVersion() == 0:
		return nil
	case t.Actor == LapseActor && record.Selection != nil:
		return stored
	case record.Selection != nil:
		inputs := incident.copyInputs(record.Name)
		if _, isMember := incident.Members[wire.HandsetID(record.Name)]; !isMember {
			inputs.Selection.Granted = decodeMember(record).encodeForAudit()
		}
		return addSelection(inputs, record, t.Version)
	}
	return nil
}

// planCommand returns the inputs of a member that a command names. A command that adds it by name also selects it by
// name. The result is nil for a member that has no inputs, because the permissions that were named for it are unknown.
func (g *Group) planCommand(record *wire.MemberRecord, version uint64) *wire.MemberInputs {
	inputs := g.copyInputs(record.Name)
	if _, isMember := g.Members[wire.HandsetID(record.Name)]; inputs == nil && !isMember {
		granted := Member{MaxPriority: directory.DefaultMaxPriority}.encodeForAudit()
		inputs = newInputs(record.Name, &wire.MemberSelection{Version: version, Granted: granted, IsPartial: true})
		inputs.IsNamed = true
	}
	if inputs = addCommand(inputs, record, version); inputs.GetIsNamed() {
		// The record of a handset that has left reports what its other groups grant.
		inputs.Selection.IsPartial = inputs.Selection.IsPartial || inputs.LeftVersion != 0
		inputs.IsSelectedByName, inputs.LeftVersion = true, 0
	}
	return inputs
}

// planSelectionByName returns the inputs of a member that a derived change names. It is nil for one whose permissions
// only commands have determined, here or in the incident that it is inherited from.
func (g *Group) planSelectionByName(record *wire.MemberRecord, version uint64, isCorrection bool) *wire.MemberInputs {
	inputs, isUnchanged := g.copyInputs(record.Name), g.hasPermissionsOf(record)
	followsGroups := !record.IsInherited || record.IsSelectedByName
	switch {
	case isUnchanged && inputs == nil, !isUnchanged && !followsGroups:
		return nil
	case isUnchanged:
	case inputs == nil, isCorrection:
		// The handset may have one of the incident's groups, which only its record can report.
		selection := cmp.Or(inputs.GetSelection(), &wire.MemberSelection{Version: version, IsPartial: len(g.sources.GetGroups()) > 0})
		selection.Granted, inputs = decodeMember(record).encodeForAudit(), newInputs(record.Name, selection)
	case len(inputs.Selection.Groups) == 0 || inputs.LeftVersion != 0: // Otherwise its other groups do not count.
		inputs.Selection.Granted = decodeMember(record).encodeForAudit()
	}
	inputs.IsSelectedByName, inputs.LeftVersion = true, 0
	return addName(inputs, version)
}

// addName updates inputs, which may be nil, with a change that adds the member by name and names no permission.
func addName(inputs *wire.MemberInputs, version uint64) *wire.MemberInputs {
	return addCommand(inputs, &wire.MemberRecord{KeepsReceiveOnly: true}, version)
}

// isSelectedByName reports whether member is selected by name, and has no more than its groups grant.
func (g *Group) isSelectedByName(member Member) bool {
	inputs := g.inputs[member.Name]
	return inputs.GetIsSelectedByName() &&
		!directory.PermitsMore(directory.DescribeMember(member.encodeForAudit()), directory.DescribeMember(inputs.Selection.Granted))
}

// isSelected reports whether the incident selects the handset of inputs, whose groups and tags are selection.
func isSelected(inputs *wire.MemberInputs, selection *wire.MemberSelection) bool {
	return inputs.IsSelectedByName || countSources(selection) > 0
}

// hasPermissionsOf reports whether g has the member of record, with exactly what record permits within its restriction.
func (g *Group) hasPermissionsOf(record *wire.MemberRecord) bool {
	member, isMember := g.Members[wire.HandsetID(record.Name)]
	selected := g.getRestriction(record.Name).LimitMember(directory.DescribeMember(record))
	return isMember && selected.ReceiveOnly == member.ReceiveOnly && selected.MaxPriority == int(member.MaxPriority)
}

// addCommand updates inputs, which may be nil, with a change by name. The command follows every applied lapse, whatever
// the clocks of their ranges said.
func addCommand(inputs *wire.MemberInputs, record *wire.MemberRecord, version uint64) *wire.MemberInputs {
	if inputs == nil {
		return nil
	}
	inputs.CommandVersion = max(version, inputs.LeftVersion+1)
	inputs.IsNamed = inputs.IsNamed || !directory.RequestsRestriction(record)
	if !record.KeepsReceiveOnly {
		inputs.ReceiveOnly.Named = max(version, inputs.ReceiveOnly.Granted+1)
	}
	if record.MaxPriority != 0 {
		inputs.MaxPriority.Named = max(version, inputs.MaxPriority.Granted+1)
	}
	return inputs
}

// addSelection updates inputs with further groups or tags. The member's record then reports what all of them grant.
func addSelection(inputs *wire.MemberInputs, record *wire.MemberRecord, version uint64) *wire.MemberInputs {
	granted := inputs.Selection.Granted
	inputs.Selection = MergeSelections(inputs.Selection, record.Selection, version)
	inputs.Selection.Granted, inputs.Selection.IsPartial, inputs.LeftVersion = granted, true, 0
	return inputs
}

// addLapse updates inputs with the handset's part of the incident's groups and tags, and what those grant. A handset
// that is not selected keeps the permissions that it was last granted.
func addLapse(
	inputs *wire.MemberInputs, selection *wire.MemberSelection, granted directory.MemberSpec, version uint64,
) {
	previous := directory.DescribeMember(inputs.Selection.Granted)
	inputs.Selection, selection.Granted = selection, inputs.Selection.Granted
	if !isSelected(inputs, selection) {
		inputs.LeftVersion = cmp.Or(inputs.LeftVersion, version)
		return
	}
	inputs.LeftVersion, selection.Granted = 0, decodeMember(granted.Encode()).encodeForAudit()
	if granted.ReceiveOnly != previous.ReceiveOnly {
		inputs.ReceiveOnly.Granted = version
	}
	if granted.MaxPriority != previous.MaxPriority {
		inputs.MaxPriority.Granted = version
	}
}

// applyInputs completes member, whose restriction is planned, from inputs.
func (m *identifiedMember) applyInputs(inputs *wire.MemberInputs) {
	permissions, isPermanent := computeMember(inputs, m.restriction)
	m.ReceiveOnly, m.MaxPriority, m.inputs = permissions.ReceiveOnly, uint8(permissions.MaxPriority), inputs
	if !isPermanent {
		m.selection = inputs.Selection
	}
}

// applyLapseToInputs is applyLapse for a member that a command has changed.
func (t *Transaction) applyLapseToInputs(incident *Group, lapse *wire.SelectionLapse) *apierror.Error {
	stored, inputs := incident.inputs[lapse.Handset], incident.copyInputs(lapse.Handset)
	previous, selection := stored.Selection.Granted, incident.selectSources(lapse)
	granted := deriveGrantedPermissions(lapse, selection, decodeMember(previous))
	addsAccess := isSelected(inputs, selection) &&
		(stored.LeftVersion != 0 || directory.PermitsMore(granted, directory.DescribeMember(previous)))
	if stored.Selection.Version != lapse.SelectionVersion || lapse.IsProvisional && addsAccess {
		return nil
	}
	// The record reports every assignment that exceeds its groups, so an unchanged member must get no new one.
	if addLapse(inputs, selection, granted, getSourceVersion(lapse)); proto.Equal(inputs, stored) {
		return nil
	}
	member, isPermanent := computeMember(inputs, incident.getRestriction(lapse.Handset))
	incident.setInputs(lapse.Handset, inputs)
	var err *apierror.Error
	if member.Name = lapse.Handset; isPermanent || inputs.LeftVersion == 0 {
		err = t.storeLapsedMember(incident, member, selection)
	} else {
		err = t.removeLapsedMember(incident, lapse.Handset)
	}
	if err != nil {
		inputs = stored
	}
	incident.setInputs(lapse.Handset, inputs)
	return err
}

// getSourceVersion returns the version of the change that lapse reports.
func getSourceVersion(lapse *wire.SelectionLapse) uint64 {
	return cmp.Or(lapse.SourceVersion, lapse.Version)
}
