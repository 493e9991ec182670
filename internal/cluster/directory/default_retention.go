package directory

import (
	"time"

	"ringtalk/internal/base/wire"
)

const (
	// initialRetention applies until a server's configuration or an operator sets the overlay's retention.
	initialRetention = 24 * time.Hour
	// retentionEntryName is the entry of the revocation list that holds the overlay's retention. Every server
	// has that list on disk, and it survives restores. No handset's name has a semicolon.
	retentionEntryName = ";retention"
)

var retentionEntryID = wire.HandsetID(retentionEntryName)

func resolveDefault(setting *wire.DefaultRetention) time.Duration {
	return Retention(setting.GetCurrentS()).Resolve(initialRetention)
}

func (s *Service) getDefaultRetention() *wire.DefaultRetention {
	return s.revocations.entries[retentionEntryID].GetDefaultRetention()
}

// ResolveRetention returns retention as a duration, which is zero if recording is off. RetentionDefault yields
// the overlay's. It needs no majority.
func (s *Service) ResolveRetention(retention Retention) time.Duration {
	return retention.Resolve(resolveDefault(s.getDefaultRetention()))
}

// OnDefaultRetentionRaise sets the function that runs when this server learns of a longer retention of the overlay.
func (s *Service) OnDefaultRetentionRaise(handle func()) { s.handleRetentionRaise = handle }

func (s *Service) newRetentionEntries(retention Retention, version uint64) []*wire.Revocation {
	longest := max(s.getDefaultRetention().GetLongestS(), int64(s.ResolveRetention(RetentionDefault)/time.Second))
	setting := &wire.DefaultRetention{CurrentS: int64(retention), LongestS: longest}
	return []*wire.Revocation{{Handset: retentionEntryName, Version: version, DefaultRetention: setting}}
}

// OfferDefaultRetention proposes the retention in this server's configuration. The longest offer applies to the
// whole overlay until the first SetDefaultRetention: an offer's version is its length, which is below any time.
func (s *Service) OfferDefaultRetention(retention Retention) {
	if retention == RetentionDefault {
		return
	}
	s.revocations.adoptList(&wire.RevocationList{
		Revocations: s.newRetentionEntries(retention, uint64(max(retention, 1))),
	})
	if effective := NewRetention(s.ResolveRetention(RetentionDefault)); effective != retention {
		s.env.Logger.Warn("recording_retention differs from the overlay's, which `ringtalk recording retention` sets",
			"configured", retention, "effective", effective)
	}
}

// SetDefaultRetention sets the retention of the groups without their own. It needs a majority of range 0.
func (s *Service) SetDefaultRetention(actor string, retention Retention, done func(error)) {
	s.FetchDefaultRetention(func(_ Retention, err error) {
		current := s.revocations.entries[retentionEntryID].GetVersion()
		if err == nil && s.limitBaseVersion(current) < current {
			err = ErrSuperseded
		}
		if err != nil {
			done(err)
			return
		}
		version := max(current+1, uint64(s.env.WallClock().UnixMicro()))
		entries := s.newRetentionEntries(retention, version)
		entries[0].DefaultRetention.Former = retentionHistory(s.getDefaultRetention().GetFormer()).
			addRetention(s.ResolveRetention(RetentionDefault), s.overlay.GetRingTime().UnixMilli())
		s.storeRevocations(entries, func(err error) {
			if err != nil {
				done(err)
				return
			}
			s.announceRevocations(entries)
			s.CommitAudit(AuditEntry{Actor: actor, Action: "overlay.update", Detail: "retention " + retention.String()}, done)
		})
	})
}

// FetchDefaultRetention reads the overlay's retention from range 0.
func (s *Service) FetchDefaultRetention(done func(Retention, error)) {
	s.fetchRevocation(revocationRange, retentionEntryName, func(err error) {
		done(NewRetention(s.ResolveRetention(RetentionDefault)), err)
	})
}
