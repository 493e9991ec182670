package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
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

// With durable markers, these three cases resume: see TestAnyTwoVotersWithDurableMarkersResume.

func TestRebootOfAllServersWithOneLostReplicaResumes(t *testing.T) {
	c, leader, _, wiped := startRange(t)
	c.mustStore(leader, 0)
	c.powerOffServers(c.servers...)
	wiped.memoryDisk = storage.NewMemoryDisk()
	c.bootServers(c.servers...)
	c.expectFailedElection("K47")
}

func TestRebootBeforeTheSuspensionOfAnotherVoterResumes(t *testing.T) {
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

func TestHandoffFromTwoVotersToleratesOneFailure(t *testing.T) {
	c := startCluster(t, 1, 3, 16)
	suspended, survivor, failed := c.servers[0], c.servers[1], c.servers[2]
	c.killServers(suspended)
	c.network.RunFor(toleratedOutage)
	// Several learners become ready at once if they arrive while the ranges have no majority.
	c.killServers(failed)
	c.bootServers(suspended)
	for range 6 {
		c.addServer()
	}
	c.network.RunFor(time.Second)
	c.bootServers(failed)
	// An outgoing leader keeps the joint configuration until a successor has warmed up.
	var rangeID wire.RangeID
	c.waitUntil(10*time.Second, func() bool {
		for r := range survivor.iterateReplicas {
			self, _ := r.configuration.findMember(r.replicaID)
			_, outgoing := r.configuration.listVoterIDs()
			if r.leadership != nil && len(outgoing) == 2 && r.configuration.isJoint() && !self.isVoter {
				rangeID = r.id
				return true
			}
		}
		return false
	})
	c.network.RunFor(warmUpPeriod / 4)
	c.killServers(failed)
	_, err := c.storeCommand(survivor, rangeID)
	knownissue.ExpectFailure(t, "joint-2", func(t knownissue.T) { assert.NoError(t, err) })
}
