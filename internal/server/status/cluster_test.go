package status_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/sim"
)

func TestReplicaThatCannotFollowItsLeaderIsUnderReplication(t *testing.T) {
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 3, RangeCount: 16, SiteDelay: 15 * time.Millisecond})
	require.NoError(t, err)
	cluster.RunFor(5 * time.Second)
	cluster.InjectServerFault(sim.ActionCutLinks, cluster.Servers[1], cluster.Servers[2])
	cluster.RunFor(5 * time.Second)
	var result *status.Cluster
	first := cluster.Servers[0]
	first.Call(func() { first.Node.Status.FetchCluster(func(fetched status.Cluster) { result = &fetched }) })
	require.True(t, cluster.RunUntil(func() bool { return result != nil }, time.Minute))
	require.False(t, slices.ContainsFunc(result.Servers, func(server status.Server) bool { return !server.IsReachable }))
	require.Empty(t, result.WithoutMajority)
	require.NotEmpty(t, result.UnderReplicated)
}
