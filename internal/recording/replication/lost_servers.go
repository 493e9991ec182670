package replication

import (
	"slices"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
)

// lostServers has the servers that were removed without a drain. Any peer may have the only copy of their records,
// until it announces that it has repaired the loss.
type lostServers struct {
	// numbers has overlay.Member.LossNumber by server, and latestNumber the highest that was ever in it.
	numbers      map[wire.ID]uint64
	latestNumber uint64
	timer        *clock.Timer
	// requests ask the peers, while this store is not open, to confirm that none of their records depends on it.
	requests replacementRequests
	// unindexed has the stores that every query asks, because the store that would name them in the index has lost its
	// records: those that await copies, and those that failed before they repaired a loss.
	unindexed map[wire.ID]bool
	doubleLosses
}

// initializeLostServers must follow initializeRepair, so that the pass for a lost server is due when its loss is
// recorded.
func (s *Store) initializeLostServers() {
	s.lost = lostServers{
		numbers: map[wire.ID]uint64{}, requests: replacementRequests{}, unindexed: map[wire.ID]bool{},
		timer:        s.env.Scheduler.NewTimer(s.announceRepairedLosses),
		doubleLosses: doubleLosses{records: map[wire.ID]overlay.Member{}, earlierRecords: map[wire.ID]overlay.Member{}},
	}
	for _, member := range s.Overlay.Members() {
		s.recordLoss(member.ID)
	}
	s.Overlay.OnMemberChange(s.recordLoss)
}

func (s *Store) recordLoss(server wire.ID) {
	member, _ := s.Overlay.GetMember(server)
	s.observeRecord(member)
	if s.updateUnindexed(member); member.LossNumber == 0 {
		delete(s.lost.numbers, server)
		return
	}
	s.lost.numbers[server], s.lost.latestNumber = member.LossNumber, max(s.lost.latestNumber, member.LossNumber)
	s.lost.timer.ResetAfter(repairDelay)
	for _, other := range s.Overlay.Members() {
		s.updateUnindexed(other)
	}
}

func (s *Store) updateUnindexed(member overlay.Member) {
	if member.AwaitsCopies && member.State != overlay.StateLeft ||
		member.IsFailed && member.RepairedLossNumber < s.lost.latestNumber {
		s.lost.unindexed[member.ID] = true
	} else {
		delete(s.lost.unindexed, member.ID)
	}
}

// pollReplacedCopies follows each failed attempt to open the store, which cannot repair a later loss itself.
func (s *Store) pollReplacedCopies(confirmedPeers []wire.ID) {
	for _, peer := range confirmedPeers {
		s.lost.requests.getOrAddRequest(peer).isConfirmed = true
	}
	peers := slices.DeleteFunc(s.Overlay.ListPeers(), s.lost.requests.isConfirmed)
	rpc.VisitWithLimit(maxCatchUpCalls, peers, func(peer wire.ID, finish func()) {
		s.requestReplacement(peer, s.lost.requests.getOrAddRequest(peer), finish)
	}, func() {})
}

// hasRepairedLosses reports whether this store is known not to have the only copy of a lost server's record.
func (s *Store) hasRepairedLosses() bool {
	if s.writer.isOpen {
		return s.writer.isMigrated && s.repair.countPasses() == 0
	}
	self := s.Overlay.Self()
	return !slices.ContainsFunc(wire.SortedIDs(s.lost.numbers), func(lost wire.ID) bool {
		return lost != self.ID && s.lost.numbers[lost] > self.RepairedLossNumber && !s.lost.requests.isConfirmed(lost)
	})
}

func (s *Store) announceRepairedLosses() {
	if s.hasRepairedLosses() {
		s.Overlay.AnnounceRepairedLoss(s.lost.latestNumber)
	} else {
		s.lost.timer.ResetAfter(repairDelay)
	}
}

// listUnreplacedStores returns the lost servers whose records may have their only copy on one of silent.
func (s *Store) listUnreplacedStores(silent []wire.ID) []wire.ID {
	if len(silent) == 0 {
		return nil
	}
	return slices.DeleteFunc(wire.SortedIDs(s.lost.numbers), func(lost wire.ID) bool {
		return slices.Contains(silent, lost) || !slices.ContainsFunc(silent, func(server wire.ID) bool {
			member, isKnown := s.Overlay.GetMember(server)
			return isKnown && member.RepairedLossNumber < s.lost.numbers[lost] && s.areSeparate(lost, server)
		})
	})
}
