package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/floor"
	"ringtalk/internal/handset"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

// Each test here is the reduced form of a failure that a random scenario found.

func TestCancelledSecondPressDoesNotSkipFrameExpiry(t *testing.T) {
	f := startSmallGroup(t)
	talker := f.members[0]
	hold := f.startTalking(talker)
	next := f.enqueuePress(f.members[1])
	talker.Uplink.Blocked = true
	hold.ReleaseButton()
	second := talker.PressButton(f.group, sim.PressConfig{})
	f.RunFor(50 * time.Millisecond)
	talker.Uplink.Blocked = false
	second.ReleaseButton()
	f.requireWithin(2*time.Second, next.IsGranted)
	// The last frames expire like the first of a full batch. Their only forwarder may fence them a round trip earlier.
	const batchingDelay = 3 * wire.FrameDuration
	require.Greater(t, next.GrantTime-hold.EndTime, floor.MinFrameLifetime-batchingDelay-2*wideAreaLink.Delay)
	f.requirePromises()
}

func TestListenerThatCannotReachTalkersReplicaHearsBurst(t *testing.T) {
	f := startSmallGroup(t)
	talker, replicas := f.members[0], f.ListReplicas(f.group)
	nearest := replicas[slices.IndexFunc(replicas, func(server *sim.Server) bool { return server.Site() == talker.Site() })]
	f.CutAccess(nearest, f.members[1:])
	f.startTalking(talker)
	f.RunFor(3 * time.Second)
	require.Less(t, f.requirePromises().MaxGap.Failure, 500.0)
}

func TestListenersOfIsolatedSiteHearHotGroup(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(120, handset.RelayConfig{}))
	f.InjectServerFault(workload.ActionIsolate, f.Servers[1])
	f.RunFor(4 * time.Second)
	f.startTalking(f.members[0])
	f.RunFor(3 * time.Second)
	f.requirePromises()
}

func TestListenersNoticeRestartOfAllReplicasDuringSilence(t *testing.T) {
	f := startSmallGroup(t)
	for _, member := range f.members {
		member.Core.NotifyNetworkChange() // Refreshes every parent at the same time.
	}
	f.RunFor(500 * time.Millisecond)
	f.InjectServerFault(workload.ActionKill, f.Servers...).End()
	f.RunFor(500 * time.Millisecond)
	require.NoError(t, f.VerifyBurst(f.group))
}

func TestDrainWaitsUntilAnotherServerCanLearnOfIt(t *testing.T) {
	f := startCluster(t, 15)
	idle := f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool { return server.Node.Host.Stats().ReplicaCount == 0 })]
	idle.SetDisconnected(true)
	drain := f.DrainServer(idle)
	f.RunFor(5 * time.Second)
	require.False(t, drain.IsEnded())
	idle.SetDisconnected(false)
	f.requireWithin(20*time.Second, drain.IsEnded)
}

func TestJoinRefusedByOutdatedReplicaTriesAnotherServer(t *testing.T) {
	f := startCluster(t, 3)
	members := f.AddHandsets(30, handset.RelayConfig{})
	f.RunFor(8 * time.Second)
	f.InjectServerFault(workload.ActionIsolate, f.Servers[1])
	f.RunFor(2 * time.Second)
	start := f.Now()
	_, err := f.CreateGroup("north", false, members)
	require.NoError(t, err)
	require.Less(t, f.Now()-start, 2*time.Second)
}

func TestStalledLeaderHandsOverToStoppingVoter(t *testing.T) {
	f := startSmallGroup(t)
	replicas := f.ListReplicas(f.group)
	hold := f.startTalking(f.members[0])
	replicas[1].Node.Drain.BeginStop()
	replicas[2].Node.Drain.BeginStop()
	f.InjectServerFault(sim.ActionStallDisk, replicas[0])
	f.members[1].PressButton(f.group, sim.PressConfig{})
	f.RunFor(5 * time.Second)
	require.False(t, hold.IsEnded())
}

func TestRestartedNewServersFormNoRingOfTheirOwn(t *testing.T) {
	f := startCluster(t, 3)
	outage := f.InjectServerFault(workload.ActionKill, f.Servers...)
	first, _ := f.AddServer(0)
	second, _ := f.AddServer(1)
	f.RunFor(time.Second)
	f.InjectServerFault(workload.ActionKill, first, second).End()
	f.RunFor(time.Second)
	outage.End()
	f.requireWithin(20*time.Second, func() bool { return len(f.Servers[0].Node.Overlay.Members()) == len(f.Servers) })
}

func TestCutOffReplicaDoesNotRefuseNewGroup(t *testing.T) {
	f := startCluster(t, 3)
	members := f.AddHandsets(2, handset.RelayConfig{})
	f.RunFor(2 * time.Second)
	partition := f.InjectPartition(f.Servers[1:2], members[1:])
	f.RunFor(2 * time.Second)
	f.createGroup(false, members[:1])
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers(members[1].Name())})
	members[1].OnEvent = func(event handset.Event) { require.NotEqual(t, handset.EventJoinRefused, event.Type) }
	members[1].JoinGroup(f.group)
	f.RunFor(10 * time.Second)
	partition.End()
	f.requireWithin(time.Second, members[1].IsReceiving)
}

