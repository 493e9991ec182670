package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/recording/archive"
)

const (
	// The polls of a peer that is still copying slow down from minCatchUpInterval to maxCatchUpInterval.
	minCatchUpInterval = 50 * time.Millisecond
	maxCatchUpInterval = 2 * time.Second
	maxCatchUpCalls    = 32
	// A store without records first asks witnessCountPerSite servers of each site whether it has run before.
	witnessCountPerSite = 3
)

// catchUp collects the evidence that a store which has just opened lacks nothing: each peer has compared the
// records that name this server, and this server those that name the peer.
type catchUp struct {
	// unconfirmed has the peers whose evidence is outstanding. It is nil until the store is open and the server has
	// joined.
	unconfirmed map[wire.ID]bool
	// wasEmpty says that the store opened without a record. includesAllPeers is false for a server that is new to the
	// ring.
	wasEmpty, includesAllPeers bool
	// hasWitness says that a peer has answered whether it knows an earlier run.
	hasWitness bool
	// knowsEarlierRun says that a peer does.
	knowsEarlierRun bool
	isCheckingAudio bool
	timer           *clock.Timer
	pollCount       int
}

// beginCatchUp runs when the store has opened. It may have missed any change.
func (s *Store) beginCatchUp(hasRecords bool) {
	for _, peer := range s.Overlay.ListPeers() {
		s.repair.markUnverified(peer)
	}
	s.repair.markUnverified(wire.ID{})
	s.scheduleRepair(allPartners, repairDelay)
	if hasRecords {
		s.verifyRetention()
	}
	if c := &s.catchUp; c.unconfirmed == nil && !c.timer.IsArmed() {
		c.wasEmpty, c.isCheckingAudio = !hasRecords, hasRecords
		if c.timer.ResetAfter(0); hasRecords {
			s.discardLostAudio(nil)
		} else if s.awaited.stored.Lineage != s.awaited.lineage {
			s.awaitCopiesSinceStart(wire.ID{})
		}
	}
}

// discardLostAudio removes the records of deleted segments, which the digests would count as present. previous is the
// first record of the preceding call. If that is still there, the store takes no writes.
func (s *Store) discardLostAudio(previous *wire.ArchiveRecord) {
	var lost []*wire.ArchiveRecord
	s.readArchive(func(_ *wire.ArchiveResult, now int64) (err error) {
		lost, err = s.archive.FindLostAudio(now)
		return err
	}, func(*wire.ArchiveResult) {
		if s.catchUp.isCheckingAudio = len(lost) > 0 && !proto.Equal(lost[0], previous); s.catchUp.isCheckingAudio {
			s.reportDiskError(fmt.Errorf("segment %s: %w", lost[0].Segment, archive.ErrDamaged))
			s.discardDamaged(lost...)
			s.writeArchive(nil, true, func(error) { s.discardLostAudio(lost[0]) })
		}
	})
}

// CheckCatchUp returns an error while this server may lack a copy that a live peer has, or the reverse.
// A store that has failed does not catch up; its partners make other copies.
func (s *Store) CheckCatchUp() error {
	switch peers := s.listUnconfirmedPeers(); {
	case s.writer.state == storeStateFailed:
		return nil
	case s.catchUp.unconfirmed == nil:
		return errors.New("the store of recordings is opening")
	case len(peers) > 0:
		member, _ := s.Overlay.GetMember(peers[0])
		return fmt.Errorf("the recordings are still being compared with those of %d servers, such as %s",
			len(peers), member.Name)
	}
	return nil
}

func (s *Store) listUnconfirmedPeers() []wire.ID {
	return slices.DeleteFunc(wire.SortedIDs(s.catchUp.unconfirmed), func(peer wire.ID) bool {
		return !s.Overlay.IsAlive(peer)
	})
}

func (s *Store) includeAllPeers() {
	if c := &s.catchUp; !c.includesAllPeers {
		c.includesAllPeers = true
		for _, peer := range s.Overlay.ListPeers() {
			c.unconfirmed[peer] = true
		}
		s.resolveAwaitedPeers(s.Overlay.ListPeers())
	}
}

// selectPeers spares a new ring a session between every two servers.
func (s *Store) selectPeers() {
	c, ring := &s.catchUp, s.Overlay
	c.unconfirmed = map[wire.ID]bool{}
	isWitness := func(server wire.ID) bool { return server != ring.SelfID() && ring.IsAlive(server) }
	for _, site := range ring.Sites() {
		for _, witness := range ring.ListSuccessorsWhere(ring.SelfID(), site, witnessCountPerSite, isWitness) {
			c.unconfirmed[witness.ID] = true
		}
	}
	if !c.wasEmpty || len(c.unconfirmed) == 0 {
		s.includeAllPeers()
	}
}

