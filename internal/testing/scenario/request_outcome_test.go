package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestQueuedRequestOfARevokedHandsetIsRefused(t *testing.T) {
	f := startSmallGroup(t)
	f.startTalking(f.members[0])
	queued := f.enqueuePress(f.members[1])
	f.revokeAtController(f.members[1].Name())
	f.requireWithin(5*time.Second, queued.IsEnded)
	require.Equal(t, handset.ReasonRevoked, queued.Reason)
}

func TestMaximumBurstDoesNotCountTheWaitForAMajority(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 3}, 3)
	f.changeGroup(directory.GroupChange{MaxBurstMillis: 10_000})
	hold, replicas := f.startTalking(f.members[0]), f.ListReplicas(f.group)
	queued := f.enqueuePress(f.members[1])
	f.InjectHandsetFault(workload.ActionPause, f.members[2]) // The grant stays withheld until the frames have expired.
	f.RunFor(time.Second)
	hold.ReleaseButton()
	f.RunFor(200 * time.Millisecond)
	require.False(t, queued.IsGranted())
	f.InjectServerFault(workload.ActionKill, replicas[0])
	f.InjectServerFault(sim.ActionCutLinks, replicas[1], replicas[2]).EndAfter(15 * time.Second)
	f.requireWithin(25*time.Second, queued.IsEnded)
	require.Equal(t, handset.ReasonReleased, queued.Reason)
}

func TestHoldEndsAtAMaximumBurstThatWasLoweredMeanwhile(t *testing.T) {
	f := startSmallGroup(t)
	hold := f.startTalking(f.members[0])
	f.changeGroup(directory.GroupChange{MaxBurstMillis: 2000})
	f.requireWithin(6*time.Second, hold.IsEnded)
	require.Equal(t, handset.ReasonMaxBurst, hold.Reason)
	require.InDelta(t, 2, (hold.EndTime - hold.GrantTime).Seconds(), 0.02)
}

// The second press comes at each phase of the turnover.
func TestNoGrantOvertakesAQueuedRequestOfAHigherPriority(t *testing.T) {
	t.Parallel()
	overtakeCount := 0
	for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 25 * time.Millisecond {
		f := startGroupOfThree(t, sim.Config{Seed: *defaultSeed, ServerCount: 3, HandsetLink: wideAreaLink, SiteDelay: 15 * time.Millisecond})
		hold := f.startTalking(f.members[0])
		normal := f.enqueuePress(f.members[1])
		f.RunFor(time.Second)
		hold.ReleaseButton()
		f.RunFor(delay)
		high := f.members[2].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityHigh, Duration: time.Second})
		f.RunFor(5 * time.Second)
		require.Equal(t, []handset.Reason{handset.ReasonReleased, handset.ReasonReleased}, []handset.Reason{normal.Reason, high.Reason})
		if high.GrantTime < normal.GrantTime {
			overtakeCount++
		} else {
			// The two answers take different paths.
			require.Less(t, normal.GrantTime, high.QueueTime+30*time.Millisecond, "delay %v", delay)
		}
		f.requirePromises()
	}
	require.Positive(t, overtakeCount)
}

// The handset's uplink reaches every server, so the follower that carries the answers has a session for it too.
func TestStatusReachesAHandsetThatReceivesOnlyFromAServerWithoutALinkToTheController(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 3, SiteDelay: 10 * time.Millisecond}, 3)
	replicas, talker := f.ListReplicas(f.group), f.members[0]
	f.Block(replicas[0].Host, talker.Host)
	f.Block(replicas[1].Host, talker.Host)
	f.CutLinksWithoutDetours(replicas[0], replicas[2])
	f.RunFor(3 * time.Second)
	for range 3 {
		press := talker.PressButton(f.group, sim.PressConfig{Duration: 4 * time.Second})
		f.requireWithin(10*time.Second, press.IsEnded)
		require.Equal(t, handset.ReasonReleased, press.Reason)
	}
}

// The handoff completes, after which only a detour between the leader and the new voter gives the range a majority.
func TestHoldSurvivesAFailedLinkAndAnIsolatedVoterDuringAHandoff(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		f := startGroupOfThree(t, sim.Config{Seed: seed, ServerCount: 5, RangeCount: 1, SiteCount: 1, DiskLatency: 20 * time.Millisecond})
		replicas := f.ListReplicas(f.group)
		leader, departing, isolated := replicas[0], replicas[1], replicas[2]
		hold := f.startTalking(f.members[0])
		f.DrainServer(departing)
		local := leader.Node.Host.GetRange(0)
		require.True(t, f.RunUntil(func() bool { return local.HandoffPhase() == replica.PhaseJoint }, 10*time.Second))
		others := f.listOtherServers(replicas...)
		added := others[slices.IndexFunc(others, func(server *sim.Server) bool { return local.Descriptor().HasReplica(server.ID) })]
		f.InjectServerFault(workload.ActionIsolate, isolated)
		f.InjectServerFault(sim.ActionCutLinks, leader, added)
		f.RunFor(10 * time.Second)
		require.False(t, hold.IsEnded(), hold.Reason)
	})
}

func TestControllerRevokesAHolderThatMissesALoweredMaximumBurst(t *testing.T) {
	f := startSmallGroup(t)
	f.startTalking(f.members[0])
	f.RunFor(5 * time.Second)
	f.InjectHandsetFault(sim.ActionBlockDownlink, f.members[0])
	f.changeGroup(directory.GroupChange{MaxBurstMillis: 1000})
	f.requireWithin(time.Second, func() bool {
		state := f.FindController(f.group).Node.Controller.GetFloor(wire.GroupID(f.group.Name))
		return state.GetRevocation() == wire.Reason_REASON_MAX_BURST
	})
}
