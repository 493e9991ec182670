package directory

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
)

// CodeLifetime is how long an enrollment code can be used.
const CodeLifetime = 30 * 24 * time.Hour

// maxRedemptionEntries is how many of a handset's own audit entries are searched for its enrollment.
const maxRedemptionEntries = 1000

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
		s.checkLostRedemption(record, answer.Generation, func(err error) {
			if err != nil {
				done(Approval{}, err)
				return
			}
			change := &wire.DirectoryChange{Change: &wire.DirectoryChange_Redemption{Redemption: redemption}}
			s.requestApproval(record.Name, change, done)
		})
	})
}

// SetAuditReader sets the function with which RedeemCode reads the archived audit log.
func (s *Service) SetAuditReader(read func(audit.Filter, func(audit.Page, error))) {
	s.readAudit = read
}

// checkLostRedemption refuses a code whose use is in the audit log, although the record lost it in
// a restore or a forced recovery. generation is the Unix time of the last one.
func (s *Service) checkLostRedemption(record *wire.HandsetRecord, generation uint64, done func(error)) {
	// Both values are no earlier than the issue of the code, whose expiry is truncated to seconds.
	issuedAtMillis := record.CodeExpiresAtMs - (CodeLifetime - time.Second).Milliseconds()
	issuedAt := time.UnixMilli(min(int64(record.AccessVersion/1000)+1, issuedAtMillis))
	if len(record.RedeemerKeyHash) > 0 || issuedAt.Unix() > int64(generation)+1 {
		done(nil)
		return
	}
	filter := audit.Filter{Actor: record.Name, Target: record.Name, Since: issuedAt, Limit: maxRedemptionEntries}
	s.readAudit(filter, func(page audit.Page, err error) {
		if slices.ContainsFunc(page.Entries, func(entry audit.Entry) bool { return entry.Action == enrollAction }) {
			err = newUsedCodeError(record.Name)
		}
		done(err)
	})
}

// ApproveRenewal permits a new certificate for an authenticated handset, unless it is revoked. With
// revokesEarlier, every certificate with an earlier date than the approval's becomes invalid.
func (s *Service) ApproveRenewal(handset identity.Identity, revokesEarlier bool, done func(Approval, error)) {
	if !s.awaitsRestore(handset) {
		s.submitRenewal(handset, revokesEarlier, done)
		return
	}
	s.fetchHandsetsByName([]string{handset.Name}, true, func(records map[string]*wire.HandsetRecord, errs map[string]error) {
		// Such a record has been restored, or serversValidFrom was set on the overlay that enrolled the handset.
		if record := records[handset.Name]; record.GetIsEnrolled() && record.EnrolledAtS < s.serversValidFrom.Unix() {
			s.submitRenewal(handset, revokesEarlier, done)
			return
		}
		done(Approval{}, cmp.Or(errs[handset.Name], fmt.Errorf("the certificate of handset %q is from a replaced overlay, and can be "+
			"renewed only after the restore of its backup; without a backup, enroll the handset with a new code", handset.Name)))
	})
}

func (s *Service) submitRenewal(handset identity.Identity, revokesEarlier bool, done func(Approval, error)) {
	renewal := &wire.CertificateRenewal{
		Handset: handset.Name, IssuedAtS: handset.IssuedAt.Unix(), Role: s.GetRole(handset).String(),
		RevokesEarlier: revokesEarlier,
	}
	s.requestApproval(handset.Name, &wire.DirectoryChange{
		Change: &wire.DirectoryChange_Renewal{Renewal: renewal},
	}, done)
}

func (s *Service) requestApproval(handset string, change *wire.DirectoryChange, done func(Approval, error)) {
	b := s.newBatch(handset, 1)
	b.addForHandset(0, handset, change)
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
