package replication

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

const (
	// repairDelay lets a server that has just started join the ring first.
	repairDelay       = time.Second
	maxRepairInterval = time.Minute
)

// allPartners stands for every partner in repair.due. The zero ID stands for the records without one.
var allPartners = wire.HashID("recording", "all partners")

// repair keeps each record in two sites. Each copy names the server of the other, its partner, and a pass
// is due for each partner that has restarted, failed or left. repair_pass.go has the pass itself.
type repair struct {
	due map[wire.ID]clock.Time
	// queue has the passes of the running round, the first of which is in progress.
	queue      []wire.ID
	isRunning  bool
	retryCount int
	timer      *clock.Timer
	members    map[wire.ID]memberStatus
	// restartedAt has the time at which each server's boot ID last changed.
	restartedAt map[wire.ID]clock.Time
	// wasDrained has the servers whose previous run ended without a record, after a drain.
	wasDrained map[wire.ID]bool
	// lacksCopyFrom has the partners of the copies that were found damaged.
	lacksCopyFrom map[wire.ID]bool
	// unverified has the servers that may lack records which name them, each with the value of lossCount at
	// its latest possible loss. Only a round that started later removes one. roundLossCount is the running round's.
	// The zero ID is in it while a record may have no partner.
	unverified                map[wire.ID]uint64
	lossCount, roundLossCount uint64
	// isSuccessor has the unverified servers that have become the partner of a record which they may lack.
	isSuccessor map[wire.ID]bool
	// sharedBytes has the audio of the records that name each partner, less what the running pass has repaired.
	sharedBytes map[wire.ID]int64
	// unreadableDrain belongs to the current drain, or is nil.
	unreadableDrain *unreadableDrain
}

// memberStatus has the properties of a server whose change starts a pass.
type memberStatus struct {
	bootID                              uint64
	isGone, isDraining, hasLeft, isLost bool
}

func (r *repair) countPasses() int {
	if r.isRunning {
		return len(r.due) + max(len(r.queue), 1)
	}
	return len(r.due)
}

func (r *repair) isPending(partner wire.ID) bool {
	_, isDue := r.due[partner]
	_, areAllDue := r.due[allPartners]
	return isDue || areAllDue || r.unverified[partner] != 0 || slices.Contains(r.queue, partner)
}

func (r *repair) markUnverified(partner wire.ID) {
	r.lossCount++
	r.unverified[partner] = r.lossCount
}

func (r *repair) markVerified(partner wire.ID) {
	if r.unverified[partner] <= r.roundLossCount {
		delete(r.unverified, partner)
		delete(r.isSuccessor, partner)
	}
}

// verifyPartner schedules a pass for a partner that may have lost records.
func (s *Store) verifyPartner(partner wire.ID, delay time.Duration) {
	s.repair.markUnverified(partner)
	s.scheduleRepair(partner, delay)
}

// verifySuccessor is verifyPartner for records that the pass for their earlier partner no longer visits.
func (s *Store) verifySuccessor(partner wire.ID) {
	s.repair.isSuccessor[partner] = true
	s.verifyPartner(partner, repairDelay)
}

// countPendingBytes returns the audio here that is not known to have a second copy.
func (s *Store) countPendingBytes() (byteCount int64) {
	for partner, sharedBytes := range s.repair.sharedBytes {
		if s.repair.unverified[partner] != 0 || s.repair.isPending(partner) && !s.isValidPartner(partner) {
			byteCount += sharedBytes
		}
	}
	return byteCount
}

func getMemberStatus(member overlay.Member) memberStatus {
	hasLeft := member.State == overlay.StateLeft
	return memberStatus{
		bootID: member.BootID, isGone: member.IsFailed || hasLeft, isDraining: member.State == overlay.StateDraining,
		hasLeft: hasLeft, isLost: member.LossNumber != 0,
	}
}

