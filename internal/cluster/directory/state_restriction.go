package directory

import (
	"cmp"
	"maps"
	"slices"

	"ringtalk/internal/base/wire"
)

// restriction is the most that a dispatcher has permitted a handset in an incident. It limits what the handset's
// groups and tags give, and outlasts a membership that they end.
type restriction struct {
	isReceiveOnly bool
	maxPriority   uint8
}

var noRestriction = restriction{maxPriority: DefaultMaxPriority}

func decodeRestriction(record *wire.MemberRecord) restriction {
	return restriction{record.ReceiveOnly, cmp.Or(uint8(record.MaxPriority), DefaultMaxPriority)}
}

// intersect returns what both r and other permit.
func (r restriction) intersect(other restriction) restriction {
	return restriction{r.isReceiveOnly || other.isReceiveOnly, min(r.maxPriority, other.maxPriority)}
}

func (r restriction) limitMember(member MemberSpec) MemberSpec {
	return MemberSpec{
		Name: member.Name, ReceiveOnly: member.ReceiveOnly || r.isReceiveOnly,
		MaxPriority: min(member.MaxPriority, int(r.maxPriority)),
	}
}

// decodeRestrictions returns the results of getRestriction for an encoded group, except noRestriction.
func decodeRestrictions(record *wire.GroupRecord) (restrictions map[string]restriction) {
	for index, member := range slices.Concat(record.Members, record.Restrictions) {
		if member.IsRestricted || index >= len(record.Members) {
			if restrictions == nil {
				restrictions = map[string]restriction{}
			}
			restrictions[member.Name] = decodeRestriction(member)
		}
	}
	return restrictions
}

// getRestriction takes the permissions of a member that was restricted before accessMinorVersion as its restriction.
func (g *Group) getRestriction(handset string) restriction {
	if stored, isStored := g.restrictions[handset]; isStored {
		return stored
	}
	if member := g.members[wire.HandsetID(handset)]; member.isRestricted {
		return restriction{member.ReceiveOnly, member.MaxPriority}
	}
	return noRestriction
}

// getGrantedPermissions returns what the groups and tags of the incident g give a handset, before its restriction.
// If the selection does not have that, a permission that equals the restriction counts as the default.
func (g *Group) getGrantedPermissions(handset string) *wire.MemberRecord {
	id := wire.HandsetID(handset)
	if granted := g.selections[id].GetGranted(); granted != nil {
		return granted
	}
	member, limit := g.members[id], g.getRestriction(handset)
	member.ReceiveOnly = member.ReceiveOnly && !limit.isReceiveOnly
	if member.MaxPriority == limit.maxPriority {
		member.MaxPriority = DefaultMaxPriority
	}
	return member.encodeForAudit()
}

func (g *Group) setRestriction(handset string, limit restriction) {
	if limit == noRestriction {
		delete(g.restrictions, handset)
	} else {
		g.restrictions[handset] = limit
	}
}

// requestsRestriction reports whether a change names a permission below the default.
func requestsRestriction(record *wire.MemberRecord) bool {
	return record.ReceiveOnly && !record.KeepsReceiveOnly ||
		record.MaxPriority != 0 && record.MaxPriority < DefaultMaxPriority
}

// planRestriction updates the restriction of member with the permissions that change names, and enforces it.
func planRestriction(incident *Group, member *identifiedMember, change *wire.GroupChange, record *wire.MemberRecord) {
	limit := incident.getRestriction(member.Name)
	if change.Mode == wire.GroupChange_MODE_REPLACE {
		limit = noRestriction
	}
	if !change.IsDerived {
		limit.maxPriority = cmp.Or(uint8(record.MaxPriority), limit.maxPriority)
		if !record.KeepsReceiveOnly {
			limit.isReceiveOnly = record.ReceiveOnly
		}
	}
	member.isRestrictionChanged = limit != incident.getRestriction(member.Name)
	member.restriction, member.isRestricted = limit, limit != noRestriction
	member.ReceiveOnly = member.ReceiveOnly || limit.isReceiveOnly
	member.MaxPriority = min(member.MaxPriority, limit.maxPriority)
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
			incident.setRestriction(member.Name, noRestriction)
		}
	}
}

// tightenRestrictions adds those of a change, whose members' permissions are already within them.
func (g *Group) tightenRestrictions(records []*wire.MemberRecord) {
	for _, record := range records {
		g.setRestriction(record.Name, g.getRestriction(record.Name).intersect(decodeRestriction(record)))
	}
}

// addRestrictionsToAudit lets a correction tell a member's restriction from what its groups and tags gave.
func (g *Group) addRestrictionsToAudit(parts []*wire.MemberChanges) {
	for _, changes := range parts {
		for _, record := range slices.Concat(changes.Added, changes.Modified) {
			limit := g.getRestriction(record.Name)
			record.Restriction = Member{ReceiveOnly: limit.isReceiveOnly, MaxPriority: limit.maxPriority}.encodeForAudit()
			record.IsNamed = g.selections[wire.HandsetID(record.Name)] == nil
		}
	}
}

func encodeRestrictions(restrictions map[string]restriction) (records []*wire.MemberRecord) {
	for _, name := range slices.Sorted(maps.Keys(restrictions)) {
		limit := restrictions[name]
		records = append(records, &wire.MemberRecord{
			Name: name, ReceiveOnly: limit.isReceiveOnly, MaxPriority: uint32(limit.maxPriority),
		})
	}
	return records
}
