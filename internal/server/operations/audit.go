package operations

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
)

// Every server archives the audit records that it sees, and copies its archive to the archivists:
// the voters of archivistRange. No step needs a majority.
const (
	archivistRange wire.RangeID = 0

	auditTransferMethod method[audit.Transfer, uint64]  = "audit_transfer"
	auditPageMethod     method[auditQuery, auditAnswer] = "audit_page"

	// auditCopyDelay lets records share a transfer.
	auditCopyDelay = 200 * time.Millisecond
	// auditCheckInterval separates the checks for new archivists, and the retries of a failed transfer.
	auditCheckInterval = 5 * time.Second
	// auditByteInterval paces the bytes that all servers together send to one archivist, so that
	// filling a new one leaves its event loop to the calls.
	auditByteInterval = 200 * time.Nanosecond
	// auditSyncBytes is what a transfer's fsync counts as in that pace.
	auditSyncBytes = 16 << 10
)

var errNoArchivist = fmt.Errorf("the audit log is on the replicas of range %d, and none of them answers", archivistRange)

type auditQuery struct {
	Filter audit.Filter `json:"filter"`
	// Archivists are asked afterwards, so a server whose records they all have returns nothing.
	Archivists []wire.ID `json:"archivists"`
}

type auditAnswer struct {
	audit.Page
	// LostBootIDs is auditReplication.lostBootIDs.
	LostBootIDs []uint64 `json:"lost_boot_ids,omitempty"`
}

type auditReplication struct {
	// Archive is this server's part of the audit log.
	Archive        *audit.Archive
	auditCopies    map[wire.ID]*auditCopy
	auditCopyTimer *clock.Timer
	auditBypass    *auditBypass
	auditCatchUp   *auditCatchUp
	// lostBootIDs identifies the servers that a forced recovery has declared lost, until they start again.
	lostBootIDs []uint64
}

// auditCopy is the progress of copying the local archive to one run of an archivist.
type auditCopy struct {
	bootID uint64
	// cursor is the arrival number up to which the archivist has the records, if isCursorKnown.
	cursor        uint64
	isCursorKnown bool
	isInProgress  bool
	// isRefused means that the archivist answers, but its audit store has a fault.
	isRefused bool
}

// OpenArchive starts the audit log. It must be called before Host.Start.
func (s *Service) OpenArchive(config audit.Config) (err error) {
	s.auditCopies = map[wire.ID]*auditCopy{}
	s.auditCopyTimer = s.env.Scheduler.AfterFunc(auditCheckInterval, s.copyArchive)
	s.Archive, err = audit.Open(s.env, config, func() {
		s.auditCopyTimer.ResetIfEarlier(s.env.Scheduler.Now().Add(auditCopyDelay))
	})
	if err != nil {
		return err
	}
	s.auditBypass = newAuditBypass(s, config.Table.Fault)
	s.auditCatchUp = newAuditCatchUp(s)
	s.Directory.OnAudit(s.auditBypass.appendRecord)
	s.Directory.SetAuditWriter(newAuditCommitter(s).commitRecord)
	s.Directory.SetAuditReader(s.FetchAuditPage)
	registerArchiveMethod(s, auditTransferMethod, s.Archive.AcceptTransfer)
	registerArchiveMethod(s, auditPageMethod, func(query auditQuery, done func(auditAnswer, error)) {
		if len(query.Archivists) > 0 && s.isArchiveCopied(query.Archivists) {
			done(auditAnswer{LostBootIDs: s.lostBootIDs}, nil)
			return
		}
		s.Archive.ReadPage(query.Filter, func(page audit.Page, err error) {
			done(auditAnswer{page, s.lostBootIDs}, err)
		})
	})
	return nil
}

func (s *Service) listArchivists() []wire.ID {
	return slices.DeleteFunc(s.Overlay.LocateRange(archivistRange).ListVoters(), func(id wire.ID) bool {
		return !s.Overlay.IsAlive(id) || s.Overlay.IsDiskStalled(id)
	})
}

