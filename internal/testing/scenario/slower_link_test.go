package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

var (
	lowDelayLink  = netem.Profile{Delay: 2 * time.Millisecond}
	highDelayLink = netem.Profile{Delay: 100 * time.Millisecond}
)

// startTalkerAtFollower returns a group on low-delay links, a follower, and the member in its site.
func startTalkerAtFollower(t *testing.T) (f *fixture, replica *sim.Server, talker *sim.Handset) {
	return startTalkerWithSiteDelay(t, 15*time.Millisecond)
}

func startTalkerWithSiteDelay(t *testing.T, siteDelay time.Duration) (f *fixture, replica *sim.Server, talker *sim.Handset) {
	f = startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: lowDelayLink, SiteDelay: siteDelay}, 3)
	replica = f.ListReplicas(f.group)[1]
	return f, replica, f.findMemberInSite(replica.Site())
}

// The listeners leave a stopping replica before a talker on a slower link has retired it.
func TestTalkerPrefersDegradedReplicasToAStoppingOne(t *testing.T) {
	f, replica, talker := startTalkerAtFollower(t)
	others := slices.DeleteFunc(f.ListReplicas(f.group), func(other *sim.Server) bool { return other == replica })
	f.InjectServerFault(workload.ActionPause, others...).EndAfter(150 * time.Millisecond)
	f.startTalking(talker)
	f.RunFor(time.Second)
	talker.SetLink(highDelayLink)
	f.InjectServerFault(sim.ActionRestart, replica)
	f.RunFor(4 * time.Second)
	require.Zero(t, f.requirePromises().LostFrames)
}

// Every acknowledgement on a link that became slower seems late, so none refills the budget for repairs.
func TestTalkerWithAnEmptyRepairBudgetLeavesAFailedReplica(t *testing.T) {
	for _, delay := range []time.Duration{60 * time.Millisecond, 100 * time.Millisecond} {
		for offset := time.Second; offset < 3*time.Second; offset += 400 * time.Millisecond {
			t.Run(fmt.Sprintf("delay=%v offset=%v", delay, offset), func(t *testing.T) {
				f, replica, talker := startTalkerAtFollower(t)
				f.requireBurstSurvives(talker, 0, time.Second, func() {
					talker.SetLink(netem.Profile{Delay: delay})
					f.AfterFunc(offset, func() { f.CutAccess(replica, []*sim.Handset{talker}) })
				})
			})
		}
	}
}

// A restarted replica is partial while its listeners return, so the other one is no mere substitute.
func TestTalkerWithAnEmptyRepairBudgetKeepsSendingToAReplicaWithAllListeners(t *testing.T) {
	f, replica, talker := startTalkerAtFollower(t)
	f.startTalking(talker)
	f.InjectServerFault(sim.ActionRestart, replica).EndAfter(3 * time.Second)
	f.RunFor(3600 * time.Millisecond)
	talker.SetLink(netem.Profile{Delay: 60 * time.Millisecond})
	f.RunFor(time.Second)
	f.CutAccess(replica, []*sim.Handset{talker})
	f.RunFor(4 * time.Second)
	require.Zero(t, f.requirePromises().LostFrames)
}

func startRelayGroupOnLowDelayLinks(t *testing.T) *fixture {
	t.Parallel()
	cluster, err := sim.NewCluster(sim.Config{Seed: *defaultSeed, ServerCount: 3, HandsetLink: lowDelayLink})
	require.NoError(t, err)
	return &fixture{Cluster: cluster, t: t}
}

func TestListenersLeaveRelaysWhosePathBecameTooSlow(t *testing.T) {
	f := startRelayGroupOnLowDelayLinks(t)
	f.createRelayGroup(100)
	f.slowDownLinks()
	f.requireBurstSurvives(f.members[0], -15*time.Second, 0, func() {})
}

func TestListenersWhoseLinkBecameSlowerAcceptNoRelay(t *testing.T) {
	f := startRelayGroupOnLowDelayLinks(t)
	relays := f.AddHandsets(10, handset.RelayConfig{UplinkBitsPerSecond: 500_000})
	f.createGroup(true, f.AddHandsets(100, handset.RelayConfig{}))
	f.slowDownLinks()
	for _, relay := range relays {
		f.changeGroup(directory.GroupChange{Members: directory.NewMembers(relay.Name())})
		relay.JoinGroup(f.group)
		relay.SetLink(netem.Profile{Delay: 20 * time.Millisecond})
	}
	f.requireBurstSurvives(f.members[0], 0, 0, func() {})
}

func TestRefreshOfAnyParentRevealsARelayWhosePathBecameTooSlow(t *testing.T) {
	f := startRelayGroupOnLowDelayLinks(t)
	f.createRelayGroup(100)
	f.requireBurstSurvives(f.members[0], -6*time.Second, 0, f.slowDownLinks)
}

func (f *fixture) slowDownLinks() {
	for _, member := range f.members {
		member.SetLink(highDelayLink)
	}
}

// The old sessions keep their tight clock bounds, and those of a new one shorten the frames' lifetime by 200 ms more.
func TestFramesOutliveAHandshakeOnALinkThatBecameSlower(t *testing.T) {
	f, replica, talker := startTalkerAtFollower(t)
	f.InjectServerFault(sim.ActionRestart, replica).EndAfter(14 * time.Second)
	f.RunFor(3 * time.Second)
	f.slowDownLinks()
	f.RunFor(10 * time.Second)
	f.startTalking(talker)
	f.RunFor(10 * time.Second)
	require.Zero(t, f.requirePromises().LostFrames)
}

