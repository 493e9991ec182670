package sim

import (
	"errors"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// actionRestore replaces the state of a range with a backup.
const actionRestore workload.Action = "restore"

// scheduleRecoveries restores ranges from backups, or destroys majorities and forces their recovery.
// One of those runs at a time, as an operator would.
func (s *scenario) scheduleRecoveries() {
	s.repeatRandomly(2*time.Second, func() {
		if s.areServersRecovered() && !s.isRecovering {
			sampleElement(s.random, s.restoreRange, s.restoreRange,
				s.destroyMajority)(sampleElement(s.random, s.groups...))
		}
	})
}

// restoreRange exports the range of group, and imports that while a later hold is likely in progress.
func (s *scenario) restoreRange(group *Group) {
	s.isRecovering = true
	rangeID := s.GetRangeID(group)
	var backup []byte
	exportRange := func(server *Server, done func(error)) {
		server.Node.Host.ExportRange(rangeID, func(snapshot []byte, err error) {
			backup = snapshot
			done(err)
		})
	}
	importRange := func(server *Server, done func(error)) { server.Node.Host.ImportRange(rangeID, backup, done) }
	s.runOperation(exportRange, func() {
		s.sampleUser().PressButton(group, PressConfig{Duration: 6 * time.Second})
		s.runAfter(sampleDuration(s.random, 0, 5*time.Second), func() {
			// A restore ends the holds and empties the queues that the backup does not contain.
			fault, restriction := s.BeginFault(actionRestore, nil), s.BeginRestriction(history.ActionRestore, "", "")
			s.runOperation(importRange, func() {
				fault.End()
				restriction.End()
				s.isRecovering = false
				s.sampleUser().PressButton(group, PressConfig{Duration: time.Second})
			})
		})
	})
}

// destroyMajority erases the disks of two replicas of group, and forces the recovery of every range
// that needs it. The two servers then return as replacements would.
func (s *scenario) destroyMajority(group *Group) {
	replicas := s.ListReplicas(group)
	if len(replicas) != 3 {
		return
	}
	s.coverage["forced_recovery"]++
	s.isRecovering = true
	loss := s.InjectServerFault(workload.ActionWipe, sampleElements(s.random, replicas, 2)...)
	// A recovery, like a restore, ends the holds and queued presses that the survivor lacks.
	restriction := s.BeginRestriction(history.ActionRestore, "", "")
	pendingCount := s.config.RangeCount
	for rangeID := range wire.RangeID(s.config.RangeCount) {
		s.runOperation(func(server *Server, done func(error)) {
			server.Node.Host.ForceRecovery(rangeID, false, func(_ replica.RecoveryReport, err error) {
				if errors.Is(err, replica.ErrRangeAvailable) {
					err = nil
				}
				done(err)
			})
		}, func() {
			if pendingCount--; pendingCount == 0 {
				restriction.End()
				loss.EndAfter(s.sampleFaultDuration())
				s.isRecovering = false
			}
		})
	}
}
