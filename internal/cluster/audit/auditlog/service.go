// Package auditlog replicates the servers' audit archives, and reads them as one log.
// The package is deterministic and not safe for concurrent use.
package auditlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/majority"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
)

// Every server archives the audit records that it sees, and copies its archive to the archivists:
// the voters of archivistRange. No step needs a majority.
const (
	archivistRange wire.RangeID = 0

	transferMethod method.Name[audit.Transfer, uint64] = "audit_transfer"
	// packedMethod and offerMethod need protocol version 4.
	packedMethod method.Name[audit.Transfer, uint64] = "audit_packed_transfer"
	offerMethod  method.Name[audit.Offer, uint64]    = "audit_offer"
	pageMethod   method.Name[pageQuery, pageAnswer]  = "audit_page"

	// copyDelay lets records share a transfer.
	copyDelay = 200 * time.Millisecond
	// checkInterval separates the checks for new archivists, and the retries of a failed transfer.
	checkInterval = 5 * time.Second
	// byteInterval paces the bytes that all servers together send to one archivist, so that
	// filling a new one leaves its event loop to the calls.
	byteInterval = 200 * time.Nanosecond
	// syncBytes is what a transfer's fsync counts as in that pace.
	syncBytes = 16 << 10
	// minOfferedCount is the size of an offer after one that named a record which the archivist lacked.
	minOfferedCount = 512
)

var errNoArchivist = fmt.Errorf("the audit log is on the replicas of range %d, and none of them answers", archivistRange)

type pageQuery struct {
	Filter audit.Filter `json:"filter"`
	// Archivists are asked afterwards, so a server whose records they all have returns nothing.
	Archivists []wire.ID `json:"archivists"`
	// Sender, unless zero, is the only server that must send the entries of a long page.
	Sender wire.ID `json:"sender,omitzero"`
}

type pageAnswer struct {
	audit.Page
	// Digest, unless nil, stands for the entries.
	Digest []byte `json:"digest,omitempty"`
	// LostBootIDs is Service.lostBootIDs.
	LostBootIDs []uint64 `json:"lost_boot_ids,omitempty"`
}

// Layers are the parts of a server that Service uses.
type Layers struct {
	Overlay   *overlay.Overlay
	Host      *replica.Host
	Directory *directoryservice.Service
	Methods   *method.Table
}

// Service is one server's share of the replication.
type Service struct {
	Layers
	env machine.Environment
	// Archive is this server's part of the audit log.
	Archive   *audit.Archive
	copies    map[wire.ID]*copyProgress
	copyTimer *clock.Timer
	bypass    *bypass
	catchUp   *catchUp
	// lostBootIDs identifies the servers that a forced recovery has declared lost, until they start again.
	lostBootIDs []uint64
}

// copyProgress is the progress of copying the local archive to one run of an archivist.
type copyProgress struct {
	bootID uint64
	// cursor is the arrival number up to which the archivist has the records, if isCursorKnown.
	cursor        uint64
	isCursorKnown bool
	isInProgress  bool
	// offeredCount, unless zero, makes the next step an offer of that many records.
	offeredCount int
	// isRefused means that the archivist answers, but its audit store has a fault.
	isRefused bool
}

// Open starts the audit log. It must be called before Host.Start.
func Open(env machine.Environment, layers Layers, config audit.Config) (s *Service, err error) {
	s = &Service{Layers: layers, env: env, copies: map[wire.ID]*copyProgress{}}
	s.copyTimer = s.env.Scheduler.AfterFunc(checkInterval, s.copyArchive)
	config.GetExpiryTime = s.Overlay.GetExpiryTime
	s.Archive, err = audit.Open(s.env, config, func() {
		s.copyTimer.ResetIfEarlier(s.env.Scheduler.Now().Add(copyDelay))
	})
	if err != nil {
		return nil, err
	}
	s.bypass = newBypass(s, config.Table.Fault)
	s.catchUp = newCatchUp(s)
	s.Directory.OnAudit(s.bypass.appendRecord)
	s.Directory.SetAuditWriter(newCommitter(s).commitRecord)
	s.Directory.SetAuditReader(s.FetchPage)
	s.Directory.SetAuditCutoff(s.Archive.ComputeCutoff)
	registerArchiveMethod(s, transferMethod, s.Archive.AcceptTransfer)
	registerArchiveMethod(s, packedMethod, s.Archive.AcceptTransfer)
	registerArchiveMethod(s, offerMethod, s.Archive.AcceptOffer)
	registerArchiveMethod(s, pageMethod, func(query pageQuery, done func(pageAnswer, error)) {
		if len(query.Archivists) > 0 && s.isArchiveCopied(query.Archivists) {
			done(pageAnswer{LostBootIDs: s.lostBootIDs}, nil)
			return
		}
		s.Archive.ReadPage(query.Filter, func(page audit.Page, err error) {
			answer := pageAnswer{Page: page, LostBootIDs: s.lostBootIDs}
			if !query.Sender.IsZero() && query.Sender != s.Overlay.SelfID() {
				answer.abbreviate()
			}
			done(answer, err)
		})
	})
	return s, nil
}

