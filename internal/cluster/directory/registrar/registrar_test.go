package registrar_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestHandsetWithoutGroupsLearnsOfAnIncidentAfterItsRegistrarCrashes(t *testing.T) {
	directorytest.RunSeeds(t, 30, func(t *testing.T, s *directorytest.Simulation) {
		s.RunFor(20 * time.Second)
		require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Handsets: s.HandsetNames}))
		_, leader := s.ListVoters(wire.GroupID("storm").Range(directorytest.SimulatedRangeCount))
		s.InjectServerFault(workload.ActionKill, leader)
		s.RequireIncidentCount(1, 10*time.Second)
	})
}

// In a large ring, most servers have no link to the registrar and do not notice its crash by themselves.
func TestListenerInALargeRingLearnsOfAnIncidentAfterItsRegistrarCrashes(t *testing.T) {
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 60, RangeCount: 128, SiteDelay: 15 * time.Millisecond})
	require.NoError(t, err)
	s := &directorytest.Simulation{Cluster: cluster, T: t}
	for _, added := range s.AddHandsets(300, handset.RelayConfig{}) {
		s.HandsetNames = append(s.HandsetNames, added.Name())
	}
	for index, members := range slices.Collect(slices.Chunk(s.Handsets, 15)) {
		_, err := s.CreateGroup(fmt.Sprint("group-", index), false, members)
		require.NoError(t, err)
	}
	s.RunFor(time.Minute)
	registrar := slices.MaxFunc(s.Servers[1:], func(a, b *sim.Server) int {
		return a.Node.Directory.Stats().RegisteredHandsets - b.Node.Directory.Stats().RegisteredHandsets
	})
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Handsets: s.HandsetNames}))
	s.InjectServerFault(workload.ActionKill, registrar)
	s.RequireIncidentCount(1, 10*time.Second)
}

func TestPlannedRemovalMovesRegistrations(t *testing.T) {
	directorytest.RunSeeds(t, 30, func(t *testing.T, s *directorytest.Simulation) {
		s.DrainServer(s.Servers[4])
		require.True(t, s.WaitUntil(func() bool { return s.Servers[4].IsRemoved }, time.Minute))
		require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Handsets: s.HandsetNames}))
		s.RequireIncidentCount(1, 5*time.Second)
	})
}

func TestOtherServersReportCrashOfRegistrar(t *testing.T) {
	directorytest.RunSeeds(t, 30, func(t *testing.T, s *directorytest.Simulation) {
		_, err := s.CreateGroup("north", false, s.Handsets)
		require.NoError(t, err)
		require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}))
		_, leader := s.ListVoters(wire.GroupID("storm").Range(directorytest.SimulatedRangeCount))
		s.InjectServerFault(workload.ActionKill, leader)
		s.RequireIncidentCount(1, 10*time.Second)
	})
}
