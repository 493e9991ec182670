package state

import (
	"slices"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// A handset's record keeps its restrictions that have ended, so that a later change validates no acknowledgement.
const (
	formerAccessLifetime = 30 * clock.Day
	maxFormerAccessCount = 16
)

// keepFormerAccess runs before a change of record.
func (t *Transaction) keepFormerAccess(record *wire.HandsetRecord) {
	isRestricted := record.RevokedAtMs != 0 || directory.CheckExpiry(record.Name, record.ExpiresAtMs, t.TimeMillis) != nil
	if t.MinorVersion < AccessMinorVersion || !isRestricted {
		return
	}
	current := NewRevocation(record)
	current.FormerAccess, current.Handset, current.ReplacedAtMs = nil, "", t.TimeMillis
	if record.IsRevoked {
		current.MinIssuedAtS = record.LastIssuedAtS + 1
	}
	kept := slices.DeleteFunc(slices.Clone(record.FormerAccess), func(former *wire.Revocation) bool {
		return former.ReplacedAtMs < t.TimeMillis-formerAccessLifetime.Milliseconds()
	})
	if last := len(kept) - 1; last >= 0 && isSameAccess(kept[last], current) {
		current.Version, kept = kept[last].Version, kept[:last]
	}
	kept = append(kept, current)
	record.FormerAccess = kept[max(len(kept)-maxFormerAccessCount, 0):]
}

func isSameAccess(a, b *wire.Revocation) bool {
	return a.RevokedAtMs == b.RevokedAtMs && a.MinIssuedAtS == b.MinIssuedAtS && a.Role == b.Role &&
		a.ExpiresAtMs == b.ExpiresAtMs
}
