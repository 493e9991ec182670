package receipt

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
)

// recordCacheLifetime is how long the queries of one export share the records of handsets.
const recordCacheLifetime = 30 * time.Second

// cachedRecord has the history of a handset up to the Unix time readAtMillis.
type cachedRecord struct {
	// record is nil for a name that was never used.
	record       *wire.HandsetRecord
	readAtMillis int64
}

// addRecords adds the directory's records of handsets. It reads only those that no query has read since the burst.
func (s *Service) addRecords(e *evidence, handsets []string, done func()) {
	e.records, e.unreadRecords = make(map[string]*wire.HandsetRecord, len(handsets)), map[string]bool{}
	var missing []string
	for _, name := range handsets {
		if cached := s.recordCache[name]; cached.readAtMillis > getPlayoutEndMillis(e.info) {
			e.records[name] = cached.record
		} else {
			missing = append(missing, name)
		}
	}
	if len(missing) == 0 {
		done()
		return
	}
	readAtMillis := s.getWallMillis()
	s.Directory.FetchHandsetsByName(missing, true, func(records map[string]*wire.HandsetRecord, errs map[string]error) {
		if s.recordCache == nil {
			s.recordCache = map[string]cachedRecord{}
			s.env.Scheduler.AfterFunc(recordCacheLifetime, func() { s.recordCache = nil })
		}
		for _, name := range missing {
			if errs[name] != nil {
				e.unreadRecords[name] = true
				continue
			}
			e.records[name] = selectHistory(records[name])
			s.recordCache[name] = cachedRecord{e.records[name], readAtMillis}
		}
		done()
	})
}

// selectHistory returns the fields of record that describe its credentials and names over time.
func selectHistory(record *wire.HandsetRecord) *wire.HandsetRecord {
	if record == nil {
		return nil
	}
	return &wire.HandsetRecord{
		IsDefined: record.IsDefined, IsEnrolled: record.IsEnrolled, IsRevoked: record.IsRevoked,
		EnrolledAtS: record.EnrolledAtS, LastIssuedAtS: record.LastIssuedAtS, MinIssuedAtS: record.MinIssuedAtS,
		RevokedAtMs: record.RevokedAtMs, ExpiresAtMs: record.ExpiresAtMs, AccessVersion: record.AccessVersion,
		FormerAccess: record.FormerAccess, DisplayName: record.DisplayName, FormerNames: record.FormerNames,
	}
}

func (e *evidence) getDisplayName(handset string) string {
	return directoryservice.GetDisplayNameAt(e.records[handset], time.UnixMilli(e.info.StartedAtMs))
}

// explainMissingAccess returns why handset had no valid credentials during the burst, or the empty string.
func (e *evidence) explainMissingAccess(handset string, receipts []*wire.Receipt) string {
	record := e.records[handset]
	if record == nil || handset == directory.FirstOperatorName || e.mayLackChanges(handset) {
		return ""
	}
	enforcedBefore, endMillis := e.info.StartedAtMs-reportDuration.Milliseconds(), getPlayoutEndMillis(e.info)
	expiredAt := max(record.ExpiresAtMs, int64(record.AccessVersion/1000))
	switch {
	case e.hasNoMemberList(): // A server that is cut off does not learn of a change.
	case wasRevoked(record, enforcedBefore, endMillis) && e.isDateCredible(record.RevokedAtMs, receipts):
		return "had been revoked"
	case record.ExpiresAtMs != 0 && expiredAt < enforcedBefore && e.isDateCredible(expiredAt, receipts):
		return "had lost its access at its expiry"
	}
	if len(receipts) == 0 && wasUnenrolled(record, endMillis) {
		return "had not enrolled a device"
	}
	return ""
}

// isDateCredible reports whether a handset's access can have ended at the Unix time millis, before the burst: no clock
// was changed near either, and it has reported no state between them.
func (e *evidence) isDateCredible(millis int64, receipts []*wire.Receipt) bool {
	isAmbiguous := func(interval *wire.DateInterval) bool {
		return interval.FirstMs <= millis && millis <= interval.LastMs ||
			interval.FirstMs <= e.info.GetEndMillis() && e.info.StartedAtMs <= interval.LastMs
	}
	isLater := func(state *wire.Receipt) bool {
		return state.ChangedAtMs > millis+reportDuration.Milliseconds() && state.ChangedAtMs <= e.info.StartedAtMs
	}
	return !slices.ContainsFunc(e.ambiguousDates, isAmbiguous) && !slices.ContainsFunc(receipts, isLater)
}

// wasRevoked reports whether record shows that every certificate was revoked between two Unix times.
func wasRevoked(record *wire.HandsetRecord, firstMillis, lastMillis int64) bool {
	if record.RevokedAtMs == 0 || record.RevokedAtMs >= firstMillis {
		return false
	}
	// The enrollment that ends a revocation keeps its date.
	return record.IsRevoked || record.EnrolledAtS*1000 > lastMillis &&
		slices.ContainsFunc(record.FormerAccess, func(former *wire.Revocation) bool {
			return former.RevokedAtMs == record.RevokedAtMs && former.ReplacedAtMs > lastMillis
		})
}

// wasUnenrolled reports whether record, which may be nil, shows that no certificate was issued by the Unix time millis.
// Each enrollment but the first revokes the earlier certificates, and so sets MinIssuedAtS. A member that
// was never added as a handset may have a certificate that the CA key issued directly.
func wasUnenrolled(record *wire.HandsetRecord, millis int64) bool {
	if record.GetIsEnrolled() {
		return record.MinIssuedAtS == 0 && record.EnrolledAtS*1000 > millis
	}
	return record.GetIsDefined() && record.GetLastIssuedAtS() == 0 && record.GetMinIssuedAtS() == 0
}
