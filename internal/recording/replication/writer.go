package replication

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording/archive"
)

const (
	// Writes share a commit per commitInterval, unless they are urgent or amount to eagerCommitBytes.
	commitInterval   = time.Second
	eagerCommitBytes = 2 << 20
	// Limits on what waits for a slow disk.
	maxPendingBytes  = 64 << 20
	maxPendingWrites = 65536
	// A commit has stalled after twice the duration of the previous one, within these limits. After
	// haltTimeout the store counts as failed.
	minStallTimeout = 2 * time.Second
	maxStallTimeout = 10 * time.Second
	haltTimeout     = time.Minute
	// reopenInterval is how often a failed or full store is tried again.
	reopenInterval = 5 * time.Second
)

var (
	errWriterBusy = errors.New("too many writes wait for the disk")
	errStalled    = errors.New("a write of recordings does not complete; check the disk, and restart the server")
)

// storeState says whether the local archive takes writes. Other servers bypass one that does not.
type storeState uint8

const (
	storeStateOpening storeState = iota
	storeStateWorking
	storeStateStalled
	storeStateFailed
)

// writer opens the archive, collects writes, and commits them one batch at a time.
type writer struct {
	state storeState
	// fault is the cause of storeStateStalled or storeStateFailed.
	fault error
	// isOpen permits reads. isMigrated says that the digests and reports are complete too.
	isOpen, isMigrated bool
	// hasAllScopes is the result of archive.Archive.AddMissingScopes.
	hasAllScopes bool
	earlyReads   []func()

	pending, committing writeBatch
	timer, stallTimer   *clock.Timer
	isCommitting, isDue bool
	commitStartedAt     clock.Time
	commitDuration      time.Duration

	usedBytes, freeBytes int64
}

type writeBatch struct {
	writes    []*archive.Write
	waiters   []writeWaiter
	byteCount int
}

type writeWaiter struct {
	writes []*archive.Write
	done   func(error)
}

// commitResult is what the Volume's writer reports to the machine.
type commitResult struct {
	openErr, writeErr error
	isMigrated        bool
	hasAllScopes      bool
	freeBytes         int64
	// confirmedPeers is set after openErr.
	confirmedPeers []wire.ID
	// These are set by the commit that opened the archive.
	clockCorrections []byte
	lineage          uint64
	awaitedPeers     archive.AwaitedPeers
	intervals        map[wire.ID]*wire.StoreInterval
}

func (r *commitResult) readOpenedArchive(opened *archive.Archive) error {
	var intervalsErr, peersErr, clockErr error
	r.intervals, intervalsErr = opened.ListIntervals()
	r.awaitedPeers, peersErr = opened.ListAwaitedPeers()
	r.clockCorrections, clockErr = opened.ReadClockCorrections()
	return cmp.Or(intervalsErr, peersErr, clockErr)
}

func (s *Store) initializeWriter() {
	s.writer.timer = s.env.Scheduler.AfterFunc(0, s.commit)
	s.writer.commitDuration = maxStallTimeout // Opening may take that long.
	s.writer.stallTimer = s.env.Scheduler.NewTimer(s.handleStall)
}

func (w *writer) getFillRatio() float32 {
	return float32(w.usedBytes) / float32(max(w.usedBytes+w.freeBytes, 1))
}

// writeArchive passes the first error of writes to done: after their commit, or at once if it refuses them.
func (s *Store) writeArchive(writes []*archive.Write, isUrgent bool, done func(error)) {
	w := &s.writer
	isSaturated := w.pending.byteCount > maxPendingBytes || len(w.pending.writes) > maxPendingWrites
	if isSaturated || w.fault != nil && (w.isCommitting || !w.isOpen) {
		done(cmp.Or(w.fault, errWriterBusy))
		return
	}
	w.pending.writes = append(w.pending.writes, writes...)
	w.pending.waiters = append(w.pending.waiters, writeWaiter{writes, done})
	for _, write := range writes {
		w.pending.byteCount += len(write.Audio)
	}
	switch {
	case isUrgent || w.pending.byteCount >= eagerCommitBytes || s.stats.IsDiskFull: // A refusal needs no sync.
		w.timer.ResetIfEarlier(s.getTime())
	case w.pending.byteCount == 0: // No talker waits, and the reports of other servers follow.
		w.timer.ResetIfEarlier(s.getTime().Add(commitInterval))
	default:
		w.timer.ResetIfEarlier(max(w.commitStartedAt.Add(commitInterval), s.getTime()))
	}
}

