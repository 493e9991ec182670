// Package directorytest runs the directory in a simulated overlay, for the tests of its packages.
package directorytest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/sim"
)

// CallNode runs an operation on the first healthy server.
func CallNode[T any](s *Simulation, start func(*node.Node, func(T, error))) (result T, err error) {
	s.T.Helper()
	server, isDone := s.Servers[slices.IndexFunc(s.Servers, (*sim.Server).IsHealthy)], false
	server.Call(func() {
		start(server.Node, func(value T, failure error) { result, err, isDone = value, failure, true })
	})
	require.True(s.T, s.RunUntil(func() bool { return isDone }, time.Minute))
	return result, err
}

// NameInRange returns a handset name with prefix whose record is in the range.
func NameInRange(prefix string, rangeID wire.RangeID) string {
	for index := 0; ; index++ {
		if name := fmt.Sprint(prefix, "-", index); wire.HandsetID(name).Range(SimulatedRangeCount) == rangeID {
			return name
		}
	}
}

// GetGroupRange returns the range that stores the group name.
func GetGroupRange(name string) wire.RangeID { return wire.GroupID(name).Range(SimulatedRangeCount) }

const (
	// SimulatedRangeCount is the number of ranges of a Simulation.
	SimulatedRangeCount = 32
	// RegistrarFailoverTimeout covers the longest refresh interval and the retries after it.
	RegistrarFailoverTimeout = 25 * time.Second
)

// Simulation is nine servers in three sites, and handsets on lossy links.
type Simulation struct {
	*sim.Cluster
	T            *testing.T
	HandsetNames []string
}

// StartSimulation returns once handsetCount handsets have registered.
func StartSimulation(t *testing.T, seed uint64, handsetCount int) *Simulation {
	t.Helper()
	cluster, err := sim.NewCluster(sim.Config{
		Seed: seed, ServerCount: 9, RangeCount: SimulatedRangeCount, SiteDelay: 15 * time.Millisecond,
		HandsetLink: netem.Profile{Delay: 30 * time.Millisecond, Jitter: 15 * time.Millisecond, LossPercent: 1, LossBurst: 2},
	})
	require.NoError(t, err)
	s := &Simulation{Cluster: cluster, T: t}
	for _, added := range cluster.AddHandsets(handsetCount, handset.RelayConfig{}) {
		s.HandsetNames = append(s.HandsetNames, added.Name())
	}
	require.True(t, s.WaitUntil(func() bool { return s.SumStats().RegisteredHandsets >= handsetCount }, time.Minute))
	s.RunFor(2 * time.Second)
	return s
}

// RunSeeds runs scenario in a new Simulation for each of four seeds.
func RunSeeds(t *testing.T, handsetCount int, scenario func(t *testing.T, s *Simulation)) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { scenario(t, StartSimulation(t, seed, handsetCount)) })
	}
}

// CallDirectory runs an operation on the first healthy server.
func CallDirectory[T any](s *Simulation, start func(*directoryservice.Service, func(T))) (result T) {
	s.T.Helper()
	server, isDone := s.Servers[slices.IndexFunc(s.Servers, (*sim.Server).IsHealthy)], false
	server.Call(func() { start(server.Node.Directory, func(value T) { result, isDone = value, true }) })
	require.True(s.T, s.RunUntil(func() bool { return isDone }, time.Minute))
	return result
}

// SumStats adds up the registrations and outbox entries of all servers.
func (s *Simulation) SumStats() (sum directoryservice.Stats) {
	for _, server := range s.Servers {
		stats := server.Node.Directory.Stats()
		sum.RegisteredHandsets += stats.RegisteredHandsets
		sum.OutboxEntries += stats.OutboxEntries
	}
	return sum
}

// RequireRevoked waits until every healthy server refuses the handset.
func (s *Simulation) RequireRevoked(name string, timeout time.Duration) {
	s.T.Helper()
	start := s.Now()
	require.True(s.T, s.WaitUntil(func() bool {
		return !slices.ContainsFunc(s.Servers, func(server *sim.Server) bool {
			return server.IsHealthy() && server.Node.Directory.Authorize(identity.Identity{ID: wire.HandsetID(name)}) == nil
		})
	}, timeout))
	s.T.Logf("all servers refuse %s after %s", name, s.Now()-start)
}

// ListVoters returns the voters of a range, and its leader.
func (s *Simulation) ListVoters(rangeID wire.RangeID) (replicas []*sim.Server, leader *sim.Server) {
	descriptor := s.LocateRange(rangeID)
	for _, server := range s.Servers {
		if descriptor.HasReplica(server.ID) {
			replicas = append(replicas, server)
		}
		if server.ID == descriptor.Leader {
			leader = server
		}
	}
	return replicas, leader
}
