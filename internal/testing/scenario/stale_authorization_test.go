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
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func (f *fixture) subscribeAt(raw *rawClient, server *sim.Server) {
	request := &wire.Subscribe{Group: wire.GroupID(f.group.Name).Bytes(), Nonce: int64(raw.Now()), Mode: subscription.ModeAll}
	raw.Call(func() { raw.sessions[slices.Index(f.Servers, server)].SendProto(wire.KindSubscribe, request) })
}

// cutLinks separates server from each of peers, which still reach each other.
func (f *fixture) cutLinks(server *sim.Server, peers ...*sim.Server) (faults []*sim.Fault) {
	for _, peer := range peers {
		faults = append(faults, f.CutLinksWithoutDetours(server, peer))
	}
	return faults
}

// The server has its first authorization from the stale replica, and then the backlog from another.
func TestRemovedMemberGetsNoFrameThroughServerThatAskedStaleReplica(t *testing.T) {
	f := startCluster(t, 9)
	f.createGroup(false, f.AddHandsets(6, handset.RelayConfig{}))
	replicas, raw := f.ListReplicas(f.group), f.replaceWithRawClient(f.members[1])
	f.cutLinks(replicas[1], replicas[0], replicas[2])
	f.changeGroupAtController(directory.GroupChange{RemovedMembers: []string{raw.Name()}})
	f.RunFor(removalTimeout)
	f.startTalking(f.members[0])
	for _, server := range f.Servers {
		if !slices.Contains(replicas, server) {
			for _, fault := range f.cutLinks(server, replicas[0], replicas[2]) {
				fault.EndAfter(300 * time.Millisecond)
			}
			f.subscribeAt(raw, server)
			f.RunFor(2 * time.Second)
		}
	}
	require.Zero(t, raw.frameCount)
	require.Positive(t, countPlayedFrames(f.members))
}

// The restarted replica is not current. It learns the version from the stale one, which subscribes to it.
func TestStaleReplicaIsNotConfirmedByItsOwnVersion(t *testing.T) {
	f := startSmallGroup(t)
	replicas := f.ListReplicas(f.group)
	leader, stale, restarted := replicas[0], replicas[1], replicas[2]
	removed := f.replaceWithRawClient(f.listMembersInSite(stale.Site())[0])
	f.subscribeAt(removed, stale)
	f.RunFor(time.Second)
	cuts := f.cutLinks(stale, leader, restarted)
	f.changeGroupAtController(directory.GroupChange{RemovedMembers: []string{removed.Name()}})
	f.RunFor(removalTimeout)
	f.startTalking(f.listMembersInSite(leader.Site())[0])
	f.cutLinks(restarted, leader)[0].EndAfter(600 * time.Millisecond)
	f.InjectServerFault(workload.ActionKill, restarted).End()
	cuts[1].End()
	f.RunFor(100 * time.Millisecond)
	f.InjectServerFault(sim.ActionStallDisk, restarted)
	f.RunFor(3 * time.Second)
	require.Zero(t, removed.frameCount)
}
