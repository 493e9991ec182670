package state

import "ringtalk/internal/base/wire"

// A revocation, a code or an enrollment raises a record's AccessVersion, but decides neither its role nor its expiry.
// The record may lack those of a backup, so an import compares when each of the two was set.

// getPrivilegeVersions returns the AccessVersion for both if a change without trackPrivileges has raised it.
func getPrivilegeVersions(record *wire.HandsetRecord) (roleVersion, expiryVersion uint64) {
	if stored := record.PrivilegeVersions; stored != nil && stored.AccessVersion == record.AccessVersion {
		return stored.RoleVersion, stored.ExpiryVersion
	}
	return record.AccessVersion, record.AccessVersion
}

func setPrivilegeVersions(record *wire.HandsetRecord, roleVersion, expiryVersion uint64) {
	record.PrivilegeVersions = &wire.PrivilegeVersions{
		AccessVersion: record.AccessVersion, RoleVersion: roleVersion, ExpiryVersion: expiryVersion,
	}
}

// trackPrivileges runs before a change of record, and its result after it. change is nil for an enrollment or a renewal.
func (t *Transaction) trackPrivileges(record *wire.HandsetRecord, change *wire.HandsetChange) (finish func()) {
	if t.MinorVersion < AccessMinorVersion {
		return func() {}
	}
	roleVersion, expiryVersion := getPrivilegeVersions(record)
	namesPrivileges := change != nil && change.Mode != wire.HandsetChange_MODE_REVOKE
	setsBoth := namesPrivileges && (record.SuccessorAccess != nil || change.Mode == wire.HandsetChange_MODE_DELETE)
	return func() {
		// A new record's default role decides nothing, since the handset may have another in a backup.
		if setsBoth || namesPrivileges && change.Role != "" {
			roleVersion = t.Version
		}
		if setsBoth || namesPrivileges && change.ExpiresAtMs != nil {
			expiryVersion = t.Version
		}
		setPrivilegeVersions(record, roleVersion, expiryVersion)
	}
}

// keepRestoredPrivileges gives merged, which has the access of later, the role and the expiry that restored has set since.
func keepRestoredPrivileges(merged, restored, later *wire.HandsetRecord) {
	restoredRole, restoredExpiry := getPrivilegeVersions(restored)
	laterRole, laterExpiry := getPrivilegeVersions(later)
	if restored.Role != "" && restoredRole > laterRole {
		merged.Role, laterRole = restored.Role, restoredRole
	}
	if restored.Role != "" && restoredExpiry > laterExpiry {
		merged.ExpiresAtMs, laterExpiry = restored.ExpiresAtMs, restoredExpiry
	}
	setPrivilegeVersions(merged, laterRole, laterExpiry)
}
