package clock

import "time"

const (
	// minStallDuration is the lateness of a timer that counts as a stall.
	minStallDuration = 50 * time.Millisecond
	// minPauseDuration is the lateness that counts as a pause of the process.
	minPauseDuration = 2 * time.Second
)

// Scheduler holds one node's current time and its timers. It never reads a system clock: the
// event loop or the simulator supplies the time. It is not safe for concurrent use.
type Scheduler struct {
	now      Time
	timers   timerHeap
	armCount uint64
	// stalledUntil is the end of the latest stall.
	stalledUntil Time
	resumedAt    Time
	lateness     Peak
	contention   contentionMeter
}

// NewScheduler returns a Scheduler whose current time is now.
func NewScheduler(now Time) *Scheduler { return &Scheduler{now: now} }

// Now returns the latest time passed to SetTime or Advance.
func (s *Scheduler) Now() Time { return s.now }

// Since returns the time elapsed since earlier.
func (s *Scheduler) Since(earlier Time) time.Duration { return s.now.Sub(earlier) }

// SetTime moves the current time forward without running timers.
func (s *Scheduler) SetTime(now Time) {
	if dueAt := max(s.now, s.NextDeadline()); now > dueAt {
		s.lateness.Observe(now, now.Sub(dueAt))
		s.contention.beginWait(dueAt)
	}
	if now.Add(-minStallDuration) >= max(s.now, s.NextDeadline()) {
		s.stalledUntil = now
	}
	if now.Add(-minPauseDuration) >= max(s.now, s.NextDeadline()) {
		s.resumedAt = now
	}
	s.now = max(s.now, now)
}

// ResumedAt returns when the latest pause of the process ended, or zero. Messages that are handled
// just after it may be as old as the pause.
func (s *Scheduler) ResumedAt() Time { return s.resumedAt }

// PeakLateness returns by how much a timer has been late at most, within the memory of a Peak.
func (s *Scheduler) PeakLateness() time.Duration { return s.lateness.Get(s.now) }

// HasStalled reports whether a timer has been late by minStallDuration within the last period.
func (s *Scheduler) HasStalled(period time.Duration) bool {
	return s.stalledUntil != 0 && s.Since(s.stalledUntil) < period
}

// Advance moves the current time forward and runs every due timer, ordered by deadline and then
// by the order of arming. A callback observes now, not its own deadline.
func (s *Scheduler) Advance(now Time) {
	s.SetTime(now)
	s.contention.endWait(s.now)
	for len(s.timers) > 0 && s.timers[0].deadline <= s.now {
		timer := s.timers[0].timer
		timer.Stop()
		timer.callback()
	}
}

// NextDeadline returns the earliest deadline of an armed timer, or Never.
func (s *Scheduler) NextDeadline() Time {
	if len(s.timers) == 0 {
		return Never
	}
	return s.timers[0].deadline
}

// NewTimer returns a stopped timer that runs callback each time it fires.
func (s *Scheduler) NewTimer(callback func()) *Timer {
	return &Timer{scheduler: s, callback: callback, heapIndex: -1}
}

// AfterFunc returns a timer that is armed to run callback after delay.
func (s *Scheduler) AfterFunc(delay time.Duration, callback func()) *Timer {
	timer := s.NewTimer(callback)
	timer.ResetAfter(delay)
	return timer
}

// Timer is a reusable one-shot timer. Arming it does not allocate.
type Timer struct {
	scheduler *Scheduler
	callback  func()
	deadline  Time
	heapIndex int
}

// IsArmed reports whether the timer is waiting to fire.
func (t *Timer) IsArmed() bool { return t.heapIndex >= 0 }

// ResetAt arms the timer for deadline, replacing any earlier setting.
func (t *Timer) ResetAt(deadline Time) {
	t.scheduler.armCount++
	t.deadline = deadline
	if !t.IsArmed() {
		t.heapIndex, t.scheduler.timers = len(t.scheduler.timers), append(t.scheduler.timers, heapEntry{})
	}
	t.scheduler.timers.replace(t.heapIndex, heapEntry{deadline, t.scheduler.armCount, t})
}

// ResetAfter arms the timer to fire after delay, replacing any earlier setting.
func (t *Timer) ResetAfter(delay time.Duration) { t.ResetAt(t.scheduler.now.Add(delay)) }

// ResetIfEarlier arms the timer for deadline unless it is already armed to fire by then.
func (t *Timer) ResetIfEarlier(deadline Time) {
	if !t.IsArmed() || deadline < t.deadline {
		t.ResetAt(deadline)
	}
}

// Stop disarms the timer. Stopping a stopped timer has no effect.
func (t *Timer) Stop() {
	if t.IsArmed() {
		t.scheduler.timers.remove(t.heapIndex)
		t.heapIndex = -1
	}
}
