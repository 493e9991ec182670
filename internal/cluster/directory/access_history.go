package directory

import (
	"cmp"
	"maps"
	"slices"

	"ringtalk/internal/base/wire"
)

const versionsPerSecond = 1_000_000

// AccessHistory is what the audit log and the handsets' records know about changes of memberships. A group
// that a restore or a forced recovery has rolled back is compared with it. The zero value is empty.
type AccessHistory struct {
	groups   map[string]*groupHistory
	handsets enrollmentHistory
}

type groupHistory struct {
	// createdVersion and deletedVersion are those of the latest creation and deletion, or zero.
	createdVersion, deletedVersion uint64
	// deletions has the second of every deletion: an entry of the first release has no exact version.
	deletions map[uint64]bool
	members   map[string]membershipChange
	// addedVersions has the latest addition of each member.
	addedVersions map[string]uint64
	// namedVersions has the latest change of each member that was no lapse.
	namedVersions map[string]uint64
}

// membershipChange is the latest known change of one member. Its spec is unset for a removal.
type membershipChange struct {
	version   uint64
	isRemoval bool
	spec      MemberSpec
}

// AccessCorrection takes from a rolled-back group the access that had ended since.
type AccessCorrection struct {
	Group      string       `json:"group"`
	Removed    []string     `json:"removed,omitempty"`
	Restricted []MemberSpec `json:"restricted,omitempty"`
	// Rejoined is GroupChange.RejoinedMembers.
	Rejoined map[string]uint64 `json:"rejoined,omitempty"`
	// IsClosed means that the group is an incident that had been closed.
	IsClosed bool `json:"is_closed,omitempty"`
	// IsUndeleted means that a deleted standing group is back. That is what a restore is for, so it stays.
	IsUndeleted bool `json:"is_undeleted,omitempty"`

	// lapsed has the selections of the removed and restricted members that only followed their groups and tags.
	lapsed map[string]*wire.MemberSelection
}

func (h *AccessHistory) getOrAddGroup(name string) *groupHistory {
	if h.groups == nil {
		h.groups = map[string]*groupHistory{}
	}
	if h.groups[name] == nil {
		h.groups[name] = &groupHistory{
			deletions: map[uint64]bool{}, members: map[string]membershipChange{}, addedVersions: map[string]uint64{},
			namedVersions: map[string]uint64{},
		}
	}
	return h.groups[name]
}

// AddAuditEntry accepts entries in any order.
func (h *AccessHistory) AddAuditEntry(entry AuditEntry) {
	isAction := func(action string) bool {
		return entry.Action == "group."+action || entry.Action == incidentActions[action]
	}
	// An entry of the first release has no sequence number. A version is at least its time in microseconds.
	version := cmp.Or(entry.Encode().Sequence, uint64(entry.Time.UnixMicro()))
	if !isAction("create") && !isAction("update") && !isAction("delete") {
		h.handsets.addAuditEntry(entry, version)
		return
	}
	group := h.getOrAddGroup(entry.Target)
	if isAction("delete") {
		group.deletedVersion, group.deletions[version/versionsPerSecond] = max(group.deletedVersion, version), true
		return
	}
	if isAction("create") {
		group.createdVersion = max(group.createdVersion, version)
	}
	changes := entry.Members
	if changes == nil {
		changes = migrateAuditDetail(entry.Detail)
	}
	for _, member := range changes.Removed {
		group.addChange(member.Name, membershipChange{version: version, isRemoval: true})
	}
	for _, member := range slices.Concat(changes.Added, changes.Modified) {
		group.addChange(member.Name, membershipChange{version: version, spec: describeMember(member)})
	}
	for _, member := range slices.Concat(changes.Added, changes.Modified, changes.Removed) {
		if entry.Actor != lapseActor {
			group.namedVersions[member.Name] = max(group.namedVersions[member.Name], version)
		}
	}
	for _, member := range changes.Added {
		group.addedVersions[member.Name] = max(group.addedVersions[member.Name], version)
	}
}

// AddHandset adds the removals that a handset's record remembers. Call it after the last AddAuditEntry,
// which tells the deletion of a group from the removal of a member.
func (h *AccessHistory) AddHandset(handset HandsetInfo) {
	for name, version := range handset.FormerGroups {
		h.addTombstone(name, handset.Name, version)
	}
}

// addTombstones is AddHandset for a list of assignments.
func (h *AccessHistory) addTombstones(stored []*wire.AssignmentChange) {
	for _, copied := range stored {
		if isRemoval(copied.Assignment) {
			h.addTombstone(copied.Assignment.Group, copied.Handset, copied.Assignment.Version)
		}
	}
}

// addTombstone takes a removal that the audit log lacks as one by name.
func (h *AccessHistory) addTombstone(groupName, handset string, version uint64) {
	group := h.getOrAddGroup(groupName)
	if !group.deletions[version/versionsPerSecond] && version > group.members[handset].version {
		group.members[handset], group.namedVersions[handset] = membershipChange{version: version, isRemoval: true}, version
	}
}

