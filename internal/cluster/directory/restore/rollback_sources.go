package restore

import (
	"cmp"
	"math"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/rpc"
)

// MaxClockDifference is how much earlier than one server's time another may date a later change.
const MaxClockDifference = time.Hour

const (
	auditPageSize = 10_000
	// A pass scans minConcurrentScans ranges at once, or one in scanDivisor. All at once would wait in their leaders'
	// background queues for longer than their timeout, and the next pass would meet the same queues.
	minConcurrentScans = 3
	scanDivisor        = 32
)

// loadAuditHistory adds the entries of filter to history. After an error it has added those that it could read.
func (r *Repairer) loadAuditHistory(history *AccessHistory, filter audit.Filter, done func(error)) {
	filter.Limit = auditPageSize
	var firstErr error
	var addPage func(audit.Page, error)
	addPage = func(page audit.Page, err error) {
		for _, entry := range page.Entries {
			history.AddAuditEntry(entry)
		}
		if filter.Before, firstErr = page.Next, cmp.Or(firstErr, err); page.Next == "" {
			done(firstErr)
		} else {
			r.readAudit(filter, addPage)
		}
	}
	r.readAudit(filter, addPage)
}

// fetchRollbacks asks every range for the memberships that it shares with the sorted rangeIDs. It passes the answers
// to collect, and the error of the lowest range without one to done.
func (r *Repairer) fetchRollbacks(
	rangeIDs []wire.RangeID, collect func(wire.RangeID, *wire.DirectoryAnswer), done func(error),
) {
	query := newRollbackQuery(rangeIDs)
	errs := shard.RangeErrors{}
	limit := shard.MaxRangeReads
	if len(rangeIDs) > 0 {
		limit = max(minConcurrentScans, r.Overlay.RangeCount()/scanDivisor)
	}
	rpc.VisitWithLimit(limit, r.ListRanges(), func(rangeID wire.RangeID, finishRange func()) {
		r.FetchUnlessMajorityIsDown(rangeID, query, func(answer *wire.DirectoryAnswer, err error) {
			if err != nil {
				errs[rangeID] = err
			} else {
				collect(rangeID, answer)
			}
			finishRange()
		})
	}, func() { done(errs.GetFirst()) })
}

// FetchChangeHistory reads what the audit log and the handsets' records know about the groups of a range after a
// version. If a source is unavailable, done receives the others together with the error.
func (r *Repairer) FetchChangeHistory(rangeID wire.RangeID, version uint64, done func(*AccessHistory, error)) {
	history, filter := &AccessHistory{}, audit.Filter{Since: time.UnixMicro(int64(version)).Add(-MaxClockDifference)}
	r.loadAuditHistory(history, filter, func(auditErr error) {
		r.fetchRollbacks([]wire.RangeID{rangeID}, func(_ wire.RangeID, answer *wire.DirectoryAnswer) {
			for _, copied := range answer.Rollback.GetStored() {
				history.addAssignment(copied, math.MaxUint64)
			}
		}, func(err error) { done(history, cmp.Or(auditErr, err)) })
	})
}

func newRollbackQuery(rangeIDs []wire.RangeID) *wire.DirectoryQuery {
	query := &wire.RollbackQuery{Ranges: encodeRangeIDs(rangeIDs)}
	return &wire.DirectoryQuery{Query: &wire.DirectoryQuery_Rollback{Rollback: query}}
}
