package drain

import (
	"errors"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/replica"
)

// RangeRecovery describes the forced recovery of one range.
type RangeRecovery struct {
	ID wire.RangeID `json:"id"`
	// Survivor is the server from whose log the range continues. If it is empty, the range
	// restarts without any data.
	Survivor string `json:"survivor"`
	// LastIndex is the end of the survivor's log. Later changes are lost.
	LastIndex uint64   `json:"last_index"`
	Lost      []string `json:"lost"`
}

// RecoverRange rebuilds a range whose majority is permanently lost, or only says how it would.
// It changes nothing once isAbandoned returns true.
func (s *Service) RecoverRange(rangeID wire.RangeID, isDryRun bool, isAbandoned func() bool, done func(RangeRecovery, error)) {
	s.Host.ForceRecoveryUnlessAbandoned(rangeID, isDryRun, isAbandoned, func(result replica.RecoveryReport, err error) {
		if errors.Is(err, replica.ErrRangeAvailable) {
			err = newRefusal(apierror.CodeConflict, "range %d has a majority and needs no recovery", rangeID)
		}
		for _, server := range result.Lost {
			// A server that has lost only its replica still has an archive.
			if member, _ := s.Overlay.GetMember(server); err == nil && !isDryRun && !s.Overlay.IsAlive(server) {
				s.Audit.AddLostBootIDs(member.BootID)
			}
		}
		done(RangeRecovery{
			ID: rangeID, Survivor: s.Overlay.GetServerName(result.Survivor), LastIndex: result.LastIndex,
			Lost: s.Overlay.ListServerNames(result.Lost, nil),
		}, err)
	})
}
