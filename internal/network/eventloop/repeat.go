package eventloop

import (
	"context"
	"time"

	"ringtalk/internal/base/clock"
)

// RepeatTask runs task on the calling goroutine at the multiples of interval on the wall clock, until ctx ends or the
// loop stops. All periodic work of a server then shares its wake-ups, whereas each runtime timer causes one and also wakes
// the runtime's monitor thread. A slow task skips ticks. The loop's own goroutine must not call it.
func (l *Loop) RepeatTask(ctx context.Context, interval time.Duration, task func()) {
	ticks := make(chan struct{}, 1)
	var timer *clock.Timer
	armTimer := func() {
		wallTime := time.Now() // It gives only the phase: the delay is always 0.5 to 1.5 times interval.
		timer.ResetAfter(wallTime.Add(interval).Round(interval).Sub(wallTime.Round(0)))
	}
	timer = l.scheduler.NewTimer(func() {
		select {
		case ticks <- struct{}{}:
		default:
		}
		if ctx.Err() == nil {
			armTimer()
		}
	})
	_ = l.Post(armTimer) // It fails only if the loop stops.
	for {
		select {
		case <-ticks:
		case <-ctx.Done():
		case <-l.done:
			return
		}
		if ctx.Err() != nil {
			return
		}
		task()
	}
}
