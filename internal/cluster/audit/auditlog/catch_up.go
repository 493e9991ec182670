package auditlog

import (
	"errors"
	"slices"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/cluster/rpc"
)

const (
	// arrivalMethod returns a server's last arrival number, and makes it copy its archive now.
	arrivalMethod method.Name[arrivalQuery, arrivalState] = "audit_arrival"

	catchUpInterval = 50 * time.Millisecond
)

// arrivalQuery is empty unless Archivist lacked records at its last check.
type arrivalQuery struct {
	Archivist wire.ID `json:"archivist,omitzero"`
	Cursor    uint64  `json:"cursor,omitempty"`
}

// arrivalState is the state of an archive.
type arrivalState struct {
	Number uint64 `json:"number"`
	audit.Completeness
	// LostBootIDs is Service.lostBootIDs.
	LostBootIDs []uint64 `json:"lost_boot_ids,omitempty"`
	// bootID is that of the answering server.
	bootID uint64
	// cursor is the arrival number up to which the asking server had the records at its last check.
	cursor uint64
	// isCopied means that the asking server has the records up to Number.
	isCopied bool
}

// catchUp establishes that this server, as an archivist, has what the other archivists had when it became one,
// and that its successors have what it had as one.
// It is done with the records of the live ones. The archive stays partial until it has those of a read quorum.
type catchUp struct {
	service *Service
	// arrivals has the first answer of each peer, or its first that was not partial. Only an archivist's counts as whole.
	arrivals           map[wire.ID]*arrivalState
	isDone, isChecking bool
	// handoverArrival is the last arrival number that this server had as an archivist, or zero once its successors have it.
	// Any server may have been an archivist before its start.
	handoverArrival uint64
}

func newCatchUp(s *Service) *catchUp {
	registerArchiveMethod(s, arrivalMethod, func(query arrivalQuery, done func(arrivalState, error)) {
		// A delayed transfer lowers the archivist's cursor after this server has seen a higher one.
		if progress := s.findCopy(query.Archivist); progress != nil && !progress.isInProgress {
			progress.cursor, progress.isCursorKnown = min(progress.cursor, query.Cursor), false
		}
		s.copyTimer.ResetAfter(0)
		done(arrivalState{
			Number: s.Archive.LastArrival(), Completeness: s.Archive.Completeness(), LostBootIDs: s.lostBootIDs,
		}, nil)
	})
	c := &catchUp{service: s, arrivals: map[wire.ID]*arrivalState{}, handoverArrival: s.Archive.LastArrival()}
	s.env.Scheduler.AfterFunc(catchUpInterval, c.checkCopies)
	// A learner must ask the archivist that it replaces before that one leaves the range.
	learnerTimer := s.env.Scheduler.NewTimer(c.checkCopies)
	s.Host.OnRangeChange(func(rangeID wire.RangeID) {
		local := s.Host.GetRange(rangeID)
		if rangeID == archivistRange && !c.isDone && local != nil && local.HandoffPhase() != replica.PhaseStable {
			learnerTimer.ResetAfter(0)
		}
	})
	return c
}

// isArchivist includes a learner, since the descriptor shows its promotion only later.
func (s *Service) isArchivist() bool {
	return s.Host.GetRange(archivistRange) != nil ||
		slices.Contains(s.listAssignedArchivists(), s.Overlay.SelfID())
}

// isPending is false for a failed store, which cannot take copies.
func (c *catchUp) isPending() bool {
	return !c.isDone && c.service.isArchivist() && c.service.bypass.getFault() == nil
}

func (c *catchUp) getError() error {
	c.updateHandover()
	if !c.service.isArchivist() && c.handoverArrival != 0 && !c.service.IsHandedOver(c.handoverArrival) {
		return errors.New("the audit log is not yet on the replicas of range 0")
	}
	if !c.isPending() {
		return nil
	}
	c.checkCopies()
	return errors.New("the audit log of the other servers is not yet on this server's disk")
}

// updateHandover ends the handover only while every archivist can take copies.
func (c *catchUp) updateHandover() {
	switch s := c.service; {
	case s.isArchivist():
		c.handoverArrival = s.Archive.LastArrival()
	case c.handoverArrival == 0:
	case !s.IsHandedOver(c.handoverArrival):
		s.copyTimer.ResetIfEarlier(s.env.Scheduler.Now().Add(copyDelay))
	case len(s.listArchivists()) >= max(len(s.listAssignedArchivists()), 1):
		c.handoverArrival = 0
	}
}

// listUncopied returns the peers among servers whose archives this server has not received.
func (c *catchUp) listUncopied(servers []wire.ID) []wire.ID {
	return slices.DeleteFunc(servers, func(server wire.ID) bool {
		return server == c.service.Overlay.SelfID() || c.arrivals[server] != nil && c.arrivals[server].isCopied
	})
}

