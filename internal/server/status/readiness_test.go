package status_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestServersStayReadyDuringChangesOfLeader(t *testing.T) {
	for _, action := range []workload.Action{sim.ActionRestart, workload.ActionKill} {
		cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 9, RangeCount: 16, SiteDelay: 15 * time.Millisecond})
		require.NoError(t, err)
		cluster.RunFor(15 * time.Second)
		cluster.InjectServerFault(action, cluster.Servers[0]).EndAfter(3 * time.Second)
		failureCounts := map[string]int{}
		for range 5000 {
			cluster.RunFor(2 * time.Millisecond)
			for _, server := range cluster.Servers[1:] {
				if err := server.Node.Status.CheckReadiness(); err != nil {
					failureCounts[err.Error()]++
				}
			}
		}
		assert.Empty(t, failureCounts, action)
	}
}
