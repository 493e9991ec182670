package operations

import (
	"errors"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/replica"
)

// RecoverRange rebuilds a range whose majority is permanently lost, or only says how it would.
// It changes nothing once isAbandoned returns true.
func (s *Service) RecoverRange(rangeID wire.RangeID, isDryRun bool, isAbandoned func() bool, done func(RangeRecovery, error)) {
	s.Host.ForceRecoveryUnlessAbandoned(rangeID, isDryRun, isAbandoned, func(result replica.RecoveryReport, err error) {
		if errors.Is(err, replica.ErrRangeAvailable) {
			err = newRefusal(directory.CodeConflict, "range %d has a majority and needs no recovery", rangeID)
		}
		for _, server := range result.Lost {
			// A server that has lost only its replica still has an archive.
			if member, _ := s.Overlay.GetMember(server); err == nil && !isDryRun && !s.Overlay.IsAlive(server) {
				s.addLostBootIDs(member.BootID)
			}
		}
		done(RangeRecovery{
			ID: rangeID, Survivor: s.getServerName(result.Survivor), LastIndex: result.LastIndex,
			Lost: s.listServerNames(result.Lost, nil),
		}, err)
	})
}
