package directory

import (
	"cmp"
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
	case !isDefined && (change.Mode == wire.HandsetChange_MODE_UPDATE || change.Mode == wire.HandsetChange_MODE_DELETE):
		return newError(CodeNotFound, "handset %q does not exist", change.Name)
	}
	record := t.ensureHandset(change.Name)
	switch change.Mode {
	case wire.HandsetChange_MODE_REVOKE:
		t.revokeHandset(record)
		t.recordAudit("handset.revoke", record.Name)
	case wire.HandsetChange_MODE_DELETE:
		record.IsDefined, record.Role, record.Tags = false, "", nil
		t.revokeHandset(record)
		t.recordAudit("handset.delete", record.Name)
	default:
		t.defineHandset(record, change)
	}
	return nil
}

func (t *transaction) defineHandset(record *wire.HandsetRecord, change *wire.HandsetChange) {
	var details []string
	if role := cmp.Or(change.Role, record.Role, identity.RoleCrew.String()); role != record.Role {
		record.Role = role
		details = append(details, "role "+role)
		if record.IsDefined {
			t.sendRevocation(record)
			t.touchProfile(record)
		}
	}
	if change.ReplacesTags && !slices.Equal(record.Tags, change.Tags) {
		record.Tags = change.Tags
		details = append(details, "tags ["+strings.Join(change.Tags, ", ")+"]")
	}
	if len(change.CodeHash) > 0 {
		t.replaceCode(record, change.CodeHash, change.CodeExpiresAtMs)
		details = append(details, "enrollment code issued")
	}
	if !record.IsDefined {
		record.IsDefined = true
		t.recordAudit("handset.create", record.Name, details...)
	} else if len(details) > 0 {
		t.recordAudit("handset.update", record.Name, details...)
	}
}

func (t *transaction) revokeHandset(record *wire.HandsetRecord) {
	record.IsRevoked = true
	// The CA may have issued certificates directly until now, without the record's knowledge.
	record.LastIssuedAtS = max(record.LastIssuedAtS, t.timeMillis/1000)
	t.replaceCode(record, nil, 0)
	t.sendRevocation(record)
}

// sendRevocation publishes which of the handset's certificates are valid, and with which role.
func (t *transaction) sendRevocation(record *wire.HandsetRecord) {
	revocation := &wire.Revocation{Handset: record.Name, Version: t.version, MinIssuedAtS: record.MinIssuedAtS, Role: record.Role}
	if record.IsRevoked {
		revocation.MinIssuedAtS = math.MaxInt64
	}
	t.outbox.add(revocationRange, outboxEntry{revocation: revocation})
	t.result.Revocations = append(t.result.Revocations, revocation)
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
	if assignment.GetVersion() <= findAssignment(record, assignment.GetGroup()).GetVersion() {
		return
	}
	if assignment.RemovedAtMs != 0 {
		assignment.RemovedAtMs = t.timeMillis
	}
	record.Assignments = slices.DeleteFunc(record.Assignments, func(existing *wire.Assignment) bool {
		isExpired := existing.RemovedAtMs != 0 && t.timeMillis-existing.RemovedAtMs > tombstoneLifetime.Milliseconds()
		return isExpired || existing.Group == assignment.Group
	})
	index, _ := slices.BinarySearchFunc(record.Assignments, assignment.Group, compareAssignment)
	record.Assignments = slices.Insert(record.Assignments, index, assignment)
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
