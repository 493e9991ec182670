package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestRestartThatMovesTheTalkerToAnUnreachableReplicaCausesNoLongGap(t *testing.T) {
	assert.LessOrEqual(t, measureGapOfMoveToUnreachableReplica(t, wideAreaLink), 200.0)
}

// The listener would need one round trip to notice that it cannot reach the replica, and another to request a bridge.
func TestMoveToAnUnreachableReplicaCausesNoLongGapOnSlowLinks(t *testing.T) {
	assert.LessOrEqual(t, measureGapOfMoveToUnreachableReplica(t, highDelayLink), 200.0)
}

func measureGapOfMoveToUnreachableReplica(t *testing.T, link netem.Profile) (longestMs float64) {
	longestGaps := measureSeeds(t, 6, func(t *testing.T, seed uint64) float64 {
		f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: link, SiteDelay: 15 * time.Millisecond}, 6)
		f.RunFor(time.Duration(seed) * time.Second) // A refresh just after the cut would reveal it in time.
		replicas := f.ListReplicas(f.group)
		talker := f.findMemberInSite(replicas[1].Site())
		f.startTalking(talker)
		f.RunFor(time.Second)
		f.CutAccess(replicas[0], []*sim.Handset{f.findMemberInSite(replicas[2].Site())})
		f.CutAccess(replicas[2], []*sim.Handset{f.findMemberInSite(replicas[0].Site())})
		f.RunFor(1500 * time.Millisecond)
		f.InjectServerFault(sim.ActionRestart, replicas[1])
		f.RunFor(4 * time.Second)
		gaps := f.checkHistory().MaxGap
		return max(gaps.Planned, gaps.Failure)
	})
	return slices.Max(longestGaps)
}

// Only the other replicas' hint shows that the talker's replica is unreachable.
func TestBurstThatStartsAtAnUnreachableReplicaLosesNoFrame(t *testing.T) {
	lostCounts := measureSeeds(t, 6, func(t *testing.T, seed uint64) int {
		f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: netem.Profile{Delay: 40 * time.Millisecond}, SiteDelay: 15 * time.Millisecond}, 3)
		f.RunFor(time.Duration(seed) * time.Second) // A refresh just after the cut would reveal it in time.
		replicas := f.ListReplicas(f.group)
		f.CutAccess(replicas[0], []*sim.Handset{f.findMemberInSite(replicas[1].Site())})
		f.RunFor(1500 * time.Millisecond)
		f.startTalking(f.findMemberInSite(replicas[0].Site()))
		f.RunFor(2 * time.Second)
		return int(f.checkHistory().LostFrames)
	})
	assert.Zero(t, slices.Max(lostCounts))
}

// One listener's bridge gives a replica the frames with which it answers the other's NACKs, until that bridge ends.
func TestListenerThatReceivesOnlyRepairsRequestsItsOwnBridge(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		f, replica, talker := startTalkerWithSiteDelay(t, 0)
		f.RunFor(time.Duration(2*seed) * time.Second) // A refresh reveals the cut too.
		listeners := slices.DeleteFunc(slices.Clone(f.members), func(member *sim.Handset) bool { return member == talker })
		f.startTalking(talker)
		f.CutAccess(replica, listeners[:1])
		f.RunFor(1500 * time.Millisecond)
		f.CutAccess(replica, listeners[1:])
		f.InjectHandsetFault(workload.ActionDrain, listeners[0])
		f.RunFor(1500 * time.Millisecond)
		assert.LessOrEqual(t, f.measureLongestPause(listeners[1], 12*time.Second), 200*time.Millisecond)
	})
}

// A talker also sends to a second replica while a restarted one waits for its listeners.
func TestCutThatASecondTalkPathHidesCausesNoLaterGap(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		f, replica, talker := startTalkerAtFollower(t)
		f.RunFor(time.Duration(4*seed) * time.Second)
		listener := f.findMemberInSite(f.FindController(f.group).Site())
		restart := f.InjectServerFault(sim.ActionRestart, replica)
		f.RunFor(4 * time.Second)
		f.startTalking(talker)
		restart.End()
		f.RunFor(1500 * time.Millisecond)
		f.CutAccess(replica, []*sim.Handset{listener})
		assert.LessOrEqual(t, f.measureLongestPause(listener, 8*time.Second), 200*time.Millisecond)
	})
}

// measureLongestPause returns the longest time in the next duration for which listener plays no frame.
func (f *fixture) measureLongestPause(listener *sim.Handset, duration time.Duration) (longest time.Duration) {
	const interval = 5 * time.Millisecond
	var pause time.Duration
	for range duration / interval {
		playedCount := listener.PlayedFrames
		f.RunFor(interval)
		pause += interval
		if longest = max(longest, pause); listener.PlayedFrames > playedCount {
			pause = 0
		}
	}
	return longest
}

// The listener's only bridge fails while the group is silent, so only the hint of the next burst reveals it.
func TestCrashOfTheBridgingReplicaBetweenBurstsCostsUnderOneSecond(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		assert.LessOrEqual(t, measurePauseAfterBridgeCrash(t, time.Duration(13+2*seed)*time.Second), time.Second)
	})
}

// The listener's subscription at the talker's replica expires after 48 s.
func TestCrashOfTheBridgingReplicaAfterSubscriptionTimeoutCostsUnderOneSecond(t *testing.T) {
	pauses := measureSeeds(t, 4, func(t *testing.T, seed uint64) time.Duration {
		return measurePauseAfterBridgeCrash(t, time.Duration(49+3*seed)*time.Second)
	})
	assert.LessOrEqual(t, slices.Max(pauses), time.Second, pauses)
}

// measurePauseAfterBridgeCrash cuts a listener from the talker's replica, kills its bridging replica after cutDuration,
// and returns the listener's longest pause in the first 3 s of the next burst.
func measurePauseAfterBridgeCrash(t *testing.T, cutDuration time.Duration) time.Duration {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: wideAreaLink, SiteDelay: 15 * time.Millisecond}, 3)
	replicas := f.ListReplicas(f.group)
	listener := f.findMemberInSite(replicas[1].Site())
	f.CutAccess(replicas[0], []*sim.Handset{listener})
	f.RunFor(cutDuration)
	f.InjectServerFault(workload.ActionKill, replicas[1])
	f.RunFor(time.Second)
	f.startTalking(f.findMemberInSite(replicas[0].Site()))
	return f.measureLongestPause(listener, 3*time.Second)
}
