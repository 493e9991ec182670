package clustertest

import (
	"context"
	"sync"
	"testing"
	"time"
)

const (
	probeInterval = 2 * time.Millisecond
	// minStall exceeds the lateness of a timer on an idle host.
	minStall = 10 * time.Millisecond
)

// TimerProbe records when the host does not run the test's process, from the lateness of a timer that uses no
// code of the product.
type TimerProbe struct {
	// Stop ends the probe, after which its results are invalid.
	Stop  context.CancelFunc
	mutex sync.Mutex
	// dueAt is when the timer should next fire.
	dueAt  time.Time
	stalls []stall
}

type stall struct{ start, end time.Time }

// StartTimerProbe starts a probe that ends with the test at the latest.
func StartTimerProbe(t testing.TB) *TimerProbe {
	ctx, cancel := context.WithCancel(t.Context())
	p := &TimerProbe{Stop: cancel, dueAt: time.Now()}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(probeInterval) {
			p.mutex.Lock()
			p.stalls = p.listStalls()
			p.dueAt = time.Now().Add(probeInterval)
			p.mutex.Unlock()
		}
	}()
	return p
}

// listStalls includes a stall after which the probe has not yet run. The caller holds the mutex.
func (p *TimerProbe) listStalls() []stall {
	if now := time.Now(); now.Sub(p.dueAt) >= minStall {
		return append(p.stalls, stall{p.dueAt, now})
	}
	return p.stalls
}

// SumStalls returns for how long the process has been stalled after since.
func (p *TimerProbe) SumStalls(since time.Time) (total time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range p.listStalls() {
		total += max(0, min(s.end.Sub(s.start), s.end.Sub(since)))
	}
	return total
}

// FindLongestStall returns the duration of the longest stall, or zero if none reached 10 ms.
func (p *TimerProbe) FindLongestStall() (longest time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range p.listStalls() {
		longest = max(longest, s.end.Sub(s.start))
	}
	return longest
}
