package directory

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// tombstoneLifetime is how long a handset record remembers a removal, so that a delayed copy of
// the earlier assignment cannot undo it.
const tombstoneLifetime = 24 * time.Hour

const (
	// FirstOperatorName is the handset whose certificates the CA issues directly, without its record's knowledge.
	FirstOperatorName = "operator"
	// accessMinorVersion is that of the commands that take hasValidCertificate into account.
	accessMinorVersion = 3
)

// hasValidCertificate reports whether the handset can have access even if its record is undefined.
func hasValidCertificate(record *wire.HandsetRecord) bool {
	return !record.IsRevoked && (record.IsEnrolled || record.LastIssuedAtS != 0 || record.Name == FirstOperatorName)
}

func (t *transaction) isCertified(name string) bool {
	record := cmp.Or(t.handsets[wire.HandsetID(name)], &wire.HandsetRecord{Name: name})
	return t.minorVersion >= accessMinorVersion && hasValidCertificate(record)
}

// ensureHandset returns the handset's record, creating an undefined one if necessary. Records are
// never removed, because their versions and revocation dates must not decrease.
func (s *state) ensureHandset(name string) *wire.HandsetRecord {
	id := wire.HandsetID(name)
	if s.handsets[id] == nil {
		s.handsets[id] = &wire.HandsetRecord{Name: name}
	}
	return s.handsets[id]
}

func (t *transaction) changeHandset(change *wire.HandsetChange) *Error {
	isDefined := t.handsets[wire.HandsetID(change.Name)].GetIsDefined()
	switch {
	case isDefined && change.Mode == wire.HandsetChange_MODE_CREATE:
		return newError(CodeConflict, "handset %q already exists", change.Name)
	case t.isCertified(change.Name):
	case !isDefined && (change.Mode == wire.HandsetChange_MODE_UPDATE || change.Mode == wire.HandsetChange_MODE_DELETE):
		return newError(CodeNotFound, "handset %q does not exist", change.Name)
	}
	record := t.ensureHandset(change.Name)
	defer t.trackPrivileges(record, change)()
	t.keepFormerAccess(record)
	// The change confirms the record's present role and expiry, so no import may raise them.
	if record.SuccessorAccess != nil && change.Mode != wire.HandsetChange_MODE_REVOKE {
		record.SuccessorAccess, record.AccessVersion = nil, t.version
	}
	switch change.Mode {
	case wire.HandsetChange_MODE_REVOKE:
		t.revokeHandset(record)
		t.recordAudit("handset.revoke", record.Name)
	case wire.HandsetChange_MODE_DELETE:
		if t.minorVersion >= accessMinorVersion && record.Role != "" {
			record.SuccessorAccess = &wire.Revocation{Role: record.Role, ExpiresAtMs: record.ExpiresAtMs}
		}
		t.setDisplayName(record, "")
		record.IsDefined, record.Role, record.Tags, record.ExpiresAtMs = false, "", nil, 0
		record.DeletionVersion = t.version
		t.endSelections(record)
		t.revokeHandset(record)
		t.recordAudit("handset.delete", record.Name)
	default:
		t.defineHandset(record, change)
	}
	return nil
}

func (t *transaction) defineHandset(record *wire.HandsetRecord, change *wire.HandsetChange) {
	previousRole := record.Role
	details := t.changePrivileges(record, change)
	if change.DisplayName != nil && *change.DisplayName != record.DisplayName {
		t.setDisplayName(record, *change.DisplayName)
		details = append(details, fmt.Sprintf("display name %q", record.DisplayName))
	}
	if change.ReplacesTags && !slices.Equal(record.Tags, change.Tags) {
		record.Tags = change.Tags
		t.sendLapses(record, true)
		details = append(details, "tags ["+strings.Join(change.Tags, ", ")+"]")
	} else if record.IsDefined && record.Role != previousRole && t.minorVersion >= accessMinorVersion {
		t.sendLapses(record, true)
	}
	if len(change.CodeHash) > 0 {
		t.replaceCode(record, change.CodeHash, change.CodeExpiresAtMs)
		record.AccessVersion = t.version
		details = append(details, "enrollment code issued")
	}
	if !record.IsDefined {
		record.IsDefined = true
		t.recordAudit("handset.create", record.Name, details...)
	} else if len(details) > 0 {
		t.recordAudit("handset.update", record.Name, details...)
	}
}

// setDisplayName keeps the replaced name, which the handset's earlier bursts carry.
func (t *transaction) setDisplayName(record *wire.HandsetRecord, displayName string) {
	if t.isUpgraded && record.IsDefined {
		replaced := &wire.FormerName{DisplayName: record.DisplayName, ReplacedAtMs: t.timeMillis}
		record.FormerNames = append(record.FormerNames, replaced)
	}
	record.DisplayName = displayName
}

// changePrivileges applies the role and the expiry of change, and returns audit details.
func (t *transaction) changePrivileges(record *wire.HandsetRecord, change *wire.HandsetChange) (details []string) {
	isCertified, defaultRole := t.isCertified(record.Name), identity.RoleCrew.String()
	mayLackRecord := t.mayLackRecords && t.minorVersion >= accessMinorVersion
	if isCertified && record.Name == FirstOperatorName || (isCertified || mayLackRecord) && record.Name == t.actor {
		defaultRole = identity.RoleOperator.String()
	}
	if !record.IsDefined && !isCertified {
		record.Role = ""
	}
	isPublished := false
	if role := cmp.Or(change.Role, record.Role, defaultRole); role != record.Role {
		record.Role, isPublished = role, record.IsDefined || isCertified || mayLackRecord
		if isPublished && !record.IsRevoked && role == identity.RoleCrew.String() {
			record.RevokedAtMs = t.timeMillis
		}
		details = append(details, "role "+role)
	}
	if change.ExpiresAtMs != nil && *change.ExpiresAtMs != record.ExpiresAtMs {
		record.ExpiresAtMs, isPublished = *change.ExpiresAtMs, true
		details = append(details, "expires "+formatExpiry(record.ExpiresAtMs))
	}
	if isPublished {
		t.sendRevocation(record)
		t.touchProfile(record)
	}
	return details
}

