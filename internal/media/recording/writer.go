package recording

import (
	"errors"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/media/recording/archive"
)

const (
	// Bursts share a commit per commitInterval, unless they amount to eagerCommitBytes. Holds and receipts
	// wait for such a commit, at most for lazyCommitDelay.
	commitInterval   = time.Second
	eagerCommitBytes = 256 << 10
	lazyCommitDelay  = 10 * time.Second
	// Limits on what waits for a slow disk.
	maxPendingBytes  = 64 << 20
	maxPendingWrites = 65536
	expiryInterval   = time.Minute
)

var errWriterBusy = errors.New("too many writes wait for the disk")

// writer collects writes, and commits them one batch at a time.
type writer struct {
	pending      writeBatch
	committing   writeBatch
	timer        *clock.Timer
	isCommitting bool
	isDue        bool
	lastCommit   clock.Time
	isExpiryDue  bool
	expiryTimer  *clock.Timer
	// startedAt and startedAtMillis are the start of the server on the monotonic and the wall clock.
	startedAt       clock.Time
	startedAtMillis int64
}

type writeBatch struct {
	bursts []archive.BurstWrite
	// callbacks has an element, possibly nil, for each of bursts.
	callbacks []func(error)
	receipts  []archive.ReceiptWrite
	byteCount int
}

func (s *Service) initializeWriter() {
	w := &s.writer
	w.timer, w.startedAt, w.startedAtMillis = s.env.Scheduler.NewTimer(s.commit), s.getTime(), s.getWallMillis()
	w.expiryTimer = s.env.Scheduler.AfterFunc(s.env.AddJitter(expiryInterval), func() {
		w.isExpiryDue = true
		w.expiryTimer.ResetAfter(expiryInterval)
		s.commit()
	})
}

func (w *writer) isSaturated() bool {
	return w.pending.byteCount > maxPendingBytes || len(w.pending.bursts)+len(w.pending.receipts) > maxPendingWrites
}

// writeBurst passes the outcome to done after the commit. A write without done is not urgent.
func (s *Service) writeBurst(write archive.BurstWrite, done func(error)) {
	w := &s.writer
	if w.isSaturated() {
		if done != nil {
			done(errWriterBusy)
		}
		return
	}
	w.pending.bursts, w.pending.callbacks = append(w.pending.bursts, write), append(w.pending.callbacks, done)
	switch w.pending.byteCount += len(write.Audio); {
	case done == nil:
		s.scheduleLazyCommit()
	case len(write.Audio) == 0 || w.pending.byteCount >= eagerCommitBytes:
		w.timer.ResetIfEarlier(s.getTime())
	default:
		w.timer.ResetIfEarlier(max(w.lastCommit.Add(commitInterval), s.getTime()))
	}
}

func (s *Service) scheduleLazyCommit() {
	delay := lazyCommitDelay
	if s.layers.Overlay.Self().State != overlay.StateActive {
		delay = 0
	}
	s.writer.timer.ResetIfEarlier(s.getTime().Add(delay))
}

func (s *Service) commit() {
	w := &s.writer
	if w.isDue = w.isCommitting; w.isCommitting {
		return
	}
	// A wall clock that has jumped ahead must not delete anything.
	now := min(s.getWallMillis(), w.startedAtMillis+s.env.Scheduler.Since(w.startedAt).Milliseconds())
	batch, isExpiryDue := w.pending, w.isExpiryDue
	w.pending, w.isExpiryDue, w.isCommitting, w.lastCommit = writeBatch{}, false, true, s.getTime()
	w.committing = batch
	w.timer.Stop()
	var outcomes []error
	var expiryErr error
	var isFull, hasMoreExpired bool
	s.volume.RunWrite(func() {
		if isExpiryDue {
			hasMoreExpired, expiryErr = s.archive.Expire(now)
		}
		outcomes, isFull = s.archive.Write(batch.bursts, batch.receipts)
	}, func() {
		w.committing, w.isCommitting, w.isExpiryDue = writeBatch{}, false, w.isExpiryDue || hasMoreExpired
		for index, err := range outcomes {
			isFull = isFull || errors.Is(err, archive.ErrFull)
			if err != nil && !errors.Is(err, archive.ErrFull) && !errors.Is(err, archive.ErrAudioRequired) {
				s.reportDiskError(err)
			}
			if done := batch.callbacks[index]; done != nil {
				done(err)
			}
		}
		if expiryErr != nil {
			s.reportDiskError(expiryErr)
		}
		s.setDiskFull(isFull)
		if w.isDue || hasMoreExpired {
			w.timer.ResetAfter(0)
		}
	})
}

func (s *Service) setDiskFull(isFull bool) {
	if isFull && !s.stats.IsDiskFull {
		s.env.Logger.Error("the disk has no room for recordings; new bursts go to other servers or are not stored")
	} else if !isFull && s.stats.IsDiskFull {
		s.env.Logger.Info("the disk has room for recordings again")
	}
	s.stats.IsDiskFull = isFull
}
