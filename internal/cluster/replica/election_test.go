package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/netem"
)

func (c *testCluster) sumTerms() (total uint64) {
	for rangeID := range wire.RangeID(c.rangeCount) {
		total += c.findLeader(rangeID).Term()
	}
	return total
}

func TestFailoverNeedsOneTermPerRange(t *testing.T) {
	c := startCluster(t, 1, 9, 128)
	c.network.RunFor(3 * time.Second)
	victim := c.servers[0]
	expectedTerms := c.sumTerms() + uint64(victim.Stats().LeaderCount)
	c.killServers(victim)
	t.Log("failover of idle ranges:", c.waitUntil(2*time.Second, c.hasAllLeaders))
	require.Equal(t, expectedTerms, c.sumTerms())
}

func TestSuspectLeaderElectsPromptly(t *testing.T) {
	c, leader, first, second := startRange(t)
	c.network.RunFor(time.Second)
	c.killServers(leader)
	second.computer.Call(second.GetRange(0).SuspectLeader)
	detection := c.waitUntil(350*time.Millisecond, func() bool { return !first.overlay.IsAlive(leader.id) })
	// Pre-vote, vote and the first entry take one round trip each.
	election := c.waitUntil(6*testSiteDelay+20*time.Millisecond, first.GetRange(0).IsLeader)
	t.Log("detection:", detection, "election:", election)
}

func TestStrayHeartbeatDoesNotCancelTheElection(t *testing.T) {
	c, leader, first, second := startRange(t)
	c.network.RunFor(time.Second)
	failed, candidate := leader.GetRange(0), first.GetRange(0)
	c.killServers(leader)
	second.computer.Call(second.GetRange(0).SuspectLeader)
	require.True(t, c.network.RunUntil(func() bool { return candidate.election.role == raft.StatePreCandidate }, time.Second))
	heartbeat := mustMarshal(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(failed.Term())})
	first.computer.Call(func() {
		first.handleEnvelope(leader.id, &wire.RangeEnvelope{
			FromReplica: failed.replicaID, ToReplica: candidate.replicaID,
			Body: &wire.RangeEnvelope_Raft{Raft: &wire.RangeRaftMessage{Message: heartbeat}},
		})
	})
	c.waitUntil(6*testSiteDelay+20*time.Millisecond, candidate.IsLeader)
}

func TestLeaderRestartBeforeDetection(t *testing.T) {
	c, leader, first, _ := startRange(t)
	c.powerOffServers(leader)
	c.bootServers(leader)
	c.waitUntil(500*time.Millisecond, c.hasAllLeaders)
	c.mustStore(first, 0)
}

func TestFollowerRestartKeepsTheTerm(t *testing.T) {
	c, _, first, _ := startRange(t)
	term := c.sumTerms()
	c.powerOffServers(first)
	c.bootServers(first)
	c.waitForConvergence(time.Second)
	require.Equal(t, term, c.sumTerms())
}

func TestPartitionedFollowerDoesNotDeposeTheLeader(t *testing.T) {
	c, leader, first, second := startRange(t)
	term := c.sumTerms()
	c.partitionServer(first, leader)
	c.network.RunFor(10 * time.Second)
	c.mustStore(second, 0)
	c.network.Heal()
	c.waitForConvergence(2 * time.Second)
	require.Equal(t, term, c.sumTerms())
}

func TestLeaderThatReceivesNothingIsReplaced(t *testing.T) {
	c, leader, first, second := startRange(t)
	c.network.Block(first.computer, leader.computer)
	c.network.Block(second.computer, leader.computer)
	c.mustStore(first, 0)
	c.waitUntil(time.Second, func() bool { return first.GetRange(0).IsLeader() || second.GetRange(0).IsLeader() })
	c.waitUntil(3*time.Second, func() bool { return !leader.GetRange(0).IsLeader() })
}

func TestLeaderWithoutMajorityFailsItsCallsAndResumes(t *testing.T) {
	c, leader, first, second := startRange(t)
	first.computer.Pause()
	second.computer.Pause()
	var proposed, confirmed outcome
	leader.computer.Call(func() {
		leader.GetRange(0).Propose(testModule, nil, proposed.setResult)
		leader.GetRange(0).ConfirmLeadership(confirmed.setError)
	})
	c.waitUntil(1500*time.Millisecond, func() bool { return proposed.err != nil && confirmed.err != nil })
	_, err := c.runCall(leader, func(o *outcome) { leader.Fetch(0, testModule, nil, o.setResult) })
	require.ErrorIs(t, err, ErrNoQuorum)

	first.computer.Resume()
	require.EqualValues(t, 1, c.mustFetch(leader, 0), "a failed proposal may still commit, but only once")
}

func TestDeposedLeaderNeitherConfirmsNorRepeatsProposals(t *testing.T) {
	c, leader, first, _ := startRange(t)
	c.partitionServer(leader, c.servers...)
	leader.computer.Pause()
	c.mustStore(first, 0)
	leader.computer.Resume()
	require.True(t, leader.GetRange(0).IsLeader())
	c.network.Heal()
	_, err := c.runCall(leader, func(o *outcome) {
		leader.GetRange(0).Propose(testModule, nil, nil)
		leader.GetRange(0).ConfirmLeadership(o.setError)
	})
	require.ErrorIs(t, err, ErrNotLeader)
	c.waitForConvergence(5 * time.Second)
	require.EqualValues(t, 1, c.mustFetch(leader, 0))
}

