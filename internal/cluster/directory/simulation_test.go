package directory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

const (
	simulatedRangeCount = 32
	// registrarFailoverTimeout covers the longest refresh interval and the retries after it.
	registrarFailoverTimeout = 25 * time.Second
)

// simulation is nine servers in three sites, and handsets on lossy links.
type simulation struct {
	*sim.Cluster
	t            *testing.T
	handsetNames []string
}

func startSimulation(t *testing.T, seed uint64, handsetCount int) *simulation {
	t.Helper()
	cluster, err := sim.NewCluster(sim.Config{
		Seed: seed, ServerCount: 9, RangeCount: simulatedRangeCount, SiteDelay: 15 * time.Millisecond,
		HandsetLink: netem.Profile{Delay: 30 * time.Millisecond, Jitter: 15 * time.Millisecond, LossPercent: 1, LossBurst: 2},
	})
	require.NoError(t, err)
	s := &simulation{Cluster: cluster, t: t}
	for _, added := range cluster.AddHandsets(handsetCount, handset.RelayConfig{}) {
		s.handsetNames = append(s.handsetNames, added.Name())
	}
	require.True(t, s.WaitUntil(func() bool { return s.sumStats().RegisteredHandsets >= handsetCount }, time.Minute))
	s.RunFor(2 * time.Second)
	return s
}

func runSeeds(t *testing.T, handsetCount int, scenario func(t *testing.T, s *simulation)) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { scenario(t, startSimulation(t, seed, handsetCount)) })
	}
}

// callDirectory runs an operation on the first healthy server.
func callDirectory[T any](s *simulation, start func(*directory.Service, func(T))) (result T) {
	s.t.Helper()
	server, isDone := s.Servers[slices.IndexFunc(s.Servers, (*sim.Server).IsHealthy)], false
	server.Call(func() { start(server.Node.Directory, func(value T) { result, isDone = value, true }) })
	require.True(s.t, s.RunUntil(func() bool { return isDone }, time.Minute))
	return result
}

func (s *simulation) sumStats() (sum directory.Stats) {
	for _, server := range s.Servers {
		stats := server.Node.Directory.Stats()
		sum.RegisteredHandsets += stats.RegisteredHandsets
		sum.OutboxEntries += stats.OutboxEntries
	}
	return sum
}

func (s *simulation) openIncident(spec directory.IncidentSpec) error {
	_, err := s.changeIncident((*directory.Service).OpenIncident, "dana", spec)
	return err
}

func (s *simulation) changeHandsets(changes ...directory.HandsetChange) error {
	return directory.FindError(callDirectory(s, func(d *directory.Service, done func([]directory.Outcome)) {
		d.ChangeHandsets("olivia", changes, done)
	}))
}

func (s *simulation) fetchIncident(name string) directory.IncidentInfo {
	return callDirectory(s, func(d *directory.Service, done func(directory.IncidentInfo)) {
		d.FetchIncident(name, func(incident directory.IncidentInfo, err error) {
			assert.NoError(s.t, err)
			done(incident)
		})
	})
}

// requireIncidentCount waits until each healthy handset's profile has that many incidents.
func (s *simulation) requireIncidentCount(expectedCount int, timeout time.Duration) {
	s.t.Helper()
	start := s.Now()
	require.True(s.t, s.WaitUntil(func() bool {
		return !slices.ContainsFunc(s.Handsets, func(h *sim.Handset) bool {
			return h.IsHealthy() && len(h.Core.Profile().Incidents) != expectedCount
		})
	}, timeout))
	s.t.Logf("all handsets have %d incidents after %s", expectedCount, s.Now()-start)
}

// requireRevoked waits until every healthy server refuses the handset.
func (s *simulation) requireRevoked(name string, timeout time.Duration) {
	s.t.Helper()
	start := s.Now()
	require.True(s.t, s.WaitUntil(func() bool {
		return !slices.ContainsFunc(s.Servers, func(server *sim.Server) bool {
			return server.IsHealthy() && server.Node.Directory.Authorize(identity.Identity{ID: wire.HandsetID(name)}) == nil
		})
	}, timeout))
	s.t.Logf("all servers refuse %s after %s", name, s.Now()-start)
}

