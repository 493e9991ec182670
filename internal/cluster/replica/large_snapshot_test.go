package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/network/transport"
)

func TestFollowerCatchesUpFromASnapshotAboveTheOrdinaryMessageLimit(t *testing.T) {
	c, leader, follower, _ := startRange(t)
	c.killServers(follower)
	c.network.RunFor(2 * time.Second)
	c.proposeCommands(3, 1<<20)
	getCounter(leader.GetRange(0)).lastCommand = make([]byte, transport.MaxServerMessageSize)
	c.bootServers(follower)
	c.waitForConvergence(time.Minute)
	require.Len(t, getCounter(follower.GetRange(0)).lastCommand, transport.MaxServerMessageSize)
}

func TestLargeSnapshotIsEncodedOnceWhileTheLogContinuesIt(t *testing.T) {
	c, leader, follower, _ := startRange(t)
	c.killServers(follower)
	c.network.RunFor(2 * time.Second)
	c.proposeCommands(1, minCachedSnapshotBytes)
	c.network.RunFor(time.Second)
	first := leader.GetRange(0).prepareSnapshot()
	c.proposeCommands(100, 1000)
	require.Same(t, first, leader.GetRange(0).prepareSnapshot())
	c.bootServers(follower)
	c.waitForConvergence(20 * time.Second)
	require.EqualValues(t, 101, getCounter(follower.GetRange(0)).count)
	c.network.RunFor(snapshotCachePeriod)
	require.Nil(t, leader.GetRange(0).cachedSnapshot)
}

func TestLeaderSendsLargeSnapshotsToAnEmptyDiskOneAtATime(t *testing.T) {
	c := startCluster(t, 1, 3, 12)
	for rangeID := range wire.RangeID(c.rangeCount) {
		_, err := c.runCall(c.servers[0], func(o *outcome) {
			c.servers[0].Store(rangeID, testModule, make([]byte, maxSnapshotBytesInFlight), o.setResult)
		})
		require.NoError(t, err)
	}
	c.restartOnDisk(c.servers[2], storage.NewMemoryDisk())
	c.network.RunFor(100 * time.Millisecond)
	c.waitUntil(30*time.Second, func() bool {
		for _, server := range c.servers {
			sendingCount := 0
			for _, r := range server.ListLocalRanges() {
				if r.isSendingSnapshot() {
					sendingCount++
				}
			}
			require.LessOrEqual(t, sendingCount, 1)
		}
		return c.isConverged()
	})
	require.EqualValues(t, c.rangeCount, c.sumCounter(func(stats Stats) uint64 { return stats.SnapshotsSent }))
}
