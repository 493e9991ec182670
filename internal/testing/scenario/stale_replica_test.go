package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/handset"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// removalTimeout is how long a removed member may still hear its group.
const removalTimeout = 5 * time.Second

// forEachStaleReplica runs test with each fault that keeps a follower from applying changes. makeStale
// injects the fault and returns the follower.
func forEachStaleReplica(t *testing.T, test func(t *testing.T, f *fixture, makeStale func() *sim.Server)) {
	for _, action := range []workload.Action{sim.ActionFillDisk, sim.ActionStallDisk, sim.ActionCutLinks, workload.ActionIsolate} {
		// A group of 99 is delegated to fan-out servers.
		for _, memberCount := range []int{6, 99} {
			t.Run(fmt.Sprint(action, " with ", memberCount, " members"), func(t *testing.T) {
				f := startCluster(t, 6)
				f.createGroup(false, f.AddHandsets(memberCount, handset.RelayConfig{}))
				test(t, f, func() *sim.Server {
					replicas := f.ListReplicas(f.group)
					if action == sim.ActionCutLinks {
						f.CutLinksWithoutDetours(replicas[:2]...)
					} else {
						f.InjectServerFault(action, replicas[1])
					}
					return replicas[1]
				})
			})
		}
	}
}

func (f *fixture) listMembersInSite(site string) []*sim.Handset {
	return slices.DeleteFunc(slices.Clone(f.members), func(member *sim.Handset) bool { return member.Site() != site })
}

// changeGroupAtController is changeGroup for a cluster in which some servers are cut off.
func (f *fixture) changeGroupAtController(change directory.GroupChange) {
	f.changeGroupAt(f.FindController(f.group), change)
}

func countPlayedFrames(handsets []*sim.Handset) (count int) {
	for _, listener := range handsets {
		count += listener.PlayedFrames
	}
	return count
}

// The talker is in the site of the stale replica, which therefore accepts its frames.
func TestMemberRemovedBehindStaleReplicaHearsNeitherThisBurstNorTheNext(t *testing.T) {
	forEachStaleReplica(t, func(t *testing.T, f *fixture, makeStale func() *sim.Server) {
		talker := f.listMembersInSite(f.ListReplicas(f.group)[1].Site())[0]
		others := slices.DeleteFunc(slices.Clone(f.members), func(member *sim.Handset) bool { return member == talker })
		removed, remaining := others[:3], others[3:]
		press := f.startTalking(talker)
		f.RunFor(time.Second)
		makeStale()
		f.changeGroupAtController(directory.GroupChange{RemovedMembers: []string{removed[0].Name(), removed[1].Name(), removed[2].Name()}})
		f.RunFor(removalTimeout)
		removedCount := countPlayedFrames(removed)
		for range 2 {
			remainingCount := countPlayedFrames(remaining)
			f.RunFor(2 * time.Second)
			require.False(t, press.IsEnded())
			require.Greater(t, countPlayedFrames(remaining), remainingCount+90*len(remaining))
			press.ReleaseButton()
			f.RunFor(5 * time.Second)
			press = f.startTalking(talker)
			f.RunFor(500 * time.Millisecond)
		}
		require.Equal(t, removedCount, countPlayedFrames(removed))
	})
}

func TestRemovedMemberGetsNoFrameByAskingTheStaleReplica(t *testing.T) {
	forEachStaleReplica(t, func(t *testing.T, f *fixture, makeStale func() *sim.Server) {
		raw := f.replaceWithRawClient(f.members[1])
		makeStale()
		f.changeGroupAtController(directory.GroupChange{RemovedMembers: []string{raw.Name()}})
		f.RunFor(removalTimeout)
		holder := f.startTalking(f.members[0])
		f.RunFor(time.Second)
		group := wire.GroupID(f.group.Name)
		for range 100 {
			raw.sendToAll(func(session *transport.Session) {
				session.SendProto(wire.KindSubscribe, &wire.Subscribe{Group: group.Bytes(), Nonce: int64(raw.Now()), Mode: subscription.ModeAll})
				subscription.SendRange(session, wire.KindNack, wire.FrameRange{Group: group, Token: holder.Token, CopyCount: 1})
			})
			f.RunFor(wire.FrameDuration)
		}
		require.Zero(t, raw.frameCount)
	})
}

