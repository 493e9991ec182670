package directory

import (
	"bytes"
	"cmp"

	"ringtalk/internal/base/wire"
)

const enrollAction = "handset.enroll"

// replaceCode sets the record's enrollment code. An empty codeHash removes it.
func (s *state) replaceCode(record *wire.HandsetRecord, codeHash []byte, expiresAtMillis int64) {
	delete(s.handsetsByCode, string(record.CodeHash))
	record.CodeHash, record.CodeExpiresAtMs, record.RedeemerKeyHash = codeHash, expiresAtMillis, nil
	record.SuspendedCodeHash = nil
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
	if record == nil {
		return newAccessError(ReasonCodeUnknown, "enrollment code is unknown or has been replaced")
	}
	switch err := checkExpiry(record.Name, record.ExpiresAtMs, nowMillis); {
	case err != nil:
		return err
	case len(record.RedeemerKeyHash) > 0 && !bytes.Equal(record.RedeemerKeyHash, keyHash):
		return newUsedCodeError(record.Name)
	case nowMillis > record.CodeExpiresAtMs:
		return newAccessError(ReasonCodeExpired, "enrollment code of handset %q expired at %s",
			record.Name, formatExpiry(record.CodeExpiresAtMs))
	}
	return nil
}

func newUsedCodeError(handset string) *Error {
	return newAccessError(ReasonCodeUsed, "enrollment code of handset %q has already been used", handset)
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
	t.result.Approval = &wire.CertificateApproval{
		Handset: record.Name, Role: record.Role, IssuedAtS: record.LastIssuedAtS,
	}
	return nil
}

func (t *transaction) enrollHandset(record *wire.HandsetRecord) {
	defer t.trackPrivileges(record, nil)()
	var details []string
	if record.LastIssuedAtS != 0 || t.mayLackRecords && t.minorVersion > 0 || t.isCertified(record.Name) {
		details = append(details, t.revokeEarlierCertificates(record))
	} else {
		record.LastIssuedAtS = t.timeMillis / 1000
	}
	record.IsEnrolled, record.EnrolledAtS, record.AccessVersion = true, record.LastIssuedAtS, t.version
	record.MinRenewedIssuedAtS = 0
	t.touchProfile(record)
	t.recordAudit(enrollAction, record.Name, details...)
}

// revokeEarlierCertificates dates the next certificate after every earlier one, whatever the servers'
// wall clocks say, and makes it the only valid one. It returns an audit detail.
func (t *transaction) revokeEarlierCertificates(record *wire.HandsetRecord) string {
	t.keepFormerAccess(record)
	if !record.IsRevoked {
		record.RevokedAtMs = t.timeMillis
	}
	record.LastIssuedAtS = max(record.LastIssuedAtS+1, t.timeMillis/1000)
	record.IsRevoked, record.MinIssuedAtS = false, record.LastIssuedAtS
	t.sendRevocation(record)
	return "earlier certificates revoked"
}

// renewCertificate is ordered with revocation by the range's log, so that a server that has not
// yet heard of a revocation cannot renew the revoked certificate.
func (t *transaction) renewCertificate(renewal *wire.CertificateRenewal) *Error {
	record := t.ensureHandset(renewal.Handset)
	if record.IsRevoked || renewal.IssuedAtS < record.MinIssuedAtS {
		return newAccessError(ReasonRevoked, "certificate of handset %q is revoked", record.Name)
	}
	if err := checkExpiry(record.Name, record.ExpiresAtMs, t.timeMillis); err != nil {
		return err
	}
	record.LastIssuedAtS = max(record.LastIssuedAtS, renewal.IssuedAtS, t.timeMillis/1000)
	if renewal.RevokesEarlier {
		defer t.trackPrivileges(record, nil)()
		t.recordAudit("handset.renew", record.Name, t.revokeEarlierCertificates(record))
	} else {
		t.recordAudit("handset.renew", record.Name)
	}
	if t.minorVersion >= accessMinorVersion {
		record.MinRenewedIssuedAtS = min(cmp.Or(record.MinRenewedIssuedAtS, renewal.IssuedAtS), renewal.IssuedAtS)
		// That revokes every renewed certificate, and only the CA key gives the first operator its next one.
		if renewal.RevokesEarlier && record.Name == FirstOperatorName {
			record.MinRenewedIssuedAtS = 0
		}
	}
	if record.EnrolledAtS == 0 {
		record.EnrolledAtS = renewal.IssuedAtS
	}
	t.result.Approval = &wire.CertificateApproval{
		Handset: record.Name, Role: renewal.Role, IssuedAtS: record.LastIssuedAtS,
	}
	if record.IsEnrolled {
		t.result.Approval.Role = cmp.Or(record.Role, renewal.Role)
	}
	return nil
}
