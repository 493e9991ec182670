package forwarder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/media/forwarder"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/testing/grouptest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// largeGroup has one member more than the replicas serve by themselves.
var largeGroup = grouptest.Config{ServerCount: 9, MemberCount: 97}

func describeGroup(server *sim.Server) forwarder.GroupDescription {
	return server.Node.Forwarder.DescribeGroup(grouptest.GroupID)
}

// startBurst returns one second into a burst of three seconds by the first member.
func startBurst(s *grouptest.Simulation) *sim.Press {
	press := s.AcquireFloor(s.Members[0], sim.PressConfig{Duration: 3 * time.Second})
	s.RunFor(time.Second)
	return press
}

// waitForPlayout returns once no frame of press can be played any more.
func waitForPlayout(s *grouptest.Simulation, press *sim.Press) {
	s.RequireWithin(5*time.Second, press.IsEnded)
	s.RunFor(time.Second)
}

func assertAllFramesPlayed(t *testing.T, press *sim.Press, listeners ...*sim.Handset) {
	t.Helper()
	require.Equal(t, handset.ReasonReleased, press.Reason)
	for _, listener := range listeners {
		assert.Equal(t, press.FrameCount, listener.PlayedFrames, listener.Name())
	}
}

// findReplicaInSite returns the replica to which the talkers of site send their frames.
func findReplicaInSite(s *grouptest.Simulation, site string) *sim.Server {
	replicas := s.ListReplicas(s.Group)
	return replicas[slices.IndexFunc(replicas, func(replica *sim.Server) bool { return replica.Site() == site })]
}

func TestSmallGroupSubscribesToEveryReplicaAndOnlyTheTalkersReplicaSends(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{ServerCount: 6})
	press := startBurst(s)
	waitForPlayout(s, press)
	assertAllFramesPlayed(t, press, s.Members[1:]...)

	for _, replica := range s.ListReplicas(s.Group) {
		assert.Equal(t, len(s.Members), describeGroup(replica).ListenerCount)
	}
	source := findReplicaInSite(s, s.Members[0].Site())
	assert.EqualValues(t, 2*press.FrameCount, describeGroup(source).FramesSent, "one copy per listener")
	for _, other := range s.ListOtherServers(source) {
		assert.Zero(t, describeGroup(other).FramesSent, other.Name())
	}
}

func TestLargeGroupListensToAFanoutServerInEachSiteWithTwoStandbys(t *testing.T) {
	s := grouptest.Start(t, largeGroup)
	listenerCounts, memberCounts, standbyCount := map[string]int{}, map[string]int{}, 0
	for _, server := range s.ListFanoutServers(s.Group) {
		listenerCounts[server.Site()] += describeGroup(server).ListenerCount
		standbyCount += describeGroup(server).StandbyCount
	}
	for _, member := range s.Members {
		memberCounts[member.Site()]++
	}
	assert.Equal(t, memberCounts, listenerCounts)
	assert.Equal(t, 2*len(s.Members), standbyCount)

	press := startBurst(s)
	waitForPlayout(s, press)
	assertAllFramesPlayed(t, press, s.Members[1:]...)
}

func TestStandbysContinueTheBurstOfACrashedFanoutServer(t *testing.T) {
	s := grouptest.Start(t, largeGroup)
	press := startBurst(s)
	fanoutServers := s.ListFanoutServers(s.Group)
	crashed := fanoutServers[slices.IndexFunc(fanoutServers, func(server *sim.Server) bool {
		return server.Site() != s.Members[0].Site() && describeGroup(server).StandbyCount > 0
	})]
	s.InjectServerFault(workload.ActionKill, crashed)
	waitForPlayout(s, press)
	assertAllFramesPlayed(t, press, s.Members[1:]...)
}

func TestAnotherReplicaForwardsToAListenerThatCannotReachTheTalkersReplica(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	source := findReplicaInSite(s, s.Members[0].Site())
	s.CutAccess(source, s.Members[1:2])
	press := startBurst(s)
	waitForPlayout(s, press)
	assertAllFramesPlayed(t, press, s.Members[1:]...)
}

func TestNackRepairsTheFramesOfAShortOutage(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	press := startBurst(s)
	source := findReplicaInSite(s, s.Members[0].Site())
	require.Zero(t, source.Node.Forwarder.Stats().NacksReceived)
	s.InjectHandsetFault(sim.ActionBlockDownlink, s.Members[1]).EndAfter(100 * time.Millisecond)
	waitForPlayout(s, press)
	assertAllFramesPlayed(t, press, s.Members[1])
	assert.Positive(t, source.Node.Forwarder.Stats().NacksReceived)
}

func TestJoinDuringABurstDeliversTheBufferedFrames(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	joiner := s.AddHandset(sim.HandsetConfig{Name: "joiner"})
	s.ChangeGroup(directory.GroupChange{Members: directory.NewMembers(joiner.Name())})
	var sequences []uint32
	joiner.OnFrame = func(frame handset.Frame) { sequences = append(sequences, frame.Sequence) }
	press := startBurst(s)
	sequenceAtJoin := uint32((s.Now() - press.GrantTime) / wire.FrameDuration)
	joiner.JoinGroup(s.Group)
	waitForPlayout(s, press)
	require.NotEmpty(t, sequences)
	assert.Less(t, sequences[0], sequenceAtJoin-2, "without the backlog, playout starts with the batch in progress")
	assert.Len(t, sequences, press.FrameCount-int(sequences[0]))
}

func TestNonMemberIsRefusedAndGetsNoFrame(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	nonMember := s.AddHandset(sim.HandsetConfig{Name: "non-member"})
	var refusal handset.Reason
	nonMember.OnEvent = func(event handset.Event) {
		if event.Type == handset.EventJoinRefused {
			refusal = event.Reason
		}
	}
	nonMember.JoinGroup(s.Group)
	waitForPlayout(s, startBurst(s))
	assert.Equal(t, handset.ReasonNotMember, refusal)
	assert.Zero(t, nonMember.PlayedFrames)
}

func TestRemovalEndsDeliveryToOneMemberWithoutInterruptingTheOthers(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	press, removed := startBurst(s), s.Members[1]
	s.ChangeGroup(directory.GroupChange{RemovedMembers: []string{removed.Name()}})
	s.RunFor(subscription.PlayoutDeadline)
	playedCount := removed.PlayedFrames
	waitForPlayout(s, press)
	assert.Equal(t, playedCount, removed.PlayedFrames)
	assertAllFramesPlayed(t, press, s.Members[2])
}

func TestSubscriptionExpiresUnlessItIsRefreshed(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	s.InjectHandsetFault(sim.ActionDisconnect, s.Members[0])
	s.RunFor(2 * subscription.RefreshInterval)
	assert.Equal(t, 3, describeGroup(s.Servers[0]).ListenerCount, "a lost refresh removes no subscription")
	s.RunFor(2*subscription.RefreshInterval + 3*time.Second) // The total is below transport.IdleTimeout.
	assert.Equal(t, 2, describeGroup(s.Servers[0]).ListenerCount)
}
