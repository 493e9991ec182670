package directory

import (
	"cmp"
	"time"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
)

// GroupInfo describes a group.
type GroupInfo struct {
	Name           string    `json:"name"`
	Version        uint64    `json:"version"`
	IsIncident     bool      `json:"is_incident"`
	IsBroadcast    bool      `json:"is_broadcast,omitempty"`
	MaxBurstMillis int       `json:"max_burst_ms"`
	QueueLimit     int       `json:"queue_limit"`
	Retention      Retention `json:"retention"`
	CreatedAt      time.Time `json:"created_at"`
	CreatedBy      string    `json:"created_by"`
	MemberCount    int       `json:"member_count"`
	// Members is sorted by name. Listings omit it unless it is requested.
	Members []MemberSpec `json:"members,omitempty"`
	// ExcludedMembers were removed from an incident by name, and return only by name. It is sorted.
	ExcludedMembers []string `json:"excluded_members,omitempty"`

	// Selections has the members that groups or tags brought into an incident.
	Selections map[string]*wire.MemberSelection `json:"-"`
	// IsSelectedByName has the other members of an incident that follow their standing groups.
	IsSelectedByName map[string]bool `json:"-"`
	// UndeliveredMembers is that of wire.GroupRecord.
	UndeliveredMembers []byte `json:"-"`
	// Restrictions omits NoRestriction.
	Restrictions map[string]Restriction `json:"-"`
}

// HandsetState says whether a handset can connect.
type HandsetState string

// The states of a handset.
const (
	// StateUndefined is the state of a name that is only a member of groups. It can connect if
	// the CA issued a certificate for it directly.
	StateUndefined HandsetState = "undefined"
	StatePending   HandsetState = "pending" // Defined, and not enrolled since its last revocation.
	StateEnrolled  HandsetState = "enrolled"
	StateRevoked   HandsetState = "revoked"
	StateExpired   HandsetState = "expired" // Its ExpiresAt has passed.
)

// HandsetInfo describes a handset.
type HandsetInfo struct {
	Name        string       `json:"name"`
	DisplayName string       `json:"display_name,omitempty"`
	Role        string       `json:"role,omitempty"`
	State       HandsetState `json:"state"`
	// IsUndefined means that the record has only copies of memberships and of the revocation list.
	IsUndefined bool     `json:"is_undefined,omitempty"`
	Tags        []string `json:"tags"`
	// Groups is updated asynchronously after a group changes. It includes incident groups.
	Groups  []string `json:"groups"`
	Profile Profile  `json:"profile,omitzero"`
	// FormerGroups has the version at which a membership ended, for at least a day.
	FormerGroups map[string]uint64 `json:"former_groups,omitempty"`
	// ExpiresAt is when the handset's access ends, or zero.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// CodeExpiresAt is set while the handset has an unused enrollment code.
	CodeExpiresAt time.Time `json:"code_expires_at,omitzero"`
}

// DescribeGroup converts a group of a range's answer.
func DescribeGroup(record *wire.GroupRecord) GroupInfo {
	var selections map[string]*wire.MemberSelection
	var restrictions map[string]Restriction
	var isSelectedByName map[string]bool
	if record.IsIncident {
		selections, isSelectedByName, restrictions = map[string]*wire.MemberSelection{}, map[string]bool{}, decodeRestrictions(record)
		for _, member := range record.Members {
			if selections[member.Name] = member.Selection; member.IsSelectedByName {
				isSelectedByName[member.Name] = true
			}
		}
	}
	return GroupInfo{
		Name:               record.Name,
		Version:            record.Version,
		IsIncident:         record.IsIncident,
		IsBroadcast:        record.GetIsBroadcast(),
		MaxBurstMillis:     int(record.MaxBurstMs),
		QueueLimit:         int(record.QueueLimit),
		Retention:          Retention(record.GetRetentionS()),
		CreatedAt:          time.UnixMilli(record.CreatedAtMs).UTC(),
		CreatedBy:          record.CreatedBy,
		MemberCount:        int(record.MemberCount),
		Members:            sliceutil.ConvertAll(record.Members, DescribeMember),
		ExcludedMembers:    record.ExcludedMembers,
		Selections:         selections,
		Restrictions:       restrictions,
		IsSelectedByName:   isSelectedByName,
		UndeliveredMembers: record.UndeliveredMembers,
	}
}

// DescribeMember converts a stored member.
func DescribeMember(record *wire.MemberRecord) MemberSpec {
	return MemberSpec{
		Name:        record.Name,
		ReceiveOnly: record.ReceiveOnly,
		MaxPriority: cmp.Or(int(record.MaxPriority), DefaultMaxPriority),
		IsSelfAdded: record.IsSelfAdded,
	}
}

// DescribeHandset converts a handset's record, with its state at the Unix time nowMillis.
func DescribeHandset(record *wire.HandsetRecord, nowMillis int64) HandsetInfo {
	info := HandsetInfo{
		Name:        record.Name,
		DisplayName: record.DisplayName,
		State:       StateUndefined,
		Profile:     DecodeProfile(record.SelectionProfile),
		IsUndefined: !record.IsDefined,
		Tags:        append([]string{}, record.Tags...),
		Groups:      sliceutil.ConvertAll(ListMemberships(record), (*wire.Assignment).GetGroup),
	}
	for _, assignment := range record.Assignments {
		if IsRemoval(assignment) {
			if info.FormerGroups == nil {
				info.FormerGroups = map[string]uint64{}
			}
			info.FormerGroups[assignment.Group] = assignment.Version
		}
	}
	if IsListed(record) {
		info.Role = record.Role
	}
	if record.ExpiresAtMs != 0 {
		info.ExpiresAt = time.UnixMilli(record.ExpiresAtMs).UTC()
	}
	switch {
	case IsLockedOut(record):
		info.State = StateRevoked
	case CheckExpiry(record.Name, record.ExpiresAtMs, nowMillis) != nil:
		info.State = StateExpired
	case record.IsEnrolled && !record.IsRevoked:
		info.State = StateEnrolled
	case record.IsDefined:
		info.State = StatePending
	}
	if HasUnusedCode(record) {
		info.CodeExpiresAt = time.UnixMilli(record.CodeExpiresAtMs).UTC()
	}
	return info
}

// IsListed includes an enrolled handset whose definition a restore has removed, because it keeps its access.
func IsListed(record *wire.HandsetRecord) bool {
	return record.IsDefined || record.IsEnrolled && !record.IsRevoked
}

// HasUnusedCode reports whether record has an enrollment code that no key has redeemed.
func HasUnusedCode(record *wire.HandsetRecord) bool {
	return len(record.CodeHash) > 0 && len(record.RedeemerKeyHash) == 0
}

// IsLockedOut reports whether record, which may be nil, has neither a valid certificate nor a code to get one.
func IsLockedOut(record *wire.HandsetRecord) bool {
	return record.GetIsRevoked() && !HasUnusedCode(record)
}

// Presence is a set of connected handsets.
type Presence map[wire.ID]bool

// Contains reports whether the named handset is in the set.
func (p Presence) Contains(handset string) bool { return p[wire.HandsetID(handset)] }

// GroupRevision orders the states of one group, across deletions, restores and forced recoveries.
type GroupRevision struct{ Generation, Version uint64 }

// Compare returns a negative number if r is older than other, zero if they are equal, and otherwise a positive one.
func (r GroupRevision) Compare(other GroupRevision) int {
	return cmp.Or(cmp.Compare(r.Generation, other.Generation), cmp.Compare(r.Version, other.Version))
}
