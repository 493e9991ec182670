package directory

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// memberEdit is the effect of a GroupChange on the members. No handset occurs twice.
type memberEdit struct{ stored, removed []identifiedMember }

type identifiedMember struct {
	id wire.ID
	Member
	selection *wire.MemberSelection
	// restriction is set in an incident, from accessMinorVersion on.
	restriction          restriction
	isRestrictionChanged bool
	// isAlwaysAudited puts the member in the audit record even if the group's members stay the same.
	isAlwaysAudited bool
}

func (t *transaction) changeGroup(change *wire.GroupChange) *Error {
	groupID := wire.GroupID(change.Group.GetName())
	group, isPresent := t.groups[groupID]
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
		group = decodeGroup(&wire.GroupRecord{
			Name: change.Group.Name, IsIncident: change.Group.IsIncident, CreatedAtMs: t.timeMillis, CreatedBy: t.actor,
		})
	}
	edit := t.planMemberEdit(group, change)
	if count := edit.countResultingMembers(group); count > MaxGroupSize {
		return newError(CodeInvalid, "group %q would have %d members, the limit is %d", group.Name, count, MaxGroupSize)
	}
	if err := t.outbox.checkCapacity(len(edit.stored) + len(edit.removed)); err != nil {
		return err
	}
	t.trackIncarnations(group, change)
	if change.Mode != wire.GroupChange_MODE_DELETE {
		t.trackMemberships(group, edit)
		t.trackSelections(group, change, edit)
	}
	settings := slices.Concat(
		group.applySettings(change), t.changeRetention(group, retention),
		t.applyRejoins(group, change.RejoinedMembers),
	)
	members := group.applyMemberEdit(edit)
	if group.IsIncident && t.minorVersion >= accessMinorVersion {
		group.tightenRestrictions(change.Group.Restrictions)
		group.addRestrictionsToAudit(members)
	}
	t.sendAssignments(group, edit)
	if change.Mode == wire.GroupChange_MODE_DELETE {
		action = "delete"
		delete(t.groups, groupID)
	} else {
		t.groups[groupID] = group
	}
	if action != "update" || len(settings)+len(members) > 0 {
		group.Version = t.version
		t.changedGroups = append(t.changedGroups, groupID)
		t.recordGroupAudit(group, action, settings, members)
	}
	return nil
}

func checkGroupPrecondition(change *wire.GroupChange, group *Group) *Error {
	name := change.Group.GetName()
	switch {
	case name == "":
		return newError(CodeInvalid, "group name is empty")
	case group == nil && (change.Mode == wire.GroupChange_MODE_UPDATE || change.Mode == wire.GroupChange_MODE_DELETE):
		return newError(CodeNotFound, "group %q does not exist", name)
	case group != nil && change.Mode == wire.GroupChange_MODE_CREATE:
		return newError(CodeConflict, "group %q already exists", name)
	case group != nil && change.Group.IsIncident && !group.IsIncident:
		return newStandingGroupError(name)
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
	if maxBurst = cmp.Or(maxBurst, DefaultMaxBurst); maxBurst != g.MaxBurst {
		details = append(details, fmt.Sprintf("maximum burst %s", maxBurst))
	}
	if queueLimit = cmp.Or(queueLimit, DefaultQueueLimit); queueLimit != g.QueueLimit {
		details = append(details, fmt.Sprintf("queue limit %d", queueLimit))
	}
	g.MaxBurst, g.QueueLimit = maxBurst, queueLimit
	return details
}

func (t *transaction) planMemberEdit(group *Group, change *wire.GroupChange) (edit memberEdit) {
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
			isAlwaysAudited: t.isChangeByName(change) && (t.rollback != nil || addsExclusion),
		})
	}
	edit.stored = make([]identifiedMember, 0, len(records))
	for _, record := range records {
		isByName := record.Selection == nil && (!record.IsInherited || t.minorVersion < accessMinorVersion)
		if isByName || !group.isExcluded[record.Name] {
			edit.stored = appendOnce(edit.stored, t.planMember(group, change, record))
		}
	}
	if change.Mode == wire.GroupChange_MODE_REPLACE || change.Mode == wire.GroupChange_MODE_DELETE {
		for _, id := range wire.SortedIDs(group.members) {
			edit.removed = appendOnce(edit.removed, identifiedMember{id: id, Member: group.members[id]})
		}
	}
	return edit
}

