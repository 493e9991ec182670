package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func (f *fixture) findNearestReplica(member *sim.Handset) *sim.Server {
	replicas := f.ListReplicas(f.group)
	return replicas[slices.IndexFunc(replicas, func(server *sim.Server) bool { return server.Site() == member.Site() })]
}

func (f *fixture) isolateSite(site string) {
	isElsewhere := func(server *sim.Server) bool { return server.Site() != site }
	f.InjectServerFault(workload.ActionIsolate, slices.DeleteFunc(slices.Clone(f.Servers), isElsewhere)...)
}

// measureGrowth returns by how much a counter grows during duration.
func (f *fixture) measureGrowth(duration time.Duration, getCount func() uint64) int {
	initialCount := getCount()
	f.RunFor(duration)
	return int(getCount() - initialCount)
}

func TestTalkerStopsSendingToAFailedReplica(t *testing.T) {
	f := startSmallGroup(t)
	talker := f.members[0]
	countSent := func() uint64 { return talker.Core.Stats().DatagramsSent }
	f.startTalking(talker)
	f.RunFor(time.Second)
	healthyCount := f.measureGrowth(2*time.Second, countSent)
	f.Block(talker.Host, f.findNearestReplica(talker).Host)
	f.RunFor(time.Second)
	require.Less(t, f.measureGrowth(2*time.Second, countSent), 2*healthyCount)
	f.requireEveryFrame()
}

func TestTalkerStopsSendingToAnOvertakenReplica(t *testing.T) {
	f := startSmallGroup(t)
	nearest := f.findNearestReplica(f.members[0])
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	nearest.Uplink.Profile.Delay += 250 * time.Millisecond
	f.RunFor(2 * time.Second)
	require.Zero(t, f.measureGrowth(2*time.Second, func() uint64 { return nearest.Node.Forwarder.Stats().FramesSent }))
	f.requireEveryFrame()
}

// The near replica answers promptly, but cannot learn of the grant.
func TestTalkerPrefersAFarReplicaToOneThatIsCutOff(t *testing.T) {
	f := startSmallGroup(t)
	nearest := f.findNearestReplica(f.members[0])
	f.isolateSite(nearest.Site())
	f.RunFor(2 * time.Second)
	f.members[0].PressButton(f.group, sim.PressConfig{})
	countRefused := func() uint64 { return nearest.Node.Endpoint.Stats().Drops[transport.DropUnauthorized] }
	require.Zero(t, f.measureGrowth(2*time.Second, countRefused))
	f.requireEveryFrame()
}

// The near server answers promptly, but gets no frames of a talker in another site.
func TestListenersPreferAFarServerToOneThatIsCutOff(t *testing.T) {
	f := startHotGroup(t)
	near := f.findFanoutServer()
	f.isolateSite(near.Site())
	f.RunFor(5 * time.Second)
	require.Zero(t, f.describeGroup(near).ListenerCount)
	require.NoError(t, f.VerifyBurst(f.group))
}

func TestStandbyThatRepairsForASilentPrimaryDeliversAtOnce(t *testing.T) {
	f := startHotGroup(t)
	f.startTalking(f.members[0])
	f.RunFor(2 * time.Second)
	countListeners := func() (count int) {
		for _, server := range f.Servers {
			if server.IsRunning() {
				count += f.describeGroup(server).ListenerCount
			}
		}
		return count
	}
	f.InjectServerFault(workload.ActionKill, f.findFanoutServer())
	f.requireWithin(420*time.Millisecond, func() bool { return countListeners() >= len(f.members)-1 })
}

func TestSlowPathsGetSmallerBatches(t *testing.T) {
	link := netem.Profile{Delay: 36 * time.Millisecond, Jitter: 20 * time.Millisecond}
	f := startGroupOnLinks(t, sim.Config{HandsetLink: link, SiteDelay: 24 * time.Millisecond}, 3)
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	datagramCount := f.measureGrowth(300*wire.FrameDuration, func() uint64 { return f.members[1].Core.Stats().DatagramsReceived })
	require.InDelta(t, 300/2, datagramCount, 10)
}

// In a large ring most servers of the other sites are not watched, and so appear to be alive.
func TestCutOffSiteIsLeftOutOfRoutesAsAWhole(t *testing.T) {
	link := netem.Profile{Delay: 36 * time.Millisecond, Jitter: 20 * time.Millisecond}
	f := startGroupOnLinks(t, sim.Config{ServerCount: 105, RangeCount: 64, HandsetLink: link, SiteDelay: 24 * time.Millisecond}, 150)
	press, site := f.startTalking(f.members[0]), f.members[1].Site()
	f.RunFor(time.Second)
	f.isolateSite(site)
	f.RunFor(4 * time.Second)
	for _, server := range f.Servers {
		if server.Site() != site && f.describeGroup(server).ListenerCount > 0 {
			fanoutServers := server.Node.Forwarder.ListFanoutServers(wire.GroupID(f.group.Name), len(f.members))
			require.False(t, slices.ContainsFunc(fanoutServers, func(member overlay.Member) bool { return member.Site == site }))
		}
	}
	require.False(t, press.IsEnded())
	require.Less(t, f.requirePromises().LostFrames, int64(10))
}
