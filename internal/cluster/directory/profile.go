package directory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
)

// MaxScanGroups bounds Profile.ScanGroups, so that a handset's limit of joined groups leaves room for its incidents.
const MaxScanGroups = 64

// Profile says what a handset hears and talks on. It grants no membership: a handset ignores the groups of its
// profile of which it is no member. The zero value leaves the choice to the user.
type Profile struct {
	// HomeGroup is selected when it is set or changed, and is always heard.
	HomeGroup string `json:"home_group,omitempty"`
	// ScanGroups are always heard, in descending priority.
	ScanGroups []string `json:"scan_groups,omitempty"`
	// EmergencyGroup carries the speech of an emergency, whatever is selected.
	EmergencyGroup string `json:"emergency_group,omitempty"`
	// IsSelectionLocked limits the selection to HomeGroup, EmergencyGroup and the open incidents.
	IsSelectionLocked bool `json:"is_selection_locked,omitempty"`
	// Dispatcher is the handset that the user reaches with a private call to its dispatcher.
	Dispatcher string `json:"dispatcher,omitempty"`
}

// profileFields has the function that copies each field of a Profile, by its name in JSON.
var profileFields = map[string]func(to *Profile, from Profile){
	"home_group":          func(to *Profile, from Profile) { to.HomeGroup = from.HomeGroup },
	"scan_groups":         func(to *Profile, from Profile) { to.ScanGroups = from.ScanGroups },
	"emergency_group":     func(to *Profile, from Profile) { to.EmergencyGroup = from.EmergencyGroup },
	"is_selection_locked": func(to *Profile, from Profile) { to.IsSelectionLocked = from.IsSelectionLocked },
	"dispatcher":          func(to *Profile, from Profile) { to.Dispatcher = from.Dispatcher },
}

// ReplaceFields returns p with the named fields of source, or source if fields is empty.
func (p Profile) ReplaceFields(source Profile, fields []string) Profile {
	for name, copyField := range profileFields {
		if len(fields) == 0 || slices.Contains(fields, name) {
			copyField(&p, source)
		}
	}
	return p
}

// ListChangedFields returns the sorted names of the fields in which changed differs from p.
func (p Profile) ListChangedFields(changed Profile) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(profileFields)), func(name string) bool {
		return p.ReplaceFields(changed, []string{name}).Equal(p)
	})
}

// ValidateProfileFields refuses a name that is not that of a Profile's field.
func ValidateProfileFields(fields []string) error {
	for _, name := range fields {
		if profileFields[name] == nil {
			return apierror.New(apierror.CodeInvalid, "a profile has no field %.40q, expected one of %s",
				name, strings.Join(slices.Sorted(maps.Keys(profileFields)), ", "))
		}
	}
	return nil
}

// IsZero reports whether p sets nothing.
func (p Profile) IsZero() bool { return p.Equal(Profile{}) }

// Equal reports whether p and other have the same values.
func (p Profile) Equal(other Profile) bool {
	return p.HomeGroup == other.HomeGroup && slices.Equal(p.ScanGroups, other.ScanGroups) &&
		p.EmergencyGroup == other.EmergencyGroup && p.IsSelectionLocked == other.IsSelectionLocked &&
		p.Dispatcher == other.Dispatcher
}

// String returns the form of p in audit records and in the command line's output.
func (p Profile) String() string {
	var parts []string
	if p.HomeGroup != "" {
		parts = append(parts, "home "+p.HomeGroup)
	}
	if len(p.ScanGroups) > 0 {
		parts = append(parts, fmt.Sprintf("scan [%s]", strings.Join(p.ScanGroups, ", ")))
	}
	if p.EmergencyGroup != "" {
		parts = append(parts, "emergency "+p.EmergencyGroup)
	}
	if p.IsSelectionLocked {
		parts = append(parts, "locked")
	}
	if p.Dispatcher != "" {
		parts = append(parts, "dispatcher "+p.Dispatcher)
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

// ListGroups returns the groups that p names. A group may be repeated.
func (p Profile) ListGroups() []string {
	var groups []string
	for _, group := range []string{p.HomeGroup, p.EmergencyGroup} {
		if group != "" {
			groups = append(groups, group)
		}
	}
	return append(groups, p.ScanGroups...)
}

// Validate accepts a nil profile.
func (p *Profile) Validate() error {
	if p == nil {
		return nil
	}
	if p.IsSelectionLocked && p.HomeGroup == "" {
		return apierror.New(apierror.CodeInvalid, "is_selection_locked requires a home_group")
	}
	if err := checkBounds("the number of scan_groups", len(p.ScanGroups), 1, MaxScanGroups); err != nil {
		return err
	}
	for index, group := range p.ScanGroups {
		if slices.Index(p.ScanGroups, group) != index {
			return apierror.New(apierror.CodeInvalid, "scan_groups has %q twice", group)
		}
	}
	if p.Dispatcher != "" {
		if err := ValidateName("dispatcher", p.Dispatcher); err != nil {
			return err
		}
	}
	return validateNames("group", p.ListGroups())
}

// CheckMemberships refuses a group of p that the handset could not use. memberships has its standing groups. What p
// repeats of previous is exempt, so that a membership that has ended since does not block other changes.
func (p Profile) CheckMemberships(handset string, previous Profile, memberships map[string]MemberSpec) error {
	for _, group := range p.ListGroups() {
		if _, isMember := memberships[group]; !isMember && !slices.Contains(previous.ListGroups(), group) {
			return apierror.New(apierror.CodeInvalid,
				"the profile of handset %q names %q, which is not one of its standing groups", handset, group)
		}
	}
	if p.EmergencyGroup != previous.EmergencyGroup && memberships[p.EmergencyGroup].ReceiveOnly {
		return apierror.New(apierror.CodeInvalid, "handset %q is receive-only in its emergency_group %q",
			handset, p.EmergencyGroup)
	}
	return nil
}

// Encode returns nil for a nil profile.
func (p *Profile) Encode() *wire.SelectionProfile {
	if p == nil {
		return nil
	}
	return &wire.SelectionProfile{
		HomeGroup: p.HomeGroup, ScanGroups: p.ScanGroups,
		EmergencyGroup: p.EmergencyGroup, IsSelectionLocked: p.IsSelectionLocked, Dispatcher: p.Dispatcher,
	}
}

// DecodeProfile returns the zero value for nil.
func DecodeProfile(stored *wire.SelectionProfile) Profile {
	return Profile{
		HomeGroup: stored.GetHomeGroup(), ScanGroups: stored.GetScanGroups(),
		EmergencyGroup: stored.GetEmergencyGroup(), IsSelectionLocked: stored.GetIsSelectionLocked(),
		Dispatcher: stored.GetDispatcher(),
	}
}