// findAuditCopy returns nil after a restart of the archivist, which may have lost its disk.
func (s *Service) findAuditCopy(archivist wire.ID) *auditCopy {
	member, _ := s.Overlay.GetMember(archivist)
	if progress := s.auditCopies[archivist]; progress != nil && progress.bootID == member.BootID {
		return progress
	}
	return nil
}

// isArchiveCopied reports whether each of the archivists has all records of this server.
func (s *Service) isArchiveCopied(archivists []wire.ID) bool {
	return s.Archive.IsFlushed() && !slices.ContainsFunc(archivists, s.isArchivistBehind)
}

func (s *Service) isArchivistBehind(archivist wire.ID) bool {
	return s.lacksArrival(archivist, s.Archive.LastArrival())
}

func (s *Service) lacksArrival(archivist wire.ID, arrival uint64) bool {
	var cursor uint64
	if progress := s.findAuditCopy(archivist); progress != nil {
		cursor = progress.cursor
	}
	return archivist != s.Overlay.SelfID() && cursor < arrival
}

// isArchiveHandedOver reports whether the archivists have this server's records up to the number arrival.
func (s *Service) isArchiveHandedOver(arrival uint64) bool {
	if s.Overlay.IsDiskStalled(s.Overlay.SelfID()) {
		return true
	}
	if s.auditBypass.getFault() != nil {
		return len(s.auditBypass.recent) == 0
	}
	archivists := s.listArchivists()
	working := slices.DeleteFunc(slices.Clone(archivists), func(id wire.ID) bool {
		progress := s.findAuditCopy(id)
		return progress != nil && progress.isRefused
	})
	if len(working) > 0 {
		archivists = working
	}
	isStored := s.Archive.IsFlushed() || s.Archive.LastArrival() > arrival
	return isStored && !slices.ContainsFunc(archivists, func(id wire.ID) bool { return s.lacksArrival(id, arrival) })
}

func (s *Service) copyArchive() {
	s.auditCopyTimer.ResetAfter(s.env.AddJitter(auditCheckInterval))
	s.auditCatchUp.checkCopies()
	for _, archivist := range s.listArchivists() {
		if s.findAuditCopy(archivist) == nil {
			member, _ := s.Overlay.GetMember(archivist)
			s.auditCopies[archivist] = &auditCopy{bootID: member.BootID}
		}
		s.continueAuditCopy(archivist, s.auditCopies[archivist])
	}
}

func (s *Service) continueAuditCopy(archivist wire.ID, progress *auditCopy) {
	if progress != s.findAuditCopy(archivist) || progress.isInProgress || !s.isArchivistBehind(archivist) {
		return
	}
	send := func(transfer audit.Transfer, err error) {
		if transfer.Source = s.Overlay.SelfID(); err != nil {
			progress.isInProgress = false
			return
		}
		auditTransferMethod.call(s, archivist, transfer, func(cursor uint64, err error) {
			if _, progress.isRefused = errors.AsType[*directory.Error](err); err != nil {
				progress.isInProgress = false
				return
			}
			// A cursor beyond the archive counts the records of a disk that this server has lost.
			if progress.cursor, progress.isCursorKnown = cursor, true; cursor > s.Archive.LastArrival() {
				progress.cursor = 0
			}
			senderCount := s.Overlay.CountMembers()
			if s.isArchivist() { // It has the whole log, for which a new archivist's readiness waits.
				senderCount = min(senderCount, overlay.ReplicaCount)
			}
			byteCount := (transfer.CountBytes() + auditSyncBytes) * senderCount
			s.env.Scheduler.AfterFunc(auditByteInterval*time.Duration(byteCount), func() {
				progress.isInProgress = false
				s.continueAuditCopy(archivist, progress)
			})
		})
	}
	if progress.isInProgress = true; progress.isCursorKnown {
		s.Archive.ReadTransfer(progress.cursor, send)
	} else {
		send(audit.Transfer{}, nil)
	}
}

