package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

// startLargeRing returns 105 servers and 380 handsets. Their incident, which will have six fan-out
// servers, is not stored yet.
func startLargeRing(t *testing.T) *fixture {
	t.Parallel()
	cluster, err := sim.NewCluster(sim.Config{
		Seed: *defaultSeed, ServerCount: 105, RangeCount: 128, HandsetLink: wideAreaLink, SiteDelay: 15 * time.Millisecond,
		Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t, group: &sim.Group{Name: "north", IsIncident: true}}
	f.members = f.AddHandsets(380, handset.RelayConfig{})
	for _, member := range f.members {
		f.group.Members = append(f.group.Members, member.Name())
	}
	f.RunFor(2 * time.Second)
	return f
}

func (f *fixture) storeGroupAndStartTalking() {
	require.NoError(f.t, f.StoreGroups(f.group))
	f.members[0].JoinGroup(f.group)
	f.members[1].JoinGroup(f.group)
	f.RunFor(2 * time.Second)
	f.startTalking(f.members[0])
}

// joinInSurge returns the highest number of servers that subscribed to one replica at a time.
func (f *fixture) joinInSurge(joiners []*sim.Handset) (maxServerCount int) {
	replicas := f.ListReplicas(f.group)
	for _, joiner := range joiners {
		joiner.JoinGroup(f.group)
		f.RunFor(5 * time.Millisecond)
		for _, replica := range replicas {
			maxServerCount = max(maxServerCount, f.describeGroup(replica).ServerCount)
		}
	}
	f.RunFor(2 * time.Second)
	return maxServerCount
}

func TestReplicasOfIncidentServeOnlyFanoutServers(t *testing.T) {
	f := startLargeRing(t)
	f.storeGroupAndStartTalking()
	// A replica that admits a handset subscribes to the two others.
	require.LessOrEqual(t, f.joinInSurge(f.members[2:]), len(f.ListFanoutServers(f.group))+2)
	joinToAudio := f.requireEveryFrame().JoinToAudio
	require.EqualValues(t, len(f.members)-2, joinToAudio.Count)
	require.LessOrEqual(t, joinToAudio.P99, 200.0)
}

func TestReplicaAnnouncesStandingGroupDuringSurge(t *testing.T) {
	f := startLargeRing(t)
	f.group.IsIncident = false
	f.storeGroupAndStartTalking()
	require.Less(t, f.joinInSurge(f.members[2:]), len(f.Servers)/2)
	f.requireEveryFrame()
}

func TestJoinsSucceedWhenFanoutServersHaveFailed(t *testing.T) {
	f := startLargeRing(t)
	require.NoError(t, f.StoreGroups(f.group))
	f.RunFor(time.Second)
	f.InjectServerFault(workload.ActionKill, slices.DeleteFunc(f.ListFanoutServers(f.group), func(server *sim.Server) bool {
		return slices.Contains(f.ListReplicas(f.group), server)
	})...)
	for _, member := range f.members[:20] {
		member.JoinGroup(f.group)
	}
	countWaiting := func() int { return len(slices.DeleteFunc(slices.Clone(f.members[:20]), (*sim.Handset).IsReceiving)) }
	// A few handsets have a session only with a failed server, and must find another first.
	f.requireWithin(600*time.Millisecond, func() bool { return countWaiting() < 5 })
	f.requireWithin(3*time.Second, func() bool { return countWaiting() == 0 })
}

func TestEntryServersDeliverOnlyToMembers(t *testing.T) {
	f := startLargeRing(t)
	f.storeGroupAndStartTalking()
	member, outsider := f.replaceWithRawClient(f.members[2]), f.replaceWithRawClient(f.AddHandsets(1, handset.RelayConfig{})[0])
	for _, raw := range []*rawClient{member, outsider} {
		request := &wire.Subscribe{Group: wire.GroupID(f.group.Name).Bytes(), Nonce: int64(raw.Now()), Mode: subscription.ModeAll, IsEntry: true}
		raw.sendToAll(func(session *transport.Session) { session.SendProto(wire.KindSubscribe, request) })
	}
	f.RunFor(time.Second)
	require.Greater(t, member.frameCount, 10*len(f.Servers))

	f.changeGroup(directory.GroupChange{RemovedMembers: []string{member.Name()}})
	f.RunFor(500 * time.Millisecond)
	member.frameCount = 0
	f.RunFor(time.Second)
	require.Zero(t, member.frameCount)
	require.Zero(t, outsider.frameCount)
}

func TestJoinToleratesTwoLostDatagramsWithoutDelay(t *testing.T) {
	f := startSmallGroup(t)
	joiner := f.AddHandsets(1, handset.RelayConfig{})[0]
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers(joiner.Name())})
	f.RunFor(2 * time.Second)
	sentCount := 0
	f.Filter = func(packet simnet.Packet) bool {
		if packet.Source != joiner.Host {
			return true
		}
		sentCount++
		return sentCount > 2
	}
	joiner.JoinGroup(f.group)
	f.requireWithin(150*time.Millisecond, joiner.IsReceiving)
}

func TestTalkerIsHeardThroughEntryServer(t *testing.T) {
	f := startLargeRing(t)
	require.NoError(t, f.StoreGroups(f.group))
	f.joinInSurge(f.members[1:30])
	for _, server := range f.ListFanoutServers(f.group) {
		f.Block(f.members[0].Host, server.Host)
	}
	f.joinInSurge(f.members[:1])
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	f.requireEveryFrame()
}
