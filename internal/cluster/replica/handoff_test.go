package replica

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

func TestManyServersJoinAndDrainWithoutFailingARequest(t *testing.T) {
	c := startCluster(t, 1, 6, 32)
	founders := slices.Clone(c.servers)
	for range founders {
		c.addServer()
	}
	c.network.RunFor(500 * time.Millisecond)
	for _, server := range founders {
		server.setState(overlay.StateDraining)
	}
	var longest time.Duration
	for index := 0; slices.ContainsFunc(founders, func(server *testServer) bool { return !server.IsDrained() }); index++ {
		start := c.network.Now()
		c.mustStore(c.servers[len(founders)], wire.RangeID(index%c.rangeCount))
		longest = max(longest, c.network.Now()-start)
		require.Less(t, c.network.Now(), 15*time.Second)
	}
	t.Log("drained at:", c.network.Now(), "longest request:", longest)
	require.Less(t, longest, 500*time.Millisecond)
	c.killServers(founders...)
	c.waitForConvergence(5 * time.Second)
}

func TestNewReplicaWarmsUpBeforeItVotesOrLeads(t *testing.T) {
	c := startCluster(t, 1, 3, 16)
	added := c.addServer()
	createdAt := map[wire.RangeID]time.Duration{}
	added.OnRangeChange(func(rangeID wire.RangeID) {
		if r := added.GetRange(rangeID); createdAt[rangeID] == 0 {
			createdAt[rangeID] = c.network.Now()
		} else if r.configuration.canVote(r.replicaID) {
			require.GreaterOrEqual(t, c.network.Now()-createdAt[rangeID], warmUpPeriod)
		}
	})
	// stepAllowance covers the round trips of one handoff.
	const stepAllowance = 500 * time.Millisecond
	t.Log("addition:", c.waitForConvergence(maxHandoffJitter+warmUpPeriod+stepAllowance))
	require.NotEmpty(t, createdAt)
	require.Less(t, c.network.Now()-slices.Max(slices.Collect(maps.Values(createdAt))), warmUpPeriod+stepAllowance)
}

func TestDrainedServerKeepsNoRecords(t *testing.T) {
	c, leader, _, _ := startRange(t)
	c.mustStore(leader, 0)
	state := getCounter(leader.GetRange(0))
	require.NoError(t, leader.CheckRemoval())
	leader.setState(overlay.StateDraining)
	c.waitUntil(5*time.Second, leader.IsDrained)
	c.network.RunFor(time.Second)
	require.True(t, state.isClosed)
	require.NoError(t, leader.memoryDisk.Load(func(key, _ []byte) error {
		require.Equal(t, headerKey, string(key))
		return nil
	}))
	require.EqualValues(t, 2, c.mustStore(leader, 0))
}

func TestRemovalIsRefusedIfARangeWouldLoseItsMajority(t *testing.T) {
	require.ErrorIs(t, startCluster(t, 1, 1, 1).servers[0].CheckRemoval(), ErrUnsafeRemoval)

	c, _, first, second := startRange(t)
	c.killServers(second)
	c.network.RunFor(2 * time.Second)
	require.ErrorIs(t, first.CheckRemoval(), ErrUnsafeRemoval)
	c.addServer()
	c.network.RunFor(time.Second)
	require.NoError(t, first.CheckRemoval())
}

func TestRollingRestartMovesNoReplica(t *testing.T) {
	c := startCluster(t, 1, 3, 16)
	for _, server := range c.servers {
		server.setState(overlay.StateStopping)
		c.waitUntil(3*time.Second, server.IsHandedOver)
		c.powerOffServers(server)
		c.waitUntil(4*testSiteDelay, c.hasAllLeaders)
		c.network.RunFor(time.Second)
		c.bootServers(server)
		require.False(t, server.IsReady())
		c.waitUntil(2*time.Second, server.IsReady)
		require.False(t, c.network.RunUntil(func() bool { return server.Stats().LeaderCount > 0 }, warmUpPeriod*3/4))
	}
	c.waitForConvergence(5 * time.Second)
	for _, r := range c.servers[0].ListLocalRanges() {
		require.EqualValues(t, 1, r.Descriptor().ConfigIndex)
	}
}

func TestFailedTransferReleasesHeldProposals(t *testing.T) {
	c, leader, target, _ := startRange(t)
	c.network.RunFor(2 * warmUpPeriod)
	c.killServers(target)
	leader.setState(overlay.StateStopping)
	require.Equal(t, PhaseTransfer, leader.GetRange(0).HandoffPhase())
	_, err := c.runCall(leader, func(o *outcome) { leader.GetRange(0).Propose(testModule, nil, o.setResult) })
	require.NoError(t, err)
}

