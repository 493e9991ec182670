package restore

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/revocation"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/rpc"
)

// A certificate stays valid when a rollback loses its enrollment. The audit log brings the record back as an undefined
// one, so that the handset is listed with its role, and can be changed and deleted.

// enrollmentHistory has the latest enrollment of each handset, and the role of its latest creation.
type enrollmentHistory struct {
	enrollments, creations map[string]*wire.Rollback_Enrollment
	// deletedVersions has the latest deletion of each handset.
	deletedVersions map[string]uint64
}

func (h *enrollmentHistory) addAuditEntry(entry directory.AuditEntry, version uint64) {
	if h.enrollments == nil {
		h.enrollments, h.creations = map[string]*wire.Rollback_Enrollment{}, map[string]*wire.Rollback_Enrollment{}
		h.deletedVersions = map[string]uint64{}
	}
	event := &wire.Rollback_Enrollment{Handset: entry.Target, Version: version, IssuedAtS: entry.Time.Unix()}
	switch {
	case entry.Action == "handset.delete":
		h.deletedVersions[entry.Target] = max(h.deletedVersions[entry.Target], version)
	case entry.Action == state.EnrollAction && version > h.enrollments[entry.Target].GetVersion():
		h.enrollments[entry.Target] = event
	case entry.Action == "handset.create" && version > h.creations[entry.Target].GetVersion():
		firstDetail, _, _ := strings.Cut(entry.Detail, "; ")
		if role, hasRole := strings.CutPrefix(firstDetail, "role "); hasRole {
			event.Role = role
		}
		h.creations[entry.Target] = event
	}
}

// listLostEnrollments returns the enrollments that the records of ranges lack, by range.
func (p *repairPass) listLostEnrollments() map[wire.RangeID][]*wire.Rollback_Enrollment {
	lost, history := map[wire.RangeID][]*wire.Rollback_Enrollment{}, p.history.handsets
	for name, enrollment := range history.enrollments {
		id := wire.HandsetID(name)
		rangeID := p.repairer.FindRange(id)
		if r := p.ranges[rangeID]; r != nil && !r.Handsets[id].GetIsEnrolled() && !r.Handsets[id].GetIsRevoked() {
			enrollment.Role, lost[rangeID] = history.creations[name].GetRole(), append(lost[rangeID], enrollment)
		}
	}
	return lost
}

func (p *repairPass) restoreEnrollments(done func()) {
	lost := p.listLostEnrollments()
	rpc.VisitWithLimit(
		shard.MaxRangeRequests,
		slices.Sorted(maps.Keys(lost)),
		func(rangeID wire.RangeID, finishRange func()) {
			slices.SortFunc(
				lost[rangeID],
				func(a, b *wire.Rollback_Enrollment) int { return strings.Compare(a.Handset, b.Handset) },
			)
			chunks := slices.Collect(slices.Chunk(lost[rangeID], revocation.MaxRepairBatchSize))
			rpc.VisitWithLimit(1, chunks, func(enrollments []*wire.Rollback_Enrollment, finish func()) {
				command := &wire.DirectoryCommand{
					Repair: &wire.Rollback{Generation: p.ranges[rangeID].progress.generation, Enrollments: enrollments},
				}
				for _, enrollment := range enrollments {
					if revocation := p.repairer.revocations.FindEntry(wire.HandsetID(enrollment.Handset)); revocation != nil {
						command.KnownRevocations = append(command.KnownRevocations, revocation)
					}
				}
				p.storeCommand(rangeID, command, func(err error) {
					p.err = cmp.Or(p.err, err)
					finish()
				})
			}, finishRange)
		},
		done,
	)
}
