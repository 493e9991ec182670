package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

// longOutage is shorter than testHoldDown, and longer than leaders of protocol version 4 waited before a suspension.
const longOutage = 10 * time.Second

// suspendVoter makes the failed voter on server a learner in every range, as a leader of protocol version 4 does.
func (c *testCluster) suspendVoter(server *testServer) {
	c.network.RunFor(longOutage)
	for rangeID := range wire.RangeID(c.rangeCount) {
		leader := c.findLeader(rangeID)
		others := slices.DeleteFunc(leader.configuration.listVoters(), func(m member) bool { return m.server == server.selfID })
		c.findServer(leader.host.selfID).computer.Call(func() { leader.proposeConfiguration(leader.configuration.enterJoint(others)) })
	}
	c.network.RunFor(time.Second)
}

func (c *testCluster) countConfigurationChanges() uint64 {
	return c.sumCounter(func(stats Stats) uint64 { return stats.ConfigurationChanges })
}

// reconfigureServers restarts one server after another with the settings that configure applies.
func (c *testCluster) reconfigureServers(configure func(*testServer), servers ...*testServer) {
	for _, server := range servers {
		c.powerOffServers(server)
		configure(server)
		c.bootServers(server)
		c.network.RunFor(time.Second)
		c.waitForConvergence(20 * time.Second)
	}
}

func enableDurableMarker(server *testServer) { server.hasDurableMarker = true }

func TestRebootAfterTheHoldDownPeriodOfAnotherServerResumes(t *testing.T) {
	for seed := range uint64(12) {
		c := startCluster(t, seed, 3+3*int(seed%3), 16)
		failed, rebooted := c.servers[seed%2], c.servers[2]
		c.network.RunFor(time.Duration(seed) * 90 * time.Millisecond) // It varies the phase of the heartbeats.
		c.powerOffServers(failed)
		c.waitUntil(2*testHoldDown, func() bool {
			return !slices.ContainsFunc(rebooted.ListLocalRanges(), func(r *Range) bool {
				return r.hasReplicaOn(r.configuration.listVoters(), failed.selfID)
			})
		})
		c.powerOffServers(rebooted)
		c.network.RunFor(3 * time.Second)
		c.bootServers(rebooted)
		c.waitUntil(2*time.Second, c.hasAllLeaders)
		for rangeID := range wire.RangeID(c.rangeCount) {
			require.EqualValues(t, 1, c.mustStore(rebooted, rangeID))
		}
		c.bootServers(failed)
		c.waitForConvergence(20 * time.Second)
	}
}

func TestReturnedVoterReplacesAnotherAfterAnyOutageWithinTheHoldDownPeriod(t *testing.T) {
	for name, startOutage := range map[string]func(c *testCluster, server *testServer) (end func()){
		"pause": func(_ *testCluster, server *testServer) func() {
			server.computer.Pause()
			return server.computer.Resume
		},
		"crash": func(c *testCluster, server *testServer) func() {
			c.killServers(server)
			return func() { c.bootServers(server) }
		},
		"partition": func(c *testCluster, server *testServer) func() {
			c.partitionServer(server, c.servers...)
			return c.network.Heal
		},
	} {
		for _, duration := range []time.Duration{time.Second, longOutage, testHoldDown - time.Second} {
			for crashedIndex := range 2 {
				t.Run(fmt.Sprint(name, " of ", duration, " and crash at rank ", crashedIndex), func(t *testing.T) {
					c, leader, follower, returned := startRange(t)
					endOutage := startOutage(c, returned)
					c.mustStore(leader, 0)
					c.network.RunFor(duration)
					c.killServers([]*testServer{leader, follower}[crashedIndex])
					endOutage()
					require.EqualValues(t, 2, c.mustStore(returned, 0))
					require.Zero(t, c.countConfigurationChanges())
				})
			}
		}
	}
}