// isChangeByName reports whether a client named the members of change. After a rollback, its removals and restrictions
// are audited even without an effect, because the restore of a newer backup must repeat them.
func (t *transaction) isChangeByName(change *wire.GroupChange) bool {
	return t.minorVersion >= accessMinorVersion && !change.IsDerived && t.actor != restoreActor
}

// planMember merges one member of a change with what the group has of it.
func (t *transaction) planMember(group *Group, change *wire.GroupChange, record *wire.MemberRecord) identifiedMember {
	member := identifiedMember{id: wire.HandsetID(record.Name), Member: decodeMember(record)}
	previous, isMember := group.members[member.id]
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
	endsSelection := group.selections[member.id] != nil && member.selection == nil
	member.isAlwaysAudited = t.isChangeByName(change) && (endsSelection || t.rollback != nil && requestsRestriction(record))
	return member
}

func (e memberEdit) countResultingMembers(group *Group) int {
	count := len(group.members) + len(e.stored)
	for _, members := range [][]identifiedMember{e.stored, e.removed} {
		for _, member := range members {
			if _, isMember := group.members[member.id]; isMember {
				count--
			}
		}
	}
	return count
}

// applyMemberEdit changes the members and returns those that it changed, in parts of one audit record each.
func (g *Group) applyMemberEdit(edit memberEdit) []*wire.MemberChanges {
	if len(g.members) == 0 {
		g.members = make(map[wire.ID]Member, len(edit.stored))
	}
	var added, modified, removed []Member
	for _, member := range edit.stored {
		if previous, isMember := g.members[member.id]; !isMember {
			added = append(added, member.Member)
		} else if previous != member.Member || member.isRestrictionChanged || member.isAlwaysAudited {
			modified = append(modified, member.Member)
		}
		g.members[member.id] = member.Member
	}
	for _, member := range edit.removed {
		if _, isMember := g.members[member.id]; isMember || member.isAlwaysAudited {
			removed = append(removed, Member{Name: member.Name})
		}
		delete(g.members, member.id)
	}
	return splitMemberChanges(added, modified, removed)
}

// sendAssignments queues an assignment even for an unchanged member, so that repeating a change
// repairs a handset record that lost data in a forced recovery.
func (t *transaction) sendAssignments(group *Group, edit memberEdit) {
	var openedAtMillis int64
	if group.IsIncident {
		openedAtMillis = group.createdAtMillis
	}
	byPermissions := map[Member]*wire.Assignment{}
	tombstone := &wire.Assignment{Group: group.Name, Version: t.version, RemovedAtMs: t.timeMillis}
	for _, member := range edit.stored {
		permissions := Member{ReceiveOnly: member.ReceiveOnly}
		if t.isUpgraded {
			permissions.MaxPriority = member.MaxPriority
		}
		if byPermissions[permissions] == nil {
			byPermissions[permissions] = &wire.Assignment{
				Group: group.Name, Version: t.version, IncidentOpenedAtMs: openedAtMillis,
				ReceiveOnly: permissions.ReceiveOnly, MaxPriority: uint32(permissions.MaxPriority),
			}
		}
		assignment := byPermissions[permissions]
		if member.selection != nil {
			assignment = proto.CloneOf(assignment)
			assignment.Selection = member.selection
		}
		t.outbox.add(member.id.Range(t.rangeCount), outboxEntry{handset: member.Name, assignment: assignment})
	}
	for _, member := range edit.removed {
		t.outbox.add(member.id.Range(t.rangeCount), outboxEntry{handset: member.Name, assignment: tombstone})
	}
}
