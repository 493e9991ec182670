package state

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// memberEdit is the effect of a GroupChange on the members. No handset occurs twice.
type memberEdit struct{ stored, removed []identifiedMember }

type identifiedMember struct {
	id wire.ID
	Member
	// selection is nil if the member stays without its groups and tags. inputs may be nil.
	selection *wire.MemberSelection
	inputs    *wire.MemberInputs
	// restriction is set in an incident, from AccessMinorVersion on.
	restriction          directory.Restriction
	isRestrictionChanged bool
	// isAlwaysAudited puts the member in the audit record even if the group's members stay the same.
	isAlwaysAudited bool
}

func (t *Transaction) changeGroup(change *wire.GroupChange) *apierror.Error {
	groupID := wire.GroupID(change.Group.GetName())
	group, isPresent := t.Groups[groupID]
	if len(change.ResentMembers) > 0 {
		return t.resendAssignments(change.Group.GetName(), change.ResentMembers)
	}
	if !isPresent && t.isUpgraded && isRetentionChange(change) && len(t.closedGroups[groupID]) > 0 {
		return t.changeClosedRetention(change.Group)
	}
	if err := checkGroupPrecondition(change, group); err != nil {
		return err
	}
	action, retention := "update", change.Group.RetentionS
	if !isPresent {
		action, retention = "create", t.chooseNewGroupRetention(change.Group)
		group = DecodeGroup(&wire.GroupRecord{
			Name: change.Group.Name, IsIncident: change.Group.IsIncident, CreatedAtMs: t.TimeMillis, CreatedBy: t.Actor,
		})
	}
	edit := t.planMemberEdit(group, change)
	if count := edit.countResultingMembers(group); count > directory.MaxGroupSize {
		return apierror.New(
			apierror.CodeInvalid,
			"group %q would have %d members, the limit is %d",
			group.Name,
			count,
			directory.MaxGroupSize,
		)
	}
	assignmentCount := len(edit.stored) + len(edit.removed)
	if group.changesBroadcast(change.Group) {
		assignmentCount += len(group.Members)
	}
	if err := t.Outbox.checkCapacity(assignmentCount); err != nil {
		return err
	}
	t.trackIncarnations(group, change)
	if change.Mode != wire.GroupChange_MODE_DELETE {
		t.trackMemberships(group, edit)
		t.trackSelections(group, change, edit)
	}
	settings := slices.Concat(
		group.applySettings(change), t.changeRetention(group, retention),
		t.changeBroadcast(group, change.Group, edit), t.applyRejoins(group, change.RejoinedMembers),
	)
	members := group.applyMemberEdit(edit)
	if group.IsIncident && t.MinorVersion >= AccessMinorVersion {
		group.tightenRestrictions(change.Group.Restrictions)
		group.addRestrictionsToAudit(members)
	}
	t.sendAssignments(group, edit)
	if change.Mode == wire.GroupChange_MODE_DELETE {
		action = "delete"
		delete(t.Groups, groupID)
	} else {
		t.Groups[groupID] = group
	}
	if action != "update" || len(settings)+len(members) > 0 {
		group.Version = t.Version
		t.ChangedGroups = append(t.ChangedGroups, groupID)
		t.recordGroupAudit(group, action, settings, members)
	}
	return nil
}

func checkGroupPrecondition(change *wire.GroupChange, group *Group) *apierror.Error {
	name := change.Group.GetName()
	switch {
	case name == "":
		return apierror.New(apierror.CodeInvalid, "group name is empty")
	case group == nil && (change.Mode == wire.GroupChange_MODE_UPDATE || change.Mode == wire.GroupChange_MODE_DELETE):
		return apierror.New(apierror.CodeNotFound, "group %q does not exist", name)
	case group != nil && change.Mode == wire.GroupChange_MODE_CREATE:
		return apierror.New(apierror.CodeConflict, "group %q already exists", name)
	case group != nil && change.Group.IsIncident && !group.IsIncident:
		return directory.NewStandingGroupError(name)
	case change.Group.GetIsBroadcast() && (change.Group.IsIncident || group != nil && group.IsIncident):
		return apierror.New(apierror.CodeInvalid, "incident %q cannot be a broadcast group", name)
	}
	return nil
}

// applySettings updates the settings and returns audit details for those that changed.
func (g *Group) applySettings(change *wire.GroupChange) (details []string) {
	maxBurst := time.Duration(change.Group.MaxBurstMs) * time.Millisecond
	queueLimit := int(change.Group.QueueLimit)
	if change.Mode != wire.GroupChange_MODE_REPLACE {
		maxBurst, queueLimit = cmp.Or(maxBurst, g.MaxBurst), cmp.Or(queueLimit, g.QueueLimit)
	}
	if maxBurst = cmp.Or(maxBurst, directory.DefaultMaxBurst); maxBurst != g.MaxBurst {
		details = append(details, fmt.Sprintf("maximum burst %s", maxBurst))
	}
	if queueLimit = cmp.Or(queueLimit, directory.DefaultQueueLimit); queueLimit != g.QueueLimit {
		details = append(details, fmt.Sprintf("queue limit %d", queueLimit))
	}
	g.MaxBurst, g.QueueLimit = maxBurst, queueLimit
	return details
}

