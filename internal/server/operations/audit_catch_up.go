package operations

import (
	"errors"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/cluster/rpc"
)

const (
	// auditArrivalMethod returns a server's last arrival number, and makes it copy its archive now.
	auditArrivalMethod method[struct{}, auditArrival] = "audit_arrival"

	auditCatchUpInterval = 50 * time.Millisecond
)

// auditArrival is the state of an archive.
type auditArrival struct {
	Number    uint64 `json:"number"`
	IsPartial bool   `json:"is_partial,omitempty"`
	// isCopied means that the asking server has the records up to Number.
	isCopied bool
}

// auditCatchUp establishes that this server, as an archivist, has what the other archivists had when it became one,
// and that its successors have what it had as one.
// It is done with the records of the live ones. The archive stays partial until it has those of a read quorum.
type auditCatchUp struct {
	service *Service
	// arrivals has the first answer of each archivist, or its first that was not partial.
	arrivals           map[wire.ID]*auditArrival
	isDone, isChecking bool
	// handoverArrival is the last arrival number that this server had as an archivist, or zero once its successors have it.
	// Any server may have been an archivist before its start.
	handoverArrival uint64
}

func newAuditCatchUp(s *Service) *auditCatchUp {
	registerArchiveMethod(s, auditArrivalMethod, func(_ struct{}, done func(auditArrival, error)) {
		s.auditCopyTimer.ResetAfter(0)
		done(auditArrival{Number: s.Archive.LastArrival(), IsPartial: s.Archive.IsPartial()}, nil)
	})
	c := &auditCatchUp{service: s, arrivals: map[wire.ID]*auditArrival{}, handoverArrival: s.Archive.LastArrival()}
	s.env.Scheduler.AfterFunc(auditCatchUpInterval, c.checkCopies)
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
		slices.Contains(s.Overlay.LocateRange(archivistRange).ListVoters(), s.Overlay.SelfID())
}

// isPending is false for a failed store, which cannot take copies.
func (c *auditCatchUp) isPending() bool {
	return !c.isDone && c.service.isArchivist() && c.service.auditBypass.getFault() == nil
}

// getError returns why the audit log may have too few copies without the other archivists, or nil.
func (c *auditCatchUp) getError() error {
	if c.updateHandover(); !c.service.isArchivist() && c.handoverArrival != 0 && !c.service.isArchiveHandedOver(c.handoverArrival) {
		return errors.New("the audit log is not yet on the replicas of range 0")
	}
	if !c.isPending() {
		return nil
	}
	c.checkCopies()
	return errors.New("the audit log of the other servers is not yet on this server's disk")
}

// updateHandover ends the handover only while every archivist can take copies.
func (c *auditCatchUp) updateHandover() {
	switch s := c.service; {
	case s.isArchivist():
		c.handoverArrival = s.Archive.LastArrival()
	case c.handoverArrival == 0:
	case !s.isArchiveHandedOver(c.handoverArrival):
		s.auditCopyTimer.ResetIfEarlier(s.env.Scheduler.Now().Add(auditCopyDelay))
	case len(s.listArchivists()) >= max(len(s.Overlay.LocateRange(archivistRange).ListVoters()), 1):
		c.handoverArrival = 0
	}
}

// listSources returns peers and the archivists that have been replaced since their first answer.
func (c *auditCatchUp) listSources(peers []wire.ID) []wire.ID {
	ring, sources := c.service.Overlay, slices.Clone(peers)
	for _, peer := range wire.SortedIDs(c.arrivals) {
		if ring.IsAlive(peer) && !ring.IsDiskStalled(peer) && !slices.Contains(sources, peer) {
			sources = append(sources, peer)
		}
	}
	return sources
}

// listAwaited returns the servers, except removed ones, whose whole archive this partial one has not received.
func (c *auditCatchUp) listAwaited() []wire.ID {
	return slices.DeleteFunc(wire.SortedIDs(c.arrivals), func(peer wire.ID) bool {
		member, isKnown := c.service.Overlay.GetMember(peer)
		return !c.service.Archive.IsPartial() || c.arrivals[peer].IsPartial || c.arrivals[peer].isCopied ||
			!isKnown || member.State == overlay.StateLeft
	})
}

// countWholeCopies includes the archivists that have been replaced.
func (c *auditCatchUp) countWholeCopies() (count int) {
	for _, arrival := range c.arrivals {
		if arrival.isCopied && !arrival.IsPartial {
			count++
		}
	}
	return count
}

func (c *auditCatchUp) checkCopies() {
	s := c.service
	if c.updateHandover(); !s.isArchivist() {
		c.isDone = false
		clear(c.arrivals)
		if !s.Archive.IsPartial() && s.Overlay.IsJoined() && s.auditBypass.getFault() == nil {
			s.Archive.SetPartial(true, func(error) {}) // The next check repeats a failed write.
		}
		return
	}
	if c.isDone && !s.Archive.IsPartial() || c.isChecking {
		return
	}
	c.isChecking = true
	isComplete, copyCount := s.Overlay.IsJoined(), 0
	archivists := s.listArchivists()
	peers := slices.DeleteFunc(slices.Clone(archivists), func(id wire.ID) bool { return id == s.Overlay.SelfID() })
	rpc.VisitAll(c.listSources(peers), func(peer wire.ID, finish func()) {
		c.checkCopy(peer, func(hasCopy, isRefused bool) {
			if isComplete = isComplete && (hasCopy || isRefused); hasCopy && slices.Contains(peers, peer) {
				copyCount++
			}
			finish()
		})
	}, func() {
		selfCount := len(archivists) - len(peers)
		if isComplete && s.Archive.IsPartial() &&
			s.isAuditReadQuorum(selfCount+copyCount, c.countWholeCopies(), len(c.listAwaited())) {
			s.Archive.SetPartial(false, func(error) { c.finishCheck(true) })
		} else {
			c.finishCheck(isComplete)
		}
	})
}

// finishCheck leaves an archive that is done, but partial, to the periodic check.
func (c *auditCatchUp) finishCheck(isComplete bool) {
	c.isDone = c.isDone || isComplete
	c.service.env.Scheduler.AfterFunc(auditCatchUpInterval, func() {
		if c.isChecking = false; !c.isDone {
			c.checkCopies()
		}
	})
}

func (c *auditCatchUp) checkCopy(peer wire.ID, done func(hasCopy, isRefused bool)) {
	s := c.service
	auditArrivalMethod.call(s, peer, struct{}{}, func(answer auditArrival, err error) {
		if err != nil {
			// A peer with a failed store refuses. So does one of protocol version 2, which copies but cannot confirm it.
			_, isRefused := errors.AsType[*directory.Error](err)
			member, _ := s.Overlay.GetMember(peer)
			isCopied := isRefused && member.ProtocolVersion() < wire.ProtocolVersion3
			if isCopied {
				c.arrivals[peer] = &auditArrival{isCopied: true}
			}
			done(isCopied, isRefused)
			return
		}
		arrival := c.arrivals[peer]
		// A lower number means that the peer has lost its disk.
		if arrival == nil || answer.Number < arrival.Number || arrival.IsPartial && !answer.IsPartial {
			arrival, c.arrivals[peer] = &answer, &answer
		}
		s.Archive.AcceptTransfer(audit.Transfer{Source: peer}, func(cursor uint64, err error) {
			arrival.isCopied = err == nil && cursor >= arrival.Number
			done(arrival.isCopied, false)
		})
	})
}