func TestSuspendedVoterVotesAgainSoonAfterItsReturn(t *testing.T) {
	for _, survivorIndex := range []int{0, 1} {
		c, leader, follower, paused := startRange(t)
		replicaID := paused.GetRange(0).replicaID
		paused.computer.Pause()
		c.suspendVoter(paused)
		c.mustStore(leader, 0)
		require.False(t, leader.GetRange(0).configuration.canVote(replicaID))
		require.Equal(t, PhaseStable, leader.GetRange(0).HandoffPhase())
		require.ErrorIs(t, follower.CheckRemoval(), ErrUnsafeRemoval)
		paused.computer.Resume()
		c.network.RunFor(time.Second)
		c.killServers([]*testServer{follower, leader}[survivorIndex])
		require.EqualValues(t, 2, c.mustStore(paused, 0))
		require.Equal(t, replicaID, paused.GetRange(0).replicaID)
	}
}

func TestHandoffFromTwoVotersToleratesOneFailure(t *testing.T) {
	c := startCluster(t, 1, 3, 16)
	suspended, survivor, failed := c.servers[0], c.servers[1], c.servers[2]
	c.killServers(suspended)
	c.suspendVoter(suspended)
	// Several learners become ready at once if they arrive while the ranges have no majority.
	c.killServers(failed)
	c.bootServers(suspended)
	for range 6 {
		c.addServer()
	}
	c.network.RunFor(time.Second)
	c.bootServers(failed)
	c.waitUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(survivor.ListLocalRanges(), (*Range).isUnderReplicated)
	})
	// An outgoing leader would keep the joint configuration until a successor has warmed up.
	c.network.RunFor(warmUpPeriod / 4)
	c.killServers(failed)
	for rangeID := range wire.RangeID(c.rangeCount) {
		c.mustStore(survivor, rangeID)
	}
}

func TestOldDiskOfAnyVoterLosesNothingAfterASuspension(t *testing.T) {
	for restoredIndex := range 3 {
		t.Run(fmt.Sprint("rank ", restoredIndex), func(t *testing.T) {
			c, leader, follower, suspended := startRange(t)
			restored := []*testServer{leader, follower, suspended}[restoredIndex]
			intact := []*testServer{follower, leader, leader}[restoredIndex]
			oldDisk := restored.memoryDisk.Clone()
			c.killServers(suspended)
			c.suspendVoter(suspended)
			c.mustStore(leader, 0)
			c.killServers(leader, follower)
			restored.memoryDisk = oldDisk
			c.bootServers(slices.DeleteFunc(slices.Clone(c.servers), func(s *testServer) bool { return s == intact })...)
			c.requireNoLeader()
			c.bootServers(intact)
			require.EqualValues(t, 2, c.mustStore(restored, 0))
		})
	}
}

func TestAnyTwoVotersWithDurableMarkersResume(t *testing.T) {
	for name, fail := range map[string]func(c *testCluster, leader, other *testServer){
		"two lose power and one returns": func(c *testCluster, leader, other *testServer) {
			c.powerOffServers(leader, other)
			c.network.RunFor(2 * testHoldDown)
			c.bootServers(leader)
		},
		"all reboot and one has lost its disk": func(c *testCluster, _, other *testServer) {
			c.powerOffServers(c.servers...)
			other.memoryDisk = storage.NewMemoryDisk()
			c.bootServers(c.servers...)
		},
		"one resumes after a long pause and replaces another": func(c *testCluster, leader, other *testServer) {
			other.computer.Pause()
			c.network.RunFor(longOutage)
			c.killServers(leader)
			other.computer.Resume()
		},
		"one returns after a long outage and replaces another": func(c *testCluster, leader, other *testServer) {
			c.powerOffServers(other)
			c.network.RunFor(2 * testHoldDown)
			c.powerOffServers(leader)
			c.bootServers(other)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, leader, follower, other := startRange(t)
			c.reconfigureServers(enableDurableMarker, c.servers...)
			c.mustStore(leader, 0)
			fail(c, leader, other)
			require.EqualValues(t, 2, c.mustStore(follower, 0))
		})
	}
}

func TestOldDiskWithADurableMarkerElectsNobodyWithALaggingVoter(t *testing.T) {
	c, restored, intact, lagging := startRange(t)
	c.reconfigureServers(enableDurableMarker, c.servers...)
	oldDisk := restored.memoryDisk.Clone()
	c.killServers(lagging)
	c.mustStore(restored, 0)
	c.powerOffServers(intact)
	c.restartOnDisk(restored, oldDisk)
	c.bootServers(lagging)
	c.requireNoLeader()
}
