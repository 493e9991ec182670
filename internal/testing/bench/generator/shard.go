package generator

import (
	"net/netip"
	"time"

	"ringtalk/client"
	"ringtalk/internal/network/eventloop"
)

const (
	lagProbeInterval = 10 * time.Millisecond
	// coalesceInterval is short because it adds to the workload's link delay, once per timer and datagram.
	coalesceInterval = time.Millisecond
)

// shard is one event loop with its handsets. Its fields belong to the loop's goroutine.
type shard struct {
	generator *Generator
	loop      *client.Loop
	handsets  []*simulatedHandset
	// schedule holds the steps that have not run, in order.
	schedule []step
	// siteCache has an entry for each remote address that the shard's handsets have used.
	siteCache map[netip.AddrPort]int

	counters       Counters
	skippedPresses int64
	idleTraffic    IdleTraffic
	frameDelays    Histogram
	lags           Histogram
	stalls         stallList
	// failure is the first error of a handset.
	failure error
}

func startShard(generator *Generator) (*shard, error) {
	loop, err := client.TestHooks().StartLoop(eventloop.Config{CoalesceInterval: coalesceInterval, IsDedicated: true})
	if err != nil {
		return nil, err
	}
	return &shard{generator: generator, loop: loop, siteCache: map[netip.AddrPort]int{}}, nil
}

// call runs operation on the loop. If the loop has failed, Generator.Close returns its error.
func (s *shard) call(operation func()) {
	_ = s.loop.Call(func() error {
		operation()
		return nil
	})
}

func (s *shard) recordFailure(err error) {
	if s.failure == nil {
		s.failure = err
	}
}

// startSchedule runs each step at its time after origin.
func (s *shard) startSchedule(origin client.Time, steps []step) {
	s.schedule = steps
	var timer *client.Timer
	timer = s.loop.NewTimer(func() {
		for len(steps) > 0 && origin.Add(steps[0].at) <= client.Now() {
			steps[0].run()
			steps = steps[1:]
		}
		if s.schedule = steps; len(steps) > 0 {
			timer.ResetAt(origin.Add(steps[0].at))
		}
	})
	timer.ResetAt(origin)
}

// startLagProbe samples how late the loop runs its timers. The deadlines are fixed, so a stall
// yields a sample for each interval that it covers.
func (s *shard) startLagProbe(start client.Time) {
	s.startTicker(start, lagProbeInterval, func(deadline client.Time) {
		now := client.Now()
		s.lags.AddSample(now.Sub(deadline))
		s.stalls.recordWakeUp(deadline, now)
	})
}

func (s *shard) startTicker(deadline client.Time, interval time.Duration, callback func(deadline client.Time)) {
	var timer *client.Timer
	timer = s.loop.NewTimer(func() {
		callback(deadline)
		deadline = deadline.Add(interval)
		timer.ResetAt(deadline)
	})
	timer.ResetAt(deadline)
}

func (s *shard) releaseOpenPresses() {
	for _, handset := range s.handsets {
		handset.user.ReleaseAll()
	}
}
