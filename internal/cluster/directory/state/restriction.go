package state

import (
	"cmp"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// getRestriction takes the permissions of a member that was restricted before AccessMinorVersion as its restriction.
func (g *Group) getRestriction(handset string) directory.Restriction {
	if stored, isStored := g.restrictions[handset]; isStored {
		return stored
	}
	if member := g.Members[wire.HandsetID(handset)]; member.isRestricted {
		return directory.Restriction{IsReceiveOnly: member.ReceiveOnly, MaxPriority: member.MaxPriority}
	}
	return directory.NoRestriction
}

// getGrantedPermissions returns what the groups and tags of the incident g give a handset, before its restriction.
// If the selection does not have that, a permission that equals the restriction counts as the default.
func (g *Group) getGrantedPermissions(handset string) *wire.MemberRecord {
	id := wire.HandsetID(handset)
	if granted := g.Selections[id].GetGranted(); granted != nil {
		return granted
	}
	member, limit := g.Members[id], g.getRestriction(handset)
	member.ReceiveOnly = member.ReceiveOnly && !limit.IsReceiveOnly
	if member.MaxPriority == limit.MaxPriority {
		member.MaxPriority = directory.DefaultMaxPriority
	}
	return member.encodeForAudit()
}

func (g *Group) setRestriction(handset string, limit directory.Restriction) {
	if limit == directory.NoRestriction {
		delete(g.restrictions, handset)
	} else {
		g.restrictions[handset] = limit
	}
}

// planRestriction updates the restriction of member with the permissions that change names, and enforces it.
func planRestriction(incident *Group, member *identifiedMember, change *wire.GroupChange, record *wire.MemberRecord) {
	limit := incident.getRestriction(member.Name)
	if change.Mode == wire.GroupChange_MODE_REPLACE {
		limit = directory.NoRestriction
	}
	if !change.IsDerived {
		limit.MaxPriority = cmp.Or(uint8(record.MaxPriority), limit.MaxPriority)
		if !record.KeepsReceiveOnly {
			limit.IsReceiveOnly = record.ReceiveOnly
		}
	}
	member.isRestrictionChanged = limit != incident.getRestriction(member.Name)
	member.restriction, member.isRestricted = limit, limit != directory.NoRestriction
	member.ReceiveOnly = member.ReceiveOnly || limit.IsReceiveOnly
	member.MaxPriority = min(member.MaxPriority, limit.MaxPriority)
}

// trackRestrictions runs before edit is applied to incident. Only a removal by name ends a restriction.
func trackRestrictions(incident *Group, edit memberEdit, isDerived bool) {
	for _, member := range edit.stored {
		incident.setRestriction(member.Name, member.restriction)
	}
	for _, member := range edit.removed {
		if isDerived {
			incident.setRestriction(member.Name, incident.getRestriction(member.Name))
		} else {
			incident.setRestriction(member.Name, directory.NoRestriction)
		}
	}
}

// tightenRestrictions adds those of a change, whose members' permissions are already within them.
func (g *Group) tightenRestrictions(records []*wire.MemberRecord) {
	for _, record := range records {
		g.setRestriction(record.Name, g.getRestriction(record.Name).Intersect(directory.DecodeRestriction(record)))
	}
}

// addRestrictionsToAudit lets a correction tell a member's restriction from what its groups and tags gave.
func (g *Group) addRestrictionsToAudit(parts []*wire.MemberChanges) {
	for _, changes := range parts {
		for _, record := range slices.Concat(changes.Added, changes.Modified) {
			limit := g.getRestriction(record.Name)
			record.Restriction = Member{ReceiveOnly: limit.IsReceiveOnly, MaxPriority: limit.MaxPriority}.encodeForAudit()
			record.IsNamed = g.Selections[wire.HandsetID(record.Name)] == nil
		}
	}
}