func TestRemovedTalkerIsNotPlayedThroughStaleReplica(t *testing.T) {
	forEachStaleReplica(t, func(t *testing.T, f *fixture, makeStale func() *sim.Server) {
		holder := f.startTalking(f.members[0])
		makeStale()
		f.changeGroupAtController(directory.GroupChange{RemovedMembers: []string{f.members[0].Name()}})
		raw := f.replaceWithRawClient(f.members[0])
		f.RunFor(removalTimeout)
		playedCount := countPlayedFrames(f.members)
		f.injectFrames(raw, raw.Name(), holder.Token)
		require.Equal(t, playedCount, countPlayedFrames(f.members))
	})
}

func TestReplicaWithFullDiskServesMemberThatItLacks(t *testing.T) {
	f := startSmallGroup(t)
	stale := f.ListReplicas(f.group)[1]
	f.InjectServerFault(sim.ActionFillDisk, stale)
	added := f.AddHandsets(1, handset.RelayConfig{})[0]
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers(added.Name())})
	f.RunFor(3 * time.Second)
	added.JoinGroup(f.group)
	f.requireWithin(2*time.Second, func() bool { return f.describeGroup(stale).ListenerCount == len(f.members)+1 })
}

func TestLargeGroupAdmitsMembersAfterRecoveryLosesItsLatestChange(t *testing.T) {
	f := startHotGroup(t)
	replicas := f.ListReplicas(f.group)
	survivor, rejoining := replicas[1], f.members[:30]
	isolation := f.InjectServerFault(workload.ActionIsolate, survivor)
	added := f.AddHandsets(1, handset.RelayConfig{})[0]
	for _, name := range []string{"first", "second", added.Name()} {
		f.changeGroupAtController(directory.GroupChange{Members: directory.NewMembers(name)})
	}
	added.JoinGroup(f.group)
	f.requireWithin(5*time.Second, added.IsReceiving)
	f.InjectServerFault(workload.ActionKill, replicas[0], replicas[2])
	isolation.End()
	f.RunFor(3 * time.Second)
	isRecovered := false
	survivor.Call(func() {
		survivor.Node.Host.ForceRecovery(f.GetRangeID(f.group), false, func(_ replica.RecoveryReport, err error) {
			require.NoError(t, err)
			isRecovered = true
		})
	})
	f.requireWithin(10*time.Second, func() bool { return isRecovered })
	f.RunFor(removalTimeout)

	f.InjectHandsetFault(workload.ActionKill, rejoining...).End()
	f.requireWithin(3*time.Second, func() bool {
		return !slices.ContainsFunc(rejoining, func(member *sim.Handset) bool { return !member.IsReceiving() })
	})
	f.startTalking(rejoining[0])
	f.RunFor(time.Second)
	require.False(t, slices.ContainsFunc(rejoining[1:], func(member *sim.Handset) bool { return member.PlayedFrames == 0 }))
	require.Zero(t, added.PlayedFrames, "the recovered range does not list this handset")
}

// Without a removal to repeat, the restored group keeps the backup's lower version.
func TestLargeGroupFollowsRestoreOfEarlierDefinition(t *testing.T) {
	for _, removedCount := range []int{0, 1} {
		t.Run(fmt.Sprint(removedCount, " removed"), func(t *testing.T) { checkLargeGroupRestore(t, removedCount) })
	}
}

func checkLargeGroupRestore(t *testing.T, removedCount int) {
	f := startHotGroup(t)
	server, rangeID := f.Servers[0], f.GetRangeID(f.group)
	var backup []byte
	server.Call(func() { server.Node.Host.ExportRange(rangeID, func(snapshot []byte, _ error) { backup = snapshot }) })
	f.requireWithin(time.Second, func() bool { return backup != nil })
	added := f.AddHandsets(1, handset.RelayConfig{})[0]
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers(added.Name()), RemovedMembers: []string{f.members[1].Name()}[:removedCount]})
	added.JoinGroup(f.group)
	f.requireWithin(5*time.Second, added.IsReceiving)

	server.Call(func() { server.Node.Host.ImportRange(rangeID, backup, func(err error) { require.NoError(t, err) }) })
	f.RunFor(15 * time.Second)
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	require.Zero(t, added.PlayedFrames)
	require.Equal(t, removedCount == 0, f.members[1].PlayedFrames > 0)
	require.Positive(t, f.members[2].PlayedFrames)

	f.changeGroup(directory.GroupChange{Members: directory.NewMembers(f.members[1].Name())})
	f.requireWithin(15*time.Second, f.members[1].IsReceiving)
}