// listReplicas returns the voters of a range, and its leader.
func (s *simulation) listReplicas(rangeID wire.RangeID) (replicas []*sim.Server, leader *sim.Server) {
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

func TestIncidentReachesHandsetOnReconnection(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, s *simulation) {
		outage := s.InjectHandsetFault(sim.ActionDisconnect, s.Handsets[0])
		require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Handsets: s.handsetNames}))
		s.requireIncidentCount(1, 5*time.Second)
		s.joinIncident("storm", s.Handsets)
		s.RunFor(5 * time.Second)
		assert.Equal(t, s.handsetNames[:1], s.fetchIncident("storm").NotReached)

		s.RunFor(2 * time.Minute)
		outage.End()
		s.requireIncidentCount(1, 10*time.Second)
		require.NoError(t, s.closeStorm("dana"))
		s.requireIncidentCount(0, 5*time.Second)
	})
}

func TestIncidentSurvivesFailureOfItsLeaderBeforeDelivery(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionKill, workload.ActionIsolate, sim.ActionStallDisk} {
		t.Run(string(action), func(t *testing.T) {
			runSeeds(t, 30, func(t *testing.T, s *simulation) {
				require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Handsets: s.handsetNames}))
				_, leader := s.listReplicas(wire.GroupID("storm").Range(simulatedRangeCount))
				require.NotZero(t, leader.Node.Directory.Stats().OutboxEntries)
				s.InjectServerFault(action, leader)
				s.requireIncidentCount(1, registrarFailoverTimeout)
			})
		})
	}
}

func TestPlannedRemovalMovesRegistrations(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, s *simulation) {
		s.DrainServer(s.Servers[4])
		require.True(t, s.WaitUntil(func() bool { return s.Servers[4].IsRemoved }, time.Minute))
		require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Handsets: s.handsetNames}))
		s.requireIncidentCount(1, 5*time.Second)
	})
}

func TestSeveralLargeIncidents(t *testing.T) {
	s := startSimulation(t, 1, 200)
	names := s.handsetNames
	for len(names) < 20_000 {
		names = append(names, fmt.Sprint("offline-", len(names)))
	}
	s.putGroup("everyone", directory.NewMembers(names...)...)
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Handsets: names}))
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "flood", Groups: []string{"storm"}}))
	s.requireIncidentCount(2, 10*time.Second)
	assert.Equal(t, "storm", s.Handsets[0].Core.Profile().Incidents[0].Name, "the oldest incident is first")
	s.joinIncident("flood", s.Handsets)

	s.RunFor(10 * time.Second)
	incident := s.fetchIncident("flood")
	assert.Equal(t, 200, incident.ReachedCount)
	assert.Equal(t, 20_000, incident.MemberCount)
	assert.Zero(t, s.sumStats().OutboxEntries)
}

func TestIncidentOpensWhenTagSearchIsIncomplete(t *testing.T) {
	s := startSimulation(t, 1, 0)
	var changes []directory.HandsetChange
	for index := range 500 {
		changes = append(changes, directory.HandsetChange{Name: fmt.Sprint("crew-", index), Tags: []string{"line"}})
	}
	require.NoError(t, s.changeHandsets(changes...))
	incidentReplicas, _ := s.listReplicas(wire.GroupID("storm").Range(simulatedRangeCount))
	others := slices.DeleteFunc(slices.Clone(s.Servers), func(server *sim.Server) bool { return slices.Contains(incidentReplicas, server) })
	outage := s.InjectServerFault(sim.ActionDisconnect, others...)

	spec := directory.IncidentSpec{Name: "storm", Tags: []string{"line"}}
	change, err := s.changeIncident((*directory.Service).OpenIncident, "dana", spec)
	require.NoError(t, err)
	require.Contains(t, change.Warning, "the search for tags was incomplete")
	assert.NotZero(t, s.fetchIncident("storm").MemberCount)
	outage.End()
	s.RunFor(5 * time.Second)
	require.NoError(t, s.openIncident(spec))
	assert.Equal(t, 500, s.fetchIncident("storm").MemberCount)
}

