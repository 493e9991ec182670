package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimersFireByDeadlineThenByArmOrder(t *testing.T) {
	scheduler := NewScheduler(1)
	var fired []string
	addTimer := func(name string, delay time.Duration) *Timer {
		return scheduler.AfterFunc(delay, func() { fired = append(fired, name) })
	}
	addTimer("second", 20)
	addTimer("third", 20).ResetIfEarlier(40)
	addTimer("first", 90).ResetIfEarlier(10)
	addTimer("stopped", 5).Stop()
	addTimer("postponed", 5).ResetAt(100)

	scheduler.Advance(50)
	require.Equal(t, []string{"first", "second", "third"}, fired)
	require.Equal(t, Time(100), scheduler.NextDeadline())
	scheduler.Advance(100)
	require.Equal(t, Never, scheduler.NextDeadline())
}

func TestMaxDriftCoversOppositeRateErrors(t *testing.T) {
	const rateError = MaxRateErrorPPM / 1e6
	for _, interval := range []time.Duration{time.Microsecond, 3 * time.Second, time.Hour} {
		onFastClock := float64(interval) / (1 - rateError) * (1 + rateError)
		require.GreaterOrEqual(t, float64(interval+MaxDrift(interval)), onFastClock)
	}
}

func TestOnlyLateTimersCountAsStalls(t *testing.T) {
	scheduler := NewScheduler(Time(time.Hour))
	runTimerLate := func(lateness time.Duration) {
		scheduler.AfterFunc(time.Second, func() {})
		scheduler.Advance(scheduler.Now().Add(time.Second + lateness))
	}
	runTimerLate(minStallDuration - 1)
	scheduler.Advance(scheduler.Now().Add(time.Second)) // No timer is armed.
	require.False(t, scheduler.HasStalled(time.Minute))
	require.Equal(t, minStallDuration-1, scheduler.PeakLateness())
	runTimerLate(minStallDuration)
	require.True(t, scheduler.HasStalled(time.Minute))
	scheduler.Advance(scheduler.Now().Add(time.Minute))
	require.False(t, scheduler.HasStalled(time.Minute))
	require.Zero(t, scheduler.PeakLateness())
}