// The removed members cannot reach another server, which would refuse them.
func TestServerThatReturnsForwardsNothingToMembersRemovedMeanwhile(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionIsolate, workload.ActionPause} {
		for _, memberCount := range []int{6, 99} {
			t.Run(fmt.Sprint(action, " with ", memberCount, " members"), func(t *testing.T) {
				f := startCluster(t, 9)
				f.createGroup(false, f.AddHandsets(memberCount, handset.RelayConfig{}))
				absent := f.ListReplicas(f.group)[1]
				if memberCount > 6 {
					absent = f.findFanoutServer()
				}
				removed := f.listMembersInSite(absent.Site())[:2]
				f.startTalking(f.listMembersInSite(f.FindController(f.group).Site())[0])
				for _, server := range f.Servers {
					for _, member := range removed {
						if server != absent {
							f.Block(member.Host, server.Host)
							f.Block(server.Host, member.Host)
						}
					}
				}
				f.RunFor(3 * time.Second)
				fault := f.InjectServerFault(action, absent)
				f.changeGroupAtController(directory.GroupChange{RemovedMembers: []string{removed[0].Name(), removed[1].Name()}})
				f.RunFor(2 * removalTimeout)
				playedCount := countPlayedFrames(removed)
				require.Positive(t, playedCount)
				fault.End()
				f.RunFor(removalTimeout)
				require.Equal(t, playedCount, countPlayedFrames(removed))
			})
		}
	}
}

// The replica's socket holds messages of the leader from before the removal, and then fresh frames.
func TestResumedReplicaDoesNotTrustMessagesThatWaited(t *testing.T) {
	f := startSmallGroup(t)
	paused := f.ListReplicas(f.group)[1]
	holder := f.startTalking(f.members[0])
	talker := f.replaceWithRawClient(f.members[0])
	pause := f.InjectServerFault(workload.ActionPause, paused)
	f.changeGroupAtController(directory.GroupChange{MaxBurstMillis: 30_000})
	f.RunFor(2 * time.Second)
	f.InjectServerFault(workload.ActionIsolate, paused)
	f.changeGroupAtController(directory.GroupChange{RemovedMembers: []string{talker.Name()}})
	f.RunFor(removalTimeout)
	playedCount := countPlayedFrames(f.members)
	pause.End()
	f.injectFrames(talker, talker.Name(), holder.Token)
	require.Equal(t, playedCount, countPlayedFrames(f.members))
}

// The replica's parents keep its subscription, because they do not hear that it has ended. It learns
// that it is behind only from the heartbeats of the next burst.
func TestReplicaThatOnlyReceivesForwardsNothingToRemovedMember(t *testing.T) {
	f := startSmallGroup(t)
	stale, raw := f.ListReplicas(f.group)[1], f.replaceWithRawClient(f.members[1])
	subscribe := func(mode wire.SubscribeMode) {
		raw.sendToAll(func(session *transport.Session) {
			session.SendProto(wire.KindSubscribe, &wire.Subscribe{Group: wire.GroupID(f.group.Name).Bytes(), Nonce: int64(raw.Now()), Mode: mode})
		})
		f.RunFor(500 * time.Millisecond)
	}
	subscribe(subscription.ModeAll)
	isolation := f.InjectServerFault(workload.ActionIsolate, stale)
	subscribe(subscription.ModeSource)
	f.RunFor(3 * time.Second) // The leader stops appending to a follower that is down.
	f.changeGroupAtController(directory.GroupChange{RemovedMembers: []string{raw.Name()}})
	f.RunFor(removalTimeout)
	f.InjectServerFault(sim.ActionIsolateOutbound, stale)
	isolation.End()
	subscribe(subscription.ModeAll)
	f.startTalking(f.members[0])
	f.RunFor(5 * time.Second)
	require.Zero(t, raw.frameCount)
}
