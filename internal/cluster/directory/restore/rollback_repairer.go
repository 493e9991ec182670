package restore

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory/revocation"
	"ringtalk/internal/cluster/directory/shard"
)

const (
	// repairBatchDelay lets the ranges of one restore or recovery share a pass, which reads every range.
	repairBatchDelay = 100 * time.Millisecond
	// maxConcurrentPasses lets a range be corrected while an earlier pass waits for an unavailable range.
	maxConcurrentPasses = 4
	// The delay before a range's next pass doubles from the minimum.
	minRepairRetryDelay = 200 * time.Millisecond
	maxRepairRetryDelay = 10 * time.Second
)

// Repairer repairs the rolled-back ranges that this server leads. It repeats a repairPass until the audit
// log and every range have answered, and all memberships agree. The ranges store whether that is still to do, so
// the repair depends neither on the client that caused the rollback nor on one leader.
type Repairer struct {
	*shard.Client
	revocations *revocation.List
	readAudit   func(audit.Filter, func(audit.Page, error))
	// progress has the local replicas that this server has led after a rollback.
	progress  map[*shard.Shard]*repairProgress
	timer     *clock.Timer
	passCount int
}

// repairProgress is what a leader knows about the repair of its range in one generation. It is not replicated.
type repairProgress struct {
	generation uint64
	isRunning  bool
	// isCorrected means that the groups were compared with the whole audit log and all handset records.
	isCorrected bool
	passCount   int
	nextPassAt  clock.Time
	// resent has the mismatches of the last pass. It is nil unless that pass had no error.
	resent map[membership]bool
}

// NewRepairer returns an idle Repairer. readAudit reads one page of the archived audit log.
func NewRepairer(
	client *shard.Client, revocations *revocation.List, readAudit func(audit.Filter, func(audit.Page, error)),
) *Repairer {
	r := &Repairer{
		Client: client, revocations: revocations, readAudit: readAudit, progress: map[*shard.Shard]*repairProgress{},
	}
	r.timer = r.Env.Scheduler.NewTimer(r.startPass)
	return r
}

// SchedulePass makes r look for ranges that need a repair.
func (r *Repairer) SchedulePass() {
	r.timer.ResetIfEarlier(r.Env.Scheduler.Now().Add(repairBatchDelay))
}

func (r *Repairer) startPass() {
	now := r.Env.Scheduler.Now()
	if r.passCount == maxConcurrentPasses {
		return
	}
	maps.DeleteFunc(
		r.progress,
		func(local *shard.Shard, _ *repairProgress) bool { return r.Shards[local.Replica.ID()] != local },
	)
	var due []*shard.Shard
	for _, rangeID := range slices.Sorted(maps.Keys(r.Shards)) {
		local := r.Shards[rangeID]
		if !local.NeedsRepair() {
			continue
		}
		if generation := local.Replica.Generation(); r.progress[local] == nil || r.progress[local].generation != generation {
			r.progress[local] = &repairProgress{generation: generation}
		}
		switch {
		case r.progress[local].isRunning:
		case now < r.progress[local].nextPassAt:
			r.timer.ResetIfEarlier(r.progress[local].nextPassAt)
		default:
			r.progress[local].isRunning, due = true, append(due, local)
		}
	}
	if len(due) == 0 {
		return
	}
	r.passCount++
	pass := newRepairPass(r, due)
	pass.run(func() {
		r.passCount--
		for _, repaired := range pass.ranges {
			progress := repaired.progress
			delay := min(minRepairRetryDelay<<min(progress.passCount, 10), maxRepairRetryDelay)
			progress.isRunning, progress.nextPassAt = false, r.Env.Scheduler.Now().Add(delay)
			progress.passCount++
		}
		r.SchedulePass()
	})
}

// RepairStatus is the state of one range's repair after its latest restore or forced recovery.
type RepairStatus struct {
	Range      wire.RangeID `json:"range"`
	IsRepaired bool         `json:"is_repaired"`
	// Corrections may name a group repeatedly.
	Corrections []AccessCorrection `json:"corrections,omitempty"`
}

// ListRepairs returns the status of each range that was ever rolled back. It needs a majority of every range.
func (r *Repairer) ListRepairs(done func([]RepairStatus, error)) {
	repairs := []RepairStatus{}
	r.fetchRollbacks(nil, func(rangeID wire.RangeID, answer *wire.DirectoryAnswer) {
		if rollback := answer.Rollback.GetRollback(); rollback != nil {
			repairs = append(repairs, RepairStatus{
				Range: rangeID, IsRepaired: rollback.IsRepaired,
				Corrections: sliceutil.ConvertAll(rollback.Corrections, decodeCorrection),
			})
		}
	}, func(err error) {
		slices.SortFunc(repairs, func(a, b RepairStatus) int { return int(a.Range) - int(b.Range) })
		done(repairs, err)
	})
}
