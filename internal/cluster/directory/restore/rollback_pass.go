package restore

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/rpc"
)

// maxResentMembers bounds the time for which one command occupies the event loop of a range's replicas.
const maxResentMembers = 2500

// recentAuditAge bounds the part of the audit log that precedes a pass's first corrections.
const recentAuditAge = 24 * time.Hour

type membership struct{ group, handset string }

// repairPass is one attempt to repair some of the ranges that this server leads.
type repairPass struct {
	repairer *Repairer
	ranges   map[wire.RangeID]*rangeRepair
	history  AccessHistory
	// target limits the history to the audit entries of one group, unless it is empty.
	target string
	// historySince is the time from which on history has the audit entries, or zero.
	historySince time.Time
	// expected and stored have the memberships of ranges, by the range of their other copy.
	expected, stored map[wire.RangeID][]*wire.AssignmentChange
	// resends has the handsets to which each group must send its assignment again.
	resends map[string][]string
	// selected has the handsets that groups or tags have brought into the ranges' open incidents, also formerly.
	selected []membership
	// generations has that of each range that answered.
	generations map[wire.RangeID]uint64
	// err is the first failure that makes the pass incomplete for all its ranges.
	err error
}

type rangeRepair struct {
	*shard.Shard
	progress *repairProgress
	// baseVersion precedes the reading of the history, so that no correction undoes a later change.
	baseVersion uint64
	mismatches  map[membership]bool
	// correctionErr keeps the groups from overwriting the tombstones that the next pass needs.
	correctionErr error
}

func newRepairPass(repairer *Repairer, shards []*shard.Shard) *repairPass {
	p := &repairPass{
		repairer: repairer, ranges: map[wire.RangeID]*rangeRepair{}, resends: map[string][]string{},
		expected: map[wire.RangeID][]*wire.AssignmentChange{}, stored: map[wire.RangeID][]*wire.AssignmentChange{},
		generations: map[wire.RangeID]uint64{},
	}
	for _, local := range shards {
		p.ranges[local.Replica.ID()] = &rangeRepair{
			Shard: local, progress: repairer.progress[local], baseVersion: local.Version, mismatches: map[membership]bool{},
		}
	}
	return p
}

// correctRecentChanges applies the corrections of the recent audit entries, the latest first: the other sources may
// take until the first grant.
func (p *repairPass) correctRecentChanges(done func()) {
	recentSince := p.repairer.Env.WallClock().Add(-recentAuditAge)
	runSteps(done,
		func(next func()) { p.loadAudit(recentSince, historyOverlap, next) },
		p.correctAllGroups,
		func(next func()) { p.loadAudit(recentSince, MaxClockDifference, next) },
		p.correctAllGroups,
		func(next func()) { p.visitRanges(shard.MaxRangeRequests, p.permitRecordingAccess, next) },
	)
}

func (p *repairPass) repairRanges(done func()) {
	runSteps(done,
		p.correctRecentChanges,
		func(next func()) { p.loadAudit(time.UnixMilli(0), MaxClockDifference, next) },
		func(next func()) { p.visitRanges(1, p.indexMemberships, next) },
		p.compareRanges,
		p.correctAllGroups,
		p.restoreEnrollments,
		p.resendAssignments,
		func(next func()) { p.visitRanges(shard.MaxRangeRequests, p.finishRange, next) },
	)
}

func runSteps(done func(), steps ...func(next func())) {
	rpc.VisitWithLimit(1, steps, func(step func(func()), next func()) { step(next) }, done)
}

func (p *repairPass) correctAllGroups(done func()) {
	p.visitRanges(shard.MaxRangeRequests, p.correctGroups, done)
}

func (p *repairPass) permitRecordingAccess(r *rangeRepair, done func()) {
	r.CorrectedGeneration, r.progress.hasRecentCorrections = r.progress.generation, p.err == nil
	r.GroupCorrections = nil
	done()
}

func (p *repairPass) compareRanges(done func()) {
	p.repairer.fetchRollbacks(slices.Sorted(maps.Keys(p.ranges)), p.compareRange, func(err error) {
		p.err = cmp.Or(p.err, err)
		done()
	})
}

// visitRanges omits the ranges that were rolled back again, or are led by another server now.
func (p *repairPass) visitRanges(limit int, visit func(*rangeRepair, func()), done func()) {
	rpc.VisitWithLimit(limit, slices.Sorted(maps.Keys(p.ranges)), func(rangeID wire.RangeID, finish func()) {
		r := p.ranges[rangeID]
		if r.correctionErr == nil && (!r.NeedsRepair() || !r.progress.isCurrent(r.Shard)) {
			r.correctionErr = directory.ErrSuperseded
		}
		if r.correctionErr != nil {
			r.progress.resent = nil
			finish()
		} else {
			visit(r, finish)
		}
	}, done)
}

