package replication

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/recording/archive"
)

const (
	expiryInterval = time.Minute
	// A store reads the retention again for the records that expire within expiryLookahead.
	expiryLookahead = 2 * expiryInterval
	// A pass applies the retention to one page of records at a time, and pauses after each that changes any.
	retentionPageSize  = 1024
	retentionPageBytes = 16 << 20
	retentionPause     = 100 * time.Millisecond
	// A store answers a request to extend its records after maxExtensionWait, and continues.
	maxExtensionWait = 5 * time.Second
	// Within raiseDelay, every current replica has applied a raise, and the copies that were in transit are committed.
	raiseDelay = 5 * time.Second
	// A raise is repeated this often, with backoff up to expiryInterval, while a store has not confirmed it.
	maxExtensionRetryCount = 24 * 60
)

// expiry extends the records whose retention was raised, and deletes those whose retention has ended.
type expiry struct {
	startedAt clock.Time
	// timer starts the next pass. It is not armed during a pass.
	timer *clock.Timer
	// removedBefore is the Unix time of the hour before which the passes have removed every expired record.
	removedBefore int64
	// defaultRaisedAt is when the overlay's retention rose, or zero once every record has it.
	defaultRaisedAt clock.Time
	// raiseSettlesAt is raiseDelay after this server last learned of a raise.
	raiseSettlesAt clock.Time
	// verifiedUntil is the Unix time up to which a pass has read the retention of the records that expire.
	verifiedUntil int64
	// unreadGroups has an earlier verifiedUntil for each group whose range has not answered since.
	unreadGroups map[wire.ID]int64
	// mayLackRaise says that no pass has visited every record since the store opened.
	mayLackRaise bool
	// unconfirmedRaises has the groups for which ExtendRetention is being repeated.
	unconfirmedRaises map[string]*clock.Timer
	// unwrittenRaises has the retentions that the disk has refused, by group. Reads and later passes apply them.
	unwrittenRaises map[wire.ID][]unwrittenRaise
	// failedRaiseCount invalidates a pass that began before a raise failed.
	failedRaiseCount int
}

// unwrittenRaise is a retention that a group had at the Unix time atMillis. It may have been shortened since.
type unwrittenRaise struct {
	access   *directory.RecordingAccess
	atMillis int64
}

// retentionPass applies each group's present retention to stored records. It keeps the records of a group
// whose retention it cannot read, since that may have been raised.
type retentionPass struct {
	store *Store
	// removesBefore is the Unix time before which an expiry removes its record.
	removesBefore int64
	// retentions has the groups that were read. It has nil after an error.
	retentions map[wire.ID]*directory.RecordingAccess
	// hasFailed says that the disk has refused a write.
	hasFailed bool
}

func (s *Store) initializeExpiry() {
	s.expiry = expiry{
		startedAt: s.getTime(), unconfirmedRaises: map[string]*clock.Timer{},
	}
	s.expiry.unwrittenRaises, s.expiry.unreadGroups = map[wire.ID][]unwrittenRaise{}, map[wire.ID]int64{}
	s.expiry.timer = s.env.Scheduler.AfterFunc(s.env.AddJitter(expiryInterval), s.runExpiryPass)
	s.Directory.OnDefaultRetentionRaise(func() {
		s.expiry.defaultRaisedAt, s.expiry.raiseSettlesAt = s.getTime(), s.getTime().Add(raiseDelay)
		if s.expiry.timer.IsArmed() {
			s.expiry.timer.ResetAfter(0)
		}
	})
}

// verifyRetention runs when a store with records has opened. It may have missed a raise.
func (s *Store) verifyRetention() {
	if s.expiry.mayLackRaise = true; s.expiry.timer.IsArmed() {
		s.expiry.timer.ResetAfter(0)
	}
}

