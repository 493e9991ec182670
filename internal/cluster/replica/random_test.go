package replica

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/network/netem"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seed-count", 40, "number of seeds of TestRandomFaults")
)

const (
	randomRangeCount = 4
	roundCount       = 3
	faultsPerRound   = 12
	maxServerCount   = 8
	requestInterval  = 40 * time.Millisecond
)

// TestRandomFaults checks, under random faults, that replicas never diverge, that Store and Fetch
// never go back before an acknowledged result, and that the ranges converge afterwards.
func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			run := &randomRun{
				testCluster: startCluster(t, seed, 3+int(seed%3), randomRangeCount),
				random:      rand.New(rand.NewPCG(seed, 0)), diskCopies: map[*testServer]*storage.MemoryDisk{},
			}
			for range roundCount {
				run.runRound()
			}
			run.network.RunFor(2 * RequestTimeout)
			messageCount := run.countMessages()
			run.network.RunFor(5 * time.Second)
			require.Equal(t, messageCount, run.countMessages(), "the ranges are not quiescent:\n%s", run.describeReplicas())
			require.Zero(t, run.sumCounter(func(stats Stats) uint64 { return stats.ReplicaRestarts }))
		})
	}
}

type randomRun struct {
	*testCluster
	random       *rand.Rand
	acknowledged [randomRangeCount]uint64
	diskCopies   map[*testServer]*storage.MemoryDisk
	drainCount   int
}

func (r *randomRun) pickServer() *testServer { return r.servers[r.random.IntN(len(r.servers))] }

// runRound injects faults, of which one is an old or empty disk, and then repairs them.
func (r *randomRun) runRound() {
	diskFaultIndex := r.random.IntN(faultsPerRound)
	for index := range faultsPerRound {
		if server := r.pickServer(); index == diskFaultIndex {
			r.replaceDisk(server)
		} else {
			r.injectFault(server)
		}
		for _, server := range r.servers {
			if r.diskCopies[server] == nil || r.random.IntN(8) == 0 {
				r.diskCopies[server] = server.memoryDisk.Clone()
			}
		}
		r.runLoad()
	}
	r.repairFaults()
	r.network.RunFor(10 * time.Second)
	for rangeID := range wire.RangeID(randomRangeCount) {
		if r.needsForcedRecovery(rangeID) {
			r.t.Log(r.network.Now(), "forced recovery of range", rangeID)
			_, err := r.forceRecovery(r.pickServer(), rangeID, false)
			require.NoError(r.t, err)
		}
	}
	r.waitForConvergence(20 * time.Second)
	for rangeID := range wire.RangeID(randomRangeCount) {
		minCount := r.acknowledged[rangeID]
		require.Greater(r.t, r.mustStore(r.pickServer(), rangeID), minCount)
	}
}

// runLoad sends requests for up to 5 s. It may stop within a joint configuration or a transfer, so
// that the next fault hits that step.
func (r *randomRun) runLoad() {
	stopsInHandoff := r.random.IntN(2) == 0
	for range 1 << r.random.IntN(8) {
		r.sendRequest()
		isInHandoff := func() bool {
			leader := r.findLeader(0)
			return stopsInHandoff && leader != nil && leader.HandoffPhase() >= PhaseJoint
		}
		if r.network.RunUntil(isInHandoff, time.Duration(r.random.Int64N(int64(2*requestInterval)))) {
			return
		}
	}
}

func (r *randomRun) sendRequest() {
	server, rangeID := r.pickServer(), wire.RangeID(r.random.IntN(randomRangeCount))
	minCount, send := r.acknowledged[rangeID], server.Fetch
	if r.random.IntN(3) > 0 {
		minCount, send = minCount+1, server.Store
	}
	command := append(r.history.createCommand(), make([]byte, r.random.IntN(1500))...)
	server.computer.Call(func() {
		send(rangeID, testModule, command, func(result []byte, err error) {
			if count := decodeCount(result); err == nil && count < minCount {
				r.t.Errorf("range %d returned count %d, expected at least %d", rangeID, count, minCount)
			}
			r.acknowledged[rangeID] = max(r.acknowledged[rangeID], decodeCount(result))
		})
	})
}

