package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/storage"
)

func TestPowerLossOfEveryServerKeepsAcknowledgedCommands(t *testing.T) {
	c := startCluster(t, 1, 5, 8)
	for rangeID := range wire.RangeID(c.rangeCount) {
		c.mustStore(c.servers[0], rangeID)
		c.powerOffServers(c.servers...)
		c.bootServers(c.servers...)
		require.EqualValues(t, 1, c.mustFetch(c.servers[1], rangeID))
	}
}

// commitWithoutOneVoter commits a command on two of three voters, and powers off all three. The
// leader is left with a disk from before the command.
func commitWithoutOneVoter(t *testing.T) (c *testCluster, restored, intact, lagging *testServer) {
	c, restored, intact, lagging = startRange(t)
	oldDisk := restored.memoryDisk.Clone()
	c.killServers(lagging)
	c.mustStore(restored, 0)
	c.powerOffServers(restored, intact)
	restored.memoryDisk = oldDisk
	return c, restored, intact, lagging
}

func (c *testCluster) requireNoLeader() {
	c.t.Helper()
	require.False(c.t, c.network.RunUntil(c.hasAllLeaders, 10*time.Second), c.describeReplicas())
}

func TestOldDiskAndLaggingVoterElectNobody(t *testing.T) {
	c, restored, intact, lagging := commitWithoutOneVoter(t)
	c.bootServers(restored, lagging)
	c.requireNoLeader()
	require.False(t, restored.IsReady())
	c.bootServers(intact)
	require.EqualValues(t, 2, c.mustStore(restored, 0))
}

func TestVoteFloorHoldsWhenTheWitnessFails(t *testing.T) {
	c, restored, intact, _ := commitWithoutOneVoter(t)
	c.bootServers(c.servers...)
	require.True(t, c.network.RunUntil(func() bool { return restored.GetRange(0).recovery == nil }, time.Second))
	c.killServers(intact)
	c.requireNoLeader()
	c.bootServers(intact)
	require.EqualValues(t, 1, c.mustFetch(restored, 0))
}

func TestEmptyDiskAndLaggingVoterElectNobody(t *testing.T) {
	c, wiped, intact, lagging := startRange(t)
	c.killServers(lagging)
	c.mustStore(wiped, 0)
	c.killServers(intact)
	c.restartOnDisk(wiped, storage.NewMemoryDisk())
	c.bootServers(lagging)
	c.requireNoLeader()
	require.Nil(t, wiped.GetRange(0), "a wiped founder must not create its ranges again")
	require.False(t, wiped.IsReady())
	c.bootServers(intact)
	c.waitForConvergence(5 * time.Second)
	require.EqualValues(t, 1, c.mustFetch(wiped, 0))
}

func TestFollowerOnOldDiskCatchesUpUnderTheSameLeader(t *testing.T) {
	c, leader, follower, _ := startRange(t)
	oldDisk := follower.memoryDisk.Clone()
	c.mustStore(leader, 0)
	c.network.RunFor(time.Second)
	c.restartOnDisk(follower, oldDisk)
	c.waitForConvergence(3 * time.Second)
	require.EqualValues(t, 1, getCounter(follower.GetRange(0)).count)
	require.Zero(t, follower.Stats().ReplicaRestarts)
}

func TestEmptyDiskRejoinsWithNewReplicaID(t *testing.T) {
	c, leader, follower, _ := startRange(t)
	c.mustStore(leader, 0)
	oldReplicaID, term := follower.GetRange(0).replicaID, c.sumTerms()
	c.restartOnDisk(follower, storage.NewMemoryDisk())
	t.Log("rejoin:", c.waitForConvergence(2*time.Second))
	require.Greater(t, follower.GetRange(0).replicaID, oldReplicaID)
	require.EqualValues(t, 1, getCounter(follower.GetRange(0)).count)
	require.Equal(t, term, c.sumTerms())
}

