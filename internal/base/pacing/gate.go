package pacing

import (
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	// maxSleepTime bounds the time until a Gate notices that the contention has ended.
	maxSleepTime = 20 * time.Millisecond
	// maxCatchUpTime makes up for sleeps that overshoot.
	maxCatchUpTime = 4 * time.Millisecond
)

// Order says which of the goroutines that wait at a Gate passes next.
type Order int

// The orders.
const (
	OldestFirst Order = iota
	NewestFirst
)

// Gate applies a Pace to goroutines. It is safe for concurrent use.
type Gate struct {
	pace               Pace
	order              Order
	getContentionDelay func() time.Duration

	mutex sync.Mutex
	// waiters has a chan struct{} for each waiting goroutine, the next one first. timer is armed unless it is empty.
	waiters  list.List
	timer    *time.Timer
	passedAt time.Time
}

// NewGate returns an open gate. getContentionDelay must be safe for concurrent use.
func NewGate(pace Pace, order Order, getContentionDelay func() time.Duration) *Gate {
	g := &Gate{pace: pace, order: order, getContentionDelay: getContentionDelay}
	g.timer = time.AfterFunc(time.Hour, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.releaseDueWaiters()
	})
	g.timer.Stop()
	return g
}

// Wait reports whether the caller's step became due before timeout, and before ctx ended.
func (g *Gate) Wait(ctx context.Context, timeout time.Duration) (isDue bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	released := make(chan struct{})
	g.mutex.Lock()
	waiter := g.waiters.PushBack(released)
	if g.order == NewestFirst {
		g.waiters.MoveToFront(waiter)
	}
	g.releaseDueWaiters()
	g.mutex.Unlock()
	select {
	case <-released:
		return true
	case <-ctx.Done():
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.waiters.Remove(waiter)
		return false
	}
}

func (g *Gate) releaseDueWaiters() {
	for g.waiters.Len() > 0 {
		overdueTime := time.Since(g.passedAt) - g.pace.ComputeInterval(g.getContentionDelay())
		if overdueTime < 0 {
			g.timer.Reset(min(-overdueTime, maxSleepTime))
			return
		}
		g.passedAt = time.Now().Add(-min(overdueTime, maxCatchUpTime))
		close(g.waiters.Remove(g.waiters.Front()).(chan struct{}))
	}
}