// StoreFault returns why the archive takes no writes, or nil.
func (s *Service) StoreFault() error { return s.bypass.getFault() }

// CheckCatchUp returns why the audit log may have too few copies without the other archivists, or nil.
func (s *Service) CheckCatchUp() error { return s.catchUp.getError() }

// listAssignedArchivists includes a suspended voter, which may have the only copy of an entry that an old disk lacks.
func (s *Service) listAssignedArchivists() []wire.ID {
	descriptor := s.Overlay.LocateRange(archivistRange)
	archivists := descriptor.ListVoters()
	// Replicas are ordered by age, so the suspended voter precedes its replacement.
	index := slices.IndexFunc(descriptor.Replicas, func(candidate overlay.Replica) bool { return candidate.IsLearner })
	if index >= 0 && len(archivists) == overlay.ReplicaCount-1 {
		archivists = append(archivists, descriptor.Replicas[index].Server)
	}
	return archivists
}

// listArchivists returns those that work.
func (s *Service) listArchivists() []wire.ID {
	return slices.DeleteFunc(s.listAssignedArchivists(), func(id wire.ID) bool {
		return !s.Overlay.IsAlive(id) || s.Overlay.IsDiskStalled(id)
	})
}

// findCopy returns nil after a restart of the archivist, which may have lost its disk.
func (s *Service) findCopy(archivist wire.ID) *copyProgress {
	member, _ := s.Overlay.GetMember(archivist)
	if progress := s.copies[archivist]; progress != nil && progress.bootID == member.BootID {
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
	if progress := s.findCopy(archivist); progress != nil {
		cursor = progress.cursor
	}
	return archivist != s.Overlay.SelfID() && cursor < arrival
}

// IsHandedOver reports whether the archivists have this server's records up to the number arrival.
func (s *Service) IsHandedOver(arrival uint64) bool {
	if s.Overlay.IsDiskStalled(s.Overlay.SelfID()) {
		return true
	}
	if s.bypass.getFault() != nil {
		return len(s.bypass.recent) == 0
	}
	archivists := s.listArchivists()
	working := slices.DeleteFunc(slices.Clone(archivists), func(id wire.ID) bool {
		progress := s.findCopy(id)
		return progress != nil && progress.isRefused
	})
	if len(working) > 0 {
		archivists = working
	}
	isStored := s.Archive.IsFlushed() || s.Archive.LastArrival() > arrival
	return isStored && !slices.ContainsFunc(archivists, func(id wire.ID) bool { return s.lacksArrival(id, arrival) })
}

func (s *Service) copyArchive() {
	s.copyTimer.ResetAfter(s.env.AddJitter(checkInterval))
	s.catchUp.checkCopies()
	for _, archivist := range s.listArchivists() {
		if s.findCopy(archivist) == nil {
			member, _ := s.Overlay.GetMember(archivist)
			s.copies[archivist] = &copyProgress{bootID: member.BootID}
		}
		s.continueCopy(archivist, s.copies[archivist])
	}
}

// continueCopy takes the next step. An archivist that is over a transfer behind gets offers between the transfers.
func (s *Service) continueCopy(archivist wire.ID, progress *copyProgress) {
	if progress != s.findCopy(archivist) || progress.isInProgress || !s.isArchivistBehind(archivist) {
		return
	}
	step := copyStep{service: s, archivist: archivist, progress: progress, startedAt: s.env.Scheduler.Now()}
	switch progress.isInProgress = true; {
	case !progress.isCursorKnown:
		step.sendTransfer(audit.Transfer{}, nil)
	case progress.offeredCount > 0:
		s.Archive.ReadOffer(progress.cursor, progress.offeredCount, step.sendOffer)
	default:
		s.Archive.ReadPackedTransfer(progress.cursor, step.sendTransfer)
	}
}

// copyStep is one call to an archivist.
type copyStep struct {
	service   *Service
	archivist wire.ID
	progress  *copyProgress
	startedAt clock.Time
}

func (c copyStep) sendTransfer(transfer audit.Transfer, err error) {
	s := c.service
	if transfer.Source = s.Overlay.SelfID(); err != nil {
		c.progress.isInProgress = false
		return
	}
	if transfer.IsFull() {
		c.progress.offeredCount = minOfferedCount
	}
	selected := transferMethod
	if transfer.Packed != nil {
		selected = packedMethod
	}
	selected.Call(s.Methods, c.archivist, transfer, func(cursor uint64, err error) {
		c.finish(transfer.CountBytes(), cursor, err)
	})
}

func (c copyStep) sendOffer(offer audit.Offer, err error) {
	s := c.service
	if offer.Source, c.progress.offeredCount = s.Overlay.SelfID(), 0; err != nil {
		c.progress.isInProgress = false
		return
	}
	offerMethod.Call(s.Methods, c.archivist, offer, func(cursor uint64, err error) {
		if err == nil && cursor > offer.After && cursor == offer.GetLastArrival() {
			c.progress.offeredCount = audit.MaxOfferedCount
		}
		c.finish(0, cursor, err) // The event loop does not decode the records of an offer.
	})
}

func (c copyStep) finish(byteCount int, cursor uint64, err error) {
	s, progress := c.service, c.progress
	if _, progress.isRefused = errors.AsType[*apierror.Error](err); err != nil {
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
	interval := byteInterval * time.Duration((byteCount+syncBytes)*senderCount)
	s.env.Scheduler.AfterFunc(max(interval-s.env.Scheduler.Since(c.startedAt), 0), func() {
		progress.isInProgress = false
		s.continueCopy(c.archivist, progress)
	})
}

// FetchPage returns the newest entries that filter selects. It first asks the other servers for
// what they have not yet copied, and then the archivists, so it misses no entry that is in transit.
// Without a read quorum of the archivists, it passes their page together with majority.ErrPartialView.
func (s *Service) FetchPage(filter audit.Filter, done func(audit.Page, error)) {
	archivists := s.listArchivists()
	others := slices.DeleteFunc(append(s.Overlay.ListPeers(), s.Overlay.SelfID()), func(peer wire.ID) bool {
		return !s.Overlay.IsAlive(peer) || slices.Contains(archivists, peer)
	})
	query := pageQuery{Filter: filter, Archivists: archivists}
	pageMethod.CallAll(s.Methods, others, query, func(answers map[wire.ID]pageAnswer) {
		s.fetchArchivistPages(archivists, filter, func(archivistAnswers map[wire.ID]pageAnswer) {
			if len(archivistAnswers) == 0 {
				done(audit.Page{}, errNoArchivist)
				return
			}
			maps.Copy(answers, archivistAnswers)
			pages := make([]audit.Page, 0, len(answers))
			for _, answer := range answers {
				pages = append(pages, answer.Page)
			}
			done(audit.MergePages(pages, filter.Limit), s.checkAnswers(archivistAnswers, answers))
		})
	})
}

// checkAnswers returns majority.ErrPartialView unless answers, which include archivistAnswers, have every stored entry.
func (s *Service) checkAnswers(archivistAnswers, answers map[wire.ID]pageAnswer) error {
	counts := archivistCounts{answerCount: len(archivistAnswers)}
	for server, answer := range answers {
		s.AddLostBootIDs(answer.LostBootIDs...)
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
	case s.isReadQuorum(counts, len(missing)):
		return nil
	case s.isReadQuorum(counts, 0):
		return fmt.Errorf("%w: the servers %q may hold a part of the audit log; start or remove them",
			majority.ErrPartialView, s.Overlay.ListServerNames(missing, nil))
	default:
		return fmt.Errorf("%w: the audit log is on the replicas of range %d, and only %d of them can be read and have caught up",
			majority.ErrPartialView, archivistRange, counts.wholeCount)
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

// AddLostBootIDs declares the archives of those runs of servers lost, so that no read waits for them.
func (s *Service) AddLostBootIDs(bootIDs ...uint64) {
	s.lostBootIDs = slices.Compact(slices.Sorted(slices.Values(append(s.lostBootIDs, bootIDs...))))
}

// archivistCounts counts the archivists in a set of archives: all, those with Completeness.WasWhole, and the whole ones.
type archivistCounts struct{ answerCount, wasWholeCount, wholeCount int }

// isReadQuorum reports whether a set of archives has every stored entry. It must have the whole archives of a
// majority of the archivists; or those of all archivists, of which a minority may be old copies, as in the recovery of
// a range; or the archive of every server. The set lacks missingCount of listArchiveHolders.
func (s *Service) isReadQuorum(counts archivistCounts, missingCount int) bool {
	voterCount := len(s.listAssignedArchivists())
	return s.Overlay.KnowsRing() && (s.isArchivistMajority(counts.wholeCount) || counts.wasWholeCount >= max(voterCount, 1) ||
		counts.answerCount >= voterCount && missingCount == 0)
}
