package operations

import (
	"errors"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/rpc"
)

const (
	// auditArrivalMethod returns a server's last arrival number, and makes it copy its archive now.
	auditArrivalMethod method[struct{}, uint64] = "audit_arrival"

	auditCatchUpInterval = 50 * time.Millisecond
)

// auditCatchUp establishes that this server, as an archivist, has what the other archivists had when it became one.
type auditCatchUp struct {
	service *Service
	// arrivals has the last arrival number of each archivist at its first answer.
	arrivals           map[wire.ID]uint64
	isDone, isChecking bool
}

func newAuditCatchUp(s *Service) *auditCatchUp {
	registerArchiveMethod(s, auditArrivalMethod, func(_ struct{}, done func(uint64, error)) {
		s.auditCopyTimer.ResetAfter(0)
		done(s.Archive.LastArrival(), nil)
	})
	c := &auditCatchUp{service: s, arrivals: map[wire.ID]uint64{}}
	s.env.Scheduler.AfterFunc(auditCatchUpInterval, c.checkCopies)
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
	if !c.isPending() {
		return nil
	}
	c.checkCopies()
	return errors.New("the audit log of the other servers is not yet on this server's disk")
}

func (c *auditCatchUp) checkCopies() {
	s := c.service
	if !s.isArchivist() {
		c.isDone = false
		clear(c.arrivals)
		return
	}
	if c.isDone || c.isChecking {
		return
	}
	c.isChecking = true
	isComplete := s.Overlay.IsJoined()
	rpc.VisitAll(s.listArchivists(), func(peer wire.ID, finish func()) {
		c.checkCopy(peer, func(hasCopy bool) {
			isComplete = isComplete && hasCopy
			finish()
		})
	}, func() {
		c.isDone = isComplete
		s.env.Scheduler.AfterFunc(auditCatchUpInterval, func() {
			c.isChecking = false
			c.checkCopies()
		})
	})
}

func (c *auditCatchUp) checkCopy(peer wire.ID, done func(hasCopy bool)) {
	s := c.service
	if peer == s.Overlay.SelfID() {
		done(true)
		return
	}
	auditArrivalMethod.call(s, peer, struct{}{}, func(arrival uint64, err error) {
		if err != nil {
			// A peer with a failed store, or of protocol version 2, refuses.
			_, isRefused := errors.AsType[*directory.Error](err)
			done(isRefused)
			return
		}
		if first, isKnown := c.arrivals[peer]; isKnown {
			arrival = min(arrival, first)
		}
		c.arrivals[peer] = arrival
		s.Archive.AcceptTransfer(audit.Transfer{Source: peer}, func(cursor uint64, err error) {
			done(err == nil && cursor >= arrival)
		})
	})
}
