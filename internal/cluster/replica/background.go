package replica

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
)

const (
	// A command of at least minBulkBytes is administration: no call has one that large.
	minBulkBytes = 2 << 10
	// maxBulkBytesInFlight bounds the bulk commands that a server has proposed and not yet applied, and
	// so what its followers apply at once. A larger command is proposed alone.
	maxBulkBytesInFlight = 128 << 10
	// maxBackgroundJobs bounds the waiting jobs. Further requests are refused, and their senders retry.
	maxBackgroundJobs = 1024
	// busyDelayFactor lengthens the wait after background work while the server is busy with calls.
	busyDelayFactor = 3
	// maxBackgroundDelay limits the effect of an iteration during which the process was paused.
	maxBackgroundDelay = time.Second
)

// backgroundQueue runs the work whose cost grows with the directory, below the calls: one job per
// iteration of the event loop. After an iteration with such work it waits as long as that iteration took,
// so the work gets at most half of the loop, and a quarter of a busy server's.
type backgroundQueue struct {
	scheduler *clock.Scheduler
	isBusy    func() bool
	jobs      []backgroundJob
	timer     *clock.Timer
	// chargedSince is the start of the iteration that is being measured, or zero.
	chargedSince  clock.Time
	resumeAt      clock.Time
	bytesInFlight int
}

type backgroundJob struct {
	// byteCount is the size of the command that run proposes. The caller of add releases it.
	byteCount int
	run       func()
}

func newBackgroundQueue(scheduler *clock.Scheduler) *backgroundQueue {
	q := &backgroundQueue{scheduler: scheduler, isBusy: func() bool { return false }}
	q.timer = scheduler.NewTimer(q.runNextJob)
	return q
}

// IsBusy returns the result of the check of SetBusyCheck.
func (h *Host) IsBusy() bool { return h.background.isBusy() }

// SetBusyCheck slows the background work and combines more writes for as long as isBusy returns true.
func (h *Host) SetBusyCheck(isBusy func() bool) {
	h.background.isBusy, h.writer.isBusy = isBusy, isBusy
}

func (q *backgroundQueue) isFull() bool { return len(q.jobs) >= maxBackgroundJobs }

func (q *backgroundQueue) add(job backgroundJob) {
	q.jobs = append(q.jobs, job)
	q.wake()
}

// release reports that a job's command is no longer in flight.
func (q *backgroundQueue) release(byteCount int) {
	q.bytesInFlight -= byteCount
	q.wake()
}

func (q *backgroundQueue) wake() {
	if !q.timer.IsArmed() {
		q.timer.ResetAt(max(q.resumeAt, q.scheduler.Now()))
	}
}

// chargeIteration counts the current iteration as background work. The scheduler's time advances only
// between iterations, so the earliest timer observes its duration.
func (q *backgroundQueue) chargeIteration() {
	if q.chargedSince == 0 {
		q.chargedSince = q.scheduler.Now()
		q.timer.ResetAfter(time.Nanosecond)
	}
}

func (q *backgroundQueue) runNextJob() {
	now := q.scheduler.Now()
	if q.chargedSince != 0 {
		delay := now.Sub(q.chargedSince)
		if q.isBusy() {
			delay *= busyDelayFactor
		}
		q.resumeAt = min(max(q.resumeAt, now).Add(delay), now.Add(maxBackgroundDelay))
		q.chargedSince = 0
	}
	switch {
	case len(q.jobs) == 0:
	case now < q.resumeAt:
		q.timer.ResetAt(q.resumeAt)
	default:
		q.runFirstEligibleJob()
	}
}

// runFirstEligibleJob keeps the commands in order, and lets other jobs pass those that must wait.
func (q *backgroundQueue) runFirstEligibleJob() {
	isBlocked := false
	for index, job := range q.jobs {
		exceedsLimit := q.bytesInFlight+job.byteCount > maxBulkBytesInFlight
		isBlocked = isBlocked || job.byteCount > 0 && q.bytesInFlight > 0 && exceedsLimit
		if job.byteCount == 0 || !isBlocked {
			q.jobs, q.bytesInFlight = slices.Delete(q.jobs, index, index+1), q.bytesInFlight+job.byteCount
			q.chargeIteration()
			job.run()
			return
		}
	}
}
