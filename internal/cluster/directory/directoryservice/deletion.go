package directoryservice

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory/restore"
)

const deletionPageSize = 1000

// SetAuditCutoff sets the function that returns the time before which audit entries have expired.
func (s *Service) SetAuditCutoff(compute func() time.Time) { s.computeAuditCutoff = compute }

// computeHolderVersion returns an element of wire.HolderVersions. record may be nil.
func computeHolderVersion(record *wire.HandsetRecord) uint64 {
	return max(record.GetAccessVersion(), record.GetDeletionVersion()) + 1
}

// SelectOfCurrentHolder passes bursts to done, without the calls that were opened before a deletion of handset. The log of
// its record orders the two, whatever the clocks said. getVersion returns a burst's holder version of handset, or zero.
// Only a call that precedes the handset's entry in the revocation list, which each deletion writes, needs a read.
func SelectOfCurrentHolder[Burst any](s *Service, handset string, bursts []Burst, getVersion func(Burst) uint64, done func([]Burst, error)) {
	precedes := func(version uint64) func(Burst) bool {
		return func(burst Burst) bool { return getVersion(burst) != 0 && getVersion(burst) <= version }
	}
	if !slices.ContainsFunc(bursts, precedes(s.FindEntry(wire.HandsetID(handset)).GetVersion())) {
		done(bursts, nil)
		return
	}
	s.FetchHandsetsByName([]string{handset}, true, func(records map[string]*wire.HandsetRecord, errs map[string]error) {
		if errs[handset] != nil {
			done(nil, errs[handset])
		} else {
			done(slices.DeleteFunc(bursts, precedes(records[handset].GetDeletionVersion())), nil)
		}
	})
}

// FetchDeletionTime reads when a handset of that name was last deleted. If none was deleted after since, the result is
// not after since. The audit log supplies a deletion that the record has lost in a restore or a forced recovery. If the
// entry of such a deletion would have expired, the result is the latest time that it could have.
func (s *Service) FetchDeletionTime(handset string, since time.Time, done func(time.Time, error)) {
	s.FetchHandsetsByName([]string{handset}, true, func(records map[string]*wire.HandsetRecord, errs map[string]error) {
		recordedAt := time.UnixMicro(int64(records[handset].GetDeletionVersion()))
		lostAtMillis, mayBeLost := s.GetLossTime(wire.HandsetID(handset))
		lostBefore := time.UnixMilli(lostAtMillis).Add(restore.MaxClockDifference)
		if recordedAt.After(since) {
			since = recordedAt
		}
		if errs[handset] != nil || !mayBeLost || since.After(lostBefore) {
			done(recordedAt, errs[handset])
			return
		}
		if cutoff := s.computeAuditCutoff(); cutoff.After(lostBefore) {
			done(lostBefore, nil)
			return
		} else if cutoff.After(since) {
			since = cutoff
		}
		filter := audit.Filter{Target: handset, Since: since, Before: audit.NewTimeID(lostBefore), Limit: deletionPageSize}
		s.findAuditedDeletion(filter, done)
	})
}

// findAuditedDeletion passes the time of the latest deletion that filter selects to done, or else filter.Since.
func (s *Service) findAuditedDeletion(filter audit.Filter, done func(time.Time, error)) {
	s.auditReader(filter, func(page audit.Page, err error) {
		for _, entry := range page.Entries {
			if entry.Action == "handset.delete" && entry.Time.After(filter.Since) {
				done(entry.Time, err)
				return
			}
		}
		if filter.Before = page.Next; err != nil || page.Next == "" {
			done(filter.Since, err)
		} else {
			s.findAuditedDeletion(filter, done)
		}
	})
}