// loadAudit extends the history to the changes that the ranges may lack, as far as they are later than minTime. A
// server may have dated one up to clockDifference earlier.
func (p *repairPass) loadAudit(minTime time.Time, clockDifference time.Duration, done func()) {
	var since time.Time
	for _, r := range p.ranges {
		rollback := r.GetRollback()
		needed := time.UnixMicro(max(int64(rollback.GetVersion()), minTime.UnixMicro())).Add(-clockDifference)
		if plan := rollback.GetImportPlan(); plan.GetIsHistoryComplete() {
			needed = time.UnixMilli(plan.StartedAtMs).Add(-historyOverlap)
		}
		if !r.progress.isCorrected && (since.IsZero() || needed.Before(since)) {
			since = needed
		}
	}
	if since.IsZero() || !p.historySince.IsZero() && !since.Before(p.historySince) {
		done()
		return
	}
	filter := audit.Filter{Since: since, Target: p.target}
	if !p.historySince.IsZero() {
		filter.Before = audit.NewTimeID(p.historySince)
	}
	p.historySince = since
	p.repairer.loadAuditHistory(&p.history, filter, func(err error) {
		p.err = cmp.Or(p.err, err)
		done()
	})
}

func (p *repairPass) indexMemberships(r *rangeRepair, done func()) {
	appendTo := func(index map[wire.RangeID][]*wire.AssignmentChange) func(wire.RangeID, *wire.AssignmentChange) {
		return func(rangeID wire.RangeID, copied *wire.AssignmentChange) {
			index[rangeID] = append(index[rangeID], copied)
		}
	}
	r.VisitMemberships(func(wire.RangeID) bool { return true }, appendTo(p.expected), appendTo(p.stored))
	p.repairer.Env.Scheduler.AfterFunc(0, done)
}

func (p *repairPass) compareRange(rangeID wire.RangeID, answer *wire.DirectoryAnswer) {
	s, remote := p.repairer, answer.Rollback
	p.generations[rangeID] = answer.Generation
	isAbsent := func(stored *wire.Assignment) bool {
		return stored.RemovedAtMs != 0 &&
			(!stored.IsGroupLost || p.ranges[s.FindRange(wire.GroupID(stored.Group))].IsGroupLost(stored.Group))
	}
	for _, mismatch := range listMismatches(p.expected[rangeID], remote.GetStored(), isAbsent) {
		p.ranges[s.FindRange(wire.GroupID(mismatch.group))].mismatches[mismatch] = true
		p.resends[mismatch.group] = append(p.resends[mismatch.group], mismatch.handset)
	}
	for _, copied := range remote.GetStored() {
		id := wire.GroupID(copied.Assignment.Group)
		r := p.ranges[s.FindRange(id)]
		p.history.addAssignment(copied, r.GetRollback().GetResumeVersion())
		if copied.Assignment.Selection != nil && !r.progress.isCorrected && r.Groups[id] != nil {
			p.selected = append(p.selected, membership{copied.Assignment.Group, copied.Handset})
		}
	}
	isTombstone := func(stored *wire.Assignment) bool { return stored.RemovedAtMs != 0 }
	for _, mismatch := range listMismatches(remote.GetExpected(), p.stored[rangeID], isTombstone) {
		p.ranges[s.FindRange(wire.HandsetID(mismatch.handset))].mismatches[mismatch] = true
		// A group that awaits its own repair may have members that were removed.
		if !state.IsRepairPending(remote.GetRollback()) {
			p.resends[mismatch.group] = append(p.resends[mismatch.group], mismatch.handset)
		}
	}
}

// listMismatches returns the memberships whose copies differ, or of which only one exists.
func listMismatches(expected, stored []*wire.AssignmentChange, isAbsent func(*wire.Assignment) bool) []membership {
	unmatched := map[membership]*wire.Assignment{}
	for _, copied := range stored {
		if !isAbsent(copied.Assignment) {
			unmatched[membership{copied.Assignment.Group, copied.Handset}] = copied.Assignment
		}
	}
	for _, original := range expected {
		key := membership{original.Assignment.Group, original.Handset}
		if a, b := unmatched[key], original.Assignment; a != nil && a.RemovedAtMs == 0 && a.ReceiveOnly == b.ReceiveOnly &&
			a.MaxPriority == b.MaxPriority && a.IncidentOpenedAtMs == b.IncidentOpenedAtMs &&
			a.IsBroadcast == b.IsBroadcast && proto.Equal(a.Selection, b.Selection) {
			delete(unmatched, key)
		} else {
			unmatched[key] = b
		}
	}
	return slices.Collect(maps.Keys(unmatched))
}

