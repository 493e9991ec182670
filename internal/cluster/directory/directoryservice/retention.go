package directoryservice

import (
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
)

// SetDefaultRetention sets the retention of the groups without their own. It needs a majority of range 0.
func (s *Service) SetDefaultRetention(actor string, retention directory.Retention, done func(error)) {
	s.FetchDefaultRetention(func(_ directory.Retention, err error) {
		store := func(done func(error)) { s.StoreDefaultRetention(retention, s.storeSetting, done) }
		s.replaceSetting(err, s.GetRetentionVersion(), store, actor, "retention "+retention.String(), done)
	})
}

// replaceSetting runs store and audits it, unless the read of the setting has failed or its version is later than the
// request's base.
func (s *Service) replaceSetting(
	readErr error, version uint64, store func(done func(error)), actor, detail string, done func(error),
) {
	if readErr == nil && s.limitBaseVersion(version) < version {
		readErr = directory.ErrSuperseded
	}
	if readErr != nil {
		done(readErr)
		return
	}
	store(func(err error) {
		if err != nil {
			done(err)
			return
		}
		s.CommitAudit(directory.AuditEntry{Actor: actor, Action: "overlay.update", Detail: detail}, done)
	})
}

// storeSetting is StoreRevocations for entries that a client sets, and that a late request must therefore not replace.
func (s *Service) storeSetting(entries []*wire.Revocation, done func(error)) {
	s.storeInOrder(state.RevocationRange, &wire.DirectoryCommand{
		Changes:     sliceutil.ConvertAll(entries, state.WrapRevocation),
		FencedNames: sliceutil.ConvertAll(entries, (*wire.Revocation).GetHandset),
	}, func(_ *wire.DirectoryResult, err error) { done(err) })
}

// ComputeExpiry is RecordingAccess.ComputeExpiry for a burst of group.
func (s *Service) ComputeExpiry(
	group *state.Group,
	groupVersion uint64,
	startedAtMillis int64,
) (expiresAtMillis int64) {
	history := group.FormerRetentions.IncludeDefault(group.Retention, s.GetDefaultRetention())
	incarnation := directory.IncarnationRetention{Retention: s.ResolveRetention(group.Retention), History: history}
	return incarnation.ComputeExpiry(groupVersion, startedAtMillis)
}

// ExtendExpiry is RetentionHistory.ExtendExpiry for a burst of an open group in the local replica. For any other burst
// it returns expiresAtMillis.
func (s *Service) ExtendExpiry(groupID wire.ID, startedAtMillis, expiresAtMillis int64) int64 {
	group := s.GetGroup(groupID)
	if group == nil || !group.HadVersion(uint64(startedAtMillis)*1000) {
		return expiresAtMillis
	}
	history := group.FormerRetentions.IncludeDefault(group.Retention, s.GetDefaultRetention())
	return history.ExtendExpiry(s.ResolveRetention(group.Retention), startedAtMillis, expiresAtMillis)
}
