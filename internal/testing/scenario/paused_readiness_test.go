package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestServerThatLostItsReplicasDuringAPauseIsNotReady(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{ServerCount: 3, RangeCount: 1, HoldDown: 10 * time.Second})
	paused := f.Servers[0]
	isReady := func() bool { return paused.Node.Status.CheckReadiness() == nil }
	f.requireWithin(10*time.Second, isReady)
	pause := f.InjectServerFault(workload.ActionPause, paused)
	f.RunFor(22 * time.Second)
	require.NotContains(t, f.LocateRange(0).ListVoters(), paused.ID)
	pause.End()
	f.RunFor(time.Millisecond)
	f.requireWithin(20*time.Second, isReady)
	require.Contains(t, f.LocateRange(0).ListVoters(), paused.ID)
}
