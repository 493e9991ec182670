package replication

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// This file dates the failures that may have destroyed both copies of a record. No store can name such records, so the
// answers about an earlier time carry a warning.

// doubleLosses is the state of that detection.
type doubleLosses struct {
	// records has each server's present record, and earlierRecords the last one of its previous run.
	records, earlierRecords map[wire.ID]overlay.Member
	// isReported says that this run has reported the loss of its own records.
	isReported bool
}

// observeRecord copies the DoubleLossAtS of member, so that it outlasts the disk of the server that noticed the loss.
func (s *Store) observeRecord(member overlay.Member) {
	if previous := s.lost.records[member.ID]; previous.BootID != member.BootID {
		s.lost.earlierRecords[member.ID] = previous
	}
	s.lost.records[member.ID] = member
	s.Overlay.AnnounceDoubleLoss(member.DoubleLossAtS)
}

// mayShareOnlyCopies reports whether a record may have had no copy but those on first and second when both were lost.
// A LossNumber of zero stands for an erasure, which the other server has not repaired.
func (s *Store) mayShareOnlyCopies(first, second overlay.Member) bool {
	isUnrepaired := func(lost, partner overlay.Member) bool {
		return lost.LossNumber == 0 || partner.RepairedLossNumber < lost.LossNumber
	}
	return s.areSeparate(first.ID, second.ID) &&
		isUnrepaired(first, second) && isUnrepaired(second, first)
}

// hadEarlierRunOnlyCopies returns ArchiveResult.had_only_copies.
func (s *Store) hadEarlierRunOnlyCopies(server wire.ID) bool {
	for removed := range s.lost.numbers {
		if s.mayShareOnlyCopies(s.lost.earlierRecords[server], s.lost.records[removed]) {
			return true
		}
	}
	return false
}

// checkOtherCopy evaluates the answer of peer to CatchUp. Of two erased stores, the first that gets the other's
// confirmation finds that it is still awaited.
func (s *Store) checkOtherCopy(peer wire.ID, result *wire.ArchiveResult) {
	isMutual := s.awaited.requests[peer] != nil && s.awaitsThisStore(result)
	if result.HadOnlyCopies || isMutual && s.areSeparate(s.Overlay.SelfID(), peer) {
		s.reportLossOfOtherCopy()
	}
}

// reportLossOfOtherCopy announces a double loss if this store is erased, and not merely new or rebooted.
func (s *Store) reportLossOfOtherCopy() {
	if s.awaited.isErased && (s.catchUp.knowsEarlierRun || s.Overlay.HasEarlierRun()) && !s.lost.isReported {
		s.lost.isReported = true
		s.env.Logger.Warn("this store has lost its recordings, and the other copy of some may be lost too")
		s.Overlay.AnnounceDoubleLoss(uint64(max(s.Overlay.GetRingTime().Unix(), 1)))
	}
}

// FindDoubleLossTime returns the time after the latest loss of two servers that may have shared records, by erasure or by
// removal without a drain. It is zero if there was none.
func (s *Store) FindDoubleLossTime() time.Time { return convertLossTime(s.findLatestDoubleLoss()) }

// findLatestDoubleLoss returns Unix seconds, or zero.
func (s *Store) findLatestDoubleLoss() uint64 {
	seconds := s.Overlay.Self().DoubleLossAtS
	for first, number := range s.lost.numbers {
		for second := range s.lost.numbers {
			if s.mayShareOnlyCopies(s.lost.records[first], s.lost.records[second]) {
				seconds = max(seconds, number)
			}
		}
	}
	return seconds
}

// FindLossTime is like FindDoubleLossTime, but also counts the recovery or restore of any range.
func (s *Store) FindLossTime() time.Time {
	seconds := s.findLatestDoubleLoss()
	for rangeID := range wire.RangeID(s.Overlay.RangeCount()) {
		seconds = max(seconds, s.Overlay.LocateRange(rangeID).Generation) // It is at least a Unix time.
	}
	return convertLossTime(seconds)
}

func convertLossTime(unixSeconds uint64) time.Time {
	if unixSeconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(unixSeconds)+1, 0).UTC()
}