// handleFailedRaise makes the expiries of group, or of all groups if it is zero, unverified that the raise may concern.
func (s *Store) handleFailedRaise(group wire.ID) {
	e, limit := &s.expiry, s.getWallMillis()-expiryLookahead.Milliseconds()
	if group.IsZero() {
		e.verifiedUntil = min(e.verifiedUntil, limit)
	} else {
		e.unreadGroups[group] = min(e.getVerifiedUntil(group), limit)
	}
	if e.failedRaiseCount++; e.timer.IsArmed() {
		e.timer.ResetIfEarlier(s.getTime().Add(reopenInterval))
	}
}

// getExpiredBefore returns the Unix time before which a stored expiry is known to be final.
func (s *Store) getExpiredBefore() int64 {
	return min(s.getWallMillis(), s.expiry.getVerifiedUntil(wire.ID{}))
}

// getVerifiedUntil returns verifiedUntil for group, or the earliest of all groups if group is zero.
func (e *expiry) getVerifiedUntil(group wire.ID) int64 {
	verifiedUntil := e.verifiedUntil
	if groupVerifiedUntil, isUnread := e.unreadGroups[group]; isUnread {
		return min(verifiedUntil, groupVerifiedUntil)
	}
	if group.IsZero() {
		for _, groupVerifiedUntil := range e.unreadGroups {
			verifiedUntil = min(verifiedUntil, groupVerifiedUntil)
		}
	}
	return verifiedUntil
}

// selectUnexpired passes the records that have not expired to done, with their present retention. isComplete is false
// if it has omitted one whose retention is unknown.
func (s *Store) selectUnexpired(
	records []*wire.ArchiveRecord, done func(unexpired []*wire.ArchiveRecord, isComplete bool),
) {
	// The store that gets a copy reads the retention of a later expiry itself.
	verifiesBefore := s.getWallMillis() + expiryLookahead.Milliseconds()
	unverified := slices.DeleteFunc(slices.Clone(records), func(record *wire.ArchiveRecord) bool {
		expiresAt := archive.GetExpiry(record)
		return expiresAt < s.expiry.getVerifiedUntil(archive.GetGroup(record)) || expiresAt >= verifiesBefore
	})
	pass := s.newRetentionPass(0)
	pass.readRetentions(unverified, func() {
		isExpired := func(record *wire.ArchiveRecord) bool { return archive.GetExpiry(record) <= s.getWallMillis() }
		isUnknown := func(record *wire.ArchiveRecord) bool {
			return isExpired(record) && pass.retentions[archive.GetGroup(record)] == nil
		}
		done(slices.DeleteFunc(records, isExpired), !slices.ContainsFunc(unverified, isUnknown))
	})
}

// readUnexpired is readArchive for a read of the bursts of group, or of all groups if it is zero. It does not deny one
// that seems to have expired, unless a pass has confirmed its retention.
func (s *Store) readUnexpired(group wire.ID, read func(result *wire.ArchiveResult, now int64) error, done ReplyFunc) {
	verifiedUntil := s.expiry.getVerifiedUntil(group)
	s.readArchive(func(result *wire.ArchiveResult, now int64) error {
		return read(result, min(now, verifiedUntil))
	}, func(result *wire.ArchiveResult) {
		for _, info := range result.Bursts {
			s.applyUnwrittenRaises(&wire.ArchiveRecord{Info: info}, 0)
		}
		if slices.ContainsFunc(result.Bursts, s.HasExpired) {
			result.Bursts = slices.DeleteFunc(result.Bursts, s.HasExpired)
			result.Audio, result.Refusal = nil, unavailable
		}
		done(result)
	})
}

