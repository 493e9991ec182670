package scenario

import (
	"cmp"
	"flag"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/media/forwarder"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/sim"
)

var defaultSeed = flag.Uint64("seed", 1, "seed of the scenarios that do not select their own")

// wideAreaLink is the storm workloads' link without its loss, so that tests can require every frame.
var wideAreaLink = netem.Profile{Delay: 30 * time.Millisecond, Jitter: 15 * time.Millisecond}

type fixture struct {
	*sim.Cluster
	t       *testing.T
	group   *sim.Group
	members []*sim.Handset
}

func startCluster(t *testing.T, serverCount int) *fixture {
	return startConfiguredCluster(t, sim.Config{ServerCount: serverCount})
}

// measureSeeds runs measure as a subtest for each seed from 1 to seedCount, and returns the results.
func measureSeeds[Result any](t *testing.T, seedCount int, measure func(t *testing.T, seed uint64) Result) []Result {
	t.Parallel()
	results := make([]Result, seedCount)
	isPassed := t.Run("seed", func(t *testing.T) {
		for index := range results {
			t.Run(strconv.Itoa(index+1), func(t *testing.T) { results[index] = measure(t, uint64(index+1)) })
		}
	})
	require.True(t, isPassed)
	return results
}

// With medianSeedCount seeds, an outcome of one seed in six is the median after one change of the product in 800.
const medianSeedCount = 15

func computeMedian(values []int) int { return slices.Sorted(slices.Values(values))[len(values)/2] }

// requireRareLossAtDeadline is for a scenario whose frames arrive just before their deadline, so that jitter decides about
// some. Every seed must keep the promises and lose at most one batch at five listeners, and most seeds, including seed 1,
// must lose nothing.
func requireRareLossAtDeadline(t *testing.T, runScenario func(t *testing.T, seed uint64) *checker.Report) {
	const maxLostFrames = 20
	lostCounts := measureSeeds(t, medianSeedCount, func(t *testing.T, seed uint64) int {
		report := runScenario(t, seed)
		require.Zero(t, report.CountViolations(), report.FormatSummary())
		require.Positive(t, report.ExpectedFrames)
		require.LessOrEqual(t, int(report.LostFrames), maxLostFrames, report.FormatSummary())
		if seed == 1 {
			requireNoLoss(t, report)
		}
		return int(report.LostFrames)
	})
	require.Zero(t, computeMedian(lostCounts), lostCounts)
}

// runSeeds is measureSeeds for a test without a result.
func runSeeds(t *testing.T, seedCount int, test func(t *testing.T, seed uint64)) {
	measureSeeds(t, seedCount, func(t *testing.T, seed uint64) any { test(t, seed); return nil })
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

// startConfiguredCluster sets the wide-area network in config.
func startConfiguredCluster(t *testing.T, config sim.Config) *fixture {
	t.Parallel()
	config.Seed, config.HandsetLink, config.SiteDelay = cmp.Or(config.Seed, *defaultSeed), wideAreaLink, 15*time.Millisecond
	cluster, err := sim.NewCluster(config)
	require.NoError(t, err)
	return &fixture{Cluster: cluster, t: t}
}

// startSmallGroup returns six servers and a group with two members in each of three sites.
func startSmallGroup(t *testing.T) *fixture { return startSmallGroupWithSeed(t, *defaultSeed) }

func startSmallGroupWithSeed(t *testing.T, seed uint64) *fixture {
	f := startConfiguredCluster(t, sim.Config{Seed: seed, ServerCount: 6})
	f.createGroup(false, f.AddHandsets(6, handset.RelayConfig{}))
	return f
}

func (f *fixture) createGroup(isIncident bool, members []*sim.Handset) {
	var err error
	f.members = members
	f.group, err = f.CreateGroup("north", isIncident, members)
	require.NoError(f.t, err)
	f.RunFor(5 * time.Second)
}

func (f *fixture) changeGroup(change directory.GroupChange) { f.changeGroupAt(f.Servers[0], change) }

func (f *fixture) changeGroupAt(server *sim.Server, change directory.GroupChange) {
	change.Name = f.group.Name
	isDone := false
	server.Call(func() {
		server.Node.Directory.ChangeGroups("test", []directory.GroupChange{change}, func(outcomes []directory.Outcome) {
			require.NoError(f.t, directory.FindError(outcomes))
			isDone = true
		})
	})
	f.requireWithin(3*time.Second, func() bool { return isDone })
}

func (f *fixture) requireWithin(timeout time.Duration, condition func() bool) {
	f.t.Helper()
	require.True(f.t, f.WaitUntil(condition, timeout), "the condition did not hold within %v", timeout)
}

func (f *fixture) startTalking(talker *sim.Handset) *sim.Press {
	f.t.Helper()
	press := talker.PressButton(f.group, sim.PressConfig{})
	f.requireWithin(time.Second, press.IsGranted)
	return press
}

func (f *fixture) enqueuePress(requester *sim.Handset) *sim.Press {
	f.t.Helper()
	press := requester.PressButton(f.group, sim.PressConfig{Duration: time.Second})
	f.requireWithin(time.Second, press.IsQueued)
	return press
}

func (f *fixture) describeGroup(server *sim.Server) forwarder.GroupDescription {
	return server.Node.Forwarder.DescribeGroup(wire.GroupID(f.group.Name))
}

// findFanoutServer returns the server with the most listeners among those that are no replica.
func (f *fixture) findFanoutServer() *sim.Server {
	candidates := slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool {
		return slices.Contains(f.ListReplicas(f.group), server)
	})
	busiest := slices.MaxFunc(candidates, func(a, b *sim.Server) int { return f.describeGroup(a).ListenerCount - f.describeGroup(b).ListenerCount })
	require.Positive(f.t, f.describeGroup(busiest).ListenerCount)
	return busiest
}

func (f *fixture) requirePromises() *checker.Report {
	f.t.Helper()
	report, err := f.CheckHistory(checker.Options{})
	require.NoError(f.t, err)
	require.Zero(f.t, report.CountViolations(), report.FormatSummary())
	return report
}

func (f *fixture) requireEveryFrame() *checker.Report {
	f.t.Helper()
	report := f.requirePromises()
	requireNoLoss(f.t, report)
	return report
}

func requireNoLoss(t *testing.T, report *checker.Report) {
	t.Helper()
	require.Positive(t, report.ExpectedFrames)
	require.Zero(t, report.LostFrames, report.FormatSummary())
	require.LessOrEqual(t, report.MaxGap.Planned, 60.0)
	require.LessOrEqual(t, report.MaxGap.Failure, 200.0)
}
