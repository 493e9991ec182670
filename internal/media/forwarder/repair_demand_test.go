package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

func TestServerIsNearCapacityWhileRepairsDominateAShortageOfProcessorTime(t *testing.T) {
	const batchInterval, listenerCount = 20 * time.Millisecond, 100
	scheduler := clock.NewScheduler(clock.Time(time.Hour))
	service := &Service{env: machine.Environment{Scheduler: scheduler}, load: zeroLoad{}}
	timer := scheduler.NewTimer(func() {})
	forwardBatches := func(duration, lateness time.Duration, repairCount uint64) {
		for range duration / batchInterval {
			timer.ResetAfter(batchInterval - lateness)
			scheduler.Advance(scheduler.Now().Add(batchInterval))
			service.stats.RepairsSent += repairCount
			service.repairDemand.recordDeliveries(scheduler, listenerCount, service.stats.RepairsSent)
		}
	}

	forwardBatches(3*time.Second, 0, 4*listenerCount)
	require.False(t, service.isNearCapacity(), "very lossy links may use spare processor time")
	forwardBatches(time.Second, 0, listenerCount/2)
	forwardBatches(3*time.Second, 10*time.Millisecond, listenerCount/2)
	require.False(t, service.isNearCapacity(), "ordinary repairs are not the cause of the shortage")
	forwardBatches(demandWindow, 10*time.Millisecond, 4*listenerCount)
	require.True(t, service.isNearCapacity())
	forwardBatches(3*time.Second, 10*time.Millisecond, 0)
	require.True(t, service.isNearCapacity(), "full repairs would restart the cycle")
	forwardBatches(time.Second, 0, 0)
	require.False(t, service.isNearCapacity())
}
