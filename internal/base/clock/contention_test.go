package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/clock"
)

// runIterations advances a scheduler that always has a due timer once per period, and samples it four times per second.
func runIterations(scheduler *clock.Scheduler, period, duration time.Duration, hasSpareTime bool) {
	timer := scheduler.NewTimer(func() {})
	for elapsed := period; elapsed <= duration; elapsed += period {
		timer.ResetAfter(0)
		scheduler.Advance(scheduler.Now().Add(period))
		if elapsed%(250*time.Millisecond) == 0 {
			scheduler.SampleAmbientLateness(hasSpareTime)
		}
	}
}

func TestContentionDelayIsTheMeanWaitForTheDriver(t *testing.T) {
	for _, period := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 50 * time.Millisecond} {
		scheduler := clock.NewScheduler(1)
		runIterations(scheduler, period, 2*time.Second, false)
		assert.InEpsilon(t, period/2, scheduler.ContentionDelay(), 0.01)
		scheduler.Advance(scheduler.Now().Add(time.Second))
		assert.Zero(t, scheduler.ContentionDelay(), "an idle driver is not late")
	}
}

func TestStallsBesideIdleProcessorsAreNoSaturation(t *testing.T) {
	for _, hasSpareTime := range []bool{true, false} {
		scheduler := clock.NewScheduler(1)
		runIterations(scheduler, 50*time.Millisecond, 500*time.Millisecond, hasSpareTime)
		assert.Positive(t, scheduler.ContentionDelay())
		assert.Equal(t, hasSpareTime, scheduler.SaturationDelay() == 0)
	}
}

func TestTimerForAPastDeadlineShowsNoContention(t *testing.T) {
	scheduler := clock.NewScheduler(1)
	scheduler.Advance(clock.Time(time.Minute))
	scheduler.NewTimer(func() {}).ResetAt(1)
	scheduler.Advance(scheduler.Now())
	assert.Zero(t, scheduler.ContentionDelay())
}

func TestTimerForAPastDeadlineHidesNoContention(t *testing.T) {
	scheduler := clock.NewScheduler(clock.Time(time.Minute))
	timer := scheduler.AfterFunc(0, func() {})
	scheduler.SetTime(scheduler.Now().Add(100 * time.Millisecond))
	timer.ResetAt(1)
	scheduler.Advance(scheduler.Now())
	assert.Equal(t, 25*time.Millisecond, scheduler.ContentionDelay())
}

func TestLatenessBesideSpareTimeIsNoContention(t *testing.T) {
	scheduler := clock.NewScheduler(1)
	runIterations(scheduler, 10*time.Millisecond, 3*time.Second, true)
	assert.Zero(t, scheduler.ContentionDelay())
	runIterations(scheduler, 50*time.Millisecond, 500*time.Millisecond, false)
	assert.Greater(t, scheduler.ContentionDelay(), 15*time.Millisecond, "a shortage shows above the stalls")
}

func TestOnlyConsecutiveLateIterationsAreABacklog(t *testing.T) {
	scheduler := clock.NewScheduler(1)
	timer := scheduler.NewTimer(func() {})
	runLateIterations := func(latenesses ...time.Duration) {
		for _, lateness := range latenesses {
			timer.ResetAfter(time.Millisecond)
			scheduler.Advance(scheduler.NextDeadline().Add(lateness))
		}
	}
	const late, prompt = 10 * time.Millisecond, 100 * time.Microsecond
	for range 10 {
		runLateIterations(150*time.Millisecond, late, prompt)
		assert.False(t, scheduler.HasBacklog())
	}
	runLateIterations(late, late, late, late, prompt)
	assert.True(t, scheduler.HasBacklog())
	scheduler.Advance(scheduler.Now().Add(time.Second))
	assert.False(t, scheduler.HasBacklog())
}
