package scenario

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

// overloadServer adds 20 ms of queueing in each direction per second, until frames would expire in it.
func (f *fixture) overloadServer(server *sim.Server) {
	for step := range 150 {
		server.SetLink(netem.Profile{Delay: time.Duration(step) * 2 * time.Millisecond})
		f.RunFor(100 * time.Millisecond)
	}
}

func TestTalkerLeavesAReplicaThatFallsBehind(t *testing.T) {
	runSeeds(t, 20, checkTalkerLeavesSlowReplica)
}

func checkTalkerLeavesSlowReplica(t *testing.T, seed uint64) {
	f := startSmallGroupWithSeed(t, seed)
	follower := f.ListReplicas(f.group)[1]
	for _, member := range f.members[:3] {
		if member.Site() == follower.Site() {
			f.startTalking(member)
		}
	}
	f.overloadServer(follower)
	f.requireEveryFrame()
}

func TestListenersLeaveAFanoutServerThatFallsBehind(t *testing.T) {
	f := startHotGroup(t)
	f.startTalking(f.members[0])
	f.overloadServer(f.findFanoutServer())
	f.requireEveryFrame()
}

func TestTalkerDoesNotReturnToAReplicaWithSecondsOfJitter(t *testing.T) {
	f := startSmallGroup(t)
	follower := f.ListReplicas(f.group)[1]
	f.startTalking(f.findMemberNear(follower))
	for range 4 {
		fault := f.InjectServerFault(sim.ActionDegrade, follower)
		follower.SetLink(netem.Profile{Jitter: time.Second})
		f.RunFor(8 * time.Second)
		fault.End()
		f.RunFor(6 * time.Second)
	}
	f.requirePromises()
}

func TestJoinLeavesAnEntryServerWithSecondsOfDelay(t *testing.T) {
	f := startCluster(t, 3)
	group := &sim.Group{Name: "north", Members: []string{"truck"}}
	require.NoError(t, f.StoreGroups(group))
	f.Servers[0].SetLink(netem.Profile{Delay: 1500 * time.Millisecond})
	member := f.AddHandset(sim.HandsetConfig{Name: "truck"})
	partition := f.InjectPartition(f.Servers[:1], f.Handsets)
	isConnected := false
	member.OnEvent = func(event handset.Event) { isConnected = isConnected || event.Type == handset.EventConnected }
	f.requireWithin(10*time.Second, func() bool { return isConnected })
	partition.End()
	member.JoinGroup(group)
	f.requireWithin(2*time.Second, member.IsReceiving)
}

func TestLossOnTheTalkersUplinkDoesNotMoveItToAnotherReplica(t *testing.T) {
	f := startSmallGroup(t)
	talker := f.members[0]
	countRemoteFrames := func() (frameCount uint64) {
		for _, replica := range f.ListReplicas(f.group) {
			if replica.Site() != talker.Site() {
				frameCount += replica.Node.Forwarder.Stats().FramesSent
			}
		}
		return frameCount
	}
	f.startTalking(talker)
	f.RunFor(3 * time.Second)
	for range 4 {
		talker.Uplink.Blocked = true
		f.RunFor(130 * time.Millisecond)
		talker.Uplink.Blocked = false
		f.RunFor(500 * time.Millisecond)
		frameCount := countRemoteFrames()
		f.RunFor(2 * time.Second)
		require.Equal(t, frameCount, countRemoteFrames())
	}
}

// A virtual machine on a contended host is mostly fast enough, and then stalls for too long.
func TestTalkersAvoidAReplicaThatKeepsStalling(t *testing.T) {
	f := startSmallGroup(t)
	follower := f.ListReplicas(f.group)[1]
	talker := f.findMemberNear(follower)
	random := rand.New(rand.NewPCG(1, 2))
	runWithStalls := func(stallCount int) {
		for range stallCount {
			follower.Pause()
			f.RunFor(time.Duration(random.ExpFloat64() * float64(60*time.Millisecond)))
			follower.Resume()
			f.RunFor(time.Duration(random.ExpFloat64() * float64(40*time.Millisecond)))
		}
	}
	for range 60 {
		runWithStalls(60)
		press := f.startTalking(talker)
		runWithStalls(30)
		press.ReleaseButton()
	}
	f.RunFor(time.Second)
	f.requireEveryFrame()
}

func (f *fixture) findMemberNear(server *sim.Server) *sim.Handset {
	return f.members[slices.IndexFunc(f.members, func(member *sim.Handset) bool { return member.Site() == server.Site() })]
}

// The queue of a starved host's network grows and drains within two seconds. Its timers stay punctual.
func TestQueueThatGrowsQuicklyAtTheTalkersReplicaCostsNoFrame(t *testing.T) {
	for _, delayStep := range []time.Duration{4 * time.Millisecond, 8 * time.Millisecond, 16 * time.Millisecond} {
		t.Run(delayStep.String(), func(t *testing.T) {
			f := startSmallGroup(t)
			follower := f.ListReplicas(f.group)[1]
			f.startTalking(f.findMemberNear(follower))
			f.RunFor(time.Second)
			for step := range 61 {
				follower.SetLink(netem.Profile{Delay: time.Duration(min(step, 60-step)) * delayStep})
				f.RunFor(20 * time.Millisecond)
			}
			f.RunFor(time.Second)
			f.requireEveryFrame()
		})
	}
}

// measureShareAfterShortStalls returns the share of a burst that the talker's nearest replica delivers.
func (f *fixture) measureShareAfterShortStalls() float64 {
	nearest := f.ListReplicas(f.group)[1]
	for range 20 {
		nearest.Pause()
		f.RunFor(45 * time.Millisecond)
		nearest.Resume()
		f.RunFor(64 * time.Millisecond)
	}
	f.RunFor(15 * time.Second)
	f.startTalking(f.findMemberNear(nearest))
	f.RunFor(2 * time.Second)
	f.requireEveryFrame()
	var frameCount uint64
	for _, server := range f.Servers {
		frameCount += server.Node.Forwarder.Stats().FramesSent
	}
	return float64(nearest.Node.Forwarder.Stats().FramesSent) / float64(frameCount)
}

func TestTalkerAvoidsAReplicaAfterShortStalls(t *testing.T) {
	require.Zero(t, startSmallGroup(t).measureShareAfterShortStalls())
}

func TestShortStallsMoveNoTalkerToABusyReplica(t *testing.T) {
	f := startSmallGroup(t)
	for _, server := range f.Servers {
		server.Node.Forwarder.SetLoad(fullLoad{})
	}
	require.InDelta(t, 1, f.measureShareAfterShortStalls(), 0)
}