func TestRevocationSpreadsDespiteLeaderCrash(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, s *simulation) {
		s.RunFor(time.Minute)
		require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: s.handsetNames[0]}))
		_, leader := s.listReplicas(0)
		s.InjectServerFault(workload.ActionKill, leader)
		s.requireRevoked(s.handsetNames[0], 5*time.Second)
	})
}

func TestRestartedServerLearnsRevocationsWithoutTheirRange(t *testing.T) {
	runSeeds(t, 0, func(t *testing.T, s *simulation) {
		for _, name := range []string{"first", "second"} {
			require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: name}))
			s.requireRevoked(name, time.Second)
		}
		replicas, _ := s.listReplicas(0)
		s.InjectServerFault(workload.ActionKill, replicas...)
		s.InjectServerFault(workload.ActionKill, s.Servers[slices.IndexFunc(s.Servers, (*sim.Server).IsHealthy)]).End()
		s.requireRevoked("first", 5*time.Second)
	})
}

func TestOutdatedStoredRevocationsEndNoCallAndAreReplaced(t *testing.T) {
	s := startSimulation(t, 1, 0)
	revokeHandset := func(name string) {
		require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: name}))
		s.requireRevoked(name, time.Second)
	}
	revokeHandset("first")
	server, first := s.Servers[0], identity.Identity{ID: wire.HandsetID("first")}
	stored := server.Node.Directory.ExportRevocations()
	crash := s.InjectServerFault(workload.ActionKill, server)
	s.RunFor(3 * time.Second)
	revokeHandset("second")

	crash.End()
	server.Call(func() {
		require.NoError(t, server.Node.Directory.RestoreRevocations(stored))
		err := server.Node.Directory.Authorize(first)
		assert.Error(t, err)
		assert.NotErrorIs(t, err, identity.ErrRevoked)
	})
	s.requireRevoked("second", time.Second)
	assert.ErrorIs(t, server.Node.Directory.Authorize(first), identity.ErrRevoked)
}

func TestOtherServersReportCrashOfRegistrar(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, s *simulation) {
		_, err := s.CreateGroup("north", false, s.Handsets)
		require.NoError(t, err)
		require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}))
		_, leader := s.listReplicas(wire.GroupID("storm").Range(simulatedRangeCount))
		s.InjectServerFault(workload.ActionKill, leader)
		s.requireIncidentCount(1, 10*time.Second)
	})
}

func TestRevokedChildOfRelayStopsHearing(t *testing.T) {
	s := startSimulation(t, 1, 100)
	s.AddHandsets(20, handset.RelayConfig{UplinkBitsPerSecond: 1_000_000})
	group, err := s.CreateGroup("storm", true, s.Handsets)
	require.NoError(t, err)
	s.RunFor(20 * time.Second)
	s.Handsets[0].PressButton(group, sim.PressConfig{})
	s.RunFor(3 * time.Second)
	index := slices.IndexFunc(s.Handsets, func(h *sim.Handset) bool { return h.RelayedFrames > 0 })
	require.Positive(t, index)
	child := s.Handsets[index]

	require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: child.Name()}))
	s.RunFor(time.Second)
	finalCount := child.PlayedFrames
	s.RunFor(10 * time.Second)
	assert.Equal(t, finalCount, child.PlayedFrames)
	assert.Greater(t, s.Handsets[index+1].PlayedFrames, finalCount+400)
}

func TestRevocationReachesServerThatIsCutOffFromItsRange(t *testing.T) {
	runSeeds(t, 0, func(t *testing.T, s *simulation) {
		s.RunFor(2 * time.Minute)
		replicas, _ := s.listReplicas(0)
		cutOff := s.Servers[1+slices.IndexFunc(s.Servers[1:], func(server *sim.Server) bool { return !slices.Contains(replicas, server) })]
		for _, replica := range replicas {
			s.Partition([]*simnet.Host{cutOff.Host}, []*simnet.Host{replica.Host})
		}
		s.RunFor(5 * time.Second)
		require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "lost"}))
		s.requireRevoked("lost", time.Second)
	})
}
