package replica

import (
	"testing"
	"time"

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

func TestProcessRestartResumesWithVoterThatCaughtUpFromOldDisk(t *testing.T) {
	c, failed, restarted, restored := startRange(t)
	rebootServer := func() {
		c.powerOffServers(restarted)
		c.bootServers(restarted)
		c.waitForConvergence(10 * time.Second)
		c.mustStore(failed, 0)
		c.network.RunFor(time.Second)
	}
	rebootServer() // oldDisk must contain a lineage of the restarted server.
	oldDisk := restored.memoryDisk.Clone()
	rebootServer()
	c.restartOnDisk(restored, oldDisk)
	c.waitForConvergence(10 * time.Second)
	c.mustStore(failed, 0)
	c.network.RunFor(10 * time.Second)

	c.killServers(failed, restarted)
	c.bootServers(restarted)
	c.expectFailedElection("core-4")
}

func TestRebootOfAllServersWithOneLostReplicaResumes(t *testing.T) {
	c, leader, _, wiped := startRange(t)
	c.mustStore(leader, 0)
	c.powerOffServers(c.servers...)
	wiped.memoryDisk = storage.NewMemoryDisk()
	c.bootServers(c.servers...)
	c.expectFailedElection("K47")
}

func TestRebootWithinHoldDownOfAnotherVoterResumes(t *testing.T) {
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

// A lease cannot be renewed while its range has no leader.
func TestEquallySlowDisksKeepTheLeader(t *testing.T) {
	c, leader, _, _ := startRange(t)
	initialTerm := leader.GetRange(0).Term()
	for _, server := range c.servers {
		server.diskLatency = 600 * time.Millisecond
	}
	for range 100 {
		leader.computer.Call(func() { leader.Store(0, testModule, c.history.createCommand(), func([]byte, error) {}) })
		c.network.RunFor(700 * time.Millisecond)
	}
	electionCount := int(leader.GetRange(0).Term() - initialTerm)
	knownissue.ExpectFailure(t, "core-11", func(t knownissue.T) { assert.LessOrEqual(t, electionCount, len(c.servers)) })
}
