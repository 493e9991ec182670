package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// fetchWaits returns the waits of server, as the status of the cluster lists them.
func (f *recordingFixture) fetchWaits(server *sim.Server) string {
	f.t.Helper()
	cluster, err := awaitCall(f.fixture, server.Call, func(done func(status.Cluster, error)) {
		server.Node.Status.FetchCluster(func(cluster status.Cluster) { done(cluster, nil) })
	})
	require.NoError(f.t, err)
	for _, described := range cluster.Servers {
		if described.Name == server.Name() {
			return strings.Join(described.Waits, "\n")
		}
	}
	require.Failf(f.t, "the status lacks a server", "name %s", server.Name())
	return ""
}

func TestStatusNamesThePeerThatARebootedStoreAwaits(t *testing.T) {
	f, _, store, partner := startWithStoredBurst(t)
	assert.Empty(t, f.fetchWaits(store))
	outage := f.InjectServerFault(sim.ActionPowerLoss, partner)
	f.InjectServerFault(sim.ActionPowerLoss, store).EndAfter(25 * time.Second)
	f.RunFor(time.Minute)
	assert.Contains(t, f.fetchWaits(store), "not confirmed by "+partner.Name()+";")
	outage.End()
	f.RunFor(time.Minute)
	assert.Empty(t, f.fetchWaits(store))
}

func TestStatusNamesThePeerThatTheDrainOfAFailedStoreAwaits(t *testing.T) {
	f, _, partner, failed := startWithStoredBurst(t)
	f.restartWithLoss(failed, failStore)
	f.RunFor(time.Minute)
	outage := f.InjectServerFault(workload.ActionKill, partner)
	f.RunFor(time.Minute)
	drain := f.DrainServer(failed)
	require.False(t, f.WaitUntil(drain.IsEnded, time.Minute))
	waits := f.fetchWaits(failed)
	assert.Contains(t, waits, "not confirmed by "+partner.Name()+";")
	assert.Contains(t, waits, "the drain waits until two other servers have each of its recordings")
	outage.End()
	require.True(t, f.WaitUntil(drain.IsEnded, time.Minute))
}
