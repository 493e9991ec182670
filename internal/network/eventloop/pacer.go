package eventloop

import (
	"time"

	"ringtalk/internal/base/clock"
)

const (
	// loadWindow is the period over which the pacer measures the event rate.
	loadWindow = 200 * time.Millisecond
	// loadedEventRate is the rate, in events per second, above which blocking the thread is cheaper
	// than parking the goroutine.
	loadedEventRate = 200
	// minCoalescedEvents is the mean number of events per interval from which coalescing saves
	// CPU time. It must exceed 1, because an empty interval counts as an event.
	minCoalescedEvents = 3
)

// pacer measures the rate of events (datagrams, and wake-ups without one) and spaces the iterations
// of a busy loop.
type pacer struct {
	interval    time.Duration
	polledAt    clock.Time
	windowStart clock.Time
	eventCount  int
	// eventRate is that of the last complete window, per second.
	eventRate float64
}

// recordWakeUp counts the events of a poll that started at now, and reports whether eventRate is new.
func (p *pacer) recordWakeUp(now clock.Time, datagramCount int) bool {
	p.polledAt = now
	p.eventCount += max(datagramCount, 1)
	elapsed := now.Sub(p.windowStart)
	if elapsed < loadWindow {
		return false
	}
	p.eventRate = float64(p.eventCount) / elapsed.Seconds()
	p.windowStart, p.eventCount = now, 0
	return true
}

func (p *pacer) isLoaded() bool {
	return p.eventRate > loadedEventRate
}

// limitDeadline makes a loaded loop wake up at the end of the window, to notice that the load has ended.
func (p *pacer) limitDeadline(deadline clock.Time) clock.Time {
	if p.isLoaded() {
		return min(deadline, p.windowStart.Add(loadWindow))
	}
	return deadline
}

// computeDelay returns how long to ignore sockets and timers.
func (p *pacer) computeDelay(now clock.Time) time.Duration {
	if p.eventRate*p.interval.Seconds() < minCoalescedEvents {
		return 0
	}
	return p.polledAt.Add(p.interval).Sub(now)
}
