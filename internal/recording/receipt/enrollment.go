package receipt

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// addUnenrolled reads which of handsets had no credentials during the burst. It asks only about those without any
// receipt, and omits those whose range does not answer.
func (s *Service) addUnenrolled(e *evidence, handsets []string, done func()) {
	silent := slices.DeleteFunc(slices.Clone(handsets), func(name string) bool {
		_, mayBeLost := s.Directory.GetLossTime(wire.HandsetID(name)) // A restored record may lack an enrollment.
		return len(e.receipts[wire.HandsetID(name)]) > 0 || mayBeLost || name == directory.FirstOperatorName
	})
	if e.isUnenrolled = map[string]bool{}; len(silent) == 0 {
		done()
		return
	}
	s.Directory.FetchHandsetsByName(silent, false, func(records map[string]*wire.HandsetRecord, errs map[string]error) {
		for _, name := range silent {
			e.isUnenrolled[name] = errs[name] == nil && wasUnenrolled(records[name], getPlayoutEndMillis(e.info))
		}
		done()
	})
}

// wasUnenrolled reports whether record, which may be nil, shows that no certificate was issued by the Unix time millis.
// Each enrollment but the first revokes the earlier certificates, and so sets MinIssuedAtS. A member that
// was never added as a handset may have a certificate that the CA key issued directly.
func wasUnenrolled(record *wire.HandsetRecord, millis int64) bool {
	if record.GetIsEnrolled() {
		return record.MinIssuedAtS == 0 && record.EnrolledAtS*1000 > millis
	}
	return record.GetIsDefined() && record.GetLastIssuedAtS() == 0 && record.GetMinIssuedAtS() == 0
}
