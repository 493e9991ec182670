package state

import (
	"slices"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
)

// A restore or a forced recovery rolls a range back. Its state records that in a wire.Rollback, until a leader has
// repeated the lost removals and made groups and handset records agree: see Repairer.

// ComputeRollback returns the Rollback of generation as a command at TimeMillis would store it, or nil for
// generation zero.
func (s *State) ComputeRollback(generation uint64, timeMillis int64) *wire.Rollback {
	previous := s.Rollback
	if generation == 0 {
		return nil
	} else if generation == previous.GetGeneration() {
		return previous
	}
	rollback := &wire.Rollback{
		Generation: generation, Version: s.GetCompleteVersion(), ResumeVersion: max(s.Version+1, uint64(timeMillis)*1000),
		HasLostGroups: s.Version == 0 || previous.GetHasLostGroups(),
	}
	if previous.GetGeneration() == 0 {
		rollback.ImportPlan = previous.GetImportPlan()
	}
	return rollback
}

// GetCompleteVersion returns the version up to which s has every change.
func (s *State) GetCompleteVersion() uint64 {
	if IsRepairPending(s.Rollback) {
		return s.Rollback.Version
	}
	return s.Version
}

// IsRepairPending accepts a nil rollback.
func IsRepairPending(rollback *wire.Rollback) bool { return rollback != nil && !rollback.IsRepaired }

// beginRollback runs before the changes of a command.
func (t *Transaction) beginRollback() {
	if t.MinorVersion >= AccessMinorVersion {
		t.Rollback = t.ComputeRollback(t.generation, t.TimeMillis)
	}
}

// recordRepair runs after the changes of a command. progress may be nil.
func (t *Transaction) recordRepair(progress *wire.Rollback) {
	if !IsRepairPending(t.Rollback) || progress.GetGeneration() != t.generation || len(t.Result.Failures) > 0 {
		return
	}
	for _, enrollment := range progress.Enrollments {
		t.restoreEnrollment(enrollment)
	}
	t.Rollback.Corrections = append(t.Rollback.Corrections, progress.Corrections...)
	// A pass that began before the latest conflict has not read its removals.
	t.Rollback.IsRepaired = progress.IsRepaired && progress.ConflictCount == t.Rollback.ConflictCount
	if t.Rollback.IsRepaired {
		t.Rollback.ImportPlan = nil
		t.AdvanceVersion()
		for _, record := range ListByID(t.Handsets) {
			// The permissions that a tag gives depend on the role, which an undefined record has lost.
			t.sendLapses(record, record.IsDefined || !slices.ContainsFunc(record.Assignments, isSelectedByTag))
		}
	}
}

func isSelectedByTag(assignment *wire.Assignment) bool {
	return len(assignment.Selection.GetTags()) > 0
}

// IsGroupLost reports whether a group may exist in a backup only, because its range restarted empty.
func (s *State) IsGroupLost(name string) bool {
	// A range of a replacement overlay has no Rollback until its restore.
	hasLostGroups := s.Rollback.GetHasLostGroups() || s.RestoreState.GetAwaitsRestore()
	return hasLostGroups && len(s.ListIncarnations(wire.GroupID(name))) == 0
}

// resendAssignments queues for each of handsets its present assignment to a group, or a tombstone.
func (t *Transaction) resendAssignments(groupName string, handsets []string) *apierror.Error {
	if err := t.Outbox.checkCapacity(len(handsets)); err != nil {
		return err
	}
	group := t.Groups[wire.GroupID(groupName)]
	for _, name := range handsets {
		id := wire.HandsetID(name)
		assignment := group.buildAssignment(id)
		if assignment == nil {
			assignment = &wire.Assignment{
				Group: groupName, RemovedAtMs: t.TimeMillis, IsGroupLost: t.IsGroupLost(groupName),
			}
		}
		assignment.Version, assignment.IsRepair = t.Version, true
		t.Outbox.add(id.Range(t.rangeCount), outboxEntry{handset: name, assignment: assignment})
	}
	return nil
}

// buildAssignment returns what the record of a handset should have, without a version. It is nil if g is nil or
// the handset is no member.
func (g *Group) buildAssignment(handsetID wire.ID) *wire.Assignment {
	if g == nil {
		return nil
	}
	member, isMember := g.Members[handsetID]
	if !isMember {
		return nil
	}
	assignment := &wire.Assignment{
		Group: g.Name, ReceiveOnly: member.ReceiveOnly, MaxPriority: uint32(member.MaxPriority),
		Selection: g.getReportedSelection(handsetID), IsBroadcast: g.IsBroadcast,
	}
	if g.IsIncident {
		assignment.IncidentOpenedAtMs = g.createdAtMillis
	}
	return assignment
}

// mergeRepair completes an assignment of resendAssignments with the record's previous one, which may be nil. It
// reports whether to store it: the tombstone of a removal must stay.
func mergeRepair(assignment, previous *wire.Assignment) bool {
	if assignment.RemovedAtMs == 0 {
		return true
	}
	if previous == nil || previous.RemovedAtMs != 0 && !previous.IsGroupLost {
		return false
	}
	if assignment.IsGroupLost = assignment.IsGroupLost && previous.IncidentOpenedAtMs == 0; assignment.IsGroupLost {
		assignment.ReceiveOnly, assignment.MaxPriority = previous.ReceiveOnly, previous.MaxPriority
	}
	return true
}

// VisitMemberships passes both copies of the memberships to visitors, with the range of the other copy.
func (s *State) VisitMemberships(
	isSelected func(wire.RangeID) bool, visitExpected, visitStored func(wire.RangeID, *wire.AssignmentChange),
) {
	for _, group := range s.Groups {
		for id, member := range group.Members {
			if rangeID := id.Range(s.rangeCount); isSelected(rangeID) {
				visitExpected(rangeID, &wire.AssignmentChange{Handset: member.Name, Assignment: group.buildAssignment(id)})
			}
		}
	}
	for _, record := range s.Handsets {
		for _, assignment := range record.Assignments {
			if rangeID := wire.GroupID(assignment.Group).Range(s.rangeCount); isSelected(rangeID) {
				visitStored(rangeID, &wire.AssignmentChange{Handset: record.Name, Assignment: assignment})
			}
		}
	}
}

// answerRollback needs query.Ranges sorted. The order of the answer's memberships is unspecified.
func (s *State) answerRollback(query *wire.RollbackQuery, generation uint64) *wire.RollbackAnswer {
	answer := &wire.RollbackAnswer{Rollback: s.ComputeRollback(generation, 0)}
	if len(query.Ranges) == 0 {
		answer.Restore = s.RestoreState
		return answer
	}
	if answer.Rollback != nil {
		answer.Rollback = &wire.Rollback{IsRepaired: answer.Rollback.IsRepaired}
	}
	s.VisitMemberships(func(rangeID wire.RangeID) bool {
		_, isFound := slices.BinarySearch(query.Ranges, uint32(rangeID))
		return isFound
	}, func(_ wire.RangeID, expected *wire.AssignmentChange) {
		answer.Expected = append(answer.Expected, expected)
	}, func(_ wire.RangeID, stored *wire.AssignmentChange) {
		answer.Stored = append(answer.Stored, stored)
	})
	return answer
}
