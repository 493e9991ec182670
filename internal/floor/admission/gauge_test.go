package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

const nominalRate = 50_000

func buildSettledGauge(utilization, datagramRate float64) *gauge {
	settled := &gauge{}
	for range 20 {
		settled.addSample(0, machine.Load{Utilization: utilization, NominalDatagramRate: nominalRate}, datagramRate)
	}
	return settled
}

func TestClassesAreRefusedInOrder(t *testing.T) {
	const capacity, cost = 70_000, 200
	for utilization, firstAdmitted := range map[float64]Class{0.75: ClassOrdinary, 0.85: ClassPreferred, 0.99: ClassEmergency} {
		own := buildSettledGauge(utilization, utilization*capacity).getLoadEstimate()
		for _, class := range []Class{ClassOrdinary, ClassPreferred, ClassEmergency} {
			require.Equal(t, class >= firstAdmitted, own.canFit(cost, class), "class %d at utilization %v", class, utilization)
		}
	}
}

func TestServerThatIsBusyWithoutDatagramsAdmits(t *testing.T) {
	require.True(t, buildSettledGauge(1, 3000).getLoadEstimate().canFit(200, ClassOrdinary))
}

// 500 datagrams per second that take 5% of the time would suggest a capacity of 10,000.
func TestIdleServerAdmitsManySimultaneousPresses(t *testing.T) {
	idle := buildSettledGauge(0.05, 500)
	idle.freshRate = 80 * 200
	require.True(t, idle.getLoadEstimate().canFit(200, ClassOrdinary))
}

func TestOrdinaryPressesLeaveRoomForAWaitingPreferredBurst(t *testing.T) {
	const capacity, largeCost = 100_000, 30_000
	busy := buildSettledGauge(0.7, 0.7*capacity)
	require.False(t, busy.getLoadEstimate().canFit(largeCost, ClassPreferred))
	require.True(t, busy.getLoadEstimate().canFit(200, ClassOrdinary))

	busy.reserveHeadroom(0, largeCost)
	require.False(t, busy.getLoadEstimate().canFit(200, ClassOrdinary))
	busy.addSample(clock.Time(headroomDuration), machine.Load{Utilization: 0.7}, 0.7*capacity)
	require.True(t, busy.getLoadEstimate().canFit(200, ClassOrdinary))
}

func TestLongIterationsLowerTheLimitOnlyOfABusyServer(t *testing.T) {
	const capacity = 100_000
	for utilization, canFit := range map[float64]bool{0.5: true, 0.7: false} {
		delayed := buildSettledGauge(utilization, utilization*capacity)
		addSamples := func(longestIteration time.Duration) {
			for range 20 {
				delayed.addSample(0, machine.Load{Utilization: utilization, LongestIteration: longestIteration}, utilization*capacity)
			}
		}
		addSamples(2 * maxIterationTime)
		require.Equal(t, canFit, delayed.getLoadEstimate().canFit(200, ClassOrdinary), "utilization %v", utilization)
		addSamples(maxIterationTime / 2)
		require.True(t, delayed.getLoadEstimate().canFit(200, ClassOrdinary), "utilization %v", utilization)
	}
}
