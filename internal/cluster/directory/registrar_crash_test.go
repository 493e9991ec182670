package directory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestHandsetWithoutGroupsLearnsOfAnIncidentAfterItsRegistrarCrashes(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, s *simulation) {
		s.RunFor(20 * time.Second)
		require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Handsets: s.handsetNames}))
		_, leader := s.listReplicas(wire.GroupID("storm").Range(simulatedRangeCount))
		s.InjectServerFault(workload.ActionKill, leader)
		s.requireIncidentCount(1, 10*time.Second)
	})
}

// In a large ring, most servers have no link to the registrar and do not notice its crash by themselves.
func TestListenerInALargeRingLearnsOfAnIncidentAfterItsRegistrarCrashes(t *testing.T) {
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 60, RangeCount: 128, SiteDelay: 15 * time.Millisecond})
	require.NoError(t, err)
	s := &simulation{Cluster: cluster, t: t}
	for _, added := range s.AddHandsets(300, handset.RelayConfig{}) {
		s.handsetNames = append(s.handsetNames, added.Name())
	}
	for index, members := range slices.Collect(slices.Chunk(s.Handsets, 15)) {
		_, err := s.CreateGroup(fmt.Sprint("group-", index), false, members)
		require.NoError(t, err)
	}
	s.RunFor(time.Minute)
	registrar := slices.MaxFunc(s.Servers[1:], func(a, b *sim.Server) int {
		return a.Node.Directory.Stats().RegisteredHandsets - b.Node.Directory.Stats().RegisteredHandsets
	})
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Handsets: s.handsetNames}))
	s.InjectServerFault(workload.ActionKill, registrar)
	s.requireIncidentCount(1, 10*time.Second)
}
