package pacing_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/pacing"
)

var servicePace = pacing.Pace{Priority: pacing.PriorityService, MinInterval: time.Millisecond, MaxInterval: 100 * time.Millisecond}

func TestIntervalGrowsWithContentionAndSoonerAtALowerPriority(t *testing.T) {
	redundancyPace := servicePace
	redundancyPace.Priority = pacing.PriorityRedundancy
	previous := servicePace.MinInterval
	for delay := time.Duration(0); delay < 20*time.Millisecond; delay += 100 * time.Microsecond {
		interval := servicePace.ComputeInterval(delay)
		assert.GreaterOrEqual(t, interval, previous)
		assert.GreaterOrEqual(t, redundancyPace.ComputeInterval(delay), interval)
		previous = interval
	}
	assert.Equal(t, servicePace.MinInterval, redundancyPace.ComputeInterval(pacing.MaxFreeDelay))
	assert.Equal(t, 10*time.Millisecond, servicePace.ComputeInterval(time.Duration(pacing.PriorityRedundancy)))
	assert.Equal(t, servicePace.MaxInterval, servicePace.ComputeInterval(time.Hour))
}

// startWaiters lets count goroutines wait in turn. The result lists the indexes of those that have passed.
func startWaiters(ctx context.Context, gate *pacing.Gate, count int, timeout time.Duration) (listPassed func() []int) {
	var mutex sync.Mutex
	var passed []int
	for index := range count {
		go func() {
			if gate.Wait(ctx, timeout) {
				mutex.Lock()
				defer mutex.Unlock()
				passed = append(passed, index)
			}
		}()
		synctest.Wait()
	}
	return func() []int {
		synctest.Wait()
		mutex.Lock()
		defer mutex.Unlock()
		return passed
	}
}

func TestGateKeepsItsLeastRateUnderContentionAndOpensAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		delay.Store(int64(time.Second))
		gate := pacing.NewGate(servicePace, pacing.OldestFirst, func() time.Duration { return time.Duration(delay.Load()) })
		listPassed := startWaiters(t.Context(), gate, 100, time.Minute)
		time.Sleep(350 * time.Millisecond)
		assert.Equal(t, []int{0, 1, 2, 3}, listPassed())
		delay.Store(0)
		time.Sleep(120 * time.Millisecond)
		assert.Len(t, listPassed(), 100)
	})
}

func TestGateSpendsNoIntervalOnAWaiterThatHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := pacing.NewGate(servicePace, pacing.OldestFirst, func() time.Duration { return time.Second })
		ctx, cancel := context.WithCancel(t.Context())
		listExpiring, listCancelled := startWaiters(t.Context(), gate, 10, 150*time.Millisecond), startWaiters(ctx, gate, 10, time.Minute)
		listStaying := startWaiters(t.Context(), gate, 1, time.Minute)
		cancel()
		time.Sleep(200 * time.Millisecond)
		assert.Equal(t, []int{0, 1}, listExpiring())
		assert.Empty(t, listCancelled())
		assert.Len(t, listStaying(), 1)
	})
}

func TestNewestWaiterCanOvertakeABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := pacing.NewGate(servicePace, pacing.NewestFirst, func() time.Duration { return time.Second })
		listPassed := startWaiters(t.Context(), gate, 4, time.Minute)
		time.Sleep(time.Second)
		assert.Equal(t, []int{0, 3, 2, 1}, listPassed())
	})
}
