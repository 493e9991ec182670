package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// historyMargin is how long a group's history outlasts its bursts. It covers long holds and clock errors.
const historyMargin = clock.Day

// hasOutlivedBursts reports whether every burst that group had at version has expired.
func (t *Transaction) hasOutlivedBursts(group *Group, version uint64) bool {
	longestDefault := max(
		directory.ResolveDefault(t.DefaultRetention),
		directory.Retention(t.DefaultRetention.GetLongestS()).Resolve(0),
	)
	lifetime := max(group.longestRetention.Resolve(0), longestDefault) + historyMargin
	return int64(version/1000)+lifetime.Milliseconds() < t.TimeMillis
}

func (s *State) addClosedGroup(closed *Group) {
	id := wire.GroupID(closed.Name)
	s.closedGroups[id] = append(s.closedGroups[id], closed)
	slices.SortFunc(s.closedGroups[id], func(a, b *Group) int { return cmp.Compare(a.Version, b.Version) })
}

// ListIncarnations returns the groups that have had an ID, oldest first.
func (s *State) ListIncarnations(groupID wire.ID) []*Group {
	if open := s.FindGroup(groupID); open != nil {
		return append(slices.Clip(s.closedGroups[groupID]), open)
	}
	return s.closedGroups[groupID]
}

// getLatestStandingRetention returns the retention of the latest standing group with an ID, or RetentionDefault.
func (s *State) getLatestStandingRetention(groupID wire.ID) directory.Retention {
	for _, group := range slices.Backward(s.ListIncarnations(groupID)) {
		if !group.IsIncident {
			return group.Retention
		}
	}
	return directory.RetentionDefault
}

// chooseNewGroupRetention keeps the retention of a deleted group if it exceeds the overlay's. Otherwise a dispatcher
// could shorten it by creating the group again.
func (t *Transaction) chooseNewGroupRetention(settings *wire.GroupRecord) *int64 {
	previous, fallback := t.getLatestStandingRetention(
		wire.GroupID(settings.Name),
	), directory.ResolveDefault(
		t.DefaultRetention,
	)
	if settings.RetentionS == nil && !settings.IsIncident && previous.Resolve(fallback) > fallback {
		return new(int64(previous))
	}
	return settings.RetentionS
}

// trackIncarnations updates the closed groups. It runs before change is applied to group.
func (t *Transaction) trackIncarnations(group *Group, change *wire.GroupChange) {
	if !t.isUpgraded {
		// The previous release would give the members of an earlier incarnation the bursts of a later one.
		delete(t.closedGroups, wire.GroupID(group.Name))
	}
	if setsRetention(change) {
		t.extendClosedRetention(change.Group)
	}
	if change.Mode != wire.GroupChange_MODE_DELETE || !t.isUpgraded && !group.IsIncident {
		return
	}
	t.addClosedGroup(group.copyAsClosed(cmp.Or(change.Group.Version, t.Version)))
	isObsolete := func(closed *Group) bool { return t.isUpgraded && t.hasOutlivedBursts(closed, closed.Version) }
	for id, incarnations := range t.closedGroups {
		if t.closedGroups[id] = slices.DeleteFunc(incarnations, isObsolete); len(t.closedGroups[id]) == 0 {
			delete(t.closedGroups, id)
		}
	}
}

// copyAsClosed omits what only selects an incident's members, which is most of its size.
func (g *Group) copyAsClosed(version uint64) *Group {
	closed := *g
	closed.Version, closed.formerMembers = version, slices.Clone(g.formerMembers)
	closed.Members, closed.MemberVersions = maps.Clone(g.Members), maps.Clone(g.MemberVersions)
	for id, addedVersion := range closed.MemberVersions {
		closed.MemberVersions[id] = min(addedVersion, version)
	}
	closed.Selections, closed.restrictions, closed.sources, closed.isSourceGroup = nil, nil, nil, nil
	closed.inputs = nil
	return &closed
}

// setsRetention reports whether change sets the retention of a group that may exist already.
func setsRetention(change *wire.GroupChange) bool {
	isUpdate := change.Mode != wire.GroupChange_MODE_CREATE && change.Mode != wire.GroupChange_MODE_DELETE
	return isUpdate && change.Group != nil && change.Group.RetentionS != nil
}

// isRetentionChange reports whether change sets the retention of an existing group, and none of its members.
func isRetentionChange(change *wire.GroupChange) bool {
	hasMembers := len(change.Group.GetMembers())+len(change.RemovedMembers) > 0
	return change.Mode == wire.GroupChange_MODE_UPDATE && setsRetention(change) && !hasMembers
}

// extendClosedRetention gives the retention of settings to the closed incarnations that have a shorter one.
func (t *Transaction) extendClosedRetention(settings *wire.GroupRecord) {
	fallback := directory.ResolveDefault(t.DefaultRetention)
	for _, closed := range t.closedGroups[wire.GroupID(settings.Name)] {
		if directory.Retention(*settings.RetentionS).Resolve(fallback) > closed.Retention.Resolve(fallback) {
			t.recordGroupAudit(closed, "update", append(t.changeRetention(closed, settings.RetentionS), "closed"), nil)
		}
	}
}

