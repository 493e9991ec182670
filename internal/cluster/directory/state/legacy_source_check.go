package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// The stored commands of AccessMinorVersion decide about a member by its present permissions, so they carry or demand its lapses.

// isPartialAddition reports whether record restricts nothing, and keeps a permission of an existing member.
func isPartialAddition(change *wire.GroupChange, record *wire.MemberRecord) bool {
	isMerged := change.Mode == wire.GroupChange_MODE_MERGE || change.Mode == wire.GroupChange_MODE_UPDATE
	return isMerged && !directory.RequestsRestriction(record) && (record.KeepsReceiveOnly || record.MaxPriority == 0)
}

// needsLapses reports whether command would end a selection with permissions that a lapse in transit may outdate.
func (s *State) needsLapses(command *wire.DirectoryCommand) bool {
	if command.MinorVersion != AccessMinorVersion || command.FollowsLapses || command.Actor == RestoreActor {
		return false
	}
	return slices.ContainsFunc(command.Changes, func(change *wire.DirectoryChange) bool {
		group := change.GetGroup()
		return slices.ContainsFunc(group.GetGroup().GetMembers(), func(record *wire.MemberRecord) bool {
			return !group.IsDerived && isPartialAddition(group, record) &&
				s.findSelection(&wire.SourceCheck{Incident: group.Group.Name, Handset: record.Name}) != nil
		})
	})
}

type incidentMember struct{ incident, handset string }

// applySourceChecks runs before the changes of a command. It returns the checks whose members a lapse in transit may lower.
func (t *Transaction) applySourceChecks(checks []*wire.SourceCheck) (failed []*wire.SourceCheck) {
	defer func(actor string) { t.Actor = actor }(t.Actor)
	t.isUnchecked = map[incidentMember]bool{}
	for _, check := range checks {
		isCurrent := check.Base != nil && proto.Equal(check.Base, t.findSelection(check))
		if isCurrent && check.Lapse != nil {
			t.AdvanceVersion()
			isCurrent = t.applyLapse(check.Lapse) == nil
		}
		if !isCurrent {
			failed = append(failed, check)
			t.isUnchecked[incidentMember{check.Incident, check.Handset}] = true
		}
	}
	return failed
}

// findSelection returns nil unless the handset of check follows the groups and tags of its incident.
func (s *State) findSelection(check *wire.SourceCheck) *wire.MemberSelection {
	if incident := s.Groups[wire.GroupID(check.Incident)]; incident != nil {
		return incident.Selections[wire.HandsetID(check.Handset)]
	}
	return nil
}
