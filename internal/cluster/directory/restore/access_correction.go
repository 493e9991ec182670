package restore

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
)

// planRepair is planCorrection for a group that may have changed since rollback, also by an earlier correction.
func (h *AccessHistory) planRepair(group *state.Group, rollback *wire.Rollback) AccessCorrection {
	info := group.DescribeAt(rollback.Version)
	info.Version = max(info.Version, rollback.Version)
	info.Members = slices.DeleteFunc(info.Members, func(member directory.MemberSpec) bool {
		return group.MemberVersions[wire.HandsetID(member.Name)] >= rollback.ResumeVersion
	})
	correction := h.planCorrection(info)
	// A group that has changed since the rollback is in use, and stays.
	if correction.IsUndeleted && rollback.RepeatsDeletions && group.Version <= rollback.Version {
		correction.IsUndeleted, correction.IsDeleted = false, true
	}
	correction.Removed = slices.DeleteFunc(correction.Removed, func(name string) bool {
		_, isMember := group.GetMember(wire.HandsetID(name))
		return !isMember &&
			h.groups[group.Name].summarizeMember(name, math.MaxUint64).latest.version >= rollback.ResumeVersion
	})
	maps.DeleteFunc(correction.Rejoined, func(name string, addedVersion uint64) bool {
		return addedVersion <= group.MemberVersions[wire.HandsetID(name)]
	})
	return correction
}

// addLostRestrictions adds the restrictions that were set after incident.Version. They may concern handsets that it
// lacks, or that their groups limited as much.
func (c *AccessCorrection) addLostRestrictions(incident directory.GroupInfo, history *groupHistory) {
	if incident.Selections == nil {
		return
	}
	c.restrictions, c.isAbsent = map[string]directory.Restriction{}, map[string]bool{}
	isRemoved, isListed := map[string]bool{}, map[string]bool{}
	for _, name := range c.Removed {
		isRemoved[name] = true
	}
	for _, member := range c.Restricted {
		isListed[member.Name] = true
	}
	for _, name := range slices.Sorted(maps.Keys(history.members)) {
		change, known := history.summarizeMember(
			name,
			math.MaxUint64,
		).named, cmp.Or(
			incident.Restrictions[name],
			directory.NoRestriction,
		)
		limit := known.Intersect(cmp.Or(change.restriction, directory.NoRestriction))
		if change.version <= incident.Version || limit == known {
			continue
		}
		c.restrictions[name] = limit
		member := directory.MemberSpec{Name: name, MaxPriority: directory.DefaultMaxPriority}
		if index, isMember := slices.BinarySearchFunc(
			incident.Members,
			name,
			directory.CompareMemberName,
		); isMember &&
			!isRemoved[name] {
			member = incident.Members[index]
		} else {
			c.isAbsent[name] = true
		}
		if !isListed[name] {
			c.Restricted = append(c.Restricted, member)
		}
	}
	for index, member := range c.Restricted {
		c.Restricted[index] = cmp.Or(c.restrictions[member.Name], directory.NoRestriction).LimitMember(member)
	}
}

func encodeCorrection(c directory.GroupChange, clusterVersion wire.ProtocolVersion) *wire.DirectoryChange {
	encoded := c.EncodeForActor(state.RestoreActor)
	encoded.GetGroup().KeepsNamedInputs = clusterVersion >= wire.ProtocolVersion5
	return encoded
}

// Merge returns the union of c and an earlier correction of its group, which may be zero.
func (c AccessCorrection) Merge(earlier AccessCorrection) AccessCorrection {
	c.Removed = sliceutil.SortUnique(slices.Concat(earlier.Removed, c.Removed))
	c.Restricted = slices.Concat(c.Restricted, earlier.Restricted)
	slices.SortStableFunc(
		c.Restricted,
		func(a, b directory.MemberSpec) int { return directory.CompareMemberName(a, b.Name) },
	)
	c.Restricted = slices.CompactFunc(c.Restricted, func(a, b directory.MemberSpec) bool { return a.Name == b.Name })
	if len(earlier.Rejoined) > 0 {
		rejoined := maps.Clone(earlier.Rejoined)
		maps.Copy(rejoined, c.Rejoined)
		c.Rejoined = rejoined
	}
	c.IsClosed, c.IsUndeleted = c.IsClosed || earlier.IsClosed, c.IsUndeleted || earlier.IsUndeleted
	c.IsDeleted = c.IsDeleted || earlier.IsDeleted
	return c
}

func (c AccessCorrection) encode() *wire.Rollback_Correction {
	return &wire.Rollback_Correction{
		Group: c.Group, Removed: c.Removed, Restricted: sliceutil.ConvertAll(c.Restricted, directory.MemberSpec.Encode),
		Rejoined: c.Rejoined, IsClosed: c.IsClosed, IsUndeleted: c.IsUndeleted, IsDeleted: c.IsDeleted,
	}
}

func decodeCorrection(record *wire.Rollback_Correction) AccessCorrection {
	return AccessCorrection{
		Group:       record.Group,
		Removed:     record.Removed,
		Restricted:  sliceutil.ConvertAll(record.Restricted, directory.DescribeMember),
		Rejoined:    record.Rejoined,
		IsClosed:    record.IsClosed,
		IsUndeleted: record.IsUndeleted,
		IsDeleted:   record.IsDeleted,
	}
}