// A NACK would come too late on such a link, so the server must know its round trip.
func TestLostBatchOnALinkThatBecameSlowerCostsNoFrame(t *testing.T) {
	f, replica, talker := startTalkerAtFollower(t)
	f.slowDownLinks()
	f.RunFor(30 * time.Second)
	f.requireBurstSurvives(talker, 4*time.Second, 0, func() {
		isDropped := map[*simnet.Host]bool{}
		f.Filter = func(packet simnet.Packet) bool {
			if packet.Source != replica.Host || isDropped[packet.Destination] {
				return true
			}
			isDropped[packet.Destination] = true
			return false
		}
	})
}

// The talker and the listeners all move to slow links, and the burst starts before any refresh has probed a relay.
func TestBurstJustAfterThePathOfARelayBecameTooSlowLosesNoFrame(t *testing.T) {
	f := startRelayGroupOnLowDelayLinks(t)
	f.createRelayGroup(100)
	f.slowDownLinks()
	f.startTalking(f.members[0])
	f.RunFor(3 * time.Second)
	require.Zero(t, f.checkHistory().LostFrames)
}

// The round trip exceeds the interval of the notices, so each reply answers a request that a later one has superseded.
func TestTalkerOnASlowLinkLeavesAStoppingReplicaInTime(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: netem.Profile{Delay: 115 * time.Millisecond}}, 3)
		replica := f.ListReplicas(f.group)[1]
		talker := f.findMemberInSite(replica.Site())
		f.findMemberInSite(f.FindController(f.group).Site()).SetLink(lowDelayLink)
		f.startTalking(talker)
		f.RunFor(time.Duration(seed) * 730 * time.Millisecond)
		f.InjectServerFault(sim.ActionRestart, replica)
		f.RunFor(350 * time.Millisecond)
		for _, server := range f.Servers { // The replies to the second requests are lost.
			f.Block(server.Host, talker.Host)
		}
		f.AfterFunc(60*time.Millisecond, f.Heal)
		f.RunFor(4 * time.Second)
		require.Zero(t, f.requirePromises().LostFrames)
	})
}

// The newest sample is that of a session which began on the slow link, and only the other sessions show the change.
func TestFramesOutliveASessionThatBeganAfterTheLinkBecameSlower(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		f, replica, talker := startTalkerAtFollower(t)
		for _, member := range f.members {
			member.SetLink(netem.Profile{Delay: 110 * time.Millisecond})
		}
		f.RunFor(4 * time.Second)
		f.InjectServerFault(sim.ActionRestart, replica).EndAfter(4 * time.Second)
		f.RunFor(time.Duration(4+seed) * time.Second)
		f.startTalking(talker)
		for _, other := range f.Servers {
			if other != replica {
				f.CutAccess(other, []*sim.Handset{talker})
			}
		}
		f.RunFor(2 * time.Second)
		listener := f.findMemberInSite(f.FindController(f.group).Site())
		listener.PlayedFrames = 0
		f.RunFor(time.Second)
		require.InDelta(t, 50, listener.PlayedFrames, 2)
	})
}

// No NACK could be in time, and only the acknowledgement of the burst has shown the server that.
func TestLostBatchJustAfterALinkBecameSlowerCostsNoFrame(t *testing.T) {
	f, replica, talker := startTalkerAtFollower(t)
	f.slowDownLinks()
	f.startTalking(talker)
	f.RunFor(2 * time.Second)
	f.Block(replica.Host, f.findMemberInSite(f.FindController(f.group).Site()).Host)
	f.AfterFunc(80*time.Millisecond, f.Heal)
	f.RunFor(time.Second)
	require.Zero(t, f.checkHistory().LostFrames)
}

// The log stores the lifetime of a request's frames when it is queued.
func TestBurstThatWasQueuedBeforeTheLinksBecameSlowerLosesNoFrame(t *testing.T) {
	f, replica, talker := startTalkerAtFollower(t)
	f.InjectServerFault(sim.ActionRestart, replica).EndAfter(6 * time.Second)
	f.RunFor(3 * time.Second)
	holder := f.findMemberInSite(f.FindController(f.group).Site())
	f.requireWithin(time.Second, holder.PressButton(f.group, sim.PressConfig{IsSilent: true, Duration: 10 * time.Second}).IsGranted)
	press := talker.PressButton(f.group, sim.PressConfig{Duration: 3 * time.Second})
	f.requireWithin(time.Second, press.IsQueued)
	for _, member := range f.members {
		member.SetLink(netem.Profile{Delay: 110 * time.Millisecond})
	}
	f.requireWithin(20*time.Second, press.IsEnded)
	f.RunFor(time.Second)
	require.Zero(t, f.checkHistory().LostFrames)
}

func TestHandshakeThroughQueueOfOneServerPlaysNoLateFrame(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{}, 3)
	talker, listener, slow := f.members[0], f.members[1], f.Servers[0]
	slow.Uplink.Profile.Delay = 220 * time.Millisecond
	f.InjectHandsetFault(workload.ActionKill, listener).End()
	f.RunFor(5 * time.Second)
	talker.PressButton(f.group, sim.PressConfig{Duration: 4 * time.Second})
	f.RunFor(time.Second)
	slow.Uplink.Profile.Delay = 300 * time.Millisecond
	for _, server := range f.Servers[1:] {
		f.InjectServerFault(workload.ActionKill, server)
	}
	f.RunFor(5 * time.Second)
	require.LessOrEqual(t, f.checkHistory().FrameDelay.Max, 400.0)
}
