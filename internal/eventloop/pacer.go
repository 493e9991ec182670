package eventloop

import (
	"time"

	"ringtalk/internal/clock"
)

// loadWindow is the period over which the pacer measures the event rate.
const loadWindow = 100 * time.Millisecond

// pacer decides when the loop is busy enough for coalescing to save wake-ups: when more than one
// event arrives per interval.
type pacer struct {
	interval    time.Duration
	isBusy      bool
	wokeAt      clock.Time
	windowStart clock.Time
	eventCount  int
}

func (p *pacer) recordWakeUp(now clock.Time, datagramCount int) {
	p.wokeAt = now
	p.eventCount += max(datagramCount, 1)
	if elapsed := now.Sub(p.windowStart); elapsed >= loadWindow {
		p.isBusy = time.Duration(p.eventCount)*p.interval > 2*elapsed
		p.windowStart, p.eventCount = now, 0
	}
}

// computeDelay returns how long to ignore sockets and timers.
func (p *pacer) computeDelay(now clock.Time) time.Duration {
	if !p.isBusy {
		return 0
	}
	return p.wokeAt.Add(p.interval).Sub(now)
}
