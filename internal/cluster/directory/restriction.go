package directory

import (
	"cmp"
	"maps"
	"slices"

	"ringtalk/internal/base/wire"
)

// Restriction is the most that a dispatcher has permitted a handset in an incident. It limits what the handset's
// groups and tags give, and outlasts a membership that they end.
type Restriction struct {
	IsReceiveOnly bool
	MaxPriority   uint8
}

// NoRestriction permits everything.
var NoRestriction = Restriction{MaxPriority: DefaultMaxPriority}

// DecodeRestriction converts the permissions of record.
func DecodeRestriction(record *wire.MemberRecord) Restriction {
	return Restriction{record.ReceiveOnly, cmp.Or(uint8(record.MaxPriority), DefaultMaxPriority)}
}

// Intersect returns what both r and other permit.
func (r Restriction) Intersect(other Restriction) Restriction {
	return Restriction{r.IsReceiveOnly || other.IsReceiveOnly, min(r.MaxPriority, other.MaxPriority)}
}

// LimitMember returns the name of member, and what both member and r permit.
func (r Restriction) LimitMember(member MemberSpec) MemberSpec {
	return MemberSpec{
		Name: member.Name, ReceiveOnly: member.ReceiveOnly || r.IsReceiveOnly,
		MaxPriority: min(member.MaxPriority, int(r.MaxPriority)),
	}
}

// decodeRestrictions returns the results of getRestriction for an encoded group, except NoRestriction.
func decodeRestrictions(record *wire.GroupRecord) (restrictions map[string]Restriction) {
	for index, member := range slices.Concat(record.Members, record.Restrictions) {
		if member.IsRestricted || index >= len(record.Members) {
			if restrictions == nil {
				restrictions = map[string]Restriction{}
			}
			restrictions[member.Name] = DecodeRestriction(member)
		}
	}
	return restrictions
}

// RequestsRestriction reports whether a change names a permission below the default.
func RequestsRestriction(record *wire.MemberRecord) bool {
	return record.ReceiveOnly && !record.KeepsReceiveOnly ||
		record.MaxPriority != 0 && record.MaxPriority < DefaultMaxPriority
}

// EncodeRestrictions returns restrictions sorted by handset.
func EncodeRestrictions(restrictions map[string]Restriction) (records []*wire.MemberRecord) {
	for _, name := range slices.Sorted(maps.Keys(restrictions)) {
		limit := restrictions[name]
		records = append(records, &wire.MemberRecord{
			Name: name, ReceiveOnly: limit.IsReceiveOnly, MaxPriority: uint32(limit.MaxPriority),
		})
	}
	return records
}
