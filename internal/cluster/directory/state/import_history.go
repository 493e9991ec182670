package state

import (
	"cmp"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// keepLaterGroups adds to an imported state what the groups of previous say about the bursts that were stored since
// the backup. It runs after keepLaterHistory.
func (s *State) keepLaterGroups(previous *State, importedAtMillis int64) {
	s.isUpgraded = true
	for id, later := range previous.Groups {
		if !isSameIncarnation(s.Groups[id], later) {
			// The group ends here. As a closed one it keeps its retention, and an incident's members their access.
			s.closedGroups[id] = slices.DeleteFunc(
				s.closedGroups[id],
				func(known *Group) bool { return known.Version == later.Version },
			)
			s.addClosedGroup(DecodeGroup(later.encodeWithHistory()))
		} else {
			s.Groups[id].keepLaterRetentions(later, importedAtMillis)
		}
	}
	s.keepMembershipHistory(previous)
	for id, group := range s.Groups {
		s.reopenIncident(id, group, importedAtMillis)
	}
}

// keepMembershipHistory gives each imported group the membership intervals that previous has for it.
func (s *State) keepMembershipHistory(previous *State) {
	for id, group := range s.Groups {
		for _, later := range previous.ListIncarnations(id) {
			group.excludeAbsences(later)
			group.longestRetention = max(group.longestRetention, later.longestRetention)
		}
		if later := previous.Groups[id]; isSameIncarnation(later, group) {
			group.keepLaterMemberships(later)
			group.keepNamedMembers(later)
		}
		s.Version = max(s.Version, group.Version)
	}
}

func isSameIncarnation(a, b *Group) bool { return a != nil && a.createdAtMillis == b.createdAtMillis }

// keepNamedMembers ends the selections of the members that later has by name. Before AccessMinorVersion, the audit
// log does not show such an addition. One that later selects by name keeps following its groups.
func (g *Group) keepNamedMembers(later *Group) {
	for id := range g.Selections {
		if _, isMember := later.Members[id]; isMember && later.Selections[id] == nil {
			name := g.Members[id].Name
			inputs := addName(g.copyInputs(name), g.Version)
			delete(g.Selections, id)
			delete(g.inputs, name)
			if inputs != nil && later.inputs[name].GetIsSelectedByName() {
				inputs.IsSelectedByName, g.inputs[name] = true, inputs
			}
		}
	}
}

// excludeAbsences moves the start of each membership behind the versions at which later did not have it.
func (g *Group) excludeAbsences(later *Group) {
	backupVersion := g.Version
	for _, id := range wire.SortedIDs(g.Members) {
		knownStart, start := g.MemberVersions[id], cmp.Or(later.MemberVersions[id], later.Version+1)
		if start > knownStart {
			g.formerMembers = append(g.formerMembers, &wire.FormerMember{
				Name: g.Members[id].Name, AddedVersion: knownStart, RemovedVersion: min(start, backupVersion+1),
			})
			g.MemberVersions[id], g.Version = start, max(g.Version, start)
		}
	}
}

// keepLaterMemberships gives g the former members that later knows, and ends the memberships that only later has.
// A correction dates a removal at the restore, so the date that later has replaces it.
func (g *Group) keepLaterMemberships(later *Group) {
	type interval struct {
		name         string
		addedVersion uint64
	}
	removedVersions := map[interval]uint64{}
	for _, former := range slices.Concat(g.formerMembers, later.formerMembers) {
		removedVersions[interval{former.Name, former.AddedVersion}] = former.RemovedVersion
	}
	for id, member := range later.Members {
		key := interval{member.Name, later.MemberVersions[id]}
		if _, isMember := g.Members[id]; !isMember && removedVersions[key] == 0 {
			removedVersions[key], g.Version = later.Version+1, max(g.Version, later.Version+1)
		}
	}
	g.formerMembers = nil
	for key, removedVersion := range removedVersions {
		g.formerMembers = append(g.formerMembers, &wire.FormerMember{
			Name: key.name, AddedVersion: key.addedVersion, RemovedVersion: removedVersion,
		})
	}
	slices.SortFunc(g.formerMembers, func(a, b *wire.FormerMember) int {
		return cmp.Or(cmp.Compare(a.RemovedVersion, b.RemovedVersion), cmp.Compare(a.Name, b.Name),
			cmp.Compare(a.AddedVersion, b.AddedVersion))
	})
}

// reopenIncident discards the closed copy of a group that an earlier restore has ended, if it is an incident. That
// copy would keep the access of members that are removed from now on.
func (s *State) reopenIncident(id wire.ID, group *Group, importedAtMillis int64) {
	fallback := group.Retention.Resolve(directory.InitialRetention)
	s.closedGroups[id] = slices.DeleteFunc(s.closedGroups[id], func(closed *Group) bool {
		isReopened := group.IsIncident && isSameIncarnation(group, closed)
		if isReopened && closed.Retention.Resolve(fallback) > fallback {
			group.applyRetention(new(int64(closed.Retention)))
		}
		if isReopened {
			group.keepLaterRetentions(closed, importedAtMillis)
		}
		return isReopened
	})
	if len(s.closedGroups[id]) == 0 {
		delete(s.closedGroups, id)
	}
}