func (p *repairPass) correctGroups(r *rangeRepair, done func()) {
	var groups []*state.Group
	if !r.progress.isCorrected {
		groups = slices.DeleteFunc(
			state.ListByID(r.Groups),
			func(group *state.Group) bool { return !p.history.mayCorrect(group) },
		)
	}
	rpc.VisitWithLimit(shard.MaxRangeRequests, groups, func(group *state.Group, finish func()) {
		rollback := r.GetRollback()
		correction := p.history.planRepair(group, rollback)
		changes := correction.buildChanges()
		isReported := slices.ContainsFunc(rollback.Corrections, func(reported *wire.Rollback_Correction) bool {
			return reported.IsUndeleted && reported.Group == group.Name
		})
		if len(changes) == 0 && (!correction.IsUndeleted || isReported) {
			finish()
			return
		}
		command := &wire.DirectoryCommand{
			Actor: state.RestoreActor,
			Base:  &wire.DirectoryRevision{Generation: r.progress.generation, Version: r.baseVersion},
			Repair: &wire.Rollback{
				Generation:  r.progress.generation,
				Corrections: []*wire.Rollback_Correction{correction.encode()},
			},
		}
		for _, change := range changes {
			command.Changes = append(command.Changes, encodeCorrection(change, p.repairer.Overlay.ClusterVersion()))
		}
		p.storeCommand(r.Replica.ID(), command, func(err error) {
			r.correctionErr = cmp.Or(r.correctionErr, err)
			finish()
		})
	}, done)
}

// resendAssignments leaves it to each group's range to decide what to send, so an outdated mismatch is harmless.
func (p *repairPass) resendAssignments(done func()) {
	if p.err == nil {
		// The last corrections are done. Each record now reports its groups and tags, since a lapse may have been lost.
		for _, selected := range p.selected {
			p.resends[selected.group] = append(p.resends[selected.group], selected.handset)
		}
	}
	rpc.VisitWithLimit(
		shard.MaxRangeRequests,
		slices.Sorted(maps.Keys(p.resends)),
		func(group string, finishGroup func()) {
			rangeID := p.repairer.FindRange(wire.GroupID(group))
			base := &wire.DirectoryRevision{Generation: p.generations[rangeID], Version: math.MaxUint64}
			chunks := slices.Collect(slices.Chunk(sliceutil.SortUnique(p.resends[group]), maxResentMembers))
			if r := p.ranges[rangeID]; r != nil && r.correctionErr != nil {
				chunks = nil
			} else if r != nil {
				base.Generation = r.progress.generation
			}
			rpc.VisitWithLimit(1, chunks, func(handsets []string, finish func()) {
				change := &wire.GroupChange{Group: &wire.GroupRecord{Name: group}, ResentMembers: handsets}
				changes := []*wire.DirectoryChange{{Change: &wire.DirectoryChange_Group{Group: change}}}
				p.storeCommand(rangeID, &wire.DirectoryCommand{Changes: changes, Base: base}, func(err error) {
					p.err = cmp.Or(p.err, err)
					finish()
				})
			}, finishGroup)
		},
		done,
	)
}

// finishRange ends the repair once no mismatch of the previous pass remains. A new one is a change in transit.
func (p *repairPass) finishRange(r *rangeRepair, done func()) {
	progress := r.progress
	isRepaired := p.err == nil
	for mismatch := range r.mismatches {
		isRepaired = isRepaired && progress.resent != nil && !progress.resent[mismatch]
	}
	if progress.resent = nil; p.err == nil {
		progress.isCorrected, progress.resent = true, r.mismatches
	}
	if !isRepaired {
		done()
		return
	}
	command := &wire.DirectoryCommand{Repair: &wire.Rollback{
		Generation: progress.generation, ConflictCount: progress.conflictCount, IsRepaired: true,
	}}
	// After an error the range still needs its repair, so another pass follows.
	p.storeCommand(r.Replica.ID(), command, func(error) { done() })
}

func (p *repairPass) storeCommand(rangeID wire.RangeID, command *wire.DirectoryCommand, done func(error)) {
	p.repairer.StoreCommand(rangeID, command, func(result *wire.DirectoryResult, err error) {
		if result.IsSuperseded {
			err = directory.ErrSuperseded
		} else if len(result.Failures) > 0 {
			err = apierror.New(apierror.Code(result.Failures[0].Code), "%s", result.Failures[0].Message)
		}
		done(err)
	})
}
