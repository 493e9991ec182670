package state

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// tombstoneLifetime is how long a handset record remembers a removal, so that a delayed copy of
// the earlier assignment cannot undo it.
const tombstoneLifetime = 24 * time.Hour

// hasValidCertificate reports whether the handset can have access even if its record is undefined.
func hasValidCertificate(record *wire.HandsetRecord) bool {
	return !record.IsRevoked &&
		(record.IsEnrolled || record.LastIssuedAtS != 0 || record.Name == directory.FirstOperatorName)
}

func (t *Transaction) isCertified(name string) bool {
	record := cmp.Or(t.Handsets[wire.HandsetID(name)], &wire.HandsetRecord{Name: name})
	return t.MinorVersion >= AccessMinorVersion && hasValidCertificate(record)
}

// ensureHandset returns the handset's record, creating an undefined one if necessary. Records are
// never removed, because their versions and revocation dates must not decrease.
func (s *State) ensureHandset(name string) *wire.HandsetRecord {
	id := wire.HandsetID(name)
	if s.Handsets[id] == nil {
		s.Handsets[id] = &wire.HandsetRecord{Name: name}
	}
	return s.Handsets[id]
}

func (t *Transaction) changeHandset(change *wire.HandsetChange) *apierror.Error {
	isDefined := t.Handsets[wire.HandsetID(change.Name)].GetIsDefined()
	switch {
	case isDefined && change.Mode == wire.HandsetChange_MODE_CREATE:
		return apierror.New(apierror.CodeConflict, "handset %q already exists", change.Name)
	case t.isCertified(change.Name):
	case t.RestoreState.GetAwaitsRestore(): // The backup may define the handset.
	case !isDefined && (change.Mode == wire.HandsetChange_MODE_UPDATE || change.Mode == wire.HandsetChange_MODE_DELETE):
		return apierror.New(apierror.CodeNotFound, "handset %q does not exist", change.Name)
	}
	merged := mergeProfile(t.Handsets[wire.HandsetID(change.Name)], change)
	if len(change.ProfileFields) > 0 && merged.IsSelectionLocked && merged.HomeGroup == "" {
		return apierror.New(apierror.CodeConflict,
			"another request has changed the profile of handset %q, and is_selection_locked requires a home_group", change.Name)
	}
	record := t.ensureHandset(change.Name)
	defer t.trackPrivileges(record, change)()
	t.keepFormerAccess(record)
	// The change confirms the record's present role and expiry, so no import may raise them.
	if record.SuccessorAccess != nil && change.Mode != wire.HandsetChange_MODE_REVOKE {
		record.SuccessorAccess, record.AccessVersion = nil, t.Version
	}
	switch change.Mode {
	case wire.HandsetChange_MODE_REVOKE:
		t.revokeHandset(record)
		t.RecordAudit("handset.revoke", record.Name)
	case wire.HandsetChange_MODE_DELETE:
		if t.MinorVersion >= AccessMinorVersion && record.Role != "" {
			record.SuccessorAccess = &wire.Revocation{Role: record.Role, ExpiresAtMs: record.ExpiresAtMs}
		}
		t.setDisplayName(record, "")
		record.IsDefined, record.Role, record.Tags, record.ExpiresAtMs = false, "", nil, 0
		record.DeletionVersion, record.SelectionProfile, record.Calls = t.Version, nil, nil
		t.setEarlierCalls(record.Name, nil)
		t.endSelections(record)
		t.revokeHandset(record)
		t.RecordAudit("handset.delete", record.Name)
	default:
		t.defineHandset(record, change)
	}
	return nil
}

func (t *Transaction) defineHandset(record *wire.HandsetRecord, change *wire.HandsetChange) {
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
	} else if record.IsDefined && record.Role != previousRole && t.MinorVersion >= AccessMinorVersion {
		t.sendLapses(record, true)
	}
	details = append(details, t.changeProfile(record, change)...)
	if len(change.CodeHash) > 0 {
		t.replaceCode(record, change.CodeHash, change.CodeExpiresAtMs)
		record.AccessVersion = t.Version
		details = append(details, "enrollment code issued")
	}
	if !record.IsDefined {
		record.IsDefined = true
		t.RecordAudit("handset.create", record.Name, details...)
	} else if len(details) > 0 {
		t.RecordAudit("handset.update", record.Name, details...)
	}
}

// setDisplayName keeps the replaced name, which the handset's earlier bursts carry.
func (t *Transaction) setDisplayName(record *wire.HandsetRecord, displayName string) {
	if t.isUpgraded && record.IsDefined {
		replaced := &wire.FormerName{DisplayName: record.DisplayName, ReplacedAtMs: t.TimeMillis}
		record.FormerNames = append(record.FormerNames, replaced)
	}
	record.DisplayName = displayName
}

// changePrivileges applies the role and the expiry of change, and returns audit details.
func (t *Transaction) changePrivileges(record *wire.HandsetRecord, change *wire.HandsetChange) (details []string) {
	isCertified, defaultRole := t.isCertified(record.Name), identity.RoleCrew.String()
	mayLackRecord := t.mayLackRecords && t.MinorVersion >= AccessMinorVersion
	if isCertified && record.Name == directory.FirstOperatorName ||
		(isCertified || mayLackRecord) && record.Name == t.Actor {
		defaultRole = identity.RoleOperator.String()
	}
	if !record.IsDefined && !isCertified {
		record.Role = ""
	}
	isPublished := false
	if role := cmp.Or(change.Role, record.Role, defaultRole); role != record.Role {
		isDefault := role == identity.RoleCrew.String() && t.isCrewByDefault()
		record.Role, isPublished = role, record.IsDefined || isCertified || mayLackRecord && !isDefault
		if isPublished && !record.IsRevoked && role == identity.RoleCrew.String() {
			record.RevokedAtMs = t.TimeMillis
		}
		details = append(details, "role "+role)
	}
	if change.ExpiresAtMs != nil && *change.ExpiresAtMs != record.ExpiresAtMs {
		record.ExpiresAtMs, isPublished = *change.ExpiresAtMs, true
		details = append(details, "expires "+directory.FormatExpiry(record.ExpiresAtMs))
	}
	if isPublished {
		t.sendRevocation(record)
		t.touchProfile(record)
	}
	return details
}