// FetchAuditPage returns the newest entries that filter selects. It first asks the other servers for
// what they have not yet copied, and then the archivists, so it misses no entry that is in transit.
// Without a read quorum of the archivists, it passes their page together with ErrPartialView.
func (s *Service) FetchAuditPage(filter audit.Filter, done func(audit.Page, error)) {
	archivists := s.listArchivists()
	others := slices.DeleteFunc(append(s.Overlay.ListPeers(), s.Overlay.SelfID()), func(peer wire.ID) bool {
		return !s.Overlay.IsAlive(peer) || slices.Contains(archivists, peer)
	})
	auditPageMethod.callAll(s, others, auditQuery{filter, archivists}, func(answers map[wire.ID]auditAnswer) {
		auditPageMethod.callAll(s, archivists, auditQuery{Filter: filter}, func(archivistAnswers map[wire.ID]auditAnswer) {
			if len(archivistAnswers) == 0 {
				done(audit.Page{}, errNoArchivist)
				return
			}
			maps.Copy(answers, archivistAnswers)
			pages := make([]audit.Page, 0, len(answers))
			for _, answer := range answers {
				pages = append(pages, answer.Page)
			}
			done(audit.MergePages(pages, filter.Limit), s.checkAuditAnswers(archivistAnswers, answers))
		})
	})
}

// checkAuditAnswers returns ErrPartialView unless answers, which include archivistAnswers, have every stored entry.
func (s *Service) checkAuditAnswers(archivistAnswers, answers map[wire.ID]auditAnswer) error {
	counts := archivistCounts{answerCount: len(archivistAnswers)}
	for server, answer := range answers {
		s.addLostBootIDs(answer.LostBootIDs...)
		if _, isArchivist := archivistAnswers[server]; isArchivist && answer.WasWhole() {
			if counts.wasWholeCount++; !answer.IsPartial {
				counts.wholeCount++
			}
		}
	}
	missing := slices.DeleteFunc(s.listArchiveHolders(), func(server wire.ID) bool {
		_, hasAnswered := answers[server]
		return hasAnswered
	})
	switch {
	case s.isAuditReadQuorum(counts, len(missing)):
		return nil
	case s.isAuditReadQuorum(counts, 0):
		return fmt.Errorf("%w: the servers %q may hold a part of the audit log; start or remove them",
			ErrPartialView, s.listServerNames(missing, nil))
	default:
		return fmt.Errorf("%w: the audit log is on the replicas of range %d, and only %d of them can be read and have caught up",
			ErrPartialView, archivistRange, counts.wholeCount)
	}
}

// listArchiveHolders returns the servers whose archives may have entries that no archivist has.
// A server with a zero boot ID has never announced itself.
func (s *Service) listArchiveHolders() (holders []wire.ID) {
	for _, member := range s.Overlay.ListCurrentMembers() {
		if member.BootID != 0 && !slices.Contains(s.lostBootIDs, member.BootID) {
			holders = append(holders, member.ID)
		}
	}
	return holders
}

func (s *Service) addLostBootIDs(bootIDs ...uint64) {
	s.lostBootIDs = slices.Compact(slices.Sorted(slices.Values(append(s.lostBootIDs, bootIDs...))))
}

// archivistCounts counts the archivists in a set of archives: all, those with Completeness.WasWhole, and the whole ones.
type archivistCounts struct{ answerCount, wasWholeCount, wholeCount int }

// isAuditReadQuorum reports whether a set of archives has every stored entry. It must have the whole archives of a
// majority of the archivists; or those of all archivists, of which a minority may be old copies, as in the recovery of
// a range; or the archive of every server. The set lacks missingCount of listArchiveHolders.
func (s *Service) isAuditReadQuorum(counts archivistCounts, missingCount int) bool {
	voterCount := len(s.Overlay.LocateRange(archivistRange).ListVoters())
	return s.Overlay.KnowsRing() && (s.isArchivistMajority(counts.wholeCount) || counts.wasWholeCount >= max(voterCount, 1) ||
		counts.answerCount >= voterCount && missingCount == 0)
}
