package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestStoreAndFetchFromEveryServer(t *testing.T) {
	for _, founderCount := range []int{1, 2, 3, 7} {
		t.Run(fmt.Sprint(founderCount, "_founders"), func(t *testing.T) {
			c := startCluster(t, 1, founderCount, 4)
			for rangeID := range wire.RangeID(c.rangeCount) {
				for index, server := range c.servers {
					require.EqualValues(t, index, c.mustFetch(server, rangeID))
					require.EqualValues(t, index+1, c.mustStore(server, rangeID))
				}
			}
		})
	}
}

func TestIdleRangesSendNothing(t *testing.T) {
	c := startCluster(t, 1, 5, 32)
	c.mustStore(c.servers[0], 0)
	c.killServers(c.servers[1])
	c.network.RunFor(2500 * time.Millisecond)
	messageCount := c.countMessages()
	c.network.RunFor(testHoldDown - 3*time.Second)
	require.Equal(t, messageCount, c.countMessages())
}

func TestRangesShareDatagramsAndSyncs(t *testing.T) {
	c := startCluster(t, 1, 3, 300)
	c.network.RunFor(time.Second)
	server := c.servers[0]
	before, packetsBefore := server.Stats(), server.computer.Counters().PacketsSent
	appliedCount := 0
	server.computer.Call(func() {
		for _, r := range server.ListLocalRanges() {
			r.Propose(testModule, c.history.createCommand(), func(_ []byte, err error) {
				if err == nil {
					appliedCount++
				}
			})
		}
	})
	c.waitUntil(time.Second, func() bool { return appliedCount == before.LeaderCount })
	require.Equal(t, before.DiskSyncs+1, server.Stats().DiskSyncs)
	require.Less(t, int(server.computer.Counters().PacketsSent-packetsBefore), appliedCount/2)
}

func TestProposalsApplyInCallOrder(t *testing.T) {
	c, leader, _, _ := startRange(t)
	outcomes := make([]outcome, 100)
	leader.computer.Call(func() {
		for index := range outcomes {
			leader.GetRange(0).Propose(testModule, c.history.createCommand(), outcomes[index].setResult)
		}
	})
	c.network.RunFor(time.Second)
	for index, received := range outcomes {
		require.EqualValues(t, index+1, decodeCount(received.result))
	}
}

func TestFollowerRefusesProposalsAndReads(t *testing.T) {
	c, _, follower, _ := startRange(t)
	_, err := c.runCall(follower, func(o *outcome) { follower.GetRange(0).Propose(testModule, nil, o.setResult) })
	require.ErrorIs(t, err, ErrNotLeader)
	_, err = c.runCall(follower, func(o *outcome) { follower.GetRange(0).ConfirmLeadership(o.setError) })
	require.ErrorIs(t, err, ErrNotLeader)
}

func TestConfirmLeadershipWritesNothing(t *testing.T) {
	c, leader, _, _ := startRange(t)
	syncCount := c.sumCounter(func(stats Stats) uint64 { return stats.DiskSyncs })
	_, err := c.runCall(leader, func(o *outcome) { leader.GetRange(0).ConfirmLeadership(o.setError) })
	require.NoError(t, err)
	require.Equal(t, syncCount, c.sumCounter(func(stats Stats) uint64 { return stats.DiskSyncs }))
}

func TestPendingProposalsAreBounded(t *testing.T) {
	c, leader, _, _ := startRange(t)
	_, err := c.runCall(leader, func(o *outcome) {
		for range maxPendingProposals {
			leader.GetRange(0).Propose(testModule, nil, nil)
		}
		leader.GetRange(0).Propose(testModule, nil, o.setResult)
	})
	require.ErrorIs(t, err, ErrOverloaded)
	require.EqualValues(t, maxPendingProposals+1, c.mustStore(leader, 0))
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	c, leader, _, _ := startRange(t)
	_, err := c.storeCommand(leader, 1)
	require.ErrorIs(t, err, ErrInvalidRequest)
	_, err = c.runCall(leader, func(o *outcome) { leader.Store(0, importModule, nil, o.setResult) })
	require.ErrorIs(t, err, ErrInvalidRequest)
}

func TestRetransmittedStoreIsAppliedOnce(t *testing.T) {
	c, leader, client, _ := startRange(t)
	c.network.Block(leader.computer, client.computer)
	c.network.AfterFunc(time.Second, c.network.Heal)
	require.EqualValues(t, 1, c.mustStore(client, 0))
	require.EqualValues(t, 1, c.mustFetch(client, 0))
}

// proposeCommands applies count commands of size bytes to the first range.
func (c *testCluster) proposeCommands(count, size int) {
	leader := c.findLeader(0)
	_, err := c.runCall(c.findServer(leader.Leader()), func(o *outcome) {
		for range count - 1 {
			leader.Propose(testModule, make([]byte, size), nil)
		}
		leader.Propose(testModule, make([]byte, size), o.setResult)
	})
	require.NoError(c.t, err)
}

func TestLogStaysBoundedInMemoryAndOnDisk(t *testing.T) {
	c, leader, _, _ := startRange(t)
	for range 100 {
		c.proposeCommands(50, 100)
	}
	c.network.RunFor(2 * sweepInterval)
	for _, server := range c.servers {
		require.Less(t, server.memoryDisk.ByteCount(), minCompactionBytes)
		require.LessOrEqual(t, server.GetRange(0).log.byteCount, 2*retainedLogBytes)
	}
	require.Zero(t, leader.Stats().SnapshotsSent)
	c.powerOffServers(c.servers...)
	c.bootServers(c.servers...)
	require.EqualValues(t, 5000, c.mustFetch(leader, 0))
}

func TestLaggingFollowerCatchesUpFromLargeSnapshot(t *testing.T) {
	c, leader, follower, _ := startRange(t)
	c.killServers(follower)
	c.network.RunFor(2 * time.Second)
	c.proposeCommands(3, 1<<20)
	c.bootServers(follower)
	c.waitForConvergence(10 * time.Second)
	require.NotZero(t, leader.Stats().SnapshotsSent)
	c.network.RunFor(time.Second)
	c.restartOnDisk(follower, follower.memoryDisk)
	require.EqualValues(t, 3, getCounter(follower.GetRange(0)).count)
}
