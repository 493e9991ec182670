package restore

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/shard"
)

// maxGroupCorrections bounds the concurrent calls of CorrectGroup. A handset repeats the request that a further one drops.
const maxGroupCorrections = 32

// CorrectGroup compares one group with its own recent audit entries, which have an index. Its recordings then need not
// wait for the pass, which reads the entries of all groups and handsets.
func (r *Repairer) CorrectGroup(local *shard.Shard, id wire.ID) {
	incarnations := local.ListIncarnations(id)
	if len(incarnations) == 0 || !r.progress[local].isCurrent(local) || r.correctingGroups[id] ||
		len(r.correctingGroups) >= maxGroupCorrections {
		return
	}
	r.correctingGroups[id] = true
	pass := newRepairPass(r, []*shard.Shard{local})
	pass.target = incarnations[0].Name
	permitAccess := func(corrected *rangeRepair, done func()) {
		if local.GroupCorrections == nil {
			local.GroupCorrections = map[wire.ID]uint64{}
		}
		local.GroupCorrections[id] = corrected.progress.generation
		done()
	}
	runSteps(func() { delete(r.correctingGroups, id) },
		func(next func()) { r.Env.Scheduler.AfterFunc(0, next) }, // The caller is answering a query.
		func(next func()) { pass.loadAudit(r.Env.WallClock().Add(-recentAuditAge), MaxClockDifference, next) },
		pass.correctAllGroups,
		func(next func()) { pass.visitRanges(1, permitAccess, next) },
	)
}
