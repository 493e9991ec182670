package recording

import (
	"slices"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// lostServers has the servers that were removed without a drain. Any peer may have the only copy of their records,
// until it announces that it has repaired the loss.
type lostServers struct {
	// numbers has overlay.Member.LossNumber by server, and latestNumber the highest that was ever in it.
	numbers      map[wire.ID]uint64
	latestNumber uint64
	timer        *clock.Timer
}

// initializeLostServers must follow initializeRepair, so that the pass for a lost server is due when its loss is recorded.
func (s *Service) initializeLostServers() {
	s.lost = lostServers{numbers: map[wire.ID]uint64{}, timer: s.env.Scheduler.NewTimer(s.announceRepairedLosses)}
	for _, member := range s.layers.Overlay.Members() {
		s.recordLoss(member.ID)
	}
	s.layers.Overlay.OnMemberChange(s.recordLoss)
}

func (s *Service) recordLoss(server wire.ID) {
	member, _ := s.layers.Overlay.GetMember(server)
	if member.LossNumber == 0 {
		delete(s.lost.numbers, server)
		return
	}
	s.lost.numbers[server], s.lost.latestNumber = member.LossNumber, max(s.lost.latestNumber, member.LossNumber)
	s.lost.timer.ResetAfter(repairDelay)
}

func (s *Service) announceRepairedLosses() {
	if s.writer.isMigrated && s.repair.countPasses() == 0 {
		s.layers.Overlay.AnnounceRepairedLoss(s.lost.latestNumber)
	} else {
		s.lost.timer.ResetAfter(repairDelay)
	}
}

// listUnreplacedStores returns the lost servers whose records may have their only copy on one of silent.
func (s *Service) listUnreplacedStores(silent []wire.ID) []wire.ID {
	if len(silent) == 0 {
		return nil
	}
	return slices.DeleteFunc(wire.SortedIDs(s.lost.numbers), func(lost wire.ID) bool {
		return slices.Contains(silent, lost) || !slices.ContainsFunc(silent, func(server wire.ID) bool {
			member, isKnown := s.layers.Overlay.GetMember(server)
			return isKnown && member.RepairedLossNumber < s.lost.numbers[lost] && s.areSeparate(lost, server)
		})
	})
}
