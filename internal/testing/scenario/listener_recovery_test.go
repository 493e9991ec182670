package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// Each parent sends its refusal once, and then forgets the subscription.
func TestReaddedMemberHearsTheNextBurstAlthoughRefusalsWereLost(t *testing.T) {
	for _, offset := range []time.Duration{0, 4 * time.Second, 8 * time.Second} {
		t.Run(offset.String(), func(t *testing.T) {
			f := startSmallGroup(t)
			f.RunFor(offset)
			replicas := f.ListReplicas(f.group)
			listener := f.findMemberInSite(replicas[1].Site())
			listener.Downlink.Blocked = true
			f.changeGroup(directory.GroupChange{RemovedMembers: []string{listener.Name()}})
			f.RunFor(100 * time.Millisecond)
			listener.Downlink.Blocked = false
			f.RunFor(time.Second)
			f.changeGroup(directory.GroupChange{Members: directory.NewMembers(listener.Name())})
			f.requireBurstSurvives(f.findMemberInSite(replicas[0].Site()), -time.Second, 0, func() {})
		})
	}
}

// A press probes the parents, and so does a silence.
func TestCutFromTalkersReplicaJustAfterAProbeCostsAtMostOneSecond(t *testing.T) {
	f := startSmallGroup(t)
	replicas := f.ListReplicas(f.group)
	listener := f.findMemberInSite(replicas[1].Site())
	f.requireBurstSurvives(f.findMemberInSite(replicas[0].Site()), 2*time.Second, time.Second, func() {
		listener.PressButton(f.group, sim.PressConfig{}).ReleaseButton()
		f.AfterFunc(60*time.Millisecond, func() { f.CutAccess(replicas[0], []*sim.Handset{listener}) })
	})
}

// The playout delay of a fast link is short, so frames that arrive just before their deadline end a long pause.
func TestStandbyRepairsASilenceOnAFastLinkWithinThePlannedGap(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 6}, 100)
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	f.CutAccess(f.findFanoutServer(), f.members[1:])
	f.RunFor(2 * time.Second)
	f.requireEveryFrame()
}

// Frames that waited for a paused listener count as late, which lowers the intensity of its repairs for seconds.
func TestListenerOnAFastLinkRepairsWithinThePlannedGapAfterAPause(t *testing.T) {
	for offset := time.Second; offset < 1080*time.Millisecond; offset += wire.FrameDuration {
		t.Run(offset.String(), func(t *testing.T) {
			f := startGroupOnLinks(t, sim.Config{ServerCount: 3}, 3)
			listener := f.members[1]
			press := f.startTalking(f.members[0])
			f.RunFor(time.Second)
			f.InjectHandsetFault(workload.ActionPause, listener).EndAfter(2 * time.Second)
			f.RunFor(4*time.Second + offset)
			listener.Downlink.Blocked = true // The last batch is lost, so no later one reveals that.
			press.ReleaseButton()
			f.RunFor(wire.FrameDuration)
			listener.Downlink.Blocked = false
			f.RunFor(time.Second)
			gaps := f.requirePromises().MaxGap
			require.LessOrEqual(t, max(gaps.Failure, gaps.NoFault), 200.0)
		})
	}
}

// A server that restarts with an old disk does not know whom to ask to connect again.
func TestListenerHearsABurstAfterItsPrimaryRolledBackAndItsStandbyWasIsolated(t *testing.T) {
	f := startDelegatedGroup(t)
	servers := f.listFanoutOnlyServers()
	f.RunFor(5 * time.Second)
	talker := f.members[slices.IndexFunc(f.members, func(member *sim.Handset) bool {
		return member.Site() != servers[0].Site() && member.Site() != servers[1].Site()
	})]
	f.requireBurstSurvives(talker, -2*time.Second, time.Second, func() {
		f.InjectServerFault(workload.ActionWipe, servers[0]).End()
		f.InjectServerFault(workload.ActionIsolate, servers[1])
	})
}

// Requests are repeated rarely while the link is silent. The burst started meanwhile, so no standby sends it.
func TestListenerThatReturnsDuringABurstLeavesAFailedPrimaryPromptly(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: lowDelayLink}, 100)
	primary := f.ListReplicas(f.group)[1]
	listeners := f.listMembersInSite(primary.Site())
	outage := f.InjectHandsetFault(sim.ActionDisconnect, listeners...)
	f.InjectServerFault(workload.ActionKill, primary)
	f.startTalking(f.findMemberInSite(f.FindController(f.group).Site()))
	f.RunFor(4 * time.Second)
	outage.End()
	f.RunFor(1500 * time.Millisecond)
	for _, listener := range listeners {
		require.Positive(t, listener.PlayedFrames, listener.Name())
	}
}

// Each site provides one fan-out server for 100 members.
func TestLargeGroupKeepsAStandbyWhenOnlyOneSiteHasActiveServers(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 3, SiteCount: 2, HandsetLink: lowDelayLink}, 100)
	require.Equal(t, f.Servers[0].Site(), f.Servers[2].Site())
	f.InjectServerFault(workload.ActionKill, f.Servers[1])
	f.RunFor(5 * time.Second)
	require.Len(t, f.ListFanoutServers(f.group), 2)
	f.requireBurstSurvives(f.members[0], -time.Second, time.Second, func() { f.CutAccess(f.ListFanoutServers(f.group)[0], f.members[1:]) })
}