// listSources returns peers and the working servers among others whose archives this server has not received.
func (c *catchUp) listSources(peers, others []wire.ID) []wire.ID {
	ring, sources := c.service.Overlay, slices.Clone(peers)
	for _, peer := range c.listUncopied(others) {
		if ring.IsAlive(peer) && !ring.IsDiskStalled(peer) && !slices.Contains(peers, peer) {
			sources = append(sources, peer)
		}
	}
	return sources
}

// countWholeCopies includes the archivists that have been replaced.
func (c *catchUp) countWholeCopies() (count int) {
	for _, arrival := range c.arrivals {
		if arrival.isCopied && !arrival.IsPartial {
			count++
		}
	}
	return count
}

func (c *catchUp) checkCopies() {
	s := c.service
	if c.updateHandover(); !s.isArchivist() {
		c.isDone = false
		clear(c.arrivals)
		if s.Archive.Completeness().WasWhole() && s.Overlay.IsJoined() && s.bypass.getFault() == nil {
			s.Archive.SetPartial(true, func(error) {}) // The next check repeats a failed write.
		}
		return
	}
	if c.isDone && !s.Archive.IsPartial() || c.isChecking {
		return
	}
	c.isChecking = true
	isComplete, archivists := s.Overlay.IsJoined(), s.listArchivists()
	peers := slices.DeleteFunc(slices.Clone(archivists), func(id wire.ID) bool { return id == s.Overlay.SelfID() })
	var counts archivistCounts
	countArchivist := func(completeness audit.Completeness) {
		if counts.answerCount++; completeness.WasWhole() {
			counts.wasWholeCount++
		}
	}
	if len(peers) < len(archivists) {
		countArchivist(s.Archive.Completeness())
	}
	checkSource := func(peer wire.ID, finish func()) {
		isArchivist := slices.Contains(peers, peer)
		c.checkCopy(peer, isArchivist, func(hasCopy, isRefused bool) {
			isComplete = isComplete && (hasCopy || isRefused)
			if arrival := c.arrivals[peer]; hasCopy && isArchivist && arrival != nil {
				countArchivist(arrival.Completeness)
			}
			finish()
		})
	}
	isQuorum := func(missingCount int) bool {
		counts.wholeCount = c.countWholeCopies()
		return isComplete && s.Archive.IsPartial() && s.isReadQuorum(counts, missingCount)
	}
	// The earlier answers include those of the archivists that have been replaced since.
	rpc.VisitAll(c.listSources(peers, wire.SortedIDs(c.arrivals)), checkSource, func() {
		var remaining []wire.ID
		if missing := c.listUncopied(s.listArchiveHolders()); !isQuorum(len(missing)) && isQuorum(0) {
			remaining = c.listSources(nil, missing)
		}
		rpc.VisitAll(remaining, checkSource, func() {
			if isQuorum(len(c.listUncopied(s.listArchiveHolders()))) {
				s.Archive.SetPartial(false, func(error) { c.finishCheck(true) })
			} else {
				c.finishCheck(isComplete)
			}
		})
	})
}

// finishCheck leaves an archive that is done, but partial, to the periodic check.
func (c *catchUp) finishCheck(isComplete bool) {
	c.isDone = c.isDone || isComplete
	c.service.env.Scheduler.AfterFunc(catchUpInterval, func() {
		if c.isChecking = false; !c.isDone {
			c.checkCopies()
		}
	})
}

func (c *catchUp) checkCopy(peer wire.ID, isArchivist bool, done func(hasCopy, isRefused bool)) {
	s := c.service
	var query arrivalQuery
	if arrival := c.arrivals[peer]; arrival != nil && !arrival.isCopied {
		query = arrivalQuery{s.Overlay.SelfID(), arrival.cursor}
	}
	arrivalMethod.Call(s.Methods, peer, query, func(answer arrivalState, err error) {
		if err != nil {
			_, isRefused := errors.AsType[*apierror.Error](err) // A peer with a failed store refuses.
			done(false, isRefused)
			return
		}
		s.AddLostBootIDs(answer.LostBootIDs...)
		member, _ := s.Overlay.GetMember(peer)
		if answer.bootID = member.BootID; !isArchivist {
			answer.Completeness = audit.Completeness{IsPartial: true}
		}
		arrival := c.arrivals[peer]
		// A lower number means that the peer has lost its disk, and after a restart it may have.
		if arrival == nil || answer.Number < arrival.Number || !arrival.isCopied && answer.bootID != arrival.bootID ||
			arrival.IsPartial && !answer.IsPartial {
			arrival, c.arrivals[peer] = &answer, &answer
		}
		s.Archive.AcceptTransfer(audit.Transfer{Source: peer}, func(cursor uint64, err error) {
			arrival.cursor, arrival.isCopied = cursor, err == nil && cursor >= arrival.Number
			done(arrival.isCopied, false)
		})
	})
}
