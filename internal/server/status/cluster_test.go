package status_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func fetchStatus(t *testing.T, cluster *sim.Cluster) (result *status.Cluster) {
	first := cluster.Servers[0]
	first.Call(func() { first.Node.Status.FetchCluster(func(fetched status.Cluster) { result = &fetched }) })
	require.True(t, cluster.RunUntil(func() bool { return result != nil }, time.Minute))
	return result
}

func TestStatusSaysWhyARangeWaits(t *testing.T) {
	for name, test := range map[string]struct {
		// The fault of server-1 ends at once if isSecondBack, and that of server-2 if it is a wipe.
		second, third             workload.Action
		isSecondBack              bool
		reason, sentence, command string
	}{
		"two down": {workload.ActionKill, workload.ActionKill, false, status.WaitMissingVoters,
			"No answer from server-1 and server-2", "ringtalk recover --lost server-1,server-2"},
		"reboot": {sim.ActionPowerLoss, workload.ActionKill, true, status.WaitUnprovenDisk,
			"After the restart of server-1", "ringtalk recover --lost server-2"},
		"reboot and empty disk": {sim.ActionPowerLoss, workload.ActionWipe, true, status.WaitUnprovenDisk,
			"The replica is missing on server-2", "ringtalk recover --lost server-2"},
		"full disks": {sim.ActionFillDisk, sim.ActionFillDisk, false, status.WaitStalledDisks,
			"Writes do not complete on server-1 and server-2", ""},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 3, RangeCount: 1})
			require.NoError(t, err)
			cluster.RunFor(5 * time.Second)
			second := cluster.InjectServerFault(test.second, cluster.Servers[1])
			if third := cluster.InjectServerFault(test.third, cluster.Servers[2]); test.third == workload.ActionWipe {
				third.End()
			}
			if test.isSecondBack {
				second.End()
			}
			_, _ = cluster.CreateGroup("north", false, nil) // Only a write reveals a full disk.
			cluster.RunFor(5 * time.Second)
			result := fetchStatus(t, cluster)
			require.Len(t, result.WithoutMajority, 1)
			require.Equal(t, test.reason, result.WithoutMajority[0].Wait.Reason)
			require.Contains(t, result.WithoutMajority[0].Wait.Explanation, test.sentence)
			require.Equal(t, test.command, result.RecoveryCommand)
		})
	}
}

func TestSuspendedVoterIsNoHandoff(t *testing.T) {
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 3, RangeCount: 1})
	require.NoError(t, err)
	cluster.InjectServerFault(workload.ActionKill, cluster.Servers[2])
	cluster.RunFor(15 * time.Second)
	// A leader of protocol version 4 publishes this descriptor.
	descriptor := cluster.LocateRange(0)
	descriptor.ConfigIndex, descriptor.Replicas = descriptor.ConfigIndex+1, slices.Clone(descriptor.Replicas)
	for index, replica := range descriptor.Replicas {
		descriptor.Replicas[index].IsLearner = replica.Server == cluster.Servers[2].ID
	}
	cluster.Servers[0].Call(func() { cluster.Servers[0].Node.Overlay.PublishRange(descriptor) })
	result := fetchStatus(t, cluster)
	require.Empty(t, result.Handoffs)
	require.Len(t, result.UnderReplicated, 1)
	require.Equal(t, []string{"server-2"}, result.UnderReplicated[0].Suspended)
}

func TestReplicaThatCannotFollowItsLeaderIsUnderReplication(t *testing.T) {
	cluster, err := sim.NewCluster(sim.Config{
		Seed: 1, ServerCount: 3, RangeCount: 16, SiteDelay: 15 * time.Millisecond,
		ProtocolVersion: wire.ProtocolVersion4, // It has no detours.
	})
	require.NoError(t, err)
	cluster.RunFor(5 * time.Second)
	cluster.InjectServerFault(sim.ActionCutLinks, cluster.Servers[1], cluster.Servers[2])
	cluster.RunFor(5 * time.Second)
	result := fetchStatus(t, cluster)
	require.False(t, slices.ContainsFunc(result.Servers, func(server status.Server) bool { return !server.IsReachable }))
	require.Empty(t, result.WithoutMajority)
	require.NotEmpty(t, result.UnderReplicated)
}