// changeClosedRetention applies settings to a name whose groups are all closed or deleted.
func (t *Transaction) changeClosedRetention(settings *wire.GroupRecord) *apierror.Error {
	incarnations, fallback := t.closedGroups[wire.GroupID(settings.Name)], directory.ResolveDefault(t.DefaultRetention)
	current := incarnations[len(incarnations)-1].Retention.Resolve(fallback)
	if directory.Retention(*settings.RetentionS).Resolve(fallback) < current ||
		settings.MaxBurstMs+settings.QueueLimit > 0 || settings.IsBroadcast != nil {
		return apierror.New(apierror.CodeInvalid, "group %q is closed or deleted; only its retention of %s can be raised",
			settings.Name, directory.NewRetention(current))
	}
	t.extendClosedRetention(settings)
	return nil
}

// trackMemberships records when memberships start and end. It runs before edit is applied to group.
func (t *Transaction) trackMemberships(group *Group, edit memberEdit) {
	if t.isUpgraded {
		group.RemovalVersion = cmp.Or(group.RemovalVersion, group.Version, t.Version)
	}
	for _, member := range edit.stored {
		if _, isMember := group.Members[member.id]; !isMember {
			group.MemberVersions[member.id] = t.Version
		}
	}
	for _, member := range edit.removed {
		if _, isMember := group.Members[member.id]; isMember {
			t.endMembership(group, member.id, t.Version)
		}
		delete(group.MemberVersions, member.id)
	}
	for len(group.formerMembers) > 0 && t.hasOutlivedBursts(group, group.formerMembers[0].RemovedVersion) {
		group.formerMembers = group.formerMembers[1:]
	}
}

func (t *Transaction) endMembership(group *Group, handsetID wire.ID, removedVersion uint64) {
	if t.isUpgraded {
		former := &wire.FormerMember{Name: group.Members[handsetID].Name, RemovedVersion: removedVersion}
		former.AddedVersion = group.MemberVersions[handsetID]
		group.RemovalVersion, group.formerMembers = t.Version, append(group.formerMembers, former)
	}
}

// applyRejoins moves the start of memberships forward to the given versions, and returns audit details.
func (t *Transaction) applyRejoins(group *Group, addedVersions map[string]uint64) (details []string) {
	var names []string
	for _, name := range slices.Sorted(maps.Keys(addedVersions)) {
		id, addedVersion := wire.HandsetID(name), min(addedVersions[name], t.Version)
		if knownVersion, isMember := group.MemberVersions[id]; isMember && addedVersion > knownVersion {
			t.endMembership(group, id, addedVersion)
			group.MemberVersions[id], names = addedVersion, append(names, name)
		}
	}
	if len(names) > 0 {
		details = append(details, "rejoined "+strings.Join(names, ", "))
	}
	return details
}

// HadVersion reports whether a version of the group's name belongs to this incarnation, and not to an earlier one.
func (g *Group) HadVersion(version uint64) bool { return version >= uint64(g.createdAtMillis)*1000 }

// listMembersAt returns the sorted names of those that were members at version.
func (g *Group) listMembersAt(version uint64) (names []string) {
	for id, member := range g.Members {
		if g.MemberVersions[id] <= version {
			names = append(names, member.Name)
		}
	}
	for _, former := range g.formerMembers {
		if former.AddedVersion <= version && version < former.RemovedVersion {
			names = append(names, former.Name)
		}
	}
	return sliceutil.SortUnique(names)
}

// keepLaterHistory adds to an imported state what previous knows about the bursts that were stored after the
// backup: closed groups and display names. importedAtMillis is when the backup's names apply again.
func (s *State) keepLaterHistory(previous *State, importedAtMillis int64) {
	s.isUpgraded = s.isUpgraded || previous.isUpgraded
	for id, incarnations := range previous.closedGroups {
		for _, closed := range incarnations {
			isSame := func(known *Group) bool { return known.Version == closed.Version }
			// A raise keeps the version, and previous may come from an older backup.
			isRaised := func(known *Group) bool { return s.IsImport && isSame(known) && known.hasLongerRetention(closed) }
			if s.isUpgraded && !slices.ContainsFunc(s.closedGroups[id], isRaised) {
				s.closedGroups[id] = slices.DeleteFunc(s.closedGroups[id], isSame)
				s.addClosedGroup(closed)
			}
		}
	}
	for id, later := range previous.Handsets {
		restored := s.Handsets[id]
		isRenamed := len(later.FormerNames) > len(restored.GetFormerNames())
		isNameLost := !restored.GetIsDefined() && later.DisplayName != ""
		// A server of protocol version 2 keeps only the names of the backup's handsets.
		if isRenamed && restored != nil || s.IsImport && (isRenamed || isNameLost) {
			replaced := &wire.FormerName{DisplayName: later.DisplayName, ReplacedAtMs: importedAtMillis}
			s.ensureHandset(later.Name).FormerNames = append(slices.Clip(later.FormerNames), replaced)
		}
	}
}