func (t *Transaction) planMemberEdit(group *Group, change *wire.GroupChange) (edit memberEdit) {
	records := change.Group.Members
	if change.Mode == wire.GroupChange_MODE_DELETE {
		records = nil
	}
	isPlanned := make(map[wire.ID]bool, len(records))
	appendOnce := func(members []identifiedMember, member identifiedMember) []identifiedMember {
		if !isPlanned[member.id] {
			isPlanned[member.id] = true
			members = append(members, member)
		}
		return members
	}
	for _, name := range change.RemovedMembers {
		addsExclusion := group.IsIncident && !group.isExcluded[name]
		edit.removed = appendOnce(edit.removed, identifiedMember{
			id: wire.HandsetID(name), Member: Member{Name: name},
			isAlwaysAudited: t.isChangeByName(change) && (t.Rollback != nil || addsExclusion),
		})
	}
	edit.stored = make([]identifiedMember, 0, len(records))
	for _, record := range records {
		isByName := record.Selection == nil && (!record.IsInherited || t.MinorVersion < AccessMinorVersion)
		if isByName || !group.isExcluded[record.Name] {
			edit.stored = appendOnce(edit.stored, t.planMember(group, change, record))
		}
	}
	if change.Mode == wire.GroupChange_MODE_REPLACE || change.Mode == wire.GroupChange_MODE_DELETE {
		for _, id := range wire.SortedIDs(group.Members) {
			edit.removed = appendOnce(edit.removed, identifiedMember{id: id, Member: group.Members[id]})
		}
	}
	return edit
}

// isChangeByName reports whether a client named the members of change. After a rollback, its removals and restrictions
// are audited even without an effect, because the restore of a newer backup must repeat them.
func (t *Transaction) isChangeByName(change *wire.GroupChange) bool {
	return t.MinorVersion >= AccessMinorVersion && !change.IsDerived && t.Actor != RestoreActor
}

// planMember merges one member of a change with what the group has of it.
func (t *Transaction) planMember(group *Group, change *wire.GroupChange, record *wire.MemberRecord) identifiedMember {
	member := identifiedMember{id: wire.HandsetID(record.Name), Member: decodeMember(record)}
	previous, isMember := group.Members[member.id]
	// A member that someone else added does not become self-added by repeating that.
	member.isSelfAdded = member.isSelfAdded && (!isMember || previous.isSelfAdded)
	if !t.isUpgraded {
		return member
	}
	if isMember && change.Mode != wire.GroupChange_MODE_REPLACE {
		member.MaxPriority = cmp.Or(uint8(record.MaxPriority), previous.MaxPriority)
		if record.KeepsReceiveOnly {
			member.ReceiveOnly = previous.ReceiveOnly
		}
	}
	if group.IsIncident {
		t.planIncidentMember(group, &member, change, record)
	}
	endsSelection := group.Selections[member.id] != nil && member.selection == nil
	member.isAlwaysAudited = t.isChangeByName(change) &&
		(endsSelection || t.Rollback != nil && directory.RequestsRestriction(record))
	return member
}

func (e memberEdit) countResultingMembers(group *Group) int {
	count := len(group.Members) + len(e.stored)
	for _, members := range [][]identifiedMember{e.stored, e.removed} {
		for _, member := range members {
			if _, isMember := group.Members[member.id]; isMember {
				count--
			}
		}
	}
	return count
}

// applyMemberEdit changes the members and returns those that it changed, in parts of one audit record each.
func (g *Group) applyMemberEdit(edit memberEdit) []*wire.MemberChanges {
	if len(g.Members) == 0 {
		g.Members = make(map[wire.ID]Member, len(edit.stored))
	}
	var added, modified, removed []Member
	for _, member := range edit.stored {
		if previous, isMember := g.Members[member.id]; !isMember {
			added = append(added, member.Member)
		} else if previous != member.Member || member.isRestrictionChanged || member.isAlwaysAudited {
			modified = append(modified, member.Member)
		}
		g.Members[member.id] = member.Member
	}
	for _, member := range edit.removed {
		if _, isMember := g.Members[member.id]; isMember || member.isAlwaysAudited {
			removed = append(removed, Member{Name: member.Name})
		}
		delete(g.Members, member.id)
	}
	return splitMemberChanges(added, modified, removed)
}

// sendAssignments queues an assignment even for an unchanged member, so that repeating a change
// repairs a handset record that lost data in a forced recovery.
func (t *Transaction) sendAssignments(group *Group, edit memberEdit) {
	var openedAtMillis int64
	if group.IsIncident {
		openedAtMillis = group.createdAtMillis
	}
	byPermissions := map[Member]*wire.Assignment{}
	tombstone := &wire.Assignment{Group: group.Name, Version: t.Version, RemovedAtMs: t.TimeMillis}
	for _, member := range edit.stored {
		permissions := Member{ReceiveOnly: member.ReceiveOnly}
		if t.isUpgraded {
			permissions.MaxPriority = member.MaxPriority
		}
		if byPermissions[permissions] == nil {
			byPermissions[permissions] = &wire.Assignment{
				Group: group.Name, Version: t.Version, IncidentOpenedAtMs: openedAtMillis, IsBroadcast: group.IsBroadcast,
				ReceiveOnly: permissions.ReceiveOnly, MaxPriority: uint32(permissions.MaxPriority),
			}
		}
		assignment := byPermissions[permissions]
		if selection := cmp.Or(member.inputs.GetSelection(), member.selection); selection != nil {
			assignment = proto.CloneOf(assignment)
			assignment.Selection = selection
		}
		t.Outbox.add(member.id.Range(t.rangeCount), outboxEntry{handset: member.Name, assignment: assignment})
	}
	for _, member := range edit.removed {
		t.Outbox.add(member.id.Range(t.rangeCount), outboxEntry{handset: member.Name, assignment: tombstone})
	}
}
