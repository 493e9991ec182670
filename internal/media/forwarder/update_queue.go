package forwarder

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/pacing"
)

// A gateway in a large ring has thousands of streams. Their periodic updates are due together, and so are those after a
// change of the ring. Frames wait for the end of a wake-up, so each one updates at most maxUpdateCount silent streams.
const (
	maxUpdateCount     = 100
	updateRoundSpacing = 4 * time.Millisecond
)

// updatePace limits the rounds during contention. Its least rate exceeds that of the periodic updates of 4,000 streams.
var updatePace = pacing.Pace{
	Priority: pacing.PriorityService, MinInterval: updateRoundSpacing / maxUpdateCount, MaxInterval: 400 * time.Microsecond,
}

// updateQueue postpones the updates that exceed maxUpdateCount at one instant, and keeps their order.
type updateQueue struct {
	scheduler *clock.Scheduler
	update    func(*stream)
	timer     *clock.Timer
	// updateCount is the number of updates at countedAt.
	countedAt   clock.Time
	updateCount int
	// roundAt is when the wait for the next round began.
	roundAt   clock.Time
	waiting   []*stream
	isWaiting map[*stream]bool
}

func newUpdateQueue(scheduler *clock.Scheduler, update func(*stream)) *updateQueue {
	q := &updateQueue{scheduler: scheduler, update: update, isWaiting: map[*stream]bool{}}
	q.timer = scheduler.NewTimer(q.runRound)
	return q
}

// computeRoundSize returns the number of updates that may run at once, elapsed after the previous ones.
func (q *updateQueue) computeRoundSize(elapsed time.Duration) int {
	return min(int(elapsed/updatePace.ComputeInterval(q.scheduler.ContentionDelay())), maxUpdateCount)
}

// submit updates due at once if the limit permits, also while others wait.
func (q *updateQueue) submit(due *stream) {
	now := q.scheduler.Now()
	if now != q.countedAt {
		q.countedAt, q.updateCount = now, 0
	}
	if q.updateCount++; q.updateCount <= q.computeRoundSize(updateRoundSpacing) {
		q.update(due)
	} else if !q.isWaiting[due] {
		q.waiting, q.isWaiting[due] = append(q.waiting, due), true
		if !q.timer.IsArmed() {
			q.scheduleRound()
		}
	}
}

func (q *updateQueue) scheduleRound() {
	q.roundAt = q.scheduler.Now()
	q.timer.ResetAfter(updateRoundSpacing)
}

func (q *updateQueue) runRound() {
	round := q.waiting[:min(len(q.waiting), q.computeRoundSize(q.scheduler.Since(q.roundAt)))]
	if q.waiting = q.waiting[len(round):]; len(q.waiting) > 0 {
		q.scheduleRound()
	}
	for _, due := range round {
		delete(q.isWaiting, due)
		q.update(due)
	}
	clear(round)
}

// handleUpdateTimer never postpones the update of a stream that has a burst.
func (t *stream) handleUpdateTimer() {
	if t.isActive() {
		t.update()
	} else {
		t.service.updates.submit(t)
	}
}

// expediteUpdate runs a postponed update now, because a burst may depend on it.
func (t *stream) expediteUpdate() {
	if t.service.updates.isWaiting[t] {
		t.scheduleUpdate()
	}
}

func (s *Service) updateIfOpen(t *stream) {
	if s.streams[t.group] == t {
		t.update()
	}
}
