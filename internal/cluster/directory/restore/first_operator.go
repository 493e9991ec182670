package restore

import (
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
)

// KeepFirstOperator returns an exported range that does not lock out caller, if that is the first operator with a
// certificate from after the backup's deletion, demotion or expiry of that name. The certificate counts as a new
// enrollment, and revokes the earlier ones. current is the result of FindAccessEntry, and keeps its expiry.
func KeepFirstOperator(
	exported []byte,
	caller identity.Identity,
	current *wire.Revocation,
	now time.Time,
) ([]byte, error) {
	if caller.Name != directory.FirstOperatorName {
		return exported, nil
	}
	restored, encode, err := decodeExported(exported)
	if restored == nil {
		return exported, err
	}
	issuedAtSeconds := caller.IssuedAt.Unix()
	enrollment := &wire.Revocation{
		Handset: caller.Name, Version: uint64(issuedAtSeconds) * state.VersionsPerSecond, MinIssuedAtS: issuedAtSeconds,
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
			directory.CheckExpiry(caller.Name, entry.GetExpiresAtMs(), now.UnixMilli()) != nil)
	}
	t := &state.Transaction{
		State: restored, TimeMillis: now.UnixMilli(), Actor: state.RestoreActor, MinorVersion: state.MinorVersion,
		ChangedProfiles: map[wire.ID]struct{}{},
	}
	if listed := t.Revocations[caller.ID]; locksOut(listed) {
		t.AdvanceVersion()
		t.StoreRevocation(enrollment)
		exported = encode()
	}
	if record := t.Handsets[caller.ID]; record != nil && locksOut(state.NewRevocation(record)) {
		t.ReconcileHandset(enrollment)
		t.RecordAudit(state.EnrollAction, caller.Name, "role operator", "earlier certificates revoked")
		t.Audit = append(t.Audit, t.AuditRecords...)
		exported = encode()
	}
	return exported, nil
}