func (s *Store) initializeRepair() {
	s.repair = repair{
		due: map[wire.ID]clock.Time{}, members: map[wire.ID]memberStatus{}, lacksCopyFrom: map[wire.ID]bool{},
		restartedAt: map[wire.ID]clock.Time{}, wasDrained: map[wire.ID]bool{},
		timer:      s.env.Scheduler.NewTimer(s.startRound),
		unverified: map[wire.ID]uint64{}, sharedBytes: map[wire.ID]int64{}, isSuccessor: map[wire.ID]bool{},
	}
	// No change is reported for the members that the server has stored.
	for _, peer := range s.Overlay.ListPeers() {
		member, _ := s.Overlay.GetMember(peer)
		s.repair.members[peer] = getMemberStatus(member)
	}
	s.Overlay.OnMemberChange(s.handleMemberChange)
}

func (s *Store) handleMemberChange(server wire.ID) {
	member, _ := s.Overlay.GetMember(server)
	previous, current, isSelf := s.repair.members[server], getMemberStatus(member), server == s.Overlay.SelfID()
	s.repair.members[server] = current
	if isSelf && member.State != overlay.StateActive {
		s.scheduleAwaitedPeersWrite()
	}
	// A server that has returned may be what a pass waits for.
	if s.repair.retryCount > 0 && s.Overlay.IsAlive(server) {
		s.repair.retryCount = 0
		for _, partner := range wire.SortedIDs(s.repair.due) {
			s.scheduleRepair(partner, repairDelay)
		}
	}
	if current == previous {
		return
	}
	if isSelf {
		s.repair.unreadableDrain = nil
	}
	if previous.bootID != 0 && current.bootID != previous.bootID {
		s.repair.restartedAt[server] = s.getTime()
		s.repair.wasDrained[server] = previous.hasLeft && !previous.isLost
	}
	if !isSelf && (current.bootID != previous.bootID || current.isGone) {
		s.repair.markUnverified(server)
		s.repair.markUnverified(wire.ID{})
	}
	self := s.Overlay.Self()
	mayTightenRule := !s.rule.separatesSites && member.Site != self.Site ||
		!s.rule.separatesHosts && !isSelf && !member.SharesHost(&self)
	switch s.rule.copyCount = 0; {
	case isSelf && current.isDraining:
		s.scheduleRepair(allPartners, 0)
	case mayTightenRule:
		s.scheduleRepair(allPartners, repairDelay)
	case current.bootID != previous.bootID || current.isGone:
		delete(s.storeStatuses, server)
		s.scheduleRepair(server, repairDelay)
		s.scheduleRepair(wire.ID{}, repairDelay)
	}
}

// isValidPartner reports whether a record that is here and on partner needs no other copy.
func (s *Store) isValidPartner(partner wire.ID) bool {
	ring := s.Overlay
	member, isKnown := ring.GetMember(partner)
	isPermanent := isKnown && !isLeaving(member) && !member.IsFailed
	isSecondCopy := isPermanent && s.areSeparate(ring.SelfID(), partner)
	return !isLeaving(ring.Self()) && (isSecondCopy || s.countRequiredCopies() == 1)
}

// mayHaveLostCopy reports whether partner may have restarted after its commit of a record that was sent to its run
// with bootID. A caller that states none is assumed to confirm two commits less than transferTimeout apart.
func (s *Store) mayHaveLostCopy(partner wire.ID, bootID uint64) bool {
	if bootID != 0 {
		return bootID != s.getBootID(partner)
	}
	restartedAt, hasRestarted := s.repair.restartedAt[partner]
	return hasRestarted && s.env.Scheduler.Since(restartedAt) < transferTimeout
}

func (s *Store) getBootID(server wire.ID) uint64 {
	member, _ := s.Overlay.GetMember(server)
	return member.BootID
}

// IsDrained reports whether two other servers have every record of a draining server. The caller polls it,
// and states whether it has records that it has not placed yet.
func (s *Store) IsDrained(hasPendingWrites bool) bool {
	self := s.repair.members[s.Overlay.SelfID()]
	switch {
	case self.isGone || !self.isDraining || hasPendingWrites:
		return self.isGone
	case s.writer.state == storeStateFailed && !s.writer.isOpen:
		return s.pollUnreadableDrain(s.Overlay.ListPeers())
	}
	if s.repair.countPasses() > 0 || s.awaited.requests[wire.ID{}] != nil {
		return false
	}
	partners := slices.Concat(wire.SortedIDs(s.repair.lacksCopyFrom), wire.SortedIDs(s.awaited.requests))
	slices.SortFunc(partners, wire.ID.Compare)
	return s.pollUnreadableDrain(slices.Compact(partners))
}

