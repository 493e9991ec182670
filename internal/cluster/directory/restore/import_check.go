package restore

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
)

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
	return restored.CheckImportOver(later, caller)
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
	return restored.CheckFirstOperator(later)
}

// FetchFirstOperator reads the first operator's record. It is nil unless the range rangeID has it.
func (r *Repairer) FetchFirstOperator(rangeID wire.RangeID, done func(*wire.HandsetRecord, error)) {
	if rangeID != r.FindRange(wire.HandsetID(directory.FirstOperatorName)) {
		done(nil, nil)
		return
	}
	query := state.NewHandsetQuery(
		&wire.DirectoryQuery_Handsets{Names: []string{directory.FirstOperatorName}, WithDeleted: true},
	)
	r.FetchAnswer(rangeID, query, func(answer *wire.DirectoryAnswer, err error) {
		if len(answer.Handsets) == 0 {
			done(nil, err)
			return
		}
		done(answer.Handsets[0], err)
	})
}
