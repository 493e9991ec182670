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

func (g *Group) encodeRestrictions() (records []*wire.MemberRecord) {
	for _, name := range slices.Sorted(maps.Keys(g.restrictions)) {
		limit := g.restrictions[name]
		records = append(records, &wire.MemberRecord{
			Name: name, ReceiveOnly: limit.isReceiveOnly, MaxPriority: uint32(limit.maxPriority),
		})
	}
	return records
}
