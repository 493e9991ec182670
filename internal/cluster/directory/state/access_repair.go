package state

import (
	"cmp"
	"math"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// ListUnpublishedAccess returns what the records say about access and list does not, as after the restore of a backup
// that read the list first.
func (s *State) ListUnpublishedAccess(list map[wire.ID]*wire.Revocation) (missing []*wire.Revocation) {
	for id, record := range s.Handsets {
		expected, listed := NewRevocation(record), list[id]
		// A handset without a code has no version yet, and may have enrolled after the backup.
		expected.Version = max(expected.Version, 1)
		minimum, mayConnect := listed.GetMinIssuedAtS(), hasValidCertificate(record) || record.IsDefined && !record.IsRevoked
		differs := expected.MinIssuedAtS != minimum || expected.ExpiresAtMs != listed.GetExpiresAtMs() ||
			expected.RevokedAtMs != listed.GetRevokedAtMs() ||
			mayConnect && expected.Role != cmp.Or(listed.GetRole(), identity.RoleCrew.String())
		if minimum == math.MaxInt64 {
			minimum = int64(listed.GetVersion() / VersionsPerSecond)
		}
		// A record that never knew of a revocation must not lift it.
		if differs && expected.Version > listed.GetVersion() && expected.MinIssuedAtS >= minimum {
			missing = append(missing, expected)
		}
	}
	return missing
}
