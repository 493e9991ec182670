package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/quality"
	"ringtalk/internal/handset"
	"ringtalk/internal/server/operations"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func fetchFromServer[Result any](f *fixture, fetch func(*operations.Service, func(Result))) (result Result) {
	server, isDone := f.Servers[slices.IndexFunc(f.Servers, (*sim.Server).IsHealthy)], false
	server.Call(func() { fetch(server.Node.Operations, func(fetched Result) { result, isDone = fetched, true }) })
	f.requireWithin(5*time.Second, func() bool { return isDone })
	return result
}

func (f *fixture) fetchConnections(member *sim.Handset) []operations.Connection {
	return fetchFromServer(f, func(service *operations.Service, done func([]operations.Connection)) {
		service.FetchConnections(member.Credentials.Name, done)
	})
}

func (f *fixture) sendShortBursts(burstCount int) {
	for range burstCount {
		f.members[0].PressButton(f.group, sim.PressConfig{Duration: time.Second})
		f.RunFor(4 * time.Second)
	}
}

func TestReportedQualityMatchesChecker(t *testing.T) {
	t.Parallel()
	lossyLink := wideAreaLink
	lossyLink.LossPercent, lossyLink.LossBurst = 10, 12
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 6, HandsetLink: lossyLink})
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	f.createGroup(false, f.AddHandsets(12, handset.RelayConfig{}))
	f.sendShortBursts(10)
	outage := f.InjectPartition(nil, f.members[8:])
	f.sendShortBursts(6)
	outage.End()
	f.RunFor(10 * time.Second)
	f.sendShortBursts(10)
	f.RunFor(time.Minute)

	expected, err := f.CheckHistory(checker.Options{})
	require.NoError(t, err)
	require.Positive(t, expected.MissedPairs)
	const outagePairCount = 4 * 6 // The checker expects no burst of a partitioned handset.
	sites := fetchFromServer(f, (*operations.Service).FetchStatus).Quality
	require.Len(t, sites, 3)
	var burstCount, missedCount, grantCount, frameCount uint64
	for _, site := range sites {
		burstCount, missedCount = burstCount+site.BurstCount, missedCount+site.MissedBurstCount
		grantCount, frameCount = grantCount+site.PressToGrant.Count, frameCount+site.FrameDelay.Count
		assert.InDelta(t, expected.FrameDelay.P50, site.FrameDelay.P50, 50)
		if site.PressToGrant.Count > 0 {
			assert.InDelta(t, expected.PressToGrant.P50+25, site.PressToGrant.P50, 25)
		}
	}
	t.Logf("reported: %+v; checker: %d of %d pairs missed", sites, expected.MissedPairs, expected.ExpectedPairs)
	assert.Equal(t, expected.ExpectedPairs+outagePairCount, int64(burstCount))
	assert.Equal(t, expected.MissedPairs+outagePairCount, int64(missedCount))
	assert.Equal(t, expected.PressToGrant.Count, int64(grantCount))
	assert.Equal(t, expected.ListenerFrames, int64(frameCount))

	// One connection has too few runs of losses for a stable rate.
	var missingCount, receivedCount uint64
	for _, member := range f.members[:8] {
		connection := f.fetchConnections(member)[0]
		assert.Equal(t, "udp", connection.Transport)
		missingCount, receivedCount = missingCount+connection.DatagramsMissing, receivedCount+connection.DatagramsReceived
	}
	assert.InDelta(t, lossyLink.LossPercent/100, float64(missingCount)/float64(missingCount+receivedCount), 0.04)
}

func TestQualityCountsSurviveRegistrarCrashAndClose(t *testing.T) {
	f := startSmallGroup(t)
	f.sendShortBursts(5)
	name := f.fetchConnections(f.members[1])[0].Server
	registrar := f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool {
		return server.Node.Overlay.Self().Name == name
	})]
	var total quality.Counters
	addTotals := func(server *sim.Server) {
		for _, counters := range server.Node.Operations.GetQualityTotals() {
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
