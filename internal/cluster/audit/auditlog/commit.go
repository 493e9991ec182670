package auditlog

import (
	"errors"
	"fmt"
	"slices"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
)

const (
	// maxCommitCount bounds the batches in progress, so that a surge of alarms cannot fill an archivist's queue.
	maxCommitCount = 4
	maxCommitBytes = 128 << 10
)

var errBacklog = errors.New("too many entries wait for the audit log")

// committer stores the records of actions outside the ranges' logs, which only this server knows. It sends
// them in the loop iteration of the action, so that they leave together with the action's own messages.
type committer struct {
	service     *Service
	pending     []pendingAuditEntry
	timer       *clock.Timer
	commitCount int
}

type pendingAuditEntry struct {
	entry audit.Entry
	done  func(error)
}

func newCommitter(s *Service) *committer {
	c := &committer{service: s}
	c.timer = s.env.Scheduler.NewTimer(c.commitBatch)
	return c
}

func (c *committer) commitRecord(record *wire.AuditRecord, done func(error)) {
	if len(c.pending) >= maxBypassCount {
		done(errBacklog)
		return
	}
	c.pending = append(c.pending, pendingAuditEntry{audit.Describe(record), done})
	c.timer.ResetAfter(0)
}

func (c *committer) commitBatch() {
	if len(c.pending) == 0 || c.commitCount == maxCommitCount {
		return
	}
	var transfer audit.Transfer
	for _, pending := range c.pending[:min(len(c.pending), bypassBatchCount)] {
		if transfer.Entries = append(transfer.Entries, pending.entry); transfer.CountBytes() >= maxCommitBytes {
			break
		}
	}
	batch := slices.Clone(c.pending[:len(transfer.Entries)])
	c.pending = slices.Delete(c.pending, 0, len(batch))
	c.commitCount++
	c.timer.ResetAfter(0)
	c.service.storeEntries(transfer.Entries, func(err error) {
		c.commitCount--
		c.timer.ResetAfter(0)
		for _, pending := range batch {
			pending.done(err)
		}
	})
}

// storeEntries calls done once a majority of the archivists has entries, so that every complete read finds
// them. If no majority answers, the disk of any server that stays in the ring suffices.
func (s *Service) storeEntries(entries []audit.Entry, done func(error)) {
	self, archivists := s.Overlay.SelfID(), s.listArchivists()
	servers := archivists
	if !slices.Contains(servers, self) && s.Overlay.Self().State != overlay.StateLeft {
		servers = append(slices.Clone(servers), self)
	}
	var archivistCount int
	var isStored, isDone bool
	failure := errNoArchivist
	rpc.VisitAll(servers, func(server wire.ID, finish func()) {
		importMethod.Call(s.Methods, server, entries, func(_ struct{}, err error) {
			defer finish()
			if err != nil {
				failure = err
				return
			}
			if isStored = true; slices.Contains(archivists, server) {
				archivistCount++
			}
			if !isDone && s.isArchivistMajority(archivistCount) {
				isDone = true
				done(nil)
			}
		})
	}, func() {
		switch {
		case isDone:
		case isStored:
			done(nil)
		default:
			// The cause stays text, because a store's refusal is no refusal of the caller's request.
			done(fmt.Errorf("no server could store the audit entry: %s", failure.Error()))
		}
	})
}

func (s *Service) isArchivistMajority(count int) bool {
	return 2*count > len(s.listAssignedArchivists())
}
