package revocation

import (
	"strconv"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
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
func (l *List) listMissingRolesEntry(rangeID wire.RangeID) []*wire.Revocation {
	entry := &wire.Revocation{
		Handset: formatRolesEntryName(rangeID), Version: uint64(max(l.serversValidFrom.UnixMicro(), 0)),
	}
	if entry.Version <= l.entries[wire.HandsetID(entry.Handset)].GetVersion() {
		return nil
	}
	return []*wire.Revocation{entry}
}

// StoreRolesEntry completes the roles of a range that continues without its backup.
func (l *List) StoreRolesEntry(rangeID wire.RangeID, done func(error)) {
	if entries := l.listMissingRolesEntry(rangeID); len(entries) > 0 {
		l.StoreRevocations(entries, done)
	} else {
		done(nil)
	}
}

func (l *List) findRolesEntry(peer identity.Identity) *wire.Revocation {
	return l.entries[wire.HandsetID(formatRolesEntryName(l.FindRange(peer.ID)))]
}

// AwaitsRestore reports whether peer has a certificate of a replaced overlay, whose revocations and roles this server may lack.
// A renewed certificate would be newer than those, and so outlast the restore.
func (l *List) AwaitsRestore(peer identity.Identity) bool {
	return peer.IssuedAt.Unix() < l.serversValidFrom.Unix() &&
		l.findRolesEntry(peer).GetVersion() < uint64(l.serversValidFrom.UnixMicro())
}

// getUnlistedRole returns the role of a peer for which the revocation list has none.
func (l *List) getUnlistedRole(peer identity.Identity) identity.Role {
	if l.serversValidFrom.IsZero() || peer.IsServer() || peer.Role <= identity.RoleCrew ||
		peer.Name == directory.FirstOperatorName {
		return peer.Role
	}
	entry := l.findRolesEntry(peer)
	if entry != nil && peer.IssuedAt.Unix() < int64(entry.Version/state.VersionsPerSecond) {
		return identity.RoleCrew
	}
	return peer.Role
}

// FindAccessEntry returns this server's entry of the revocation list for peer, or nil. Callers must not modify it.
func (l *List) FindAccessEntry(peer identity.Identity) *wire.Revocation {
	return l.findRevocation(peer)
}
