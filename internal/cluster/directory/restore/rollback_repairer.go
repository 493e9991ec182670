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
	// importTimeout is how long after its latest import a restore counts as in progress.
	importTimeout = 30 * time.Second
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
	// correctingGroups has the groups for which CorrectGroup is in progress.
	correctingGroups map[wire.ID]bool
}

// repairProgress is what a leader knows about the repair of its range in one generation. It is not replicated.
type repairProgress struct {
	generation    uint64
	conflictCount uint32
	isRunning     bool
	// hasRecentCorrections means that the groups were compared with the recent audit entries.
	hasRecentCorrections bool
	// importedCount counts the ranges of the import plan that had their import at importedAt.
	importedCount int
	importedAt    clock.Time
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
		correctingGroups: map[wire.ID]bool{},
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
	maps.DeleteFunc(
		r.progress,
		func(local *shard.Shard, _ *repairProgress) bool { return r.Shards[local.Replica.ID()] != local },
	)
	var due, dueDuringRestore []*shard.Shard
	for _, rangeID := range slices.Sorted(maps.Keys(r.Shards)) {
		local := r.Shards[rangeID]
		if !local.NeedsRepair() {
			continue
		}
		if !r.progress[local].isCurrent(local) {
			rollback := local.GetRollback()
			r.progress[local] = &repairProgress{generation: rollback.Generation, conflictCount: rollback.ConflictCount}
		}
		switch progress := r.progress[local]; {
		case progress.isRunning || r.passCount >= maxConcurrentPasses: // CorrectGroup needs the progress meanwhile.
		case now < progress.nextPassAt:
			r.timer.ResetIfEarlier(progress.nextPassAt)
		case !r.isRestoreInProgress(local):
			due = append(due, local)
		case progress.hasRecentCorrections:
			r.SchedulePass()
		default:
			dueDuringRestore = append(dueDuringRestore, local)
		}
	}
	r.runPass(dueDuringRestore, (*repairPass).correctRecentChanges)
	r.runPass(due, (*repairPass).repairRanges)
}

// isCurrent accepts a nil progress.
func (p *repairProgress) isCurrent(local *shard.Shard) bool {
	return p != nil && p.generation == local.Replica.Generation() && p.conflictCount == local.GetRollback().ConflictCount
}

// isRestoreInProgress reports whether further ranges of the restore that imported local are about to follow. A
// comparison with their present state would send each of their memberships, only for the import to replace it.
func (r *Repairer) isRestoreInProgress(local *shard.Shard) bool {
	plan, progress, importedCount := local.GetRollback().ImportPlan, r.progress[local], 0
	for _, rangeID := range plan.GetRanges() {
		isValid := int(rangeID) < r.Overlay.RangeCount()
		// A generation is at least the Unix time of its import.
		if !isValid || r.Overlay.LocateRange(wire.RangeID(rangeID)).Generation >= uint64(plan.StartedAtMs/1000) {
			importedCount++
		}
	}
	if importedCount > progress.importedCount || progress.importedAt == 0 {
		progress.importedCount, progress.importedAt = importedCount, r.Env.Scheduler.Now()
	}
	return importedCount < len(plan.GetRanges()) && r.Env.Scheduler.Since(progress.importedAt) < importTimeout
}

func (r *Repairer) runPass(shards []*shard.Shard, run func(*repairPass, func())) {
	if len(shards) == 0 {
		return
	}
	for _, local := range shards {
		r.progress[local].isRunning = true
	}
	r.passCount++
	pass := newRepairPass(r, shards)
	run(pass, func() {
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