func TestProcessRestartNeedsOnlyAMajority(t *testing.T) {
	c, leader, first, second := startRange(t)
	c.killServers(second)
	c.mustStore(leader, 0)
	c.killServers(leader, first)
	c.bootServers(leader, first)
	require.EqualValues(t, 2, c.mustStore(first, 0))
}

func TestDiskLeftBehindByAMigrationIsNotTrusted(t *testing.T) {
	c, leader, migrated, lagging := startRange(t)
	c.network.RunFor(time.Second)
	originalDisk := migrated.memoryDisk
	c.restartOnDisk(migrated, originalDisk.Clone())
	c.waitForConvergence(time.Second)
	c.killServers(lagging)
	c.mustStore(leader, 0)
	c.killServers(leader)

	c.restartOnDisk(migrated, originalDisk)
	require.True(t, migrated.GetRange(0).isContinuous())
	c.bootServers(lagging)
	c.requireNoLeader()
	c.bootServers(leader)
	require.EqualValues(t, 1, c.mustFetch(migrated, 0))
}

func TestSoleFounderOnOldDiskDoesNotLeadAlone(t *testing.T) {
	c := startCluster(t, 1, 1, 1)
	founder := c.servers[0]
	oldDisk := founder.memoryDisk.Clone()
	c.addServer()
	c.addServer()
	c.waitForConvergence(10 * time.Second)
	c.mustStore(founder, 0)
	c.restartOnDisk(founder, oldDisk)
	c.waitForConvergence(10 * time.Second)
	require.EqualValues(t, 2, c.mustStore(founder, 0))
}

func TestUnusableStoresAreRefused(t *testing.T) {
	c, server, other, _ := startRange(t)
	intact := server.memoryDisk
	require.ErrorIs(t, InitializeDisk(intact, server.id, wire.CurrentProtocolVersion, 1, server.overlay.PlaceRange), ErrDiskNotEmpty)
	for expectedError, corrupt := range map[string]func(*storage.Batch){
		"belongs to server": func(batch *storage.Batch) { batch.Put([]byte(headerKey), encodeHeader(other.id, 1, 1)) },
		"with 2 ranges":     func(batch *storage.Batch) { batch.Put([]byte(headerKey), encodeHeader(server.id, 2, 1)) },
		"format version 0":  func(batch *storage.Batch) { batch.Put([]byte(headerKey), make([]byte, 24)) },
		"format version 99": func(batch *storage.Batch) { batch.Put([]byte(headerKey), encodeHeader(server.id, 1, 99)) },
		"unexpected key":    func(batch *storage.Batch) { batch.Delete([]byte(headerKey)) },
		"decode snapshot":   func(batch *storage.Batch) { batch.Put(encodeKey(0, snapshotTag), []byte{0xff}) },
		"or inconsistent":   func(batch *storage.Batch) { batch.Delete(encodeKey(0, snapshotTag)) },
	} {
		batch := &storage.Batch{Sync: true}
		corrupt(batch)
		server.memoryDisk = intact.Clone()
		require.NoError(t, server.memoryDisk.Commit(batch))
		require.ErrorContains(t, c.startServer(server), expectedError)
	}
}

func TestSoleVoterOfJointConfigurationRecoversFromPowerLoss(t *testing.T) {
	c := startCluster(t, 1, 1, 1)
	founder := c.servers[0]
	count := c.mustStore(founder, 0)
	c.addServer()
	require.True(t, c.network.RunUntil(func() bool { return c.findLeader(0).HandoffPhase() == PhaseJoint }, 10*time.Second))
	c.powerOffServers(founder)
	c.bootServers(founder)
	c.waitForConvergence(20 * time.Second)
	require.Equal(t, count, c.mustFetch(founder, 0))
}

// commitLoss erases the disk of wiped, and runs until witness knows that the loss is committed.
func (c *testCluster) commitLoss(wiped, witness *testServer) {
	c.restartOnDisk(wiped, storage.NewMemoryDisk())
	require.True(c.t, c.network.RunUntil(func() bool { return witness.GetRange(0).HandoffPhase() == PhaseLearner }, 2*time.Second))
}

