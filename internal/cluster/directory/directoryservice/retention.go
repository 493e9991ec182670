package directoryservice

import (
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
)

// SetDefaultRetention sets the retention of the groups without their own. It needs a majority of range 0.
func (s *Service) SetDefaultRetention(actor string, retention directory.Retention, done func(error)) {
	s.FetchDefaultRetention(func(_ directory.Retention, err error) {
		current := s.GetRetentionVersion()
		if err == nil && s.limitBaseVersion(current) < current {
			err = directory.ErrSuperseded
		}
		if err != nil {
			done(err)
			return
		}
		s.StoreDefaultRetention(retention, s.StoreRevocations, func(err error) {
			if err != nil {
				done(err)
				return
			}
			s.CommitAudit(
				directory.AuditEntry{Actor: actor, Action: "overlay.update", Detail: "retention " + retention.String()},
				done,
			)
		})
	})
}

// ComputeExpiry is RecordingAccess.ComputeExpiry for a burst of group.
func (s *Service) ComputeExpiry(
	group *state.Group,
	groupVersion uint64,
	startedAtMillis int64,
) (expiresAtMillis int64) {
	history := group.FormerRetentions.IncludeDefault(group.Retention, s.GetDefaultRetention())
	return directory.IncarnationRetention{
		Retention: s.ResolveRetention(group.Retention),
		History:   history,
	}.ComputeExpiry(
		groupVersion,
		startedAtMillis,
	)
}