// runExpiryPass applies the present retention to the records that expire soon, or to all after a raise of the
// overlay's. It removes the records of the hours that have ended, and then their segments.
func (s *Store) runExpiryPass() {
	e := &s.expiry
	now := s.Overlay.GetExpiryTime().UnixMilli()
	hour, raisedAt := archive.TruncateToHour(now), e.defaultRaisedAt
	var selection archive.Selection
	verifiedUntil := s.getWallMillis() + expiryLookahead.Milliseconds()
	isExhaustive := raisedAt != 0 || e.mayLackRaise && e.getVerifiedUntil(wire.ID{}) != 0
	if selection.ToMs = verifiedUntil; isExhaustive {
		selection.ToMs = math.MaxInt64
	} else if e.removedBefore == hour {
		selection.FromMs = max(min(now, e.getVerifiedUntil(wire.ID{}))-expiryLookahead.Milliseconds(), 0)
	}
	failedRaiseCount := e.failedRaiseCount
	s.applyRetention(selection, hour, func(unread []wire.ID, isComplete bool) {
		if isComplete = isComplete && failedRaiseCount == e.failedRaiseCount; isComplete {
			unreadGroups := map[wire.ID]int64{}
			for _, group := range unread {
				unreadGroups[group] = e.getVerifiedUntil(group)
			}
			e.verifiedUntil, e.unreadGroups = verifiedUntil, unreadGroups
		}
		if isComplete = isComplete && len(unread) == 0; isComplete && isExhaustive {
			e.mayLackRaise = false
		}
		if !e.mayLackRaise {
			clear(e.unwrittenRaises)
		}
		if e.removedBefore = hour; !isComplete {
			e.removedBefore = 0
		} else if e.defaultRaisedAt == raisedAt {
			e.defaultRaisedAt = 0
		}
		s.removeSegments(now)
	})
}

// removeSegments ends a pass. It also notices a segment that someone else has removed.
func (s *Store) removeSegments(now int64) {
	var lost []*wire.ArchiveRecord
	s.readArchive(func(*wire.ArchiveResult, int64) (err error) {
		lost, err = s.archive.FindLostAudio(now)
		return errors.Join(err, s.archive.RemoveSegments(archive.TruncateToHour(now)))
	}, func(*wire.ArchiveResult) {
		delay := expiryInterval
		if len(lost) > 0 {
			s.reportDiskError(fmt.Errorf("segment %s: %w", lost[0].Segment, archive.ErrDamaged))
			s.discardDamaged(lost...)
			delay = reopenInterval
		}
		s.measurePartners(func(map[wire.ID]int64, bool) {
			if raisedAt := s.expiry.defaultRaisedAt; raisedAt != 0 { // The delay doubles with each failure.
				delay = min(delay, retentionPause+s.env.Scheduler.Since(raisedAt))
			}
			if e := &s.expiry; e.getVerifiedUntil(wire.ID{}) < s.getWallMillis() && s.writer.isOpen {
				delay = min(delay, reopenInterval, retentionPause+s.env.Scheduler.Since(e.startedAt)/4)
			}
			s.expiry.timer.ResetAfter(delay)
		})
	})
}

// ExtendRetention makes the stores keep the records of a group, or of all groups if group is empty, for their
// present retention. It repeats the request while a store has not confirmed it. Each store also reads the retention
// when it opens, and before a record expires.
func (s *Store) ExtendRetention(group string, done func(unreachable []string, err error)) {
	s.extendRetention(group, 0, done)
}

func (s *Store) extendRetention(group string, retryCount int, done func([]string, error)) {
	extend := &wire.ArchiveCall_Extend{}
	query := NewDispatcherQuery(group, &wire.ArchiveCall{Method: &wire.ArchiveCall_Extend_{Extend: extend}}, nil)
	extend.Group = query.Group.Bytes()
	s.AskStores(query, func(silent []wire.ID) {
		if earlier := s.expiry.unconfirmedRaises[group]; earlier != nil {
			earlier.Stop()
			delete(s.expiry.unconfirmedRaises, group)
		}
		if s.MayHideRecords(silent) && retryCount < maxExtensionRetryCount {
			delay := s.env.ComputeBackoff(time.Second, expiryInterval, retryCount)
			s.expiry.unconfirmedRaises[group] = s.env.Scheduler.AfterFunc(delay, func() {
				s.extendRetention(group, retryCount+1, func([]string, error) {})
			})
		}
		done(s.NameServers(silent))
	})
}

