package directory

import (
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
)

// ListStandingGroups includes the groups that await a restore, so that their loss changes no incident.
func ListStandingGroups(record *wire.HandsetRecord) []*wire.Assignment {
	return slices.DeleteFunc(slices.Clone(record.GetAssignments()), func(a *wire.Assignment) bool {
		return a.IncidentOpenedAtMs != 0 || a.RemovedAtMs != 0 && !a.IsGroupLost
	})
}

// FirstOperatorName is the handset whose certificates the CA issues directly, without its record's knowledge.
const FirstOperatorName = "operator"

// FormatExpiry returns a Unix time in RFC 3339, or "never" for zero.
func FormatExpiry(expiresAtMillis int64) string {
	if expiresAtMillis == 0 {
		return "never"
	}
	return time.UnixMilli(expiresAtMillis).UTC().Format(time.RFC3339)
}

// CheckExpiry refuses a handset whose access has ended. An expiresAtMillis of zero means never.
func CheckExpiry(handset string, expiresAtMillis, nowMillis int64) *apierror.Error {
	if expiresAtMillis == 0 || nowMillis < expiresAtMillis {
		return nil
	}
	return apierror.NewForbidden(apierror.ReasonAccessExpired, "the access of handset %q expired at %s",
		handset, FormatExpiry(expiresAtMillis))
}

// CompareAssignment orders assignments by group, for a binary search.
func CompareAssignment(assignment *wire.Assignment, group string) int {
	return strings.Compare(assignment.Group, group)
}

// FindAssignment returns the record's assignment or tombstone for group, or nil.
func FindAssignment(record *wire.HandsetRecord, group string) *wire.Assignment {
	index, isFound := slices.BinarySearchFunc(record.GetAssignments(), group, CompareAssignment)
	if !isFound {
		return nil
	}
	return record.Assignments[index]
}

// ListMemberships returns the record's assignments without the tombstones.
func ListMemberships(record *wire.HandsetRecord) []*wire.Assignment {
	return slices.DeleteFunc(slices.Clone(record.GetAssignments()),
		func(assignment *wire.Assignment) bool { return assignment.RemovedAtMs != 0 })
}

// IsRemoval reports whether assignment is the tombstone of a removal, or of its group's deletion.
func IsRemoval(assignment *wire.Assignment) bool {
	return assignment.RemovedAtMs != 0 && !assignment.IsRepair
}
