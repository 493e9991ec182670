package state

import (
	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// CheckImportOver refuses the import of s over later on behalf of the handset caller: see restore.CheckImport.
func (s *State) CheckImportOver(later *State, caller string) error {
	const advice = "so the restore would revoke it; restore as another operator"
	switch id := wire.HandsetID(caller); {
	case isDeletedSince(s.Handsets[id], later.Handsets[id]):
		return apierror.New(apierror.CodeConflict, "handset %q was deleted after the backup, %s", caller, advice)
	case caller != directory.FirstOperatorName && hasRenewedRevokedCertificate(later.Handsets[id], s.Handsets[id]):
		return apierror.New(
			apierror.CodeConflict,
			"handset %q has renewed a certificate that the backup revokes, %s",
			caller,
			advice,
		)
	}
	return s.CheckFirstOperator(later.Handsets[wire.HandsetID(directory.FirstOperatorName)])
}

// CheckFirstOperator refuses an import after the renewal of a certificate that s revokes. An import revokes any
// other such handset, but nobody may be left to give the first operator a new code. later may be nil.
func (s *State) CheckFirstOperator(later *wire.HandsetRecord) error {
	if later.GetIsRevoked() ||
		!hasRenewedRevokedCertificate(later, s.Handsets[wire.HandsetID(directory.FirstOperatorName)]) {
		return nil
	}
	return apierror.New(apierror.CodeConflict, "handset %q has renewed a certificate that the backup revokes; "+
		"run 'ringtalk authority renew-operator' or revoke that handset, and repeat the restore", directory.FirstOperatorName)
}