func (s *Store) serveExtend(request *wire.ArchiveCall_Extend, reply ReplyFunc) {
	id, result := wire.ParseID(request.Group), &wire.ArchiveResult{}
	replyOnce := sync.OnceFunc(func() { reply(result) })
	s.env.Scheduler.AfterFunc(maxExtensionWait, replyOnce)
	s.expiry.raiseSettlesAt = s.getTime().Add(raiseDelay)
	s.applyRetention(archive.Selection{Group: id, ToMs: math.MaxInt64}, 0, func(unread []wire.ID, isComplete bool) {
		if !isComplete {
			unread = []wire.ID{id}
		}
		for _, group := range unread {
			result.Refusal = unavailable
			s.handleFailedRaise(group)
		}
		s.cache.EvictSettled(id)
		replyOnce()
	})
}

// CheckRetention extends a burst that was just committed, if a raise has come between its grant and that commit.
func (s *Store) CheckRetention(info *wire.BurstInfo, isAmendment bool) {
	if s.mayHaveMissedRaise(info, isAmendment) {
		s.newRetentionPass(0).readRetentions([]*wire.ArchiveRecord{{Info: proto.CloneOf(info)}}, func() {})
	}
}

// mayHaveMissedRaise spares the range a read for each timely burst and each repaired copy.
func (s *Store) mayHaveMissedRaise(info *wire.BurstInfo, isAmendment bool) bool {
	switch {
	case !isAmendment && s.getWallMillis()-info.GetEndMillis() > expiryInterval.Milliseconds():
		return false
	case s.getTime() < s.expiry.raiseSettlesAt:
		return true
	case s.Locations.HasCurrentReplica(wire.GroupID(info.Group)):
		expiresAt, isKnown := s.ComputeLocalExpiry(info)
		return !isKnown || expiresAt > info.ExpiresAtMs
	}
	return isAmendment
}

// ComputeLocalExpiry returns when a burst expires according to the local replica, if its incarnation is open.
func (s *Store) ComputeLocalExpiry(info *wire.BurstInfo) (expiresAtMillis int64, isKnown bool) {
	group := s.Directory.GetGroup(wire.GroupID(info.Group))
	if group == nil || !group.HadVersion(info.GroupVersion) {
		return 0, false
	}
	return s.Directory.ComputeExpiry(group, info.GroupVersion, info.StartedAtMs), true
}

func (s *Store) newRetentionPass(removesBefore int64) *retentionPass {
	return &retentionPass{
		store: s, removesBefore: removesBefore, retentions: map[wire.ID]*directory.RecordingAccess{},
	}
}

// applyRetention passes the groups whose retention it could not read to done. isComplete is false after a disk error.
func (s *Store) applyRetention(
	selection archive.Selection, removesBefore int64, done func(unread []wire.ID, isComplete bool),
) {
	if !s.writer.isMigrated {
		done(nil, false)
		return
	}
	pass := s.newRetentionPass(removesBefore)
	selection.MaxCount, selection.MaxBytes = retentionPageSize, retentionPageBytes
	s.visitRecords(selection, pass.readRetentions, func(isComplete bool) {
		isRead := func(group wire.ID) bool { return pass.retentions[group] != nil }
		done(slices.DeleteFunc(wire.SortedIDs(pass.retentions), isRead), isComplete && !pass.hasFailed)
	})
}

