package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
