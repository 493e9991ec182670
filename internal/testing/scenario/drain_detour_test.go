package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestDrainWaitsWhileOnlyItsServerConnectsTheRemainingVoters(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		f := startGroupOfThree(t, sim.Config{Seed: seed, ServerCount: 4, RangeCount: 1, SiteCount: 1, DiskLatency: 20 * time.Millisecond})
		replicas := f.ListReplicas(f.group)
		leader, departing, isolated := replicas[0], replicas[1], replicas[2]
		hold := f.startTalking(f.members[0])
		f.DrainServer(departing)
		local := leader.Node.Host.GetRange(0)
		require.True(t, f.RunUntil(func() bool { return local.HandoffPhase() == replica.PhaseJoint }, 10*time.Second))
		isolation := f.InjectServerFault(workload.ActionIsolate, isolated)
		f.InjectServerFault(sim.ActionCutLinks, leader, f.listOtherServers(replicas...)[0])
		f.RunFor(20 * time.Second)
		require.False(t, hold.IsEnded(), hold.Reason)
		isolation.End()
		f.requireWithin(30*time.Second, func() bool { return departing.IsRemoved })
		f.RunFor(5 * time.Second)
		require.False(t, hold.IsEnded(), hold.Reason)
	})
}
