package revocation

import (
	"cmp"
	"errors"
	"slices"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// GetAccessVersion returns the version of the entry by which this server authorizes peer, or zero.
func (l *List) GetAccessVersion(peer identity.Identity) uint64 {
	return l.findRevocation(peer).GetVersion()
}

// WasRefusedAsDispatcher reports whether peer's certificate was revoked, expired or without its role at the Unix time
// atMillis. The server that accepted it then knew accessVersion, so no earlier restriction applies, whatever its clock said.
func (l *List) WasRefusedAsDispatcher(peer identity.Identity, atMillis int64, accessVersion uint64) bool {
	current := l.findRevocation(peer)
	refuses := func(entry *wire.Revocation) bool {
		isRestricted := peer.IssuedAt.Unix() < entry.MinIssuedAtS || entry.Role == identity.RoleCrew.String()
		changedAtMillis := int64(entry.Version / 1000) // An expiry in the past takes effect when it is set.
		isExpired := atMillis >= changedAtMillis && directory.CheckExpiry(peer.Name, entry.ExpiresAtMs, atMillis) != nil
		return entry.Version > accessVersion &&
			(isExpired || isRestricted && atMillis >= cmp.Or(entry.RevokedAtMs, changedAtMillis))
	}
	refusedEarlier := func(former *wire.Revocation) bool { return atMillis < former.ReplacedAtMs && refuses(former) }
	// A list that was just restored may lack a new enrollment.
	refusal := l.Authorize(peer)
	isRefused := refusal != nil && !errors.Is(refusal, errRevokedInStoredList) || l.GetRole(peer) < identity.RoleDispatcher
	return current != nil && (isRefused && refuses(current) || slices.ContainsFunc(current.FormerAccess, refusedEarlier))
}