func (s *Store) pollCatchUp() {
	c := &s.catchUp
	if !s.Overlay.IsJoined() || !s.writer.isMigrated || c.isCheckingAudio {
		c.timer.ResetAfter(minCatchUpInterval)
		return
	}
	if c.unconfirmed == nil {
		s.selectPeers()
		s.scheduleRepair(allPartners, 0)
	}
	for peer := range c.unconfirmed {
		// A peer that is down compares when it returns. Only a store that was empty waits for that.
		member, _ := s.Overlay.GetMember(peer)
		if !s.Overlay.IsAlive(peer) && !c.wasEmpty || member.State == overlay.StateLeft {
			delete(c.unconfirmed, peer)
		}
	}
	rpc.VisitWithLimit(maxCatchUpCalls, s.listUnconfirmedPeers(), s.askPeer, func() {
		if len(c.unconfirmed) == 0 || c.hasWitness && len(s.listUnconfirmedPeers()) == 0 {
			// The witnesses may have restarted since.
			if s.awaited.requests[wire.ID{}] != nil && s.Overlay.HasEarlierRun() {
				s.includeAllPeers()
			}
			s.resolveAwaitedPeers(nil)
		}
		if len(c.unconfirmed) > 0 {
			c.timer.ResetAfter(s.env.ComputeBackoff(minCatchUpInterval, maxCatchUpInterval, c.pollCount/4))
			c.pollCount++
		}
	})
}

func (s *Store) askPeer(peer wire.ID, finish func()) {
	// The own pass tells the peer of discarded records, so an earlier answer does not cover them.
	wasVerified := s.repair.unverified[peer] == 0 || s.catchUp.wasEmpty
	handleResult := func(result *wire.ArchiveResult) {
		if result.KnowsEarlierRun {
			s.catchUp.knowsEarlierRun = true
			s.includeAllPeers()
		}
		s.checkOtherCopy(peer, result)
		isVerified := s.repair.unverified[peer] == 0
		if result.Refusal == storeFailed || result.Refusal == accepted && wasVerified && isVerified {
			delete(s.catchUp.unconfirmed, peer)
			s.catchUp.hasWitness = true
		} else if !isVerified {
			s.scheduleRepair(peer, 0)
		}
		finish()
	}
	request := s.awaited.requests[peer]
	wasNotified := request == nil || request.isNotified
	s.Call(peer, s.newCatchUpCall(), func(result *wire.ArchiveResult) {
		isConfirmed := confirmsReplacement(result) && wasNotified && s.awaited.requests[peer] == request
		if handleResult(result); isConfirmed {
			s.removeAwaitedPeer(peer, s.awaited.requests[peer]) // handleResult may have added it.
		}
	})
}

func (s *Store) newCatchUpCall() *wire.ArchiveCall {
	request := &wire.ArchiveCall_CatchUp{BootId: s.Overlay.Self().BootID}
	return &wire.ArchiveCall{Method: &wire.ArchiveCall_CatchUp_{CatchUp: request}}
}

func (s *Store) serveCatchUp(caller wire.ID, request *wire.ArchiveCall_CatchUp) *wire.ArchiveResult {
	if s.repair.members[caller].bootID != s.getBootID(caller) {
		s.handleMemberChange(caller)
	}
	_, hasRestarted := s.repair.restartedAt[caller]
	result := &wire.ArchiveResult{KnowsEarlierRun: hasRestarted && !s.repair.wasDrained[caller]}
	result.HadOnlyCopies = result.KnowsEarlierRun && s.hadEarlierRunOnlyCopies(caller)
	member, _ := s.Overlay.GetMember(caller)
	switch {
	case s.writer.state == storeStateFailed:
		result.Refusal, result.AreCopiesReplaced = storeFailed, s.lost.requests.isConfirmed(caller)
	case !s.writer.isMigrated || s.repair.members[caller].bootID != request.BootId:
		result.Refusal = unavailable
	case s.repair.unverified[caller] != 0:
		result.Refusal = unavailable
		s.scheduleRepair(caller, 0)
	case (isLeaving(member) || s.mayTakeSecondCopy(caller) || s.getRecentRefusal(caller) == storeFailed) &&
		s.expediteReplacements():
		result.Refusal = unavailable
	}
	return result
}

// mayTakeSecondCopy reports whether server can become the partner of a record here, as far as this server knows.
func (s *Store) mayTakeSecondCopy(server wire.ID) bool {
	member, _ := s.Overlay.GetMember(server)
	return !isLeaving(member) && s.areSeparate(s.Overlay.SelfID(), server) && s.getRecentRefusal(server) == accepted
}

// expediteReplacements starts the passes for the records whose partner is invalid or may not have them yet, and reports
// whether there is any.
func (s *Store) expediteReplacements() (isPending bool) {
	for _, partner := range wire.SortedIDs(s.repair.unverified) {
		if !s.isValidPartner(partner) || s.repair.isSuccessor[partner] && s.IsAvailable(partner) {
			isPending = true
			s.expeditePass(partner)
		}
	}
	return isPending
}

func (s *Store) expeditePass(partner wire.ID) {
	if !slices.Contains(s.repair.queue, partner) {
		s.scheduleRepair(partner, 0)
	}
}

// ExpediteRepair starts the passes that can restore a second copy on an available server, and reports whether there is
// any.
func (s *Store) ExpediteRepair() (isPending bool) {
	for _, partner := range wire.SortedIDs(s.repair.unverified) {
		if _, isNamed := s.repair.sharedBytes[partner]; isNamed && s.IsAvailable(partner) && s.writer.isOpen {
			isPending = true
			s.expeditePass(partner)
		}
	}
	hasCandidate := slices.ContainsFunc(s.Overlay.ListPeers(), func(peer wire.ID) bool {
		return s.IsAvailable(peer) && s.mayTakeSecondCopy(peer)
	})
	return hasCandidate && s.writer.isOpen && s.expediteReplacements() || isPending
}
