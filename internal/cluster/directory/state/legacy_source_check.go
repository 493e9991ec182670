package state

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// Commands of AccessMinorVersion decide about a member by its present permissions, so they carry or demand its lapses.

// MemberFilter selects members of a change.
type MemberFilter func(*wire.GroupChange, *wire.MemberRecord) bool

// IsPartialAddition reports whether record restricts nothing, and keeps a permission of an existing member.
func IsPartialAddition(change *wire.GroupChange, record *wire.MemberRecord) bool {
	isMerged := change.Mode == wire.GroupChange_MODE_MERGE || change.Mode == wire.GroupChange_MODE_UPDATE
	return isMerged && !directory.RequestsRestriction(record) && (record.KeepsReceiveOnly || record.MaxPriority == 0)
}

// ListNamedMembers accepts a nil change.
func ListNamedMembers(change *wire.GroupChange, isAffected MemberFilter) (names []string) {
	for _, record := range change.GetGroup().GetMembers() {
		if !change.IsDerived && change.Mode != wire.GroupChange_MODE_CREATE && isAffected(change, record) {
			names = append(names, record.Name)
		}
	}
	return names
}

// needsLapses reports whether command would end a selection with permissions that a lapse in transit may outdate.
// Most additions end none, so their proposer calls awaitLapses only after this refusal.
func (s *State) needsLapses(command *wire.DirectoryCommand) bool {
	if command.MinorVersion != AccessMinorVersion || command.FollowsLapses || command.Actor == RestoreActor {
		return false
	}
	return slices.ContainsFunc(command.Changes, func(change *wire.DirectoryChange) bool {
		return slices.ContainsFunc(ListNamedMembers(change.GetGroup(), IsPartialAddition), func(name string) bool {
			return s.findSelection(&wire.SourceCheck{Incident: change.GetGroup().Group.Name, Handset: name}) != nil
		})
	})
}

// SourceView is what the ranges have answered about some handsets.
type SourceView struct {
	RangeCount int
	// IsAnswered has the ranges whose groups are all in StandingGroups.
	IsAnswered     map[wire.RangeID]bool
	StandingGroups map[string][]*wire.Assignment
	Records        map[string]*wire.HandsetRecord
}

// AddGroups adds the answer of one range.
func (v *SourceView) AddGroups(rangeID wire.RangeID, groups []*wire.GroupRecord) {
	v.IsAnswered[rangeID] = true
	for _, group := range slices.DeleteFunc(groups, (*wire.GroupRecord).GetIsIncident) {
		for _, member := range group.Members {
			v.StandingGroups[member.Name] = append(v.StandingGroups[member.Name], &wire.Assignment{
				Group: group.Name, Version: group.Version, ReceiveOnly: member.ReceiveOnly, MaxPriority: member.MaxPriority,
			})
		}
	}
}

// BuildCheck requires that handset has a selection in incident.
func (v *SourceView) BuildCheck(incident *Group, handset string) *wire.SourceCheck {
	id, record := wire.HandsetID(handset), v.Records[handset]
	check := &wire.SourceCheck{Incident: incident.Name, Handset: handset, Base: incident.Selections[id]}
	lapse := &wire.SelectionLapse{
		Incident: incident.Name, Handset: handset, SelectionVersion: check.Base.Version,
		StandingGroups: v.StandingGroups[handset], Tags: check.Base.Tags,
	}
	slices.SortFunc(lapse.StandingGroups, func(a, b *wire.Assignment) int { return strings.Compare(a.Group, b.Group) })
	// An undefined record with a selection by tag has lost its tags in a rollback.
	areTagsKnown := record != nil && v.IsAnswered[id.Range(v.RangeCount)] && (record.IsDefined || len(lapse.Tags) == 0)
	if areTagsKnown {
		lapse.Tags, lapse.Role = record.Tags, record.Role
	}
	selection := incident.selectSources(lapse)
	areSourcesKnown := !slices.ContainsFunc(incident.sources.GetGroups(), func(group *wire.MemberSelection_Group) bool {
		return !v.IsAnswered[wire.GroupID(group.Name).Range(v.RangeCount)]
	})
	// isLowerBound means that the ranges without an answer can only raise the permissions that lapse gives.
	isExact, isLowerBound := areSourcesKnown, len(selection.Groups) > 0
	if len(selection.Groups) == 0 && len(incident.sources.GetTags()) > 0 {
		isExact = areSourcesKnown && areTagsKnown
		if isExact && len(selection.Tags) > 0 && !hasDispatcherRole(lapse) {
			isExact, isLowerBound = len(v.IsAnswered) == v.RangeCount, len(lapse.StandingGroups) > 0
		}
	}
	granted := incident.getGrantedPermissions(handset)
	if isExact {
		check.Lapse = lapse
	} else if !isLowerBound || directory.PermitsMore(directory.DescribeMember(granted), derivePermissions(lapse, selection, decodeMember(granted))) {
		check.Base = nil
	}
	return check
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
