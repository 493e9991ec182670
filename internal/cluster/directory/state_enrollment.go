package directory

import (
	"bytes"
	"time"

	"ringtalk/internal/base/wire"
)

// replaceCode sets the record's enrollment code. An empty codeHash removes it.
func (s *state) replaceCode(record *wire.HandsetRecord, codeHash []byte, expiresAtMillis int64) {
	delete(s.handsetsByCode, string(record.CodeHash))
	record.CodeHash, record.CodeExpiresAtMs, record.RedeemerKeyHash = codeHash, expiresAtMillis, nil
	s.indexCode(record)
}

func (s *state) indexCode(record *wire.HandsetRecord) {
	if len(record.CodeHash) > 0 {
		s.handsetsByCode[string(record.CodeHash)] = record
	}
}

// checkRedemption reports whether the key may use the record's code. The key that has used a code
// may use it again, so that a client can retry after a lost response.
func checkRedemption(record *wire.HandsetRecord, keyHash []byte, nowMillis int64) *Error {
	switch {
	case record == nil:
		return newError(CodeForbidden, "enrollment code is unknown or has been replaced")
	case len(record.RedeemerKeyHash) > 0 && !bytes.Equal(record.RedeemerKeyHash, keyHash):
		return newError(CodeForbidden, "enrollment code of handset %q has already been used", record.Name)
	case nowMillis > record.CodeExpiresAtMs:
		return newError(CodeForbidden, "enrollment code of handset %q expired at %s",
			record.Name, time.UnixMilli(record.CodeExpiresAtMs).UTC().Format(time.RFC3339))
	}
	return nil
}

func (t *transaction) redeemCode(redemption *wire.CodeRedemption) *Error {
	record := t.handsetsByCode[string(redemption.CodeHash)]
	if err := checkRedemption(record, redemption.KeyHash, t.timeMillis); err != nil {
		return err
	}
	if len(record.RedeemerKeyHash) == 0 {
		record.RedeemerKeyHash = redemption.KeyHash
		t.enrollHandset(record)
	}
	t.result.Approval = &wire.CertificateApproval{Handset: record.Name, Role: record.Role, IssuedAtS: record.LastIssuedAtS}
	return nil
}

// enrollHandset dates the new certificate after every earlier one, whatever the servers' wall
// clocks say, and revokes the earlier ones.
func (t *transaction) enrollHandset(record *wire.HandsetRecord) {
	hasEarlierCertificates := record.LastIssuedAtS != 0
	record.LastIssuedAtS = max(record.LastIssuedAtS+1, t.timeMillis/1000)
	record.IsEnrolled, record.IsRevoked, record.EnrolledAtS = true, false, record.LastIssuedAtS
	var details []string
	if hasEarlierCertificates {
		record.MinIssuedAtS = record.LastIssuedAtS
		t.sendRevocation(record)
		details = append(details, "earlier certificates revoked")
	}
	t.touchProfile(record)
	t.recordAudit("handset.enroll", record.Name, details...)
}

// renewCertificate is ordered with revocation by the range's log, so that a server that has not
// yet heard of a revocation cannot renew the revoked certificate.
func (t *transaction) renewCertificate(renewal *wire.CertificateRenewal) *Error {
	record := t.ensureHandset(renewal.Handset)
	if record.IsRevoked || renewal.IssuedAtS < record.MinIssuedAtS {
		return newError(CodeForbidden, "certificate of handset %q is revoked", record.Name)
	}
	record.LastIssuedAtS = max(record.LastIssuedAtS, t.timeMillis/1000)
	if record.EnrolledAtS == 0 {
		record.EnrolledAtS = renewal.IssuedAtS
	}
	t.result.Approval = &wire.CertificateApproval{Handset: record.Name, Role: renewal.Role, IssuedAtS: record.LastIssuedAtS}
	if record.IsEnrolled {
		t.result.Approval.Role = record.Role
	}
	return nil
}