func TestRebootDuringReplacementOfLostVoterResumes(t *testing.T) {
	for _, phase := range []HandoffPhase{PhaseLearner, PhaseJoint} {
		c, leader, witness, wiped := startRange(t)
		c.mustStore(leader, 0)
		c.commitLoss(wiped, witness)
		require.True(t, c.network.RunUntil(func() bool { return witness.GetRange(0).HandoffPhase() == phase }, time.Second))
		c.partitionServer(wiped, leader, witness)
		c.powerOffServers(leader)
		c.network.RunFor(time.Second)
		c.network.Heal()
		c.bootServers(leader)
		c.waitForConvergence(10 * time.Second)
		require.EqualValues(t, 2, c.mustStore(leader, 0))
	}
}

func TestLostVoterThatRanAgainIsNoWitness(t *testing.T) {
	c, restored, lagging, wiped := startRange(t)
	originalDisk := wiped.memoryDisk
	c.commitLoss(wiped, lagging)
	c.killServers(wiped)
	c.mustStore(restored, 0)
	oldDisk := restored.memoryDisk.Clone()
	c.killServers(lagging)
	wiped.memoryDisk = originalDisk
	c.bootServers(wiped)
	require.EqualValues(t, 2, c.mustStore(restored, 0))

	c.powerOffServers(restored, wiped)
	restored.memoryDisk, wiped.memoryDisk = oldDisk, storage.NewMemoryDisk()
	c.bootServers(c.servers...)
	c.requireNoLeader()
}

func TestProcessRestartOneVoterChangeBehindNeedsOnlyAMajority(t *testing.T) {
	c, leader, follower, wiped := startRange(t)
	c.mustStore(leader, 0)
	c.commitLoss(wiped, follower)
	require.True(t, c.network.RunUntil(func() bool { return leader.GetRange(0).HandoffPhase() == PhaseJoint }, time.Second))
	c.killServers(follower, wiped)
	c.network.RunFor(time.Second)
	c.killServers(leader)
	c.bootServers(c.servers...)
	c.waitForConvergence(10 * time.Second)
	require.EqualValues(t, 2, c.mustStore(leader, 0))
}

// The processes of a ring never end at the same instant. The handoff must not finish without the
// first, which could then prove its disk current only with the voter that has lost its own.
func TestRestartOfAllProcessesDuringHandoffSurvivesOneLostDisk(t *testing.T) {
	for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 20 * time.Millisecond {
		for variant := range 4 {
			t.Run(fmt.Sprint(delay, " variant ", variant), func(t *testing.T) {
				c := startCluster(t, 1, 4, 1)
				placement := c.servers[0].overlay.PlaceRange(0)
				staying := slices.DeleteFunc(slices.Clone(c.servers), func(s *testServer) bool { return s.computer.Site() == "site-0" })
				draining, incoming := c.servers[0], c.servers[3]
				if !slices.Contains(placement, draining.id) {
					draining, incoming = incoming, draining
				}
				c.mustStore(draining, 0)
				draining.setState(overlay.StateDraining)
				require.True(t, c.network.RunUntil(func() bool { return c.sumCounter(func(s Stats) uint64 { return s.ConfigurationChanges }) == 2 }, 10*time.Second))
				c.network.RunFor(delay)
				wiped, first := staying[variant%2], []*testServer{incoming, staying[1-variant%2]}[variant/2]
				c.killServers(first)
				c.network.RunFor(150 * time.Millisecond)
				c.killServers(c.listRunning()...)
				wiped.memoryDisk = storage.NewMemoryDisk()
				c.bootServers(c.servers...)
				c.waitForConvergence(20 * time.Second)
				require.EqualValues(t, 2, c.mustStore(incoming, 0))
			})
		}
	}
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
	c.network.RunFor(3 * testHoldDown)
	assert.True(t, c.hasAllLeaders(), c.describeReplicas())
}
