package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// waitForRemoval runs until the range has dropped the voter of a server that has just failed.
func (c *testCluster) waitForRemoval() {
	c.waitUntil(testHoldDown+15*time.Second, func() bool {
		leader := c.findLeader(0)
		return leader != nil && len(leader.configuration.members) == 2
	})
}

func TestRebootAfterLongFailureOfThirdServerResumes(t *testing.T) {
	for name, fail := range map[string]func(*testCluster, *testServer){
		"stopped":   func(c *testCluster, server *testServer) { c.killServers(server) },
		"cut off":   func(c *testCluster, server *testServer) { c.partitionServer(server, c.servers...) },
		"disk full": func(_ *testCluster, server *testServer) { server.memoryDisk.SetFull(true) },
	} {
		for failedIndex := range 2 {
			t.Run(fmt.Sprint(name, " at rank ", failedIndex), func(t *testing.T) {
				c, first, second, third := startRange(t)
				failed, remaining := []*testServer{first, second}[failedIndex], []*testServer{[]*testServer{second, first}[failedIndex], third}
				fail(c, failed)
				count := c.mustStore(third, 0)
				c.waitForRemoval()
				for _, rebooted := range [][]*testServer{remaining[:1], remaining[1:], remaining} {
					c.powerOffServers(rebooted...)
					c.network.RunFor(2 * testHoldDown)
					c.bootServers(rebooted...)
					count++
					require.Equal(t, count, c.mustStore(third, 0))
				}
			})
		}
	}
}

func TestOldDiskAfterRemovalOfThirdVoterLosesNothing(t *testing.T) {
	c, intact, restored, failed := startRange(t)
	oldDisk := restored.memoryDisk.Clone()
	c.killServers(failed)
	c.waitForRemoval()
	c.mustStore(intact, 0)
	c.powerOffServers(intact)
	c.restartOnDisk(restored, oldDisk)
	c.bootServers(failed)
	c.requireNoLeader()
	c.killServers(failed)
	c.bootServers(intact)
	require.EqualValues(t, 2, c.mustStore(restored, 0))
}

func TestReturnedServerIsReadyOnlyAsAVoter(t *testing.T) {
	c, leader, follower, failed := startRange(t)
	c.powerOffServers(failed)
	c.waitForRemoval()
	c.mustStore(leader, 0)
	c.bootServers(failed)
	c.waitUntil(2*time.Second, failed.IsReady)
	c.killServers(follower)
	require.EqualValues(t, 2, c.mustStore(failed, 0))
}
