package directory

import (
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// CodeLifetime is how long an enrollment code can be used.
const CodeLifetime = 30 * 24 * time.Hour

// Approval is the directory's permission to issue a certificate with exactly these fields.
type Approval struct {
	Handset  string
	Role     identity.Role
	IssuedAt time.Time
}

// RedeemCode uses up an enrollment code for publicKey. Repeating it with the same key succeeds.
func (s *Service) RedeemCode(text string, publicKey []byte, done func(Approval, error)) {
	code, err := parseCode(text, s.overlay.RangeCount())
	if err != nil {
		done(Approval{}, err)
		return
	}
	redemption := &wire.CodeRedemption{CodeHash: computeHash(code[:]), KeyHash: computeHash(publicKey)}
	// The caller is not authenticated, so only a valid code may cause a write.
	query := &wire.DirectoryQuery{Query: &wire.DirectoryQuery_CodeHash{CodeHash: redemption.CodeHash}}
	s.fetchAnswer(code.getRange(), query, func(answer *wire.DirectoryAnswer, err error) {
		if err != nil {
			done(Approval{}, err)
			return
		}
		var record *wire.HandsetRecord
		if len(answer.Handsets) > 0 {
			record = answer.Handsets[0]
		}
		if refusal := checkRedemption(record, redemption.KeyHash, s.env.WallClock().UnixMilli()); refusal != nil {
			done(Approval{}, refusal)
			return
		}
		s.requestApproval(record.Name, &wire.DirectoryChange{Change: &wire.DirectoryChange_Redemption{Redemption: redemption}}, done)
	})
}

// ApproveRenewal permits a new certificate for an authenticated handset, unless it is revoked.
func (s *Service) ApproveRenewal(handset identity.Identity, done func(Approval, error)) {
	renewal := &wire.CertificateRenewal{Handset: handset.Name, IssuedAtS: handset.IssuedAt.Unix(), Role: s.GetRole(handset).String()}
	s.requestApproval(handset.Name, &wire.DirectoryChange{Change: &wire.DirectoryChange_Renewal{Renewal: renewal}}, done)
}

func (s *Service) requestApproval(handset string, change *wire.DirectoryChange, done func(Approval, error)) {
	b := s.newBatch(handset, 1)
	b.add(0, s.findRange(wire.HandsetID(handset)), change)
	b.submit(func(outcomes []Outcome) {
		if err := outcomes[0].Err; err != nil {
			done(Approval{}, err)
			return
		}
		approval := outcomes[0].approval
		role, err := identity.ParseRole(approval.GetRole())
		done(Approval{Handset: approval.GetHandset(), Role: role, IssuedAt: time.Unix(approval.GetIssuedAtS(), 0)}, err)
	})
}

// attachCode generates an enrollment code, adds its hash to change, and returns the Outcome that
// reports it.
func (s *Service) attachCode(rangeID wire.RangeID, change *wire.HandsetChange) Outcome {
	code, err := generateCode(s.env.Entropy, rangeID)
	if err != nil {
		return Outcome{Err: err}
	}
	expiresAt := s.env.WallClock().Add(CodeLifetime).Truncate(time.Second).UTC()
	change.CodeHash, change.CodeExpiresAtMs = computeHash(code[:]), expiresAt.UnixMilli()
	return Outcome{EnrollmentCode: code.String(), CodeExpiresAt: expiresAt}
}
