package state

import (
	"cmp"
	"math"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// keepLaterAccess makes a restored state no more permissive than the state that it replaces: the later
// codes, roles, expiries and revocations of previous survive. A snapshot from the range's leader
// already has them, so this changes only an imported one, equally on every replica.
func (s *State) keepLaterAccess(previous *State) {
	if s.IsImport {
		// A backup's renewals preceded its revocations, so they must not count as renewals of revoked certificates.
		for id, restored := range s.Handsets {
			restored.MinRenewedIssuedAtS = previous.Handsets[id].GetMinRenewedIssuedAtS()
		}
	}
	for _, later := range ListByID(previous.Handsets) {
		id := wire.HandsetID(later.Name)
		restored := cmp.Or(s.Handsets[id], &wire.HandsetRecord{Name: later.Name})
		if later.AccessVersion <= restored.AccessVersion && later.LastIssuedAtS <= restored.LastIssuedAtS {
			continue
		}
		merged := proto.CloneOf(restored)
		merged.LastIssuedAtS = max(restored.LastIssuedAtS, later.LastIssuedAtS)
		if later.AccessVersion > restored.AccessVersion {
			copyAccess(merged, later)
			if s.IsImport {
				merged.AccessVersion = later.AccessVersion
				keepSuccessorAccess(merged, later, isDeletedSince(restored, later))
				keepUnusedCode(merged, later, isDeletedSince(restored, later))
				if !isDeletedSince(restored, later) && later.SuccessorAccess == nil {
					keepRestoredPrivileges(merged, restored, later)
				}
			}
		}
		if s.IsImport {
			merged.MinRenewedIssuedAtS = later.MinRenewedIssuedAtS
			// No issue date separates such a certificate from the valid one. For the first operator, see CheckFirstOperator.
			if hasRenewedRevokedCertificate(later, restored) && later.Name != directory.FirstOperatorName {
				merged.IsRevoked = true
			}
		}
		if proto.Equal(merged, restored) {
			continue
		}
		delete(s.handsetsByCode, string(restored.CodeHash))
		s.Handsets[id], s.Version = merged, max(s.Version, previous.Version)+1
		s.indexCode(merged)
		merged.ProfileVersion = s.Version
		// Unchanged access keeps its AccessVersion, by which a later import tells whether its own code is still valid.
		if !s.IsImport || !proto.Equal(NewRevocation(merged), NewRevocation(later)) {
			roleVersion, expiryVersion := getPrivilegeVersions(merged)
			if merged.AccessVersion = s.Version; s.IsImport {
				setPrivilegeVersions(merged, roleVersion, expiryVersion)
			}
		}
		// The previous outbox is gone, and may have held the handset's revocation.
		isRoleChanged := restored.Role != "" && merged.Role != restored.Role
		if isRoleChanged || merged.IsRevoked || merged.MinIssuedAtS+merged.ExpiresAtMs+restored.ExpiresAtMs != 0 {
			s.Outbox.add(RevocationRange, outboxEntry{revocation: NewRevocation(merged)})
		}
	}
}

// hasRenewedRevokedCertificate reports whether later lacked a revocation that restored has, and so approved the
// renewal of a revoked certificate with an issue date that restored accepts. Either may be nil.
func hasRenewedRevokedCertificate(later, restored *wire.HandsetRecord) bool {
	if later == nil || restored == nil {
		return false
	}
	validFrom := restored.MinIssuedAtS
	lacksRevocation := later.MinIssuedAtS < validFrom ||
		later.MinIssuedAtS > validFrom && later.EnrolledAtS < restored.EnrolledAtS
	return lacksRevocation && later.MinRenewedIssuedAtS != 0 && later.MinRenewedIssuedAtS < validFrom &&
		later.LastIssuedAtS >= validFrom
}

// isDeletedSince accepts nil.
func isDeletedSince(record, later *wire.HandsetRecord) bool {
	return record.GetIsDefined() && later.GetDeletionVersion() > record.DeletionVersion
}

func copyAccess(record, later *wire.HandsetRecord) {
	// After a forced recovery, later may be a new record that never knew of the revocation.
	isStillRevoked := record.IsRevoked && later.MinIssuedAtS <= record.MinIssuedAtS
	isDeleted := isDeletedSince(record, later)
	record.IsRevoked, record.IsEnrolled = later.IsRevoked || isStillRevoked, record.IsEnrolled || later.IsEnrolled
	record.MinIssuedAtS = max(record.MinIssuedAtS, later.MinIssuedAtS)
	record.EnrolledAtS = max(record.EnrolledAtS, later.EnrolledAtS)
	record.RevokedAtMs = max(record.RevokedAtMs, later.RevokedAtMs)
	if len(later.FormerAccess) > 0 {
		record.FormerAccess = later.FormerAccess
	}
	record.DeletionVersion = max(record.DeletionVersion, later.DeletionVersion)
	if isDeleted {
		// A new holder of the name must not get the restored groups of the deleted one.
		record.IsRevoked, record.CodeHash, record.RedeemerKeyHash = true, nil, nil
		return
	}
	record.Role, record.ExpiresAtMs = cmp.Or(later.Role, record.Role), later.ExpiresAtMs
	if record.IsDefined {
		record.CodeHash, record.RedeemerKeyHash = later.CodeHash, later.RedeemerKeyHash
		record.CodeExpiresAtMs = later.CodeExpiresAtMs
	}
}

// keepSuccessorAccess runs after copyAccess. If isDeleted, it limits record to the role and expiry of the name's latest
// holder, since either may get the next code. It stores those for an import that returns the latest holder.
func keepSuccessorAccess(record, later *wire.HandsetRecord, isDeleted bool) {
	successor := cmp.Or(later.SuccessorAccess, &wire.Revocation{Role: later.Role, ExpiresAtMs: later.ExpiresAtMs})
	record.SuccessorAccess = nil
	switch {
	case successor.Role == "":
	case !record.IsDefined && later.SuccessorAccess != nil:
		record.SuccessorAccess = successor
	case !isDeleted:
		record.Role, record.ExpiresAtMs = successor.Role, successor.ExpiresAtMs
	default:
		record.SuccessorAccess = successor
		if record.Role == identity.RoleOperator.String() || successor.Role == identity.RoleCrew.String() {
			record.Role = successor.Role
		}
		if limit := successor.ExpiresAtMs; limit != 0 {
			record.ExpiresAtMs = min(cmp.Or(record.ExpiresAtMs, limit), limit)
		}
	}
}

// keepUnusedCode runs after copyAccess. It carries the unused code of later across imports that lack the handset.
func keepUnusedCode(record, later *wire.HandsetRecord, isDeleted bool) {
	var codeHash []byte
	if directory.HasUnusedCode(later) {
		codeHash = later.CodeHash
	} else if !later.IsDefined {
		codeHash = later.SuspendedCodeHash
	}
	record.SuspendedCodeHash = nil
	switch {
	case len(codeHash) == 0 || isDeleted:
	case record.IsDefined:
		record.CodeHash, record.CodeExpiresAtMs = codeHash, later.CodeExpiresAtMs
	default:
		record.SuspendedCodeHash, record.CodeExpiresAtMs = codeHash, later.CodeExpiresAtMs
	}
}

// IsMissingFromRecord reports whether a handset's entry of the revocation list is later than its record.
func (s *State) IsMissingFromRecord(revocation *wire.Revocation) bool {
	return revocation.Version > s.Handsets[wire.HandsetID(revocation.Handset)].GetAccessVersion()
}

// ReconcileHandset applies an entry of the revocation list to a record that has lost it. Otherwise
// the next change of the record would publish its earlier state, and so undo the revocation.
func (t *Transaction) ReconcileHandset(revocation *wire.Revocation) {
	if !t.IsMissingFromRecord(revocation) {
		return
	}
	record := t.ensureHandset(revocation.Handset)
	switch minimum := revocation.MinIssuedAtS; {
	case minimum == math.MaxInt64:
		record.IsRevoked, record.LastIssuedAtS = true, max(record.LastIssuedAtS, int64(revocation.Version/1e6))
		t.replaceCode(record, nil, 0)
	case minimum > record.MinIssuedAtS:
		record.IsRevoked, record.IsEnrolled, record.EnrolledAtS = false, true, minimum
		record.MinIssuedAtS, record.LastIssuedAtS = minimum, max(record.LastIssuedAtS, minimum)
		t.replaceCode(record, nil, 0)
	}
	record.Role = cmp.Or(revocation.Role, record.Role)
	record.ExpiresAtMs, record.RevokedAtMs = revocation.ExpiresAtMs, revocation.RevokedAtMs
	record.FormerAccess, record.SuccessorAccess = revocation.FormerAccess, nil
	record.AccessVersion, t.Version = revocation.Version, max(t.Version, revocation.Version)+1
	t.touchProfile(record)
}
