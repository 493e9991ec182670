package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// Member is a handset's permissions in a group.
type Member struct {
	Name        string
	ReceiveOnly bool
	// MaxPriority is the highest priority that the member may request, 1 to 3.
	MaxPriority uint8
	isSelfAdded bool
	// isRestricted means that its permissions in an incident were lowered by name, so no selection raises them.
	isRestricted bool
}

// Group is a replica's current definition of a group. It changes in place, and callers must not
// modify it.
type Group struct {
	Name string
	// Version rises with every change, also across deletion and re-creation.
	Version    uint64
	IsIncident bool
	// IsBroadcast is never set for an incident.
	IsBroadcast bool
	MaxBurst    time.Duration
	QueueLimit  int
	Retention   directory.Retention
	// HolderVersions is nil except in a call.
	HolderVersions []uint64

	createdAtMillis int64
	createdBy       string
	Members         map[wire.ID]Member
	// MemberVersions has the version that added each member.
	MemberVersions map[wire.ID]uint64
	// RemovalVersion is that of the creation or of the latest removal of a member. Zero means Version.
	RemovalVersion uint64
	// formerMembers is ordered by removal, and covers the bursts that may still be stored.
	formerMembers    []*wire.FormerMember
	longestRetention directory.Retention
	FormerRetentions directory.RetentionHistory
	// Selections has the members of an incident that were not added by name.
	Selections map[wire.ID]*wire.MemberSelection
	// sources is the union of all selections so far, with the version of the first.
	sources *wire.MemberSelection
	// isSourceGroup indexes sources.
	isSourceGroup map[string]bool
	restrictions  map[string]directory.Restriction
	// inputs has the selected members that a command has changed, and those that have left. Its values are immutable.
	inputs map[string]*wire.MemberInputs
	// isExcluded has the handsets that were removed from an incident by name.
	isExcluded map[string]bool
}

// IsPreferred reports whether overload refuses the presses of g last.
func (g *Group) IsPreferred() bool { return g.IsIncident || g.IsBroadcast }

// MemberCount returns the number of members, connected or not.
func (g *Group) MemberCount() int { return len(g.Members) }

// GetMember returns the permissions of a handset, and whether it is a member.
func (g *Group) GetMember(handsetID wire.ID) (Member, bool) {
	member, isMember := g.Members[handsetID]
	if !isMember && g.IsFallback() {
		return Member{MaxPriority: directory.DefaultMaxPriority}, true
	}
	return member, isMember
}

// ListMemberIDs returns the IDs of the members in ascending order.
func (g *Group) ListMemberIDs() []wire.ID {
	return slices.SortedFunc(maps.Keys(g.Members), wire.ID.Compare)
}

func decodeMember(record *wire.MemberRecord) Member {
	return Member{
		Name:         record.Name,
		ReceiveOnly:  record.ReceiveOnly,
		MaxPriority:  cmp.Or(uint8(record.MaxPriority), directory.DefaultMaxPriority),
		isSelfAdded:  record.IsSelfAdded,
		isRestricted: record.IsRestricted,
	}
}

// DecodeGroup converts a group of a snapshot or of a range's answer.
func DecodeGroup(record *wire.GroupRecord) *Group {
	group := &Group{
		Name:             record.Name,
		Version:          record.Version,
		IsIncident:       record.IsIncident,
		IsBroadcast:      record.GetIsBroadcast(),
		MaxBurst:         time.Duration(record.MaxBurstMs) * time.Millisecond,
		QueueLimit:       int(record.QueueLimit),
		createdAtMillis:  record.CreatedAtMs,
		createdBy:        record.CreatedBy,
		Members:          make(map[wire.ID]Member, len(record.Members)),
		MemberVersions:   make(map[wire.ID]uint64, len(record.Members)),
		Retention:        directory.Retention(record.GetRetentionS()),
		RemovalVersion:   record.RemovalVersion,
		formerMembers:    record.FormerMembers,
		FormerRetentions: record.FormerRetentions,
		longestRetention: directory.Retention(max(record.LongestRetentionS, record.GetRetentionS())),
	}
	if group.IsIncident {
		group.Selections, group.isExcluded = map[wire.ID]*wire.MemberSelection{}, map[string]bool{}
		group.restrictions = map[string]directory.Restriction{}
		group.inputs = map[string]*wire.MemberInputs{}
		for _, inputs := range record.Inputs {
			if inputs.Selection.GetGranted() != nil && inputs.ReceiveOnly != nil && inputs.MaxPriority != nil {
				group.inputs[inputs.Name] = inputs
			}
		}
		for _, limit := range record.Restrictions {
			group.restrictions[limit.Name] = directory.DecodeRestriction(limit)
		}
	}
	group.setSources(record.Sources)
	for _, member := range record.Members {
		// A member of a snapshot without ages was a member at the group's version.
		id, addedVersion := wire.HandsetID(member.Name), record.Version-min(member.VersionAge, record.Version)
		group.Members[id], group.MemberVersions[id] = decodeMember(member), addedVersion
		if group.IsIncident && member.Selection != nil {
			group.Selections[id] = member.Selection
		}
	}
	for _, name := range record.ExcludedMembers {
		group.exclude(name)
	}
	return group
}

func (g *Group) encode(withMembers bool) *wire.GroupRecord {
	record := &wire.GroupRecord{
		Name:        g.Name,
		Version:     g.Version,
		IsIncident:  g.IsIncident,
		MaxBurstMs:  uint32(g.MaxBurst.Milliseconds()),
		QueueLimit:  uint32(g.QueueLimit),
		CreatedAtMs: g.createdAtMillis,
		CreatedBy:   g.createdBy,
		MemberCount: uint32(len(g.Members)),
		RetentionS:  new(int64(g.Retention)),
	}
	if g.IsBroadcast {
		record.IsBroadcast = new(true)
	}
	if !withMembers {
		return record
	}
	record.ExcludedMembers, record.Restrictions = slices.Sorted(
		maps.Keys(g.isExcluded),
	), directory.EncodeRestrictions(
		g.restrictions,
	)
	record.Members = make([]*wire.MemberRecord, 0, len(g.Members))
	for id, member := range g.Members {
		record.Members = append(record.Members, g.encodeMember(id, member))
	}
	slices.SortFunc(record.Members, func(a, b *wire.MemberRecord) int { return strings.Compare(a.Name, b.Name) })
	return record
}

func (g *Group) encodeMember(id wire.ID, member Member) *wire.MemberRecord {
	return &wire.MemberRecord{
		Name: member.Name, ReceiveOnly: member.ReceiveOnly, MaxPriority: uint32(member.MaxPriority),
		IsSelfAdded: member.isSelfAdded, IsRestricted: member.isRestricted,
		VersionAge: g.Version - g.MemberVersions[id], Selection: g.Selections[id], IsSelectedByName: g.isSelectedByName(member),
	}
}

// encodeWithHistory returns the form in a snapshot.
func (g *Group) encodeWithHistory() *wire.GroupRecord {
	record := g.encode(true)
	record.RemovalVersion, record.FormerMembers, record.FormerRetentions = g.RemovalVersion, g.formerMembers, g.FormerRetentions
	record.LongestRetentionS, record.Sources = int64(g.longestRetention), g.sources
	for _, name := range slices.Sorted(maps.Keys(g.inputs)) {
		record.Inputs = append(record.Inputs, g.inputs[name])
	}
	return record
}
