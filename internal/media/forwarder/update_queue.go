package forwarder

import (
	"time"

	"ringtalk/internal/base/clock"
)

// A gateway in a large ring has thousands of streams. Their periodic updates are due together, and so are those after a
// change of the ring. Frames wait for the end of a wake-up, so each one updates at most maxUpdateCount silent streams.
const (
	maxUpdateCount     = 100
	updateRoundSpacing = 4 * time.Millisecond
)

// updateQueue postpones the updates that exceed maxUpdateCount at one instant, and keeps their order.
type updateQueue struct {
	scheduler *clock.Scheduler
	update    func(*stream)
	timer     *clock.Timer
	// updateCount is the number of updates at countedAt.
	countedAt   clock.Time
	updateCount int
	waiting     []*stream
	isWaiting   map[*stream]bool
}

func newUpdateQueue(scheduler *clock.Scheduler, update func(*stream)) *updateQueue {
	q := &updateQueue{scheduler: scheduler, update: update, isWaiting: map[*stream]bool{}}
	q.timer = scheduler.NewTimer(q.runRound)
	return q
}

// submit updates due at once if the limit permits, also while others wait.
func (q *updateQueue) submit(due *stream) {
	now := q.scheduler.Now()
	if now != q.countedAt {
		q.countedAt, q.updateCount = now, 0
	}
	if q.updateCount++; q.updateCount <= maxUpdateCount {
		q.update(due)
	} else if !q.isWaiting[due] {
		q.waiting, q.isWaiting[due] = append(q.waiting, due), true
		q.timer.ResetIfEarlier(now.Add(updateRoundSpacing))
	}
}

func (q *updateQueue) runRound() {
	round := q.waiting[:min(len(q.waiting), maxUpdateCount)]
	if q.waiting = q.waiting[len(round):]; len(q.waiting) > 0 {
		q.timer.ResetAfter(updateRoundSpacing)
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

func (s *Service) updateIfOpen(t *stream) {
	if s.streams[t.group] == t {
		t.update()
	}
}