func TestFailedServerIsReplacedAfterTheHoldDown(t *testing.T) {
	c := startCluster(t, 1, 5, 16)
	failed := c.servers[0]
	c.killServers(failed)
	c.network.RunFor(testHoldDown - time.Second)
	for rangeID := range wire.RangeID(c.rangeCount) {
		require.EqualValues(t, overlay.ReplicaCount+1, c.findLeader(rangeID).configuration.nextReplicaID)
		require.Len(t, c.findLeader(rangeID).configuration.members, overlay.ReplicaCount)
	}
	c.network.RunFor(4 * time.Second)
	c.waitForConvergence(10 * time.Second)
	for rangeID := range wire.RangeID(c.rangeCount) {
		voters := c.findLeader(rangeID).Descriptor().ListVoters()
		require.Len(t, voters, overlay.ReplicaCount)
		require.NotContains(t, voters, failed.id)
	}
	c.bootServers(failed)
	c.waitForConvergence(10 * time.Second)
}

// TestLeaderFailureAtEveryStepOfAHandoff kills the leader at each configuration change of a drain,
// while each subset of the other replicas has missed the latest commit index and entries.
func TestLeaderFailureAtEveryStepOfAHandoff(t *testing.T) {
	for changeCount := uint64(1); changeCount <= 4; changeCount++ {
		for laggingMask := range 1 << 3 {
			c := startCluster(t, 1, 4, 1)
			placement := c.servers[0].overlay.PlaceRange(0)
			leader, draining := c.findServer(placement[0]), c.findServer(placement[2])
			others := slices.DeleteFunc(slices.Clone(c.servers), func(server *testServer) bool { return server == leader })
			draining.setState(overlay.StateDraining)
			require.True(t, c.network.RunUntil(func() bool { return leader.Stats().ConfigurationChanges == changeCount }, 5*time.Second))
			for index, server := range others {
				if laggingMask&(1<<index) != 0 {
					c.network.Block(leader.computer, server.computer)
				}
			}
			c.network.RunFor(3 * testSiteDelay)
			leader.computer.Call(func() { leader.GetRange(0).Propose(testModule, nil, nil) })
			c.network.RunFor(testSiteDelay / 3)
			c.killServers(leader)
			c.mustStore(draining, 0)
		}
	}
}

// The learner in the first site is ready first, and must not replace the voter of the second site.
func TestOverlappingHandoffsKeepVotersInDistinctSites(t *testing.T) {
	c := startCluster(t, 1, 6, 1)
	placement := c.servers[0].overlay.PlaceRange(0)
	observer, returning, draining := c.findServer(placement[0]), c.findServer(placement[1]), c.findServer(placement[2])
	returning.setState(overlay.StateDraining)
	c.network.RunFor(5 * time.Second)
	returning.setState(overlay.StateActive)
	c.network.RunFor(time.Second)
	draining.setState(overlay.StateDraining)
	require.False(t, c.network.RunUntil(func() bool {
		members := observer.GetRange(0).configuration
		return slices.ContainsFunc(observer.overlay.Sites(), func(lostSite string) bool {
			return !members.hasQuorum(func(m member) bool {
				record, _ := observer.overlay.GetMember(m.server)
				return record.Site != lostSite
			})
		})
	}, 6*time.Second), "the loss of one site would remove the majority")
	require.True(t, draining.IsDrained())
}

func TestPlannedHandoffsAreSpreadOverTime(t *testing.T) {
	c := startCluster(t, 1, 3, 64)
	added := c.addServer()
	createdAt := map[wire.RangeID]time.Duration{}
	added.OnRangeChange(func(rangeID wire.RangeID) { createdAt[rangeID] = cmp.Or(createdAt[rangeID], c.network.Now()) })
	c.waitForConvergence(10 * time.Second)
	creationTimes := slices.Collect(maps.Values(createdAt))
	require.Greater(t, slices.Max(creationTimes)-slices.Min(creationTimes), maxHandoffJitter/2)
}

func TestRangeKeepsItsMajorityIfALearnerAndAVoterFailJustBeforeThePromotion(t *testing.T) {
	for remaining := 200 * time.Millisecond; remaining <= time.Second; remaining += 200 * time.Millisecond {
		c, leader, draining, voter := startRange(t)
		learner := c.addServer()
		draining.setState(overlay.StateDraining)
		r := leader.GetRange(0)
		isNearPromotion := func(m member) bool { return m.isLearner() && r.hasBeenCaughtUp(m, warmUpPeriod-remaining) }
		c.waitUntil(10*time.Second, func() bool { return slices.ContainsFunc(r.configuration.members, isNearPromotion) })
		c.killServers(learner, voter)
		c.network.RunFor(5 * time.Second)
		c.mustStore(leader, 0)
	}
}