func (g *groupHistory) addChange(handset string, change membershipChange) {
	if change.version > g.members[handset].version {
		g.members[handset] = change
	}
}

// ListGroupsByRange returns the names of the groups that have a history.
func (h *AccessHistory) ListGroupsByRange(rangeCount int) map[wire.RangeID][]string {
	byRange := map[wire.RangeID][]string{}
	for _, name := range slices.Sorted(maps.Keys(h.groups)) {
		rangeID := wire.GroupID(name).Range(rangeCount)
		byRange[rangeID] = append(byRange[rangeID], name)
	}
	return byRange
}

// planCorrection compares group with the changes that are later than its version. A correction
// never adds a member or a permission.
func (h *AccessHistory) planCorrection(group GroupInfo) (correction AccessCorrection) {
	history := h.groups[group.Name]
	if history == nil {
		return correction
	}
	isDeleted := history.deletedVersion > max(group.Version, history.createdVersion)
	correction = AccessCorrection{
		Group: group.Name, IsClosed: isDeleted && group.IsIncident, IsUndeleted: isDeleted && !group.IsIncident,
	}
	for _, member := range group.Members {
		change := history.members[member.Name]
		if max(change.version, history.createdVersion) <= group.Version {
			continue
		}
		if selection := group.selections[member.Name]; selection != nil &&
			max(history.namedVersions[member.Name], history.createdVersion) <= group.Version {
			if correction.lapsed == nil {
				correction.lapsed = map[string]*wire.MemberSelection{}
			}
			correction.lapsed[member.Name] = selection
		}
		switch {
		// A group that was deleted and created again has only the members that were added since.
		case change.isRemoval || change.version < history.createdVersion:
			correction.Removed = append(correction.Removed, member.Name)
			continue
		case change.spec.ReceiveOnly && !member.ReceiveOnly || change.spec.MaxPriority < member.MaxPriority:
			correction.Restricted = append(correction.Restricted, MemberSpec{
				Name: member.Name, ReceiveOnly: member.ReceiveOnly || change.spec.ReceiveOnly,
				MaxPriority: min(member.MaxPriority, change.spec.MaxPriority),
			})
		}
		if addedVersion := history.addedVersions[member.Name]; addedVersion > group.Version {
			if correction.Rejoined == nil {
				correction.Rejoined = map[string]uint64{}
			}
			correction.Rejoined[member.Name] = addedVersion
		}
	}
	if group.IsIncident && history.createdVersion <= group.Version {
		correction.Removed = append(correction.Removed, history.listLostExclusions(group)...)
	}
	return correction
}

// listLostExclusions returns the handsets that were removed from an incident by name, and that it lacks as members.
// Its groups and tags would select them again.
func (g *groupHistory) listLostExclusions(incident GroupInfo) (names []string) {
	for name, change := range g.members {
		_, isMember := incident.selections[name]
		_, isExcluded := slices.BinarySearch(incident.ExcludedMembers, name)
		if change.isRemoval && change.version > incident.Version && change.version == g.namedVersions[name] &&
			incident.selections != nil && !isMember && !isExcluded {
			names = append(names, name)
		}
	}
	return sortUnique(names)
}

// buildChanges returns the changes that apply the correction, if the group grants access that had ended. An
// incident loses members before it closes, because those that it has then keep its recordings.
func (c AccessCorrection) buildChanges() (changes []GroupChange) {
	named := GroupChange{Mode: ModeUpdate, Name: c.Group, RejoinedMembers: c.Rejoined}
	derived := GroupChange{Mode: ModeUpdate, Name: c.Group, IsIncident: true, IsDerived: true, selections: c.lapsed}
	selectChange := func(handset string) *GroupChange {
		if c.lapsed[handset] != nil {
			return &derived
		}
		return &named
	}
	for _, name := range c.Removed {
		selectChange(name).RemovedMembers = append(selectChange(name).RemovedMembers, name)
	}
	for _, member := range c.Restricted {
		selectChange(member.Name).Members = append(selectChange(member.Name).Members, member)
	}
	changes = slices.DeleteFunc([]GroupChange{named, derived}, func(change GroupChange) bool {
		return len(change.RemovedMembers)+len(change.Members)+len(change.RejoinedMembers) == 0
	})
	if c.IsClosed {
		changes = append(changes, GroupChange{Mode: ModeDelete, Name: c.Group, IsIncident: true})
	}
	return changes
}

// CorrectGroup plans the correction of a rolled-back group and passes its changes to apply. The result is empty
// if there is nothing to report.
func (h *AccessHistory) CorrectGroup(group GroupInfo, apply func(GroupChange) error) ([]AccessCorrection, error) {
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
	correction.lapsed = nil
	return []AccessCorrection{correction}, nil
}
