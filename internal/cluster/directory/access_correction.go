package directory

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"ringtalk/internal/base/wire"
)

// restoreActor is the actor of the audit entries of corrections. No handset can have this name.
const restoreActor = "(restore)"

// describeAt describes g with the version after which it may lack changes, given that of its range.
func (g *Group) describeAt(completeVersion uint64) GroupInfo {
	info := describeGroup(g.encode(true))
	info.Version = max(min(g.Version, completeVersion), uint64(g.createdAtMillis)*1000)
	return info
}

// planRepair is planCorrection for a group that may have changed since rollback, also by an earlier correction.
func (h *AccessHistory) planRepair(group *Group, rollback *wire.Rollback) AccessCorrection {
	info := group.describeAt(rollback.Version)
	info.Version = max(info.Version, rollback.Version)
	info.Members = slices.DeleteFunc(info.Members, func(member MemberSpec) bool {
		return group.memberVersions[wire.HandsetID(member.Name)] >= rollback.ResumeVersion
	})
	correction := h.planCorrection(info)
	correction.Removed = slices.DeleteFunc(correction.Removed, func(name string) bool {
		_, isMember := group.GetMember(wire.HandsetID(name))
		return !isMember && h.groups[group.Name].summarizeMember(name, math.MaxUint64).latest.version >= rollback.ResumeVersion
	})
	maps.DeleteFunc(correction.Rejoined, func(name string, addedVersion uint64) bool {
		return addedVersion <= group.memberVersions[wire.HandsetID(name)]
	})
	return correction
}

// addLostRestrictions adds the restrictions that were set after incident.Version. They may concern handsets that it
// lacks, or that their groups limited as much.
func (c *AccessCorrection) addLostRestrictions(incident GroupInfo, history *groupHistory) {
	if incident.selections == nil {
		return
	}
	c.restrictions, c.isAbsent = map[string]restriction{}, map[string]bool{}
	isRemoved, isListed := map[string]bool{}, map[string]bool{}
	for _, name := range c.Removed {
		isRemoved[name] = true
	}
	for _, member := range c.Restricted {
		isListed[member.Name] = true
	}
	for _, name := range slices.Sorted(maps.Keys(history.members)) {
		change, known := history.summarizeMember(name, math.MaxUint64).named, cmp.Or(incident.restrictions[name], noRestriction)
		limit := known.intersect(cmp.Or(change.restriction, noRestriction))
		if change.version <= incident.Version || limit == known {
			continue
		}
		c.restrictions[name] = limit
		member := MemberSpec{Name: name, MaxPriority: DefaultMaxPriority}
		if index, isMember := slices.BinarySearchFunc(incident.Members, name, compareMemberName); isMember && !isRemoved[name] {
			member = incident.Members[index]
		} else {
			c.isAbsent[name] = true
		}
		if !isListed[name] {
			c.Restricted = append(c.Restricted, member)
		}
	}
	for index, member := range c.Restricted {
		c.Restricted[index] = cmp.Or(c.restrictions[member.Name], noRestriction).limitMember(member)
	}
}

func (c GroupChange) encodeCorrection() *wire.DirectoryChange { return c.encodeForActor(restoreActor) }

// applyCorrection applies a change of restoreActor. It repeats a lapse as a lapse, so the member can return.
func (t *transaction) applyCorrection(change *wire.GroupChange) *Error {
	if !change.IsDerived {
		return t.changeGroup(change)
	}
	t.actor = lapseActor
	err := t.changeGroup(change)
	t.actor = restoreActor
	if err == nil && t.minorVersion < accessMinorVersion {
		for _, name := range change.RemovedMembers {
			delete(t.groups[wire.GroupID(change.Group.Name)].isExcluded, name)
		}
	}
	return err
}

// Merge returns the union of c and an earlier correction of its group, which may be zero.
func (c AccessCorrection) Merge(earlier AccessCorrection) AccessCorrection {
	c.Removed = sortUnique(slices.Concat(earlier.Removed, c.Removed))
	c.Restricted = slices.Concat(c.Restricted, earlier.Restricted)
	slices.SortStableFunc(c.Restricted, func(a, b MemberSpec) int { return compareMemberName(a, b.Name) })
	c.Restricted = slices.CompactFunc(c.Restricted, func(a, b MemberSpec) bool { return a.Name == b.Name })
	if len(earlier.Rejoined) > 0 {
		rejoined := maps.Clone(earlier.Rejoined)
		maps.Copy(rejoined, c.Rejoined)
		c.Rejoined = rejoined
	}
	c.IsClosed, c.IsUndeleted = c.IsClosed || earlier.IsClosed, c.IsUndeleted || earlier.IsUndeleted
	return c
}

func (c AccessCorrection) encode() *wire.Rollback_Correction {
	return &wire.Rollback_Correction{
		Group: c.Group, Removed: c.Removed, Restricted: convertAll(c.Restricted, MemberSpec.encode),
		Rejoined: c.Rejoined, IsClosed: c.IsClosed, IsUndeleted: c.IsUndeleted,
	}
}

func decodeCorrection(record *wire.Rollback_Correction) AccessCorrection {
	return AccessCorrection{
		Group: record.Group, Removed: record.Removed, Restricted: convertAll(record.Restricted, describeMember),
		Rejoined: record.Rejoined, IsClosed: record.IsClosed, IsUndeleted: record.IsUndeleted,
	}
}