func (r *randomRun) replaceDisk(server *testServer) {
	if old := r.diskCopies[server]; old != nil && r.random.IntN(4) > 0 {
		r.t.Log(r.network.Now(), server.computer.Name(), "old disk")
		r.restartOnDisk(server, old.Clone())
	} else {
		r.t.Log(r.network.Now(), server.computer.Name(), "empty disk")
		r.restartOnDisk(server, storage.NewMemoryDisk())
	}
}

// needsForcedRecovery reports whether a range is in a state that only an operator ends: a voter has
// lost its replica, and it was one of two or another replica has to recover.
func (r *randomRun) needsForcedRecovery(rangeID wire.RangeID) bool {
	var newest configuration
	existing, hasRecovering := map[uint64]bool{}, false
	for _, server := range r.servers {
		if replica := server.GetRange(rangeID); replica != nil {
			existing[replica.replicaID] = true
			hasRecovering = hasRecovering || replica.recovery != nil
			if newest.isOlderThan(replica.Generation(), replica.configuration.entry.index) {
				newest = replica.configuration
			}
		}
	}
	hasLostVoter := slices.ContainsFunc(newest.listVoters(), func(m member) bool { return !existing[m.id] })
	return (hasLostVoter && hasRecovering) || !newest.hasQuorum(func(m member) bool { return existing[m.id] })
}

func (r *randomRun) stopServer(server *testServer) {
	require.Zero(r.t, server.Stats().ReplicaRestarts)
	if r.random.IntN(2) == 0 {
		r.killServers(server)
	} else {
		r.powerOffServers(server)
	}
}

func (r *randomRun) restartServers(servers ...*testServer) {
	for _, server := range servers {
		r.stopServer(server)
		server.repairDisk()
		r.bootServers(server)
	}
}

func (r *randomRun) injectFault(server *testServer) {
	faults := []struct {
		name   string
		inject func()
	}{
		{"stop", func() { r.stopServer(server) }},
		{"restart", func() { r.restartServers(server) }},
		{"restart all", func() { r.restartServers(r.servers...) }},
		{"pause", server.computer.Pause},
		{"isolate", func() { r.partitionServer(server, r.servers...) }},
		{"block one direction", func() { r.network.Block(server.computer, r.pickServer().computer) }},
		{"stall disk", func() { server.memoryDisk.SetStalled(true) }},
		{"fill disk", func() { server.memoryDisk.SetFull(true) }},
		{"slow disk", func() { server.diskLatency = 200 * time.Millisecond }},
		{"lossy link", func() { server.computer.SetLink(lossyLink) }},
		{"drain", func() {
			if r.drainCount++; len(r.servers)-r.drainCount >= 2 {
				server.setState(overlay.StateDraining)
			}
		}},
		{"hand over", func() { server.setState(overlay.StateStopping) }},
		{"add", func() {
			if len(r.servers) < maxServerCount {
				r.addServer()
			}
		}},
		{"repair", r.repairFaults},
		{"await hold-down", r.awaitHoldDown},
		{"toggle durable marker", func() {
			r.killServers(server)
			server.memoryDisk.ResetLineage()
			server.hasDurableMarker = !server.hasDurableMarker
			r.restartServers(server)
		}},
	}
	fault := faults[r.random.IntN(len(faults))]
	r.t.Log(r.network.Now(), server.computer.Name(), fault.name)
	fault.inject()
}

// awaitHoldDown lets the present faults last, and may stop within the joint configuration that removes a failed voter.
func (r *randomRun) awaitHoldDown() {
	stopsWhenJoint := r.random.IntN(2) == 0
	r.network.RunUntil(func() bool {
		leader := r.findLeader(0)
		return stopsWhenJoint && leader != nil && leader.configuration.isJoint()
	}, testHoldDown+longOutage/2)
}

var lossyLink = netem.Profile{Jitter: 30 * time.Millisecond, LossPercent: 10, DuplicatePercent: 2}

func (r *randomRun) repairFaults() {
	r.network.Heal()
	r.drainCount = 0
	for _, server := range r.servers {
		server.repairDisk()
		server.computer.SetLink(netem.Profile{})
		server.computer.Resume()
		if !server.computer.IsRunning() {
			r.bootServers(server)
		}
		server.setState(overlay.StateActive)
	}
}

func (s *testServer) repairDisk() {
	s.diskLatency = testDiskLatency
	s.memoryDisk.SetFull(false)
	s.memoryDisk.SetStalled(false)
}
