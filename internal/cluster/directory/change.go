package directory

import (
	"strings"
	"time"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
)

// Defaults of a group's settings and of a member's permissions.
const (
	DefaultMaxBurst    = 60 * time.Second
	DefaultQueueLimit  = 32
	DefaultMaxPriority = 3
)

// Mode says how a change treats the existing group or handset.
type Mode string

// The modes of a change. The empty Mode is ModeMerge.
const (
	ModeMerge   Mode = "merge"   // Create if absent, then update.
	ModeCreate  Mode = "create"  // Fail if present.
	ModeUpdate  Mode = "update"  // Fail if absent.
	ModeDelete  Mode = "delete"  // Fail if absent. A deleted handset is also revoked.
	ModeReplace Mode = "replace" // Groups only: set exactly these settings and members.
	ModeRevoke  Mode = "revoke"  // Handsets only: invalidate all certificates and the enrollment code.
)

// MemberSpec is one handset's membership of a group.
type MemberSpec struct {
	Name        string `json:"name"`
	ReceiveOnly bool   `json:"receive_only,omitempty"`
	// KeepsReceiveOnly makes a change leave ReceiveOnly as it is. In JSON, the change omits receive_only.
	KeepsReceiveOnly bool `json:"-"`
	// MaxPriority is the highest priority that the member may request, 1 to 3. Zero keeps it, and means 3 for a
	// new member.
	MaxPriority int `json:"max_priority,omitempty"`
	// IsSelfAdded reports that the member added itself, as a dispatcher does to monitor a group. A
	// roster import keeps such a membership. The field is ignored in a change.
	IsSelfAdded bool `json:"is_self_added,omitempty"`
}

// GroupChange creates, modifies or deletes one group, atomically and in one log entry.
type GroupChange struct {
	Mode Mode   `json:"mode,omitempty"`
	Name string `json:"name"`
	// IsIncident makes a new group an incident group. If it is set and a standing group has the
	// name, the change fails.
	IsIncident bool `json:"is_incident,omitempty"`
	// MaxBurstMillis and QueueLimit keep their value if zero, or take the default in a new or
	// replaced group.
	MaxBurstMillis int `json:"max_burst_ms,omitempty"`
	QueueLimit     int `json:"queue_limit,omitempty"`
	// Retention applies to the group's later recordings, and extends the stored ones. Nil keeps it.
	Retention *Retention `json:"retention,omitempty"`
	// IsBroadcast makes the members always hear the group, above their selection. Nil keeps it.
	IsBroadcast *bool `json:"is_broadcast,omitempty"`
	// Members are added, or have their permissions changed. They need no handset record.
	Members        MemberChanges `json:"members,omitempty"`
	RemovedMembers []string      `json:"removed_members,omitempty"`
	// IsImport means that the members come from a roster, so that none counts as self-added.
	IsImport bool `json:"is_import,omitempty"`
	// RejoinedMembers has the members that were removed and added again in a history that a restore or a recovery
	// lost, with the version of the addition. They lose access to the earlier bursts.
	RejoinedMembers map[string]uint64 `json:"rejoined_members,omitempty"`
	// IsDerived means that the permissions and removals follow from an incident's groups and tags, so that they count
	// as neither restrictions nor removals by name.
	IsDerived bool `json:"is_derived,omitempty"`

	// The remaining fields are set by the servers, and are no part of the HTTP API.

	// Selections has the members that groups or tags bring into an incident.
	Selections map[string]*wire.MemberSelection `json:"-"`
	// IsInherited has the members that were added by name to a selected incident.
	IsInherited map[string]bool `json:"-"`
	// IsSelectedByName has those of them that follow their standing groups there.
	IsSelectedByName map[string]bool `json:"-"`
	// Sources has the selected groups and tags, including those without members. It may be nil.
	Sources *wire.MemberSelection `json:"-"`
	// Restrictions tighten those of an incident, also for handsets that are no members.
	Restrictions map[string]Restriction `json:"-"`
	// ClosedVersion dates a repeated close of an incident whose name was used again, so that its members get no burst
	// of the later group. Zero means now.
	ClosedVersion uint64 `json:"-"`
}

// HandsetChange creates, modifies, revokes or deletes one handset.
type HandsetChange struct {
	Mode Mode   `json:"mode,omitempty"`
	Name string `json:"name"`
	// Role is "crew", "dispatcher" or "operator". Empty keeps the role; a new handset is crew.
	Role string `json:"role,omitempty"`
	// Tags replaces the handset's tags unless it is nil.
	Tags []string `json:"tags,omitzero"`
	// DisplayName replaces the name that people see, unless it is nil.
	DisplayName *string `json:"display_name,omitempty"`
	// ExpiresAt replaces the time at which the handset's access ends, unless it is nil. The zero time means never.
	ExpiresAt *time.Time `json:"expires_at,omitempty"`
	// Profile replaces the handset's profile, unless it is nil.
	Profile *Profile `json:"profile,omitempty"`
	// ProfileFields, unless empty, names the only fields of Profile that apply, so that concurrent changes of the others stay.
	ProfileFields []string `json:"profile_fields,omitempty"`
	// IssueCode issues an enrollment code, which invalidates any earlier one.
	IssueCode bool `json:"issue_code,omitempty"`
}

