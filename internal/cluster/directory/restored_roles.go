package directory

import (
	"strconv"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// An overlay that replaces a lost one accepts its certificates, whose roles may be later than the backup. Listing every
// crew member would make the revocation list too long. So each restored range lists its other roles, and then one
// entry that makes the remaining certificates crew. That entry's version is the time of the replacement.

// settingEntryPrefix starts the name of each entry of the revocation list that is no handset's.
const settingEntryPrefix = ";"

func formatRolesEntryName(rangeID wire.RangeID) string {
	return settingEntryPrefix + "roles " + strconv.Itoa(int(rangeID))
}

// listMissingRolesEntry returns the entry that completes the roles of a range, unless the list has it or needs none.
func (s *Service) listMissingRolesEntry(rangeID wire.RangeID) []*wire.Revocation {
	entry := &wire.Revocation{
		Handset: formatRolesEntryName(rangeID), Version: uint64(max(s.serversValidFrom.UnixMicro(), 0)),
	}
	if entry.Version <= s.revocations.entries[wire.HandsetID(entry.Handset)].GetVersion() {
		return nil
	}
	return []*wire.Revocation{entry}
}

func (s *Service) findRolesEntry(peer identity.Identity) *wire.Revocation {
	return s.revocations.entries[wire.HandsetID(formatRolesEntryName(s.findRange(peer.ID)))]
}

// awaitsRestore reports whether peer has a certificate of a replaced overlay, whose revocations and roles this server may lack.
// A renewed certificate would be newer than those, and so outlast the restore.
func (s *Service) awaitsRestore(peer identity.Identity) bool {
	return peer.IssuedAt.Unix() < s.serversValidFrom.Unix() &&
		s.findRolesEntry(peer).GetVersion() < uint64(s.serversValidFrom.UnixMicro())
}

// getUnlistedRole returns the role of a peer for which the revocation list has none.
func (s *Service) getUnlistedRole(peer identity.Identity) identity.Role {
	if s.serversValidFrom.IsZero() || peer.IsServer() || peer.Role <= identity.RoleCrew || peer.Name == FirstOperatorName {
		return peer.Role
	}
	entry := s.findRolesEntry(peer)
	if entry != nil && peer.IssuedAt.Unix() < int64(entry.Version/versionsPerSecond) {
		return identity.RoleCrew
	}
	return peer.Role
}

// FindAccessEntry returns this server's entry of the revocation list for peer, or nil. Callers must not modify it.
func (s *Service) FindAccessEntry(peer identity.Identity) *wire.Revocation {
	return s.findRevocation(peer)
}

// KeepFirstOperator returns an exported range that does not lock out caller, if that is the first operator with a
// certificate from after the backup's deletion, demotion or expiry of that name. The certificate counts as a new
// enrollment, and revokes the earlier ones. current is the result of FindAccessEntry, and keeps its expiry.
func KeepFirstOperator(exported []byte, caller identity.Identity, current *wire.Revocation, now time.Time) ([]byte, error) {
	if caller.Name != FirstOperatorName {
		return exported, nil
	}
	restored, encode, err := decodeExported(exported)
	if restored == nil {
		return exported, err
	}
	issuedAtSeconds := caller.IssuedAt.Unix()
	enrollment := &wire.Revocation{
		Handset: caller.Name, Version: uint64(issuedAtSeconds) * versionsPerSecond, MinIssuedAtS: issuedAtSeconds,
		Role: identity.RoleOperator.String(), RevokedAtMs: caller.IssuedAt.UnixMilli(), ExpiresAtMs: current.GetExpiresAtMs(),
	}
	locksOut := func(entry *wire.Revocation) bool {
		// The overlay has itself ended that demotion or expiry, and its later entry survives the import.
		if current.GetVersion() > entry.GetVersion() && current.Version != enrollment.Version &&
			entry.GetMinIssuedAtS() <= issuedAtSeconds {
			return false
		}
		isDemoted := entry.GetRole() != "" && entry.Role != enrollment.Role
		return entry.GetVersion() < enrollment.Version && (isDemoted || entry.GetMinIssuedAtS() > issuedAtSeconds ||
			checkExpiry(caller.Name, entry.GetExpiresAtMs(), now.UnixMilli()) != nil)
	}
	t := &transaction{
		state: restored, timeMillis: now.UnixMilli(), actor: restoreActor, minorVersion: minorVersion,
		changedProfiles: map[wire.ID]struct{}{},
	}
	if listed := t.revocations[caller.ID]; locksOut(listed) {
		t.advanceVersion()
		t.storeRevocation(enrollment)
		exported = encode()
	}
	if record := t.handsets[caller.ID]; record != nil && locksOut(newRevocation(record)) {
		t.reconcileHandset(enrollment)
		t.recordAudit(enrollAction, caller.Name, "role operator", "earlier certificates revoked")
		t.audit = append(t.audit, t.auditRecords...)
		exported = encode()
	}
	return exported, nil
}