func TestDelayedUnsubscribeKeepsNewerSubscription(t *testing.T) {
	f := startSmallGroup(t)
	listener := f.members[1]
	listener.Uplink.Profile.Delay = 2 * time.Second
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(100 * time.Millisecond)
	listener.SetLink(wideAreaLink)
	listener.Call(func() { require.NoError(t, listener.Core.Join(f.group.Name)) })
	f.RunFor(2 * time.Second)
	for _, replica := range f.ListReplicas(f.group) {
		require.Equal(t, len(f.members), f.describeGroup(replica).ListenerCount)
	}
}

func TestIsolatedFanoutServerCannotWithdrawStandby(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(120, handset.RelayConfig{}))
	f.Servers[2].Call(f.Servers[2].Node.Drain.BeginStop)
	f.RunFor(2 * time.Second)
	f.InjectServerFault(workload.ActionIsolate, f.Servers[1])
	f.RunFor(4 * time.Second)
	f.startTalking(f.members[0])
	f.RunFor(3 * time.Second)
	require.Less(t, f.requirePromises().MaxGap.Failure, 500.0)
}

func TestJoinDuringOutageCompletesWhenKnownServerAnswers(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(12, handset.RelayConfig{}))
	second := &sim.Group{Name: "south", Members: f.group.Members}
	require.NoError(t, f.StoreGroups(second))
	outage := f.InjectHandsetFault(sim.ActionDisconnect, f.members...)
	f.RunFor(30 * time.Second)
	for _, member := range f.members {
		member.JoinGroup(second)
	}
	f.RunFor(20 * time.Second)
	outage.End()
	f.requireWithin(2*time.Second, func() bool {
		return !slices.ContainsFunc(f.members, func(member *sim.Handset) bool { return !member.IsReceiving() })
	})
}

func TestHandsetReturnsAfterEveryKnownServerWasReplaced(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(2, handset.RelayConfig{}))
	outage := f.InjectHandsetFault(sim.ActionDisconnect, f.members[1])
	for site, founder := range slices.Clone(f.Servers) {
		f.AddServer(site)
		f.requireWithin(30*time.Second, f.DrainServer(founder).IsEnded)
	}
	f.requireWithin(30*time.Second, func() bool { return !f.members[1].IsReceiving() })
	outage.End()
	f.requireWithin(2*time.Second, f.members[1].IsReceiving)
}

func TestLostPathResponseDuringSilenceCostsNoBurst(t *testing.T) {
	f := startHotGroup(t)
	listener := f.members[1]
	f.InjectHandsetFault(workload.ActionRoam, listener).End()
	f.RunFor(10 * time.Millisecond)
	listener.Uplink.Blocked = true
	f.RunFor(150 * time.Millisecond)
	listener.Uplink.Blocked = false
	f.RunFor(500 * time.Millisecond)
	require.NoError(t, f.VerifyBurst(f.group))
}

func TestCongestedListenersBypassUnreachableReplica(t *testing.T) {
	f := startSmallGroup(t)
	talker, replicas := f.members[0], f.ListReplicas(f.group)
	nearest := replicas[slices.IndexFunc(replicas, func(server *sim.Server) bool { return server.Site() == talker.Site() })]
	f.startTalking(talker)
	f.RunFor(time.Second)
	for _, listener := range f.members[1:] {
		listener.Downlink.Profile.Delay += 90 * time.Millisecond
	}
	f.RunFor(500 * time.Millisecond)
	for _, listener := range f.members[1:] {
		listener.SetLink(wideAreaLink)
	}
	f.CutAccess(nearest, f.members[1:])
	f.RunFor(4 * time.Second)
	f.requirePromises()
}

func TestListenersOfIsolatedSiteReplaceLostStandby(t *testing.T) {
	f := startHotGroup(t)
	isInSite := func(server *sim.Server) bool { return server.Site() == f.members[1].Site() }
	standbys := slices.DeleteFunc(f.ListFanoutServers(f.group), func(server *sim.Server) bool {
		return isInSite(server) || slices.Contains(f.ListReplicas(f.group), server)
	})
	require.NotEmpty(t, standbys)
	f.InjectServerFault(workload.ActionIsolate, slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return !isInSite(server) })...)
	f.RunFor(3 * time.Second)
	f.InjectServerFault(workload.ActionKill, standbys...)
	f.RunFor(subscription.RefreshInterval + 3*time.Second)
	require.NoError(t, f.VerifyBurst(f.group))
}

func TestListenersWithoutStandbyLearnOfReturnedServer(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{ServerCount: 3, SiteCount: 2})
	f.createGroup(false, f.AddHandsets(120, handset.RelayConfig{}))
	// The other two servers share a site.
	returning := f.Servers[1]
	outage := f.InjectServerFault(workload.ActionKill, returning)
	f.RunFor(2 * subscription.RefreshInterval)
	outage.End()
	f.RunFor(3 * time.Second)
	description := f.describeGroup(returning)
	require.Equal(t, len(f.members), description.ListenerCount+description.StandbyCount)
}

