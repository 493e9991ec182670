package directory

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/wire"
)

// memberEdit is the effect of a GroupChange on the members.
type memberEdit struct {
	stored  map[wire.ID]Member
	removed map[wire.ID]Member
}

func (t *transaction) changeGroup(change *wire.GroupChange) *Error {
	groupID := wire.GroupID(change.Group.GetName())
	group, isPresent := t.groups[groupID]
	if err := checkGroupPrecondition(change, group); err != nil {
		return err
	}
	action := "update"
	if !isPresent {
		action = "create"
		group = decodeGroup(&wire.GroupRecord{
			Name: change.Group.Name, IsIncident: change.Group.IsIncident, CreatedAtMs: t.timeMillis, CreatedBy: t.actor,
		})
	}
	edit := planMemberEdit(group, change)
	if count := edit.countResultingMembers(group); count > MaxGroupSize {
		return newError(CodeInvalid, "group %q would have %d members, the limit is %d", group.Name, count, MaxGroupSize)
	}
	if count := t.outbox.countEntries(); count+len(edit.stored)+len(edit.removed) > maxOutboxEntries {
		return newError(CodeConflict, "the range of group %q has %d undelivered membership changes, the limit is %d; retry later",
			group.Name, count, maxOutboxEntries)
	}
	details := slices.Concat(group.applySettings(change), t.applyMemberEdit(group, edit))
	if change.Mode == wire.GroupChange_MODE_DELETE {
		action = "delete"
		delete(t.groups, groupID)
	} else {
		t.groups[groupID] = group
	}
	if action != "update" || len(details) > 0 {
		group.Version = t.version
		t.changedGroups = append(t.changedGroups, groupID)
		t.recordAudit(nameGroupAction(group, action), group.Name, details...)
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

func planMemberEdit(group *Group, change *wire.GroupChange) memberEdit {
	edit := memberEdit{removed: map[wire.ID]Member{}}
	if change.Mode != wire.GroupChange_MODE_DELETE {
		edit.stored = decodeMembers(change.Group.Members)
	}
	if change.Mode == wire.GroupChange_MODE_REPLACE || change.Mode == wire.GroupChange_MODE_DELETE {
		for id, member := range group.members {
			if _, isStored := edit.stored[id]; !isStored {
				edit.removed[id] = member
			}
		}
	}
	for _, name := range change.RemovedMembers {
		id := wire.HandsetID(name)
		edit.removed[id] = Member{Name: name}
		delete(edit.stored, id)
	}
	return edit
}

func (e memberEdit) countResultingMembers(group *Group) int {
	count := len(group.members) + len(e.stored)
	for _, members := range []map[wire.ID]Member{e.stored, e.removed} {
		for id := range members {
			if _, isMember := group.members[id]; isMember {
				count--
			}
		}
	}
	return count
}

// applyMemberEdit changes the members and returns audit details. It sends an assignment even for
// an unchanged member, so that repeating a change repairs a handset record that lost data in a
// forced recovery. The resulting state does not depend on the order of iteration.
func (t *transaction) applyMemberEdit(group *Group, edit memberEdit) (details []string) {
	var added, modified, removed []string
	for id, member := range edit.stored {
		if previous, isMember := group.members[id]; !isMember {
			added = append(added, formatMember(member))
		} else if previous != member {
			modified = append(modified, formatMember(member))
		}
		group.members[id] = member
		assignment := &wire.Assignment{Group: group.Name, Version: t.version, ReceiveOnly: member.ReceiveOnly}
		if group.IsIncident {
			assignment.IncidentOpenedAtMs = group.createdAtMillis
		}
		t.sendAssignment(member.Name, assignment)
	}
	for id, member := range edit.removed {
		if _, isMember := group.members[id]; isMember {
			removed = append(removed, member.Name)
		}
		delete(group.members, id)
		t.sendAssignment(member.Name, &wire.Assignment{Group: group.Name, Version: t.version, RemovedAtMs: t.timeMillis})
	}
	return slices.Concat(summarizeNames("added", added), summarizeNames("modified", modified), summarizeNames("removed", removed))
}

func (t *transaction) sendAssignment(handset string, assignment *wire.Assignment) {
	t.outbox.add(t.rangeCount, &wire.DirectoryChange{Change: &wire.DirectoryChange_Assignment{
		Assignment: &wire.AssignmentChange{Handset: handset, Assignment: assignment},
	}})
}
