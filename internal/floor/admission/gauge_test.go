package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
)

const nominalRate = 50_000

const (
	listenersPerGroup = 10
	burstRate         = listenersPerGroup * datagramsPerStream
)

func buildGroupID(index int) wire.ID { return wire.ID{1, byte(index), byte(index >> 8)} }

// buildSample describes a server whose listener streams cause four fifths of datagramRate.
func buildSample(utilization, datagramRate float64) sample {
	built := sample{Load: machine.Load{Utilization: utilization, NominalDatagramRate: nominalRate}, datagramRate: datagramRate}
	for index := range int(0.8 * datagramRate / burstRate) {
		built.Streams = append(built.Streams, Stream{Group: buildGroupID(index), ListenerCount: listenersPerGroup, IsMeasured: true})
	}
	return built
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
	for index := range 80 {
		idle.bursts.reserve(buildGroupID(1000+index), burstRate)
	}
	require.True(t, idle.getLoadEstimate().canFit(200, ClassOrdinary))
}

// The overhead contains the starts of a steady load, but not yet those of a surge.
func TestStartsCountOnlyAboveTheirUsualRate(t *testing.T) {
	const startCount = 20
	started, nextIndex := buildSettledGauge(0.6, 30_000), 1000
	startBursts := func() loadEstimate {
		next := buildSample(0.6, 30_000)
		for range startCount {
			nextIndex++
			started.bursts.reserve(buildGroupID(nextIndex), burstRate)
			next.Streams = append(next.Streams, Stream{Group: buildGroupID(nextIndex)},
				Stream{Group: buildGroupID(nextIndex - startCount), HasEnded: true})
		}
		started.addSample(0, next)
		return started.getLoadEstimate()
	}
	onset := startBursts()
	require.InDelta(t, startupShare*startCount*burstRate, onset.startup*onset.capacity, 1)
	require.False(t, onset.canFit(0.11*onset.capacity, ClassOrdinary))
	for range windowSize {
		startBursts()
	}
	steady := startBursts()
	require.Zero(t, steady.startup)
	require.True(t, steady.canFit(0.11*steady.capacity, ClassOrdinary))
}

func TestOrdinaryPressesLeaveRoomForASilentIncident(t *testing.T) {
	busy, next := buildSettledGauge(0.7, 70_000), buildSample(0.7, 70_000)
	next.IncidentRate = 25_000
	busy.addSample(0, next)
	require.False(t, busy.admitsOrdinaryPress())
}

// A negative load would make the controllers discard the report, and keep the previous one.
func TestLoadIsNotNegativeAfterCheapStreams(t *testing.T) {
	cheap, ended := buildSample(0.5, 50_000), buildSample(0, 0)
	cheap.datagramRate = 25_000
	for _, stream := range cheap.Streams {
		ended.Streams = append(ended.Streams, Stream{Group: stream.Group, HasEnded: true})
	}
	var idle gauge
	idle.addSamples(5*time.Second, cheap)
	idle.addSample(0, ended)
	require.Zero(t, idle.getLoadEstimate().load)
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

func TestSharedCoreHasOneMarginForItsNeighbors(t *testing.T) {
	for hostUtilization, admits := range map[float64]bool{0.7: true, 0.85: false} {
		steady, shared := buildSample(0.4, 20_000), &gauge{}
		steady.SharesOnlyCore, steady.HostUtilization = true, hostUtilization
		shared.addSamples(5*time.Second, steady)
		require.Equal(t, admits, shared.admitsOrdinaryPress(), "host utilization %v", hostUtilization)
	}
}

func TestRepairsAfterAStallRefuseNothingUnlessTheyLast(t *testing.T) {
	for duration, admits := range map[time.Duration]bool{2 * time.Second: true, 3 * time.Second: false} {
		busy, repairing := buildSettledGauge(0.7, 70_000), buildSample(0.7, 70_000)
		repairing.hasStalled = true
		busy.addSample(0, repairing)
		repairing.Utilization, repairing.datagramRate = 1, 100_000
		busy.addSamples(duration, repairing)
		require.Equal(t, admits, busy.admitsOrdinaryPress(), "repairs for %v", duration)
	}
}

func TestStartOfAnIncidentsBurstRefusesNoSmallPress(t *testing.T) {
	const incidentRate = 16_000
	busy, silent := &gauge{}, buildSample(0.6, 60_000)
	silent.IncidentRate = incidentRate
	busy.addSamples(5*time.Second, silent)
	busy.bursts.reserve(buildGroupID(1000), incidentRate)
	require.True(t, busy.admitsOrdinaryPress())
}

func TestHandshakesLowerTheCapacityOnlyOfASaturatedServer(t *testing.T) {
	for utilization, admits := range map[float64]bool{0.9: true, 1: false} {
		busy, connecting := buildSettledGauge(0.5, 50_000), buildSample(utilization, 50_000)
		connecting.hasMassHandshakes = true
		busy.addSamples(3*time.Second, connecting)
		require.Equal(t, admits, busy.admitsOrdinaryPress(), "utilization %v", utilization)
	}
}