// Outcome is the result of one change.
type Outcome struct {
	Err error
	// EnrollmentCode is set if the change issued one. Only its hash is stored.
	EnrollmentCode string
	CodeExpiresAt  time.Time

	// Approval is set if the change was an enrollment or a renewal.
	Approval *wire.CertificateApproval
	// UnconfirmedFallbackGroups may serve a handset that the change has revoked, until their site is reachable again.
	UnconfirmedFallbackGroups []string
}

// FindError returns the first error among outcomes, or nil.
func FindError(outcomes []Outcome) error {
	for _, outcome := range outcomes {
		if outcome.Err != nil {
			return outcome.Err
		}
	}
	return nil
}

// NewMembers returns a membership with default permissions for each handset name.
func NewMembers(names ...string) []MemberSpec {
	return sliceutil.ConvertAll(names, func(name string) MemberSpec { return MemberSpec{Name: name} })
}

var groupModes = map[Mode]wire.GroupChange_Mode{
	"":          wire.GroupChange_MODE_MERGE,
	ModeMerge:   wire.GroupChange_MODE_MERGE,
	ModeCreate:  wire.GroupChange_MODE_CREATE,
	ModeUpdate:  wire.GroupChange_MODE_UPDATE,
	ModeDelete:  wire.GroupChange_MODE_DELETE,
	ModeReplace: wire.GroupChange_MODE_REPLACE,
}

var handsetModes = map[Mode]wire.HandsetChange_Mode{
	"":         wire.HandsetChange_MODE_MERGE,
	ModeMerge:  wire.HandsetChange_MODE_MERGE,
	ModeCreate: wire.HandsetChange_MODE_CREATE,
	ModeUpdate: wire.HandsetChange_MODE_UPDATE,
	ModeDelete: wire.HandsetChange_MODE_DELETE,
	ModeRevoke: wire.HandsetChange_MODE_REVOKE,
}

// Encode returns the form of m in a command.
func (m MemberSpec) Encode() *wire.MemberRecord {
	return &wire.MemberRecord{
		Name: m.Name, MaxPriority: uint32(m.MaxPriority),
		ReceiveOnly: m.ReceiveOnly, KeepsReceiveOnly: m.KeepsReceiveOnly,
	}
}

// Encode returns the form of c in a command, without the fields of its members that EncodeForActor sets.
func (c GroupChange) Encode() *wire.DirectoryChange {
	return &wire.DirectoryChange{Change: &wire.DirectoryChange_Group{Group: &wire.GroupChange{
		Mode: groupModes[c.Mode],
		Group: &wire.GroupRecord{
			Name:         c.Name,
			Version:      c.ClosedVersion,
			IsIncident:   c.IsIncident,
			MaxBurstMs:   uint32(c.MaxBurstMillis),
			QueueLimit:   uint32(c.QueueLimit),
			RetentionS:   (*int64)(c.Retention),
			IsBroadcast:  c.IsBroadcast,
			Members:      sliceutil.ConvertAll(c.Members, MemberSpec.Encode),
			Sources:      c.Sources,
			Restrictions: EncodeRestrictions(c.Restrictions),
		},
		IsDerived:       c.IsDerived,
		RemovedMembers:  c.RemovedMembers,
		RejoinedMembers: c.RejoinedMembers,
	}}}
}

// EncodeForActor returns the form of c in a command of actor.
func (c GroupChange) EncodeForActor(actor string) *wire.DirectoryChange {
	encoded := c.Encode()
	for _, member := range encoded.GetGroup().Group.Members {
		member.IsSelfAdded = member.Name == actor && !c.IsImport
		member.KeepsReceiveOnly, member.Selection = member.KeepsReceiveOnly && !c.IsImport, c.Selections[member.Name]
		member.IsInherited, member.IsSelectedByName = c.IsInherited[member.Name], c.IsSelectedByName[member.Name]
	}
	return encoded
}

// Encode returns the form of c in a command, without an enrollment code.
func (c HandsetChange) Encode() *wire.DirectoryChange {
	var expiresAtMillis *int64
	if c.ExpiresAt != nil {
		expiresAtMillis = new(max(c.ExpiresAt.UnixMilli(), 0))
	}
	return &wire.DirectoryChange{Change: &wire.DirectoryChange_Handset{Handset: &wire.HandsetChange{
		Mode:         handsetModes[c.Mode],
		Name:         c.Name,
		Role:         c.Role,
		ReplacesTags: c.Tags != nil,
		Tags:         sliceutil.SortUnique(c.Tags),
		DisplayName:  c.DisplayName,
		ExpiresAtMs:  expiresAtMillis,

		SelectionProfile: c.Profile.Encode(),
		ProfileFields:    sliceutil.SortUnique(c.ProfileFields),
	}}}
}

// PermitsMore reports whether granted permits more than known.
func PermitsMore(granted, known MemberSpec) bool {
	// The priority of a receive-only membership permits nothing.
	isHigher := known.ReceiveOnly == granted.ReceiveOnly && granted.MaxPriority > known.MaxPriority
	return isHigher || known.ReceiveOnly && !granted.ReceiveOnly
}

// CompareMemberName orders members by name, for a binary search.
func CompareMemberName(member MemberSpec, name string) int { return strings.Compare(member.Name, name) }
