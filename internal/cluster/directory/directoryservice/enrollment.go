package directoryservice

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
)

// maxRedemptionEntries is how many of a handset's own audit entries are searched for its enrollment.
const maxRedemptionEntries = 1000

// RedeemCode uses up an enrollment code for publicKey. Repeating it with the same key succeeds.
func (s *Service) RedeemCode(text string, publicKey []byte, done func(directory.Approval, error)) {
	code, err := directory.ParseCode(text, s.Overlay.RangeCount())
	if err != nil {
		done(directory.Approval{}, err)
		return
	}
	redemption := &wire.CodeRedemption{CodeHash: directory.ComputeHash(code[:]), KeyHash: directory.ComputeHash(publicKey)}
	// The caller is not authenticated, so only a valid code may cause a write.
	query := &wire.DirectoryQuery{Query: &wire.DirectoryQuery_CodeHash{CodeHash: redemption.CodeHash}}
	s.FetchAnswer(code.GetRange(), query, func(answer *wire.DirectoryAnswer, err error) {
		if err != nil {
			done(directory.Approval{}, err)
			return
		}
		if answer.AwaitedRange != nil {
			// The code may be valid after the restore, so this is no refusal.
			done(directory.Approval{}, errors.New("enrollment is unavailable until an operator has restored a backup"))
			return
		}
		var record *wire.HandsetRecord
		if len(answer.Handsets) > 0 {
			record = answer.Handsets[0]
		}
		if refusal := state.CheckRedemption(record, redemption.KeyHash, s.Env.WallClock().UnixMilli()); refusal != nil {
			done(directory.Approval{}, refusal)
			return
		}
		s.checkLostRedemption(record, answer.Generation, func(err error) {
			if err != nil {
				done(directory.Approval{}, err)
				return
			}
			change := &wire.DirectoryChange{Change: &wire.DirectoryChange_Redemption{Redemption: redemption}}
			s.requestApproval(record.Name, change, done)
		})
	})
}

// SetAuditReader sets the function with which RedeemCode reads the archived audit log.
func (s *Service) SetAuditReader(read func(audit.Filter, func(audit.Page, error))) {
	s.auditReader = read
}

// checkLostRedemption refuses a code whose use is in the audit log, although the record lost it in
// a restore or a forced recovery. generation is the Unix time of the last one.
func (s *Service) checkLostRedemption(record *wire.HandsetRecord, generation uint64, done func(error)) {
	// Both values are no earlier than the issue of the code, whose expiry is truncated to seconds.
	issuedAtMillis := record.CodeExpiresAtMs - (directory.CodeLifetime - time.Second).Milliseconds()
	issuedAt := time.UnixMilli(min(int64(record.AccessVersion/1000)+1, issuedAtMillis))
	if len(record.RedeemerKeyHash) > 0 || issuedAt.Unix() > int64(generation)+1 {
		done(nil)
		return
	}
	filter := audit.Filter{Actor: record.Name, Target: record.Name, Since: issuedAt, Limit: maxRedemptionEntries}
	s.auditReader(filter, func(page audit.Page, err error) {
		if slices.ContainsFunc(page.Entries, func(entry audit.Entry) bool { return entry.Action == state.EnrollAction }) {
			err = state.NewUsedCodeError(record.Name)
		}
		done(err)
	})
}

// ApproveRenewal permits a new certificate for an authenticated handset, unless it is revoked. With
// revokesEarlier, every certificate with an earlier date than the approval's becomes invalid.
func (s *Service) ApproveRenewal(handset identity.Identity, revokesEarlier bool, done func(directory.Approval, error)) {
	if !s.AwaitsRestore(handset) {
		s.submitRenewal(handset, revokesEarlier, done)
		return
	}
	s.FetchHandsetsByName(
		[]string{handset.Name},
		true,
		func(records map[string]*wire.HandsetRecord, errs map[string]error) {
			// Such a record has been restored, or serversValidFrom was set on the overlay that enrolled the handset.
			if record := records[handset.Name]; record.GetIsEnrolled() && record.EnrolledAtS < s.GetServersValidFrom().Unix() {
				s.submitRenewal(handset, revokesEarlier, done)
				return
			}
			done(
				directory.Approval{},
				cmp.Or(errs[handset.Name], fmt.Errorf("the certificate of handset %q is from a replaced overlay, and can be "+
					"renewed only after the restore of its backup; without a backup, enroll the handset with a new code", handset.Name)),
			)
		},
	)
}

func (s *Service) submitRenewal(handset identity.Identity, revokesEarlier bool, done func(directory.Approval, error)) {
	renewal := &wire.CertificateRenewal{
		Handset: handset.Name, IssuedAtS: handset.IssuedAt.Unix(), Role: s.GetRole(handset).String(),
		RevokesEarlier: revokesEarlier,
	}
	s.requestApproval(handset.Name, &wire.DirectoryChange{
		Change: &wire.DirectoryChange_Renewal{Renewal: renewal},
	}, done)
}

func (s *Service) requestApproval(handset string, change *wire.DirectoryChange, done func(directory.Approval, error)) {
	b := s.newBatch(handset, 1)
	b.addForHandset(0, handset, change)
	b.submit(func(outcomes []directory.Outcome) {
		if err := outcomes[0].Err; err != nil {
			done(directory.Approval{}, err)
			return
		}
		approval := outcomes[0].Approval
		role, err := identity.ParseRole(approval.GetRole())
		done(
			directory.Approval{Handset: approval.GetHandset(), Role: role, IssuedAt: time.Unix(approval.GetIssuedAtS(), 0)},
			err,
		)
	})
}

// attachCode generates an enrollment code, adds its hash to change, and returns the Outcome that
// reports it.
func (s *Service) attachCode(rangeID wire.RangeID, change *wire.HandsetChange) directory.Outcome {
	entropy := s.Env.Entropy
	if s.origin.Base != nil {
		entropy = bytes.NewReader(s.deriveFromBase("code " + change.Name))
	}
	code, err := directory.GenerateCode(entropy, rangeID)
	if err != nil {
		return directory.Outcome{Err: err}
	}
	expiresAt := s.Env.WallClock().Add(directory.CodeLifetime).Truncate(time.Second).UTC()
	change.CodeHash, change.CodeExpiresAtMs = directory.ComputeHash(code[:]), expiresAt.UnixMilli()
	return directory.Outcome{EnrollmentCode: code.String(), CodeExpiresAt: expiresAt}
}
