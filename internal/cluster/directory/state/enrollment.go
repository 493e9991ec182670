package state

import (
	"bytes"
	"cmp"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// EnrollAction is the audit action of a redeemed code.
const EnrollAction = "handset.enroll"

// replaceCode sets the record's enrollment code. An empty codeHash removes it.
func (s *State) replaceCode(record *wire.HandsetRecord, codeHash []byte, expiresAtMillis int64) {
	delete(s.handsetsByCode, string(record.CodeHash))
	record.CodeHash, record.CodeExpiresAtMs, record.RedeemerKeyHash = codeHash, expiresAtMillis, nil
	record.SuspendedCodeHash = nil
	s.indexCode(record)
}

func (s *State) indexCode(record *wire.HandsetRecord) {
	if len(record.CodeHash) > 0 {
		s.handsetsByCode[string(record.CodeHash)] = record
	}
}

// CheckRedemption reports whether the key may use the record's code. The key that has used a code
// may use it again, so that a client can retry after a lost response.
func CheckRedemption(record *wire.HandsetRecord, keyHash []byte, nowMillis int64) *apierror.Error {
	if record == nil {
		return apierror.NewForbidden(apierror.ReasonCodeUnknown, "enrollment code is unknown or has been replaced")
	}
	switch err := directory.CheckExpiry(record.Name, record.ExpiresAtMs, nowMillis); {
	case err != nil:
		return err
	case len(record.RedeemerKeyHash) > 0 && !bytes.Equal(record.RedeemerKeyHash, keyHash):
		return NewUsedCodeError(record.Name)
	case nowMillis > record.CodeExpiresAtMs:
		return apierror.NewForbidden(apierror.ReasonCodeExpired, "enrollment code of handset %q expired at %s",
			record.Name, directory.FormatExpiry(record.CodeExpiresAtMs))
	}
	return nil
}

// NewUsedCodeError refuses a code that another key has redeemed.
func NewUsedCodeError(handset string) *apierror.Error {
	return apierror.NewForbidden(apierror.ReasonCodeUsed, "enrollment code of handset %q has already been used", handset)
}

func (t *Transaction) redeemCode(redemption *wire.CodeRedemption) *apierror.Error {
	record := t.handsetsByCode[string(redemption.CodeHash)]
	if err := CheckRedemption(record, redemption.KeyHash, t.TimeMillis); err != nil {
		return err
	}
	if len(record.RedeemerKeyHash) == 0 {
		record.RedeemerKeyHash = redemption.KeyHash
		t.enrollHandset(record)
	}
	t.Result.Approval = &wire.CertificateApproval{
		Handset: record.Name, Role: record.Role, IssuedAtS: record.LastIssuedAtS,
	}
	return nil
}

func (t *Transaction) enrollHandset(record *wire.HandsetRecord) {
	defer t.trackPrivileges(record, nil)()
	var details []string
	if record.LastIssuedAtS != 0 || t.mayLackRecords && t.MinorVersion > 0 || t.isCertified(record.Name) {
		details = append(details, t.revokeEarlierCertificates(record))
	} else {
		record.LastIssuedAtS = t.TimeMillis / 1000
	}
	record.IsEnrolled, record.EnrolledAtS, record.AccessVersion = true, record.LastIssuedAtS, t.Version
	record.MinRenewedIssuedAtS = 0
	t.touchProfile(record)
	t.RecordAudit(EnrollAction, record.Name, details...)
}

// revokeEarlierCertificates dates the next certificate after every earlier one, whatever the servers'
// wall clocks say, and makes it the only valid one. It returns an audit detail.
func (t *Transaction) revokeEarlierCertificates(record *wire.HandsetRecord) string {
	t.keepFormerAccess(record)
	if !record.IsRevoked {
		record.RevokedAtMs = t.TimeMillis
	}
	record.LastIssuedAtS = max(record.LastIssuedAtS+1, t.TimeMillis/1000)
	record.IsRevoked, record.MinIssuedAtS = false, record.LastIssuedAtS
	t.sendRevocation(record)
	return "earlier certificates revoked"
}

// renewCertificate is ordered with revocation by the range's log, so that a server that has not
// yet heard of a revocation cannot renew the revoked certificate.
func (t *Transaction) renewCertificate(renewal *wire.CertificateRenewal) *apierror.Error {
	record := t.ensureHandset(renewal.Handset)
	if record.IsRevoked || renewal.IssuedAtS < record.MinIssuedAtS {
		return apierror.NewForbidden(apierror.ReasonRevoked, "certificate of handset %q is revoked", record.Name)
	}
	if err := directory.CheckExpiry(record.Name, record.ExpiresAtMs, t.TimeMillis); err != nil {
		return err
	}
	record.LastIssuedAtS = max(record.LastIssuedAtS, renewal.IssuedAtS, t.TimeMillis/1000)
	if renewal.RevokesEarlier {
		defer t.trackPrivileges(record, nil)()
		t.RecordAudit("handset.renew", record.Name, t.revokeEarlierCertificates(record))
	} else {
		t.RecordAudit("handset.renew", record.Name)
	}
	if t.MinorVersion >= AccessMinorVersion {
		record.MinRenewedIssuedAtS = min(cmp.Or(record.MinRenewedIssuedAtS, renewal.IssuedAtS), renewal.IssuedAtS)
		// That revokes every renewed certificate, and only the CA key gives the first operator its next one.
		if renewal.RevokesEarlier && record.Name == directory.FirstOperatorName {
			record.MinRenewedIssuedAtS = 0
		}
	}
	if record.EnrolledAtS == 0 {
		record.EnrolledAtS = renewal.IssuedAtS
	}
	t.Result.Approval = &wire.CertificateApproval{
		Handset: record.Name, Role: renewal.Role, IssuedAtS: record.LastIssuedAtS,
	}
	if record.IsEnrolled {
		t.Result.Approval.Role = cmp.Or(record.Role, renewal.Role)
	}
	return nil
}
