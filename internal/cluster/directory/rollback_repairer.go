package directory

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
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

// rollbackRepairer repairs the rolled-back ranges that this server leads. It repeats a repairPass until the audit
// log and every range have answered, and all memberships agree. The ranges store whether that is still to do, so
// the repair depends neither on the client that caused the rollback nor on one leader.
type rollbackRepairer struct {
	service   *Service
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

func newRollbackRepairer(service *Service) *rollbackRepairer {
	r := &rollbackRepairer{service: service}
	r.timer = service.env.Scheduler.NewTimer(r.startPass)
	return r
}

func (s *shard) getRollback() *wire.Rollback {
	return s.computeRollback(s.replica.Generation(), s.service.env.WallClock().UnixMilli())
}

func (s *shard) needsRepair() bool { return s.replica.IsLeader() && isRepairPending(s.getRollback()) }

// awaitsCorrection reports whether the groups have not yet been compared with the recent audit entries.
func (s *shard) awaitsCorrection() bool {
	return s.replica.Generation() > s.correctedGeneration && s.needsRepair()
}

func (r *rollbackRepairer) schedule() {
	r.timer.ResetIfEarlier(r.service.env.Scheduler.Now().Add(repairBatchDelay))
}

func (r *rollbackRepairer) startPass() {
	s, now := r.service, r.service.env.Scheduler.Now()
	if r.passCount == maxConcurrentPasses {
		return
	}
	var due []*shard
	for _, rangeID := range slices.Sorted(maps.Keys(s.shards)) {
		local := s.shards[rangeID]
		if !local.needsRepair() {
			continue
		}
		if generation := local.replica.Generation(); local.repair == nil || local.repair.generation != generation {
			local.repair = &repairProgress{generation: generation}
		}
		switch {
		case local.repair.isRunning:
		case now < local.repair.nextPassAt:
			r.timer.ResetIfEarlier(local.repair.nextPassAt)
		default:
			local.repair.isRunning, due = true, append(due, local)
		}
	}
	if len(due) == 0 {
		return
	}
	r.passCount++
	pass := newRepairPass(s, due)
	pass.run(func() {
		r.passCount--
		for _, repaired := range pass.ranges {
			progress := repaired.progress
			delay := min(minRepairRetryDelay<<min(progress.passCount, 10), maxRepairRetryDelay)
			progress.isRunning, progress.nextPassAt = false, s.env.Scheduler.Now().Add(delay)
			progress.passCount++
		}
		r.schedule()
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
func (s *Service) ListRepairs(done func([]RepairStatus, error)) {
	repairs := []RepairStatus{}
	s.fetchRollbacks(nil, func(rangeID wire.RangeID, answer *wire.DirectoryAnswer) {
		if rollback := answer.Rollback.GetRollback(); rollback != nil {
			repairs = append(repairs, RepairStatus{
				Range: rangeID, IsRepaired: rollback.IsRepaired,
				Corrections: convertAll(rollback.Corrections, decodeCorrection),
			})
		}
	}, func(err error) {
		slices.SortFunc(repairs, func(a, b RepairStatus) int { return int(a.Range) - int(b.Range) })
		done(repairs, err)
	})
}
