package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

const nominalRate = 50_000

// buildSample describes a server whose listener streams cause four fifths of datagramRate.
func buildSample(utilization, datagramRate float64) sample {
	return sample{
		Load:         machine.Load{Utilization: utilization, NominalDatagramRate: nominalRate},
		datagramRate: datagramRate, streamCount: 0.8 * datagramRate / datagramsPerStream,
	}
}

func (g *gauge) addSamples(duration time.Duration, repeated sample) {
	for range duration / sampleInterval {
		g.addSample(0, repeated)
	}
}

func (g *gauge) admitsOrdinaryPress() bool { return g.getLoadEstimate().canFit(200, ClassOrdinary) }

func buildSettledGauge(utilization, datagramRate float64) *gauge {
	settled := &gauge{}
	settled.addSamples(5*time.Second, buildSample(utilization, datagramRate))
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
	busy.addSample(clock.Time(headroomDuration), buildSample(0.7, 0.7*capacity))
	require.True(t, busy.getLoadEstimate().canFit(200, ClassOrdinary))
}

func TestOnlyASustainedSlowdownLowersTheBudget(t *testing.T) {
	for duration, admits := range map[time.Duration]bool{time.Second: true, 2 * time.Second: false} {
		slowed := buildSettledGauge(0.7, 70_000)
		slowed.addSamples(duration, buildSample(1, 70_000))
		require.Equal(t, admits, slowed.admitsOrdinaryPress(), "busy for %v", duration)
	}
}

func TestBriefRepairsAndFailoversSaturateButRefuseNothing(t *testing.T) {
	for duration, admits := range map[time.Duration]bool{time.Second / 2: true, time.Second: false} {
		busy := buildSettledGauge(0.7, 70_000)
		require.False(t, busy.hasReached(preferredLimit))
		busy.addSamples(duration, buildSample(1, 100_000))
		require.True(t, busy.hasReached(preferredLimit))
		require.Equal(t, admits, busy.admitsOrdinaryPress(), "a peak of %v", duration)
	}
}

func TestLostFramesFreeNoBudget(t *testing.T) {
	full, stalled := buildSettledGauge(0.88, 88_000), buildSample(0.3, 30_000)
	stalled.isDisturbed = true
	full.addSample(0, stalled)
	require.False(t, full.admitsOrdinaryPress())
}

// A datagram gets cheaper as the load rises, because more of them share a wake-up.
func TestCapacityFollowsARisingLoad(t *testing.T) {
	rising := buildSettledGauge(0.1, 4000)
	rising.addSamples(time.Second, buildSample(0.5, 50_000))
	require.True(t, rising.admitsOrdinaryPress())
}

func TestServersOfOneHostShareItsNominalRate(t *testing.T) {
	for linkRate, admits := range map[float64]bool{2 * 6000: true, 6 * 6000: false} {
		var shared gauge
		full := buildSample(1, 6000)
		full.LinkPacketRate = linkRate
		shared.addSamples(5*time.Second, full)
		require.Equal(t, admits, shared.admitsOrdinaryPress(), "%v packets per second", linkRate)
	}
}

func TestEveryPacketOfTheHostCountsAgainstTheLinksLimit(t *testing.T) {
	for linkRate, admits := range map[float64]bool{0: true, 2000: true, 7000: false} {
		var limited gauge
		light := buildSample(0.1, 2000)
		light.LinkPacketRate = linkRate
		limited.addSamples(5*time.Second, light)
		limited.setLinkLimit(10_000)
		require.Equal(t, admits, limited.admitsOrdinaryPress(), "%v packets per second", linkRate)
	}
}

func TestIdleGatewayExpectsThePacketsOfPages(t *testing.T) {
	var limited gauge
	idle := buildSample(0.05, 500)
	idle.LinkPacketRate = 600
	limited.addSamples(5*time.Second, idle)
	limited.setLinkLimit(10_000)
	require.InDelta(t, usableLinkShare*10_000/pagePacketsPerDatagram, limited.getCapacity(), 1)
}

func TestSharedCoreKeepsMoreSlackAndFollowsASlowdownSooner(t *testing.T) {
	for _, sharesOnlyCore := range []bool{false, true} {
		steady, saturated := buildSample(0.65, 20_000), buildSample(1, 12_000)
		steady.SharesOnlyCore, saturated.SharesOnlyCore = sharesOnlyCore, sharesOnlyCore
		busy := &gauge{}
		busy.addSamples(5*time.Second, steady)
		require.Equal(t, !sharesOnlyCore, busy.admitsOrdinaryPress())

		idle := buildSettledGauge(0.05, 500)
		idle.addSamples(1500*time.Millisecond, saturated)
		require.Equal(t, !sharesOnlyCore, idle.admitsOrdinaryPress())
	}
}