func TestChildOfDroppingRelayRequestsBurstThatStartsExpired(t *testing.T) {
	f := startCluster(t, 6)
	f.InjectHandsetFault(workload.ActionRelayDrop, f.createRelayGroup(210))
	press := f.members[0].PressButton(f.group, sim.PressConfig{})
	f.BeginFault("delay_links", nil)
	for _, listener := range f.members[1:] {
		listener.Downlink.Profile.Delay += 500 * time.Millisecond
	}
	f.requireWithin(time.Second, press.IsGranted)
	f.RunFor(450 * time.Millisecond)
	for _, listener := range f.members[1:] {
		listener.SetLink(wideAreaLink)
	}
	f.RunFor(4 * time.Second)
	require.LessOrEqual(t, f.requirePromises().MaxGap.Failure, 1000.0)
}

func TestChildOfDroppingRelayHearsOfBurstThatReachesServerLate(t *testing.T) {
	f := startCluster(t, 6)
	f.InjectHandsetFault(workload.ActionRelayDrop, f.createRelayGroup(210))
	talker := f.members[0]
	press := talker.PressButton(f.group, sim.PressConfig{})
	f.RunFor(20 * time.Millisecond) // The request has left, and no frame has.
	f.BeginFault("block_links", nil)
	talker.Uplink.Blocked = true
	f.requireWithin(time.Second, press.IsGranted)
	f.RunFor(850 * time.Millisecond)
	talker.Uplink.Blocked = false
	for _, listener := range f.members[1:] {
		listener.Downlink.Blocked = true
	}
	f.RunFor(200 * time.Millisecond)
	for _, listener := range f.members[1:] {
		listener.Downlink.Blocked = false
	}
	f.RunFor(4 * time.Second)
	require.LessOrEqual(t, f.requirePromises().MaxGap.Failure, 1000.0)
}

func TestTalkerLeavesStoppingReplicaJustAfterAnotherRouteChange(t *testing.T) {
	f := startSmallGroup(t)
	talker, replicas := f.members[0], f.ListReplicas(f.group)
	nearest := replicas[slices.IndexFunc(replicas, func(server *sim.Server) bool { return server.Site() == talker.Site() })]
	// A talker that has just joined has adopted a route more recently than its listeners.
	f.InjectHandsetFault(workload.ActionKill, talker).End()
	f.requireWithin(time.Second, talker.IsReceiving)
	f.InjectServerFault(sim.ActionRestart, nearest)
	f.startTalking(talker)
	f.RunFor(3 * time.Second)
	f.requireEveryFrame()
}

func TestPendingJoinIsRepeatedWhenTheProfileListsTheGroup(t *testing.T) {
	f := startCluster(t, 3)
	members := f.AddHandsets(6, handset.RelayConfig{})
	f.RunFor(time.Second)
	group := &sim.Group{Name: "north"}
	for _, member := range members {
		group.Members, member.Uplink.Blocked = append(group.Members, member.Name()), true
		member.JoinGroup(group)
	}
	f.RunFor(6 * time.Second)
	for _, member := range members {
		member.Uplink.Blocked = false
	}
	require.NoError(t, f.StoreGroups(group))
	f.RunFor(300 * time.Millisecond)
	for _, member := range members {
		require.True(t, member.IsReceiving(), member.Name())
	}
}

func TestResumedHandsetPromptlyReplacesParentsThatFailedMeanwhile(t *testing.T) {
	f := startSmallGroup(t)
	member := f.members[0]
	member.Call(member.Core.NotifyNetworkChange)
	f.RunFor(10 * time.Millisecond) // The replies will wait for the end of the pause.
	pause := f.InjectHandsetFault(workload.ActionPause, member)
	f.RunFor(9 * time.Second)
	for _, replica := range f.ListReplicas(f.group) {
		f.CutAccess(replica, f.members[:1])
	}
	pause.End()
	press := member.PressButton(f.group, sim.PressConfig{})
	f.requireWithin(2*time.Second, press.IsGranted)
}

// Until its first clock echo, a session's round trip includes all retransmissions of its initiation.
func TestLostRenewalIsRepeatedDespiteALongHandshakeWithAnotherReplica(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{Acceleration: sim.Acceleration{StubsCryptography: true}})
	outage := f.InjectServerFault(workload.ActionKill, f.Servers[1])
	f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
	talker := f.members[0]
	hold := f.startTalking(talker)
	statusCount := 0
	f.Filter = func(packet simnet.Packet) (isDelivered bool) {
		isDelivered = true
		transport.VisitMessages(packet.Datagram, func(kind wire.Kind, _ []byte) {
			if packet.Destination == talker.Host && kind == wire.KindFloorStatus {
				statusCount++
				isDelivered = statusCount%2 == 0
			}
		})
		const handshakeResponseType = 2
		isEcho := packet.Source == f.Servers[1].Host && packet.Destination == talker.Host && packet.Datagram[0] != handshakeResponseType
		return isDelivered && !isEcho
	}
	outage.End()
	f.RunFor(8 * time.Second)
	require.False(t, hold.IsEnded())
	require.Greater(t, statusCount, 16)
}
