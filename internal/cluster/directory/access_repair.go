package directory

import (
	"cmp"
	"math"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// listUnpublishedAccess returns what the records say about access and list does not, as after the restore of a backup
// that read the list first.
func (s *state) listUnpublishedAccess(list map[wire.ID]*wire.Revocation) (missing []*wire.Revocation) {
	for id, record := range s.handsets {
		expected, listed := newRevocation(record), list[id]
		minimum := listed.GetMinIssuedAtS()
		differs := expected.MinIssuedAtS != minimum || expected.ExpiresAtMs != listed.GetExpiresAtMs() ||
			expected.RevokedAtMs != listed.GetRevokedAtMs() ||
			hasValidCertificate(record) && expected.Role != cmp.Or(listed.GetRole(), identity.RoleCrew.String())
		if minimum == math.MaxInt64 {
			minimum = int64(listed.GetVersion() / versionsPerSecond)
		}
		// A record that never knew of a revocation must not lift it.
		if differs && expected.Version > listed.GetVersion() && expected.MinIssuedAtS >= minimum {
			missing = append(missing, expected)
		}
	}
	return missing
}

// resendAssignments queues the assignments of those handsets that are members of group, which may be nil.
func (t *transaction) resendAssignments(group *Group, handsets []string) *Error {
	if err := t.outbox.checkCapacity(len(handsets)); err != nil || group == nil {
		return err
	}
	var edit memberEdit
	for _, id := range convertAll(handsets, wire.HandsetID) {
		if member, isMember := group.members[id]; isMember {
			edit.stored = append(edit.stored, identifiedMember{id: id, Member: member, selection: group.selections[id]})
		}
	}
	t.sendAssignments(group, edit)
	return nil
}
