package directory

import (
	"cmp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// Limits on groups and handsets.
const (
	MaxGroupSize      = 100_000
	MaxQueueLimit     = 256
	MinMaxBurstMillis = 100
	MaxMaxBurstMillis = 3_600_000
	MaxTagCount       = 64
	minExpiryYear     = 2000
	maxExpiryYear     = 2999
)

// ValidateReference is ValidateName for a name that is only read, and so may be that of a fallback group or a call.
func ValidateReference(kind, name string) error {
	if wire.IsCallGroup(name) && kind == "group" && identity.ValidateName(name) == nil {
		return nil
	}
	if site, isFallback := wire.ParseFallbackGroup(name); isFallback && kind == "group" {
		return ValidateName("site", site)
	}
	return ValidateName(kind, name)
}

// ValidateName checks the name of a group, handset or tag; kind says which, for the error. The
// rules keep a name intact in a URL, a command line and a spreadsheet cell.
func ValidateName(kind, name string) error {
	first, _ := utf8.DecodeRuneInString(name)
	isForbidden := func(r rune) bool { return !unicode.IsPrint(r) || r == utf8.RuneError || r == ',' || r == ';' }
	switch _, isFallback := wire.ParseFallbackGroup(name); {
	case isFallback:
		return apierror.New(apierror.CodeInvalid, "%s name %q is reserved for a site's fallback group, which has "+
			"every handset as a member and cannot be changed", kind, name)
	case wire.IsCallGroup(name):
		return apierror.New(apierror.CodeInvalid, "%s name %.140q is reserved for a private call, which cannot be changed", kind, name)
	case name == "":
		return apierror.New(apierror.CodeInvalid, "%s name is empty", kind)
	case len(name) > identity.MaxNameLength:
		return apierror.New(apierror.CodeInvalid, "%s name %.20q... has %d bytes, the limit is %d",
			kind, name, len(name), identity.MaxNameLength)
	case strings.ContainsFunc(name, isForbidden):
		return apierror.New(
			apierror.CodeInvalid,
			"%s name %q contains a comma, a semicolon or an unprintable character",
			kind,
			name,
		)
	case !unicode.In(first, unicode.Letter, unicode.Digit) || strings.HasSuffix(name, " "):
		return apierror.New(
			apierror.CodeInvalid,
			"%s name %q must start with a letter or digit and must not end with a space",
			kind,
			name,
		)
	case !norm.NFC.IsNormalString(name):
		return apierror.New(apierror.CodeInvalid, "%s name %+q is not in Unicode normalization form C", kind, name)
	}
	return nil
}

// Validate checks everything that does not depend on the stored group.
func (c GroupChange) Validate() error {
	if _, isKnown := groupModes[c.Mode]; !isKnown {
		return apierror.New(apierror.CodeInvalid, "mode %q does not apply to a group", c.Mode)
	}
	for _, member := range c.Members {
		err := cmp.Or(ValidateName("handset", member.Name),
			checkBounds("max_priority", member.MaxPriority, 1, DefaultMaxPriority))
		if err != nil {
			return err
		}
	}
	return cmp.Or(
		ValidateName("group", c.Name),
		validateNames("handset", c.RemovedMembers),
		checkBounds("the number of members", len(c.Members), 1, MaxGroupSize),
		checkBounds("max_burst_ms", c.MaxBurstMillis, MinMaxBurstMillis, MaxMaxBurstMillis),
		checkBounds("queue_limit", c.QueueLimit, 1, MaxQueueLimit),
	)
}

// Validate checks everything that does not depend on the stored handset.
func (c HandsetChange) Validate() error {
	if _, isKnown := handsetModes[c.Mode]; !isKnown {
		return apierror.New(apierror.CodeInvalid, "mode %q does not apply to a handset", c.Mode)
	}
	setsFields := c.IssueCode || c.Role != "" || c.Tags != nil || c.DisplayName != nil || c.ExpiresAt != nil ||
		c.Profile != nil
	if (c.Mode == ModeRevoke || c.Mode == ModeDelete) && setsFields {
		return apierror.New(
			apierror.CodeInvalid,
			"mode %q excludes role, tags, display_name, expires_at, profile and issue_code",
			c.Mode,
		)
	}
	if c.Mode == ModeCreate && c.Name == FirstOperatorName && c.Role == "" {
		return apierror.New(
			apierror.CodeInvalid,
			"handset name %q belongs to the first operator; choose another, or give a role to replace it",
			c.Name,
		)
	}
	hasExpiry := c.ExpiresAt != nil && !c.ExpiresAt.IsZero()
	if hasExpiry && (c.ExpiresAt.Year() < minExpiryYear || c.ExpiresAt.Year() > maxExpiryYear) {
		return apierror.New(apierror.CodeInvalid, "expires_at is %s, expected a year from %d to %d",
			c.ExpiresAt.Format(time.RFC3339), minExpiryYear, maxExpiryYear)
	}
	if _, err := identity.ParseRole(c.Role); err != nil && c.Role != "" {
		return apierror.New(apierror.CodeInvalid, "%v", err)
	}
	return cmp.Or(
		ValidateName("handset", c.Name),
		validateDisplayName(c.DisplayName),
		c.Profile.Validate(),
		ValidateProfileFields(c.ProfileFields),
		validateNames("tag", c.Tags),
		checkBounds("the number of tags", len(c.Tags), 1, MaxTagCount),
	)
}

// Validate checks the names.
func (s IncidentSpec) Validate() error {
	return cmp.Or(
		ValidateName("incident", s.Name),
		validateNames("group", s.Groups),
		validateNames("tag", s.Tags),
		validateNames("handset", s.Handsets),
	)
}

// validateDisplayName accepts any single line that a spreadsheet does not take for a formula.
func validateDisplayName(name *string) error {
	isForbidden := func(r rune) bool {
		return unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control) || r == utf8.RuneError
	}
	switch {
	case name == nil:
	case len(*name) > identity.MaxNameLength:
		return apierror.New(apierror.CodeInvalid, "display name %.20q... has %d bytes, the limit is %d",
			*name, len(*name), identity.MaxNameLength)
	case strings.ContainsFunc(*name, isForbidden):
		return apierror.New(apierror.CodeInvalid, "display name %+q contains a line break or a control character", *name)
	case strings.IndexAny(*name, "=+-@") == 0 || strings.TrimSpace(*name) != *name:
		return apierror.New(
			apierror.CodeInvalid,
			"display name %q must not start with =, +, - or @, nor start or end with a space",
			*name,
		)
	}
	return nil
}

func validateNames(kind string, names []string) error {
	for _, name := range names {
		if err := ValidateName(kind, name); err != nil {
			return err
		}
	}
	return nil
}

// checkBounds accepts zero, which selects a default, and values from minimum to maximum.
func checkBounds(field string, value, minimum, maximum int) error {
	if value != 0 && (value < minimum || value > maximum) {
		return apierror.New(apierror.CodeInvalid, "%s is %d, expected %d to %d", field, value, minimum, maximum)
	}
	return nil
}
