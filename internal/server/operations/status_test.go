package operations_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/server/operations"
	"ringtalk/internal/testing/sim"
)

func TestReplicaThatCannotFollowItsLeaderIsUnderReplication(t *testing.T) {
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 3, RangeCount: 16, SiteDelay: 15 * time.Millisecond})
	require.NoError(t, err)
	f := auditFixture{cluster, t}
	f.RunFor(5 * time.Second)
	f.InjectServerFault(sim.ActionCutLinks, f.Servers[1], f.Servers[2])
	f.RunFor(5 * time.Second)
	var status operations.ClusterStatus
	f.callServer(func(server *sim.Server, finish func()) {
		server.Node.Operations.FetchStatus(func(result operations.ClusterStatus) { status = result; finish() })
	})
	require.False(t, slices.ContainsFunc(status.Servers, func(server operations.ServerStatus) bool { return !server.IsReachable }))
	require.Empty(t, status.WithoutMajority)
	require.NotEmpty(t, status.UnderReplicated)
}