func (s *Store) scheduleRepair(partner wire.ID, delay time.Duration) {
	r, startAt := &s.repair, s.getTime().Add(delay)
	if earlier, isDue := r.due[partner]; !isDue || startAt < earlier {
		r.due[partner] = startAt
	}
	r.timer.ResetIfEarlier(startAt)
}

func (s *Store) retryRepair(partner wire.ID) {
	if _, isDue := s.repair.due[partner]; !isDue {
		s.scheduleRepair(partner, s.env.ComputeBackoff(repairDelay, maxRepairInterval, s.repair.retryCount))
		s.repair.retryCount++
	}
}

// takeDue removes the passes that are due by now from r.due, and returns them.
func (r *repair) takeDue(now clock.Time) map[wire.ID]bool {
	taken := map[wire.ID]bool{}
	for partner, startAt := range r.due {
		if startAt <= now {
			taken[partner] = true
			delete(r.due, partner)
		}
	}
	if taken[allPartners] {
		clear(r.due)
	}
	return taken
}

// startRound queues the passes that are due, for those partners that any record names.
func (s *Store) startRound() {
	r := &s.repair
	switch {
	case r.isRunning:
		return
	case len(r.due) == 0:
		r.retryCount = 0
		return
	case !s.Overlay.IsJoined() || !s.writer.isMigrated:
		r.timer.ResetAfter(repairDelay)
		return
	}
	s.postponeReplacements()
	due := r.takeDue(s.getTime())
	if r.isRunning = len(due) > 0; !r.isRunning {
		r.timer.ResetAt(slices.Min(slices.Collect(maps.Values(r.due))))
		return
	}
	r.roundLossCount = r.lossCount
	s.measurePartners(func(sharedBytes map[wire.ID]int64, isMeasured bool) {
		if !isMeasured {
			s.retryRepair(allPartners)
		}
		partners := slices.Concat(wire.SortedIDs(sharedBytes), wire.SortedIDs(r.lacksCopyFrom))
		for _, partner := range partners {
			if (due[partner] || due[allPartners]) && !slices.Contains(r.queue, partner) {
				r.queue = append(r.queue, partner)
			}
		}
		for partner := range r.unverified {
			if _, isNamed := sharedBytes[partner]; isMeasured && !isNamed && !slices.Contains(r.queue, partner) {
				r.markVerified(partner)
			}
		}
		s.continueRound()
	})
}

// postponeReplacements keeps the copies on failed partners from being replaced during a mass failure, and all
// copies during an overload.
func (s *Store) postponeReplacements() {
	for partner := range s.repair.due {
		member, _ := s.Overlay.GetMember(partner)
		if member.IsFailed && s.Overlay.IsMassFailure() || s.Overlay.IsOverloaded() {
			s.repair.due[partner] = s.getTime().Add(repairDelay)
		}
	}
}

// measurePartners passes the audio that is shared with each partner to done, and updates the store's size.
func (s *Store) measurePartners(done func(sharedBytes map[wire.ID]int64, isMeasured bool)) {
	var sharedBytes map[wire.ID]int64
	s.readArchive(func(*wire.ArchiveResult, int64) (err error) {
		sharedBytes, err = s.archive.MeasurePartners()
		return err
	}, func(result *wire.ArchiveResult) {
		s.writer.usedBytes = 0
		for _, byteCount := range sharedBytes {
			s.writer.usedBytes += byteCount
		}
		if result.Refusal == accepted {
			s.repair.sharedBytes = sharedBytes
		}
		done(sharedBytes, result.Refusal == accepted)
	})
}

func (s *Store) continueRound() {
	r := &s.repair
	if r.isRunning = len(r.queue) > 0; !r.isRunning {
		s.measurePartners(func(map[wire.ID]int64, bool) {}) // The passes have changed partners and sharedBytes.
		r.timer.ResetAfter(0)
		return
	}
	s.runPass(r.queue[0], func(isRepaired bool) {
		if isRepaired {
			r.markVerified(r.queue[0])
		} else {
			s.retryRepair(r.queue[0])
		}
		r.queue = r.queue[1:]
		s.continueRound()
	})
}
