package replica

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/testing/knownissue"
)

// expectFailedElection asserts, as the known issue bugID, that the running servers elect a leader.
func (c *testCluster) expectFailedElection(bugID string) {
	c.t.Helper()
	c.network.RunFor(3 * testHoldDown)
	hasLeader, replicas := c.hasAllLeaders(), c.describeReplicas()
	knownissue.ExpectFailure(c.t, bugID, func(t knownissue.T) { assert.True(t, hasLeader, replicas) })
}

// With durable markers, these cases resume: see TestAnyTwoVotersWithDurableMarkersResume.

func TestRebootOfAllServersWithOneLostReplicaResumes(t *testing.T) {
	c, leader, _, wiped := startRange(t)
	c.mustStore(leader, 0)
	c.powerOffServers(c.servers...)
	wiped.memoryDisk = storage.NewMemoryDisk()
	c.bootServers(c.servers...)
	c.expectFailedElection("K47")
}

func TestRebootWithinTheHoldDownPeriodOfAnotherVoterResumes(t *testing.T) {
	c, leader, _, failed := startRange(t)
	c.killServers(failed)
	c.mustStore(leader, 0)
	c.powerOffServers(leader)
	c.bootServers(leader)
	c.expectFailedElection("K48")
}

func TestReturnedServerReplacesFailedVoter(t *testing.T) {
	c, leader, _, returned := startRange(t)
	c.killServers(returned)
	c.waitForRemoval()
	c.mustStore(leader, 0)
	c.killServers(leader)
	c.bootServers(returned)
	c.expectFailedElection("K49")
}