func (t *Transaction) revokeHandset(record *wire.HandsetRecord) {
	if !record.IsRevoked {
		record.RevokedAtMs = t.TimeMillis
	}
	record.IsRevoked = true
	// The CA may have issued certificates directly until now, without the record's knowledge.
	record.LastIssuedAtS = max(record.LastIssuedAtS, t.TimeMillis/1000)
	t.replaceCode(record, nil, 0)
	t.sendRevocation(record)
}

// sendRevocation publishes which of the handset's certificates are valid, and with which role.
func (t *Transaction) sendRevocation(record *wire.HandsetRecord) {
	record.AccessVersion = t.Version
	revocation := NewRevocation(record)
	t.Outbox.add(RevocationRange, outboxEntry{revocation: revocation})
	t.Result.Revocations = append(t.Result.Revocations, revocation)
}

// NewRevocation returns the entry of the revocation list that record implies.
func NewRevocation(record *wire.HandsetRecord) *wire.Revocation {
	revocation := &wire.Revocation{
		Handset: record.Name, Version: record.AccessVersion, MinIssuedAtS: record.MinIssuedAtS, Role: record.Role,
		ExpiresAtMs: record.ExpiresAtMs, RevokedAtMs: record.RevokedAtMs, FormerAccess: record.FormerAccess,
	}
	if record.IsRevoked {
		revocation.MinIssuedAtS = math.MaxInt64
	}
	return revocation
}

// WrapRevocation returns the change that stores revocation in the list.
func WrapRevocation(revocation *wire.Revocation) *wire.DirectoryChange {
	return &wire.DirectoryChange{Change: &wire.DirectoryChange_Revocation{Revocation: revocation}}
}

// StoreRevocation adds revocation to the list, unless that has a later entry of its name.
func (t *Transaction) StoreRevocation(revocation *wire.Revocation) {
	id := wire.HandsetID(revocation.Handset)
	if revocation.Version > t.Revocations[id].GetVersion() {
		revocation.ListVersion, t.RevocationsVersion = t.Version, t.Version
		t.Revocations[id] = revocation
	}
}

func (t *Transaction) storeAssignment(change *wire.AssignmentChange) {
	record := t.ensureHandset(change.Handset)
	assignment := change.Assignment
	previous := directory.FindAssignment(record, assignment.GetGroup())
	if assignment.GetVersion() <= previous.GetVersion() {
		return
	}
	// While the range awaits its own repair, the record may be incomplete. recordRepair then sends the lapses.
	if assignment.IsRepair && !IsRepairPending(t.Rollback) {
		defer t.sendLapses(record, true)
	}
	if assignment.IsRepair && !mergeRepair(assignment, previous) {
		return
	}
	if assignment.RemovedAtMs != 0 {
		assignment.RemovedAtMs, assignment.Selection = t.TimeMillis, previous.GetSelection()
	}
	record.Assignments = slices.DeleteFunc(record.Assignments, func(existing *wire.Assignment) bool {
		isExpired := existing.RemovedAtMs != 0 && t.TimeMillis-existing.RemovedAtMs > tombstoneLifetime.Milliseconds()
		return isExpired && !isSelectionSource(record, existing.Group) || existing.Group == assignment.Group
	})
	index, _ := slices.BinarySearchFunc(record.Assignments, assignment.Group, directory.CompareAssignment)
	record.Assignments = slices.Insert(record.Assignments, index, assignment)
	switch {
	case assignment.IsRepair:
	case assignment.IncidentOpenedAtMs == 0 && previous.GetIncidentOpenedAtMs() == 0:
		t.sendLapsesOfChange(record, true, assignment.Version)
	default:
		t.sendLapsesOfChange(record, false, findLatestGroupVersion(record))
	}
	t.touchProfile(record)
}

func (t *Transaction) touchProfile(record *wire.HandsetRecord) {
	record.ProfileVersion = t.Version
	t.ChangedProfiles[wire.HandsetID(record.Name)] = struct{}{}
}

// RevocationRange stores the revocation list.
const RevocationRange wire.RangeID = 0

// reportUndeliveredRevocations adds to the result the revocations of the command's handsets that are still in the
// outbox. Otherwise the repetition of a change would succeed while the list is not writable.
func (t *Transaction) reportUndeliveredRevocations(command *wire.DirectoryCommand) {
	queue := t.Outbox[RevocationRange]
	if t.MinorVersion < AccessMinorVersion || command.OperationId == 0 || queue == nil {
		return
	}
	isNamed := map[string]bool{t.Result.Approval.GetHandset(): true}
	for _, change := range command.Changes {
		isNamed[change.GetHandset().GetName()] = true
	}
	for _, revocation := range t.Result.Revocations {
		delete(isNamed, revocation.Handset)
	}
	for _, entry := range queue.entries {
		if entry.revocation != nil && isNamed[entry.revocation.Handset] {
			t.Result.Revocations = append(t.Result.Revocations, entry.revocation)
		}
	}
}