// Raft keeps a ReadIndex that precedes the first commit of a term, and starts it at the first commit of any later one.
func TestReadOfAnEarlierLeadershipConfirmsNoLaterRead(t *testing.T) {
	c, failed, first, second := startRange(t)
	c.mustStore(failed, 0)
	c.network.RunFor(time.Second)
	c.killServers(failed)
	runUntil := func(condition func() bool) {
		for deadline := c.network.Now() + 10*time.Second; !condition(); c.network.RunFor(time.Millisecond) {
			require.Less(t, c.network.Now(), deadline)
		}
	}
	runUntil(func() bool { return first.GetRange(0).IsLeader() || second.GetRange(0).IsLeader() })
	leader, follower := first, second
	if second.GetRange(0).IsLeader() {
		leader, follower = second, first
	}
	r := leader.GetRange(0)
	require.Less(t, r.applied.term, r.Term())
	c.partitionServer(leader, follower)
	for range 20 {
		leader.computer.Call(func() { r.ConfirmLeadership(func(error) {}) })
		c.network.RunFor(10 * time.Millisecond)
	}
	runUntil(func() bool { return !r.IsLeader() })
	c.network.Heal()
	runUntil(func() bool { return r.IsLeader() && r.applied.term == r.Term() })

	// The follower has answered all that the commit sent, and receives nothing after the read begins.
	c.network.RunFor(c.network.SiteDelay * 3 / 2)
	c.network.Block(leader.computer, follower.computer)
	_, err := c.runCall(leader, func(o *outcome) { r.ConfirmLeadership(o.setError) })
	require.ErrorIs(t, err, ErrNotLeader)
}

func TestReadBeforeTheFirstCommitOfATermCompletesAfterIt(t *testing.T) {
	c, failed, first, second := startRange(t)
	c.killServers(failed)
	require.True(t, c.network.RunUntil(func() bool { return first.GetRange(0).IsLeader() || second.GetRange(0).IsLeader() }, 5*time.Second))
	r := c.findLeader(0)
	require.Less(t, r.applied.term, r.Term())
	_, err := c.runCall(c.findServer(r.host.selfID), func(o *outcome) { r.ConfirmLeadership(o.setError) })
	require.NoError(t, err)
	require.Equal(t, r.Term(), r.applied.term)
}

func TestLeaderWithFailedDiskHandsOver(t *testing.T) {
	for name, injectFault := range map[string]func(*testServer){
		"stalled": func(server *testServer) { server.memoryDisk.SetStalled(true) },
		"full":    func(server *testServer) { server.memoryDisk.SetFull(true) },
	} {
		t.Run(name, func(t *testing.T) {
			c, leader, first, _ := startRange(t)
			c.network.RunFor(time.Second)
			injectFault(leader)
			_, err := c.runCall(leader, func(o *outcome) { leader.GetRange(0).Propose(testModule, nil, o.setResult) })
			require.ErrorIs(t, err, ErrNotLeader)
			require.True(t, leader.Stats().IsDiskStalled)
			require.False(t, leader.IsReady())
			count := c.mustStore(first, 0)

			leader.computer.Call(leader.repairDisk)
			c.waitForConvergence(5 * time.Second)
			require.Equal(t, count, c.mustFetch(leader, 0))
		})
	}
}

func TestProposalTimesOutWhenNoFollowerCanWrite(t *testing.T) {
	c, leader, first, second := startRange(t)
	first.memoryDisk.SetStalled(true)
	second.memoryDisk.SetStalled(true)
	_, err := c.runCall(leader, func(o *outcome) { leader.GetRange(0).Propose(testModule, nil, o.setResult) })
	require.ErrorIs(t, err, ErrNoQuorum)
}

func TestSlowDisksEverywhereStillElect(t *testing.T) {
	c, leader, _, _ := startRange(t)
	for _, server := range c.servers {
		server.diskLatency = time.Second
	}
	c.killServers(leader)
	t.Log("failover:", c.waitUntil(15*time.Second, c.hasAllLeaders))
}

func TestLossAroundQuiescenceCausesFewElections(t *testing.T) {
	c := startCluster(t, 1, 3, 8)
	terms := c.sumTerms()
	for _, server := range c.servers {
		server.computer.SetLink(netem.Profile{Jitter: 20 * time.Millisecond, LossPercent: 3, DuplicatePercent: 1})
	}
	for index, server := range slices.Repeat(c.servers, 40) {
		c.mustStore(server, wire.RangeID(index%c.rangeCount))
		c.network.RunFor(500 * time.Millisecond)
	}
	require.LessOrEqual(t, c.sumTerms(), terms+uint64(c.rangeCount))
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
	assert.LessOrEqual(t, electionCount, len(c.servers))
}

// The leader of a quiescent range answers each pre-vote with one heartbeat, which arrives during the campaign.
func TestFollowerRecognizesTheLeaderAfterFalseFailureDetection(t *testing.T) {
	c, leader, first, second := startRange(t)
	c.network.RunFor(3 * time.Second)
	initialTerm, follower := c.sumTerms(), second.GetRange(0)
	leader.computer.Pause()
	first.computer.Pause()
	second.computer.Call(func() { second.overlay.Suspect(leader.id) })
	c.waitUntil(time.Second, func() bool { return follower.leaderID == raft.None })
	leader.computer.Resume()
	first.computer.Resume()
	t.Log("convergence:", c.waitForConvergence(2*detectionLifetime))
	require.Equal(t, initialTerm, c.sumTerms())
}
