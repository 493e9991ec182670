package directory

import (
	"cmp"
	"errors"
	"slices"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// A handset's record keeps its restrictions that have ended, so that a later change validates no acknowledgement.
const (
	formerAccessLifetime = 30 * clock.Day
	maxFormerAccessCount = 16
)

// keepFormerAccess runs before a change of record.
func (t *transaction) keepFormerAccess(record *wire.HandsetRecord) {
	isRestricted := record.RevokedAtMs != 0 || checkExpiry(record.Name, record.ExpiresAtMs, t.timeMillis) != nil
	if t.minorVersion < accessMinorVersion || !isRestricted {
		return
	}
	current := newRevocation(record)
	current.FormerAccess, current.Handset, current.ReplacedAtMs = nil, "", t.timeMillis
	if record.IsRevoked {
		current.MinIssuedAtS = record.LastIssuedAtS + 1
	}
	kept := slices.DeleteFunc(slices.Clone(record.FormerAccess), func(former *wire.Revocation) bool {
		return former.ReplacedAtMs < t.timeMillis-formerAccessLifetime.Milliseconds()
	})
	if last := len(kept) - 1; last >= 0 && isSameAccess(kept[last], current) {
		current.Version, kept = kept[last].Version, kept[:last]
	}
	record.FormerAccess = append(kept[max(len(kept)+1-maxFormerAccessCount, 0):], current) //nolint:gocritic // kept is a clone.
}

func isSameAccess(a, b *wire.Revocation) bool {
	return a.RevokedAtMs == b.RevokedAtMs && a.MinIssuedAtS == b.MinIssuedAtS && a.Role == b.Role &&
		a.ExpiresAtMs == b.ExpiresAtMs
}

// GetAccessVersion returns the version of the entry by which this server authorizes peer, or zero.
func (s *Service) GetAccessVersion(peer identity.Identity) uint64 {
	return s.findRevocation(peer).GetVersion()
}

// WasRefusedAsDispatcher reports whether peer's certificate was revoked, expired or without its role at the Unix time
// atMillis. The server that accepted it then knew accessVersion, so no earlier restriction applies, whatever its clock said.
func (s *Service) WasRefusedAsDispatcher(peer identity.Identity, atMillis int64, accessVersion uint64) bool {
	current := s.findRevocation(peer)
	refuses := func(entry *wire.Revocation) bool {
		isRestricted := peer.IssuedAt.Unix() < entry.MinIssuedAtS || entry.Role == identity.RoleCrew.String()
		changedAtMillis := int64(entry.Version / 1000) // An expiry in the past takes effect when it is set.
		isExpired := atMillis >= changedAtMillis && checkExpiry(peer.Name, entry.ExpiresAtMs, atMillis) != nil
		return entry.Version > accessVersion && (isExpired || isRestricted && atMillis >= cmp.Or(entry.RevokedAtMs, changedAtMillis))
	}
	refusedEarlier := func(former *wire.Revocation) bool { return atMillis < former.ReplacedAtMs && refuses(former) }
	// A list that was just restored may lack a new enrollment.
	refusal := s.Authorize(peer)
	isRefused := refusal != nil && !errors.Is(refusal, errRevokedInStoredList) || s.GetRole(peer) < identity.RoleDispatcher
	return current != nil && (isRefused && refuses(current) || slices.ContainsFunc(current.FormerAccess, refusedEarlier))
}
