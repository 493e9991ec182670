package scenario

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/quality"
	"ringtalk/internal/handset"
	"ringtalk/internal/server/node"
	serverquality "ringtalk/internal/server/quality"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func fetchFromServer[Result any](f *fixture, fetch func(*node.Node, func(Result))) (result Result) {
	server, isDone := f.Servers[slices.IndexFunc(f.Servers, (*sim.Server).IsHealthy)], false
	server.Call(func() { fetch(server.Node, func(fetched Result) { result, isDone = fetched, true }) })
	f.requireWithin(5*time.Second, func() bool { return isDone })
	return result
}

func (f *fixture) fetchConnections(member *sim.Handset) []serverquality.Connection {
	return fetchFromServer(f, func(n *node.Node, done func([]serverquality.Connection)) {
		n.Quality.FetchConnections(member.Credentials.Name, done)
	})
}

func (f *fixture) sendShortBursts(pressCount int) (grantCount int64) {
	for range pressCount {
		press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: time.Second})
		if f.RunFor(4 * time.Second); press.FrameCount > 0 {
			grantCount++
		}
	}
	return grantCount
}

func TestReportedQualityMatchesChecker(t *testing.T) {
	const lossPercent = 10
	var missedPairCount atomic.Int64
	lossRates := measureSeeds(t, 20, func(t *testing.T, seed uint64) float64 {
		lossRate, count := compareQuality(t, seed, lossPercent)
		missedPairCount.Add(count)
		return lossRate
	})
	require.GreaterOrEqual(t, missedPairCount.Load(), int64(len(lossRates)))
	// The links of one seed have so few runs of losses that their true rate has a standard deviation of 0.02.
	assert.InDelta(t, lossPercent/100.0, computeMean(lossRates), 0.02)
}

// compareQuality asserts that the servers' counts equal the checker's, and returns the reported loss rate
// and the number of pairs that the links' losses spoiled.
func compareQuality(t *testing.T, seed uint64, lossPercent float64) (lossRate float64, missedPairCount int64) {
	t.Parallel()
	lossyLink := wideAreaLink
	lossyLink.LossPercent, lossyLink.LossBurst = lossPercent, 12
	cluster, err := sim.NewCluster(sim.Config{Seed: seed, ServerCount: 6, HandsetLink: lossyLink})
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	f.createGroup(false, f.AddHandsets(12, handset.RelayConfig{}))
	f.sendShortBursts(10)
	outage := f.InjectPartition(nil, f.members[8:])
	outageBurstCount := f.sendShortBursts(6)
	outage.End()
	f.RunFor(10 * time.Second)
	f.sendShortBursts(10)
	f.RunFor(time.Minute)

	expected, err := f.CheckHistory(checker.Options{})
	require.NoError(t, err)
	outagePairCount := 4 * outageBurstCount // The checker expects no burst of a partitioned handset.
	// A run of losses can outlast a press. The checker counts a miss for each listener, the servers one failed press.
	refusedPairCount := int64(expected.MissesByCause["press_no_quorum"])
	sites := fetchFromServer(f, func(n *node.Node, done func(status.Cluster)) { n.Status.FetchCluster(done) }).Quality
	require.Len(t, sites, 3)
	var burstCount, missedCount, grantCount, frameCount, failedPressCount uint64
	for _, site := range sites {
		burstCount, missedCount = burstCount+site.BurstCount, missedCount+site.MissedBurstCount
		grantCount, frameCount = grantCount+site.PressToGrant.Count, frameCount+site.FrameDelay.Count
		failedPressCount += site.FailedPressCount
		assert.InDelta(t, expected.PlayoutDelay.P50+25, site.FrameDelay.P50, 50)
		if site.PressToGrant.Count > 0 {
			assert.InDelta(t, expected.PressToGrant.P50+25, site.PressToGrant.P50, 25)
		}
	}
	t.Logf("reported: %+v; checker: %d of %d pairs missed", sites, expected.MissedPairs, expected.ExpectedPairs)
	assert.Equal(t, expected.ExpectedPairs+outagePairCount-refusedPairCount, int64(burstCount))
	assert.Equal(t, expected.MissedPairs+outagePairCount-refusedPairCount, int64(missedCount))
	assert.EqualValues(t, expected.Refusals["no_quorum"], failedPressCount)
	assert.Equal(t, expected.PressToGrant.Count, int64(grantCount))
	assert.Equal(t, expected.ListenerFrames, int64(frameCount))

	var missingCount, receivedCount uint64
	for _, member := range f.members[:8] {
		connection := f.fetchConnections(member)[0]
		assert.Equal(t, "udp", connection.Transport)
		missingCount, receivedCount = missingCount+connection.DatagramsMissing, receivedCount+connection.DatagramsReceived
	}
	return float64(missingCount) / float64(missingCount+receivedCount), expected.MissedPairs - refusedPairCount
}

func TestQualityCountsSurviveRegistrarCrashAndClose(t *testing.T) {
	runSeeds(t, 20, checkQualityAfterCrash)
}

func checkQualityAfterCrash(t *testing.T, seed uint64) {
	f := startSmallGroupWithSeed(t, seed)
	f.sendShortBursts(5)
	name := f.fetchConnections(f.members[1])[0].Server
	registrar := f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool {
		return server.Node.Overlay.Self().Name == name
	})]
	var total quality.Counters
	addTotals := func(server *sim.Server) {
		for _, counters := range server.Node.Quality.GetTotals() {
			total.Add(counters)
		}
	}
	addTotals(registrar)
	f.InjectServerFault(workload.ActionKill, registrar)
	f.sendShortBursts(8)
	assert.NotEqual(t, name, f.fetchConnections(f.members[1])[0].Server)
	for _, member := range f.members {
		member.Call(func() { member.Core.Close(func() {}) })
	}
	f.RunFor(time.Second)
	for _, server := range f.Servers {
		if server != registrar {
			addTotals(server)
		}
	}
	assert.EqualValues(t, 13*5, total[quality.Bursts])
	assert.Zero(t, total[quality.MissedBursts])
}

func TestQualityNamesTheBurstsThatAFailedRegistrarMayHaveCounted(t *testing.T) {
	f := startSmallGroup(t)
	f.sendShortBursts(1)
	listener := f.members[1]
	name := f.fetchConnections(listener)[0].Server
	registrar := f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool { return server.Name() == name })]
	countBursts := func(server *sim.Server) (burstCount uint64) {
		for _, counters := range server.Node.Quality.GetTotals() {
			burstCount += counters[quality.Bursts]
		}
		return burstCount
	}
	f.Block(registrar.Host, listener.Host)
	f.requireWithin(time.Minute, func() bool { return f.fetchConnections(listener)[0].BurstCount > 0 })
	burstCount, inheritedCount := countBursts(registrar), uint64(0)
	f.InjectServerFault(workload.ActionKill, registrar)
	f.RunFor(time.Minute)
	for _, server := range f.Servers {
		if server != registrar {
			burstCount += countBursts(server)
			inheritedCount += server.Node.Quality.CountInheritedBursts()
		}
	}
	listenerCount := uint64(len(f.members) - 1)
	assert.Equal(t, listenerCount+1, burstCount, "only the unacknowledged report counts twice")
	assert.LessOrEqual(t, burstCount-inheritedCount, listenerCount)
}