func (s *Store) commit() {
	w := &s.writer
	if w.isDue = w.isCommitting; w.isCommitting {
		return
	}
	s.addAwaitedPeersWrite(&w.pending)
	w.committing, w.pending, w.isCommitting, w.commitStartedAt = w.pending, writeBatch{}, true, s.getTime()
	w.stallTimer.ResetAfter(min(max(2*w.commitDuration, minStallTimeout), maxStallTimeout))
	writes, wasOpen, now := w.committing.writes, w.isOpen, s.getWallMillis()
	result, confirmedPeers := commitResult{isMigrated: w.isMigrated, hasAllScopes: w.hasAllScopes && wasOpen}, s.lost.requests.listConfirmed()
	s.volume.RunWrite(func() {
		if result.openErr = s.volume.Open(); result.openErr == nil && !wasOpen {
			result.lineage, result.openErr = s.volume.Lineage(), result.readOpenedArchive(s.archive)
		}
		if result.openErr != nil {
			result.confirmedPeers = s.volume.MergeConfirmedPeers(confirmedPeers)
			return
		}
		if result.writeErr = s.archive.Apply(writes); result.writeErr == nil && !result.isMigrated {
			result.isMigrated, result.writeErr = s.archive.Migrate(now)
		}
		if result.writeErr == nil && !result.hasAllScopes {
			result.hasAllScopes, result.writeErr = s.archive.AddMissingScopes()
		}
		result.freeBytes = s.volume.MeasureFreeBytes()
	}, func() { s.finishCommit(result) })
}

func (s *Store) finishCommit(result commitResult) {
	w, batch := &s.writer, s.writer.committing
	w.stallTimer.Stop()
	w.committing, w.isCommitting, w.commitDuration = writeBatch{}, false, s.env.Scheduler.Since(w.commitStartedAt)
	w.usedBytes, w.freeBytes = w.usedBytes+int64(batch.byteCount), result.freeBytes
	s.Locations.AddIntervals(result.intervals)
	if result.openErr == nil && !w.isOpen {
		s.loadClockCorrections(result.clockCorrections)
		s.loadAwaitedPeers(result.awaitedPeers, result.lineage, len(result.intervals) > 0)
	}
	if result.openErr == nil && !w.isOpen || result.isMigrated && !w.isMigrated {
		s.beginCatchUp(len(result.intervals) > 0)
	}
	w.isOpen, w.isMigrated, w.hasAllScopes = result.openErr == nil, result.isMigrated, result.hasAllScopes
	if w.isOpen {
		clear(s.lost.requests)
	} else {
		s.pollReplacedCopies(result.confirmedPeers)
	}
	err := cmp.Or(result.openErr, result.writeErr)
	isRefusedAsFull := func(write *archive.Write) bool { return errors.Is(write.Err, archive.ErrFull) }
	s.setDiskFull(errors.Is(err, archive.ErrFull) || w.isOpen && w.freeBytes == 0 ||
		slices.ContainsFunc(batch.writes, isRefusedAsFull))
	if err != nil && !errors.Is(result.writeErr, archive.ErrFull) {
		s.setStoreState(storeStateFailed, err)
	} else {
		s.setStoreState(storeStateWorking, nil)
	}
	s.finishAwaitedPeersWrite(batch)
	for _, waiter := range batch.waiters {
		outcome := result.openErr
		for _, write := range waiter.writes {
			outcome = cmp.Or(outcome, write.Err)
		}
		waiter.done(outcome)
	}
	if isConverted := w.isMigrated && w.hasAllScopes; w.isDue || err == nil && !isConverted {
		w.timer.ResetAfter(0)
	} else if !w.isOpen || !isConverted || s.stats.IsDiskFull {
		w.timer.ResetIfEarlier(s.getTime().Add(reopenInterval))
	}
}

// handleStall fails the waiting writes, so that their senders select other servers. The commit may still complete.
func (s *Store) handleStall() {
	w := &s.writer
	if remaining := haltTimeout - s.env.Scheduler.Since(w.commitStartedAt); remaining > 0 {
		w.stallTimer.ResetAfter(remaining)
		s.setStoreState(storeStateStalled, errStalled)
	} else {
		s.setStoreState(storeStateFailed, errStalled)
	}
	waiters := slices.Concat(w.committing.waiters, w.pending.waiters)
	w.committing.waiters, w.pending = nil, writeBatch{}
	for _, waiter := range waiters {
		waiter.done(errStalled)
	}
}

func (s *Store) setStoreState(state storeState, fault error) {
	w := &s.writer
	if fault != nil {
		s.reportDiskError(fault)
	} else if w.fault != nil {
		s.env.Logger.Info("the recordings' storage works again")
	}
	earlyReads := w.earlyReads
	w.state, w.fault, w.earlyReads = state, fault, nil
	for _, read := range earlyReads {
		read()
	}
}

func (s *Store) setDiskFull(isFull bool) {
	if isFull && !s.stats.IsDiskFull {
		s.env.Logger.Error("the disk has no free space for recordings; new bursts go to other servers or are not stored")
	} else if !isFull && s.stats.IsDiskFull {
		s.env.Logger.Info("the disk has free space for recordings again")
	}
	s.stats.IsDiskFull = isFull
}