func (p *retentionPass) readRetentions(records []*wire.ArchiveRecord, next func()) {
	var unread []wire.ID
	for _, record := range records {
		id := archive.GetGroup(record)
		if _, isRead := p.retentions[id]; !isRead {
			p.retentions[id], unread = nil, append(unread, id)
		}
	}
	rpc.VisitAll(unread, func(id wire.ID, finish func()) {
		p.store.Directory.FetchAccessHistory(id, nil, func(access directory.RecordingAccess, err error) {
			if err == nil {
				p.retentions[id] = &access
			}
			finish()
		})
	}, func() { p.reviseRecords(records, next) })
}

func (p *retentionPass) reviseRecords(records []*wire.ArchiveRecord, next func()) {
	var writes []*archive.Write
	newRaises := map[wire.ID]unwrittenRaise{}
	for _, record := range records {
		id := archive.GetGroup(record)
		access := p.retentions[id]
		if access == nil {
			continue
		}
		isRaised := p.store.applyUnwrittenRaises(record, p.removesBefore)
		if raiseExpiry(record, access, p.removesBefore) {
			isRaised, newRaises[id] = true,
				unwrittenRaise{access, max(newRaises[id].atMillis, p.store.getWallMillis(), getCreationMillis(record))}
		}
		if isRaised {
			writes = append(writes, &archive.Write{Action: archive.ActionExtend, Record: record})
			p.store.cache.ExtendExpiry(id, record.Info.GetToken(), archive.GetExpiry(record))
		} else if archive.GetExpiry(record) < p.removesBefore {
			writes = append(writes, &archive.Write{Action: archive.ActionExpire, Record: record})
		}
	}
	if len(writes) == 0 {
		next()
		return
	}
	p.store.writeArchive(writes, true, func(err error) {
		p.hasFailed = p.hasFailed || err != nil
		isExtension := func(write *archive.Write) bool { return write.Action == archive.ActionExtend }
		if e := &p.store.expiry; err != nil && slices.ContainsFunc(writes, isExtension) {
			for id, raise := range newRaises {
				e.unwrittenRaises[id] = append(e.unwrittenRaises[id], raise)
			}
			e.mayLackRaise = true
			p.store.handleFailedRaise(wire.ID{})
		}
		p.store.env.Scheduler.AfterFunc(retentionPause, next)
	})
}

// applyUnwrittenRaises is raiseExpiry for each unwritten raise that is later than record.
func (s *Store) applyUnwrittenRaises(record *wire.ArchiveRecord, earliest int64) (isRaised bool) {
	createdAt := getCreationMillis(record)
	for _, raise := range s.expiry.unwrittenRaises[archive.GetGroup(record)] {
		isRaised = createdAt <= raise.atMillis && raiseExpiry(record, raise.access, earliest) || isRaised
	}
	return isRaised
}

func getCreationMillis(record *wire.ArchiveRecord) int64 {
	return max(record.Info.GetStartedAtMs(), record.Report.GetReportedAtMs())
}

// raiseExpiry sets the expiry of record to the end of its retention, if that is later and not before earliest.
func raiseExpiry(record *wire.ArchiveRecord, access *directory.RecordingAccess, earliest int64) (isRaised bool) {
	var expiresAt *int64
	var retainedUntil int64
	if report := record.Report; report != nil {
		// The version of a group is at least the time of its latest change, in microseconds.
		version := uint64(time.UnixMilli(report.ReportedAtMs).UnixMicro())
		expiresAt, retainedUntil = &report.ExpiresAtMs, access.ComputeExpiry(version, report.ReportedAtMs)
	} else {
		expiresAt, retainedUntil = &record.Info.ExpiresAtMs,
			access.ComputeExpiry(record.Info.GroupVersion, record.Info.StartedAtMs)
	}
	if isRaised = retainedUntil > *expiresAt && retainedUntil >= earliest; isRaised {
		*expiresAt = retainedUntil
	}
	return isRaised
}

// HasExpired reports whether the retention that info states has ended.
func (s *Store) HasExpired(info *wire.BurstInfo) bool {
	return info.IsRecorded() && info.ExpiresAtMs <= s.getWallMillis()
}