func formatExpiry(expiresAtMillis int64) string {
	if expiresAtMillis == 0 {
		return "never"
	}
	return time.UnixMilli(expiresAtMillis).UTC().Format(time.RFC3339)
}

// checkExpiry refuses a handset whose access has ended. An expiresAtMillis of zero means never.
func checkExpiry(handset string, expiresAtMillis, nowMillis int64) *Error {
	if expiresAtMillis == 0 || nowMillis < expiresAtMillis {
		return nil
	}
	return newAccessError(ReasonAccessExpired, "the access of handset %q expired at %s",
		handset, formatExpiry(expiresAtMillis))
}

func (t *transaction) revokeHandset(record *wire.HandsetRecord) {
	if !record.IsRevoked {
		record.RevokedAtMs = t.timeMillis
	}
	record.IsRevoked = true
	// The CA may have issued certificates directly until now, without the record's knowledge.
	record.LastIssuedAtS = max(record.LastIssuedAtS, t.timeMillis/1000)
	t.replaceCode(record, nil, 0)
	t.sendRevocation(record)
}

// sendRevocation publishes which of the handset's certificates are valid, and with which role.
func (t *transaction) sendRevocation(record *wire.HandsetRecord) {
	record.AccessVersion = t.version
	revocation := newRevocation(record)
	t.outbox.add(revocationRange, outboxEntry{revocation: revocation})
	t.result.Revocations = append(t.result.Revocations, revocation)
}

func newRevocation(record *wire.HandsetRecord) *wire.Revocation {
	revocation := &wire.Revocation{
		Handset: record.Name, Version: record.AccessVersion, MinIssuedAtS: record.MinIssuedAtS, Role: record.Role,
		ExpiresAtMs: record.ExpiresAtMs, RevokedAtMs: record.RevokedAtMs, FormerAccess: record.FormerAccess,
	}
	if record.IsRevoked {
		revocation.MinIssuedAtS = math.MaxInt64
	}
	return revocation
}

func wrapRevocation(revocation *wire.Revocation) *wire.DirectoryChange {
	return &wire.DirectoryChange{Change: &wire.DirectoryChange_Revocation{Revocation: revocation}}
}

func (t *transaction) storeRevocation(revocation *wire.Revocation) {
	id := wire.HandsetID(revocation.Handset)
	if revocation.Version > t.revocations[id].GetVersion() {
		revocation.ListVersion, t.revocationsVersion = t.version, t.version
		t.revocations[id] = revocation
	}
}

func (t *transaction) storeAssignment(change *wire.AssignmentChange) {
	record := t.ensureHandset(change.Handset)
	assignment := change.Assignment
	previous := findAssignment(record, assignment.GetGroup())
	if assignment.GetVersion() <= previous.GetVersion() {
		return
	}
	// While the range awaits its own repair, the record may be incomplete. recordRepair then sends the lapses.
	if assignment.IsRepair && !isRepairPending(t.rollback) {
		defer t.sendLapses(record, true)
	}
	if assignment.IsRepair && !mergeRepair(assignment, previous) {
		return
	}
	if assignment.RemovedAtMs != 0 {
		assignment.RemovedAtMs, assignment.Selection = t.timeMillis, previous.GetSelection()
	}
	record.Assignments = slices.DeleteFunc(record.Assignments, func(existing *wire.Assignment) bool {
		isExpired := existing.RemovedAtMs != 0 && t.timeMillis-existing.RemovedAtMs > tombstoneLifetime.Milliseconds()
		return isExpired && !isSelectionSource(record, existing.Group) || existing.Group == assignment.Group
	})
	index, _ := slices.BinarySearchFunc(record.Assignments, assignment.Group, compareAssignment)
	record.Assignments = slices.Insert(record.Assignments, index, assignment)
	if !assignment.IsRepair {
		t.sendLapses(record, assignment.IncidentOpenedAtMs == 0 && previous.GetIncidentOpenedAtMs() == 0)
	}
	t.touchProfile(record)
}

func (t *transaction) touchProfile(record *wire.HandsetRecord) {
	record.ProfileVersion = t.version
	t.changedProfiles[wire.HandsetID(record.Name)] = struct{}{}
}

func compareAssignment(assignment *wire.Assignment, group string) int {
	return strings.Compare(assignment.Group, group)
}

// findAssignment returns the record's assignment or tombstone for group, or nil.
func findAssignment(record *wire.HandsetRecord, group string) *wire.Assignment {
	index, isFound := slices.BinarySearchFunc(record.GetAssignments(), group, compareAssignment)
	if !isFound {
		return nil
	}
	return record.Assignments[index]
}

// listMemberships returns the record's assignments without the tombstones.
func listMemberships(record *wire.HandsetRecord) []*wire.Assignment {
	return slices.DeleteFunc(slices.Clone(record.GetAssignments()),
		func(assignment *wire.Assignment) bool { return assignment.RemovedAtMs != 0 })
}
