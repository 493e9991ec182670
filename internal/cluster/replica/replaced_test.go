package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAbandonedMajorityKeepsItsStateUntilItIsDiscarded(t *testing.T) {
	c, leader, follower, survivor := startRange(t)
	c.mustStore(leader, 0)
	c.network.RunFor(time.Second)
	c.killServers(survivor)
	c.mustStore(leader, 0)
	c.powerOffServers(leader, follower)
	c.bootServers(survivor)
	c.network.RunFor(5 * time.Second)
	_, err := c.forceRecovery(survivor, 0, false)
	require.NoError(t, err)
	c.bootServers(leader, follower)
	c.waitForConvergence(time.Minute)
	require.EqualValues(t, 1, c.mustFetch(leader, 0))
	require.Empty(t, survivor.ListReplacedStates())

	c.powerOffServers(leader)
	c.bootServers(leader)
	require.Len(t, leader.ListReplacedStates(), 1)
	replaced := leader.ListReplacedStates()[0]
	_, err = c.runCall(leader, func(o *outcome) { leader.ImportRange(0, replaced.Exported, o.setError) })
	require.NoError(t, err)
	require.EqualValues(t, 2, c.mustFetch(leader, 0))

	leader.computer.Call(func() { leader.DiscardReplacedState(replaced) })
	c.mustStore(leader, 0)
	c.killServers(leader)
	c.bootServers(leader)
	require.Empty(t, leader.ListReplacedStates())
}
