package directory

import "ringtalk/internal/base/wire"

// CheckImport refuses the import of exported over current, a later export, if that would revoke the handset caller or
// leave a replaced device of the first operator its access.
func CheckImport(caller string, exported, current []byte) error {
	restored, _, err := decodeExported(exported)
	if restored == nil {
		return err
	}
	later, _, err := decodeExported(current)
	if later == nil {
		return err
	}
	const advice = "so the restore would revoke it; restore as another operator"
	switch id := wire.HandsetID(caller); {
	case isDeletedSince(restored.handsets[id], later.handsets[id]):
		return newError(CodeConflict, "handset %q was deleted after the backup, %s", caller, advice)
	case caller != FirstOperatorName && hasRenewedRevokedCertificate(later.handsets[id], restored.handsets[id]):
		return newError(CodeConflict, "handset %q has renewed a certificate that the backup revokes, %s", caller, advice)
	}
	return checkFirstOperator(restored, later.handsets[wire.HandsetID(FirstOperatorName)])
}

// checkFirstOperator refuses an import after the renewal of a certificate that restored revokes. An import revokes any
// other such handset, but nobody may be left to give the first operator a new code. later may be nil.
func checkFirstOperator(restored *state, later *wire.HandsetRecord) error {
	if later.GetIsRevoked() || !hasRenewedRevokedCertificate(later, restored.handsets[wire.HandsetID(FirstOperatorName)]) {
		return nil
	}
	return newError(CodeConflict, "handset %q has renewed a certificate that the backup revokes; "+
		"run 'ringtalk authority renew-operator' or revoke that handset, and repeat the restore", FirstOperatorName)
}

// CheckFirstOperator is the part of CheckImport that a server enforces. later is the result of FetchFirstOperator.
func CheckFirstOperator(exported []byte, later *wire.HandsetRecord) error {
	if later.GetMinRenewedIssuedAtS() == 0 {
		return nil
	}
	restored, _, err := decodeExported(exported)
	if restored == nil {
		return err
	}
	return checkFirstOperator(restored, later)
}

// FetchFirstOperator reads the first operator's record. It is nil unless the range rangeID has it.
func (s *Service) FetchFirstOperator(rangeID wire.RangeID, done func(*wire.HandsetRecord, error)) {
	if rangeID != s.findRange(wire.HandsetID(FirstOperatorName)) {
		done(nil, nil)
		return
	}
	query := newHandsetQuery(&wire.DirectoryQuery_Handsets{Names: []string{FirstOperatorName}, WithDeleted: true})
	s.fetchAnswer(rangeID, query, func(answer *wire.DirectoryAnswer, err error) {
		if len(answer.Handsets) == 0 {
			done(nil, err)
			return
		}
		done(answer.Handsets[0], err)
	})
}
