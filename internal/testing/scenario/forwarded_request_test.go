package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func startGroupOnThreeServers(t *testing.T, seed uint64) (f *fixture, leader, follower *sim.Server) {
	f = startConfiguredCluster(t, sim.Config{Seed: seed, ServerCount: 3})
	f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
	leader = f.FindController(f.group)
	return f, leader, f.Servers[(slices.Index(f.Servers, leader)+1)%len(f.Servers)]
}

// A server that receives nothing from its peers misses the revocation, and still forwards the handset's requests.
func TestRequestForwardedForARevokedHandsetPreemptsNobody(t *testing.T) {
	endReasons := measureSeeds(t, 4, func(t *testing.T, seed uint64) handset.Reason {
		f, leader, follower := startGroupOnThreeServers(t, seed)
		revoked := f.findMemberInSite(follower.Site())
		f.InjectServerFault(sim.ActionIsolateInbound, follower)
		f.RunFor(2 * time.Second)
		f.revokeAtController(revoked.Name())
		f.RunFor(6 * time.Second)
		hold := f.startTalking(f.findMemberInSite(leader.Site()))
		revoked.PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency})
		f.RunFor(3 * time.Second)
		return hold.Reason
	})
	assert.NotContains(t, endReasons, handset.ReasonPreempted)
}

func TestQueuedRequestOfARevokedHandsetGetsNoGrant(t *testing.T) {
	f, _, _ := startGroupOnThreeServers(t, *defaultSeed)
	hold := f.startTalking(f.members[0])
	f.enqueuePress(f.members[1])
	next := f.enqueuePress(f.members[2])
	f.revokeAtController(f.members[1].Name())
	hold.ReleaseButton()
	f.requireWithin(time.Second, next.IsGranted)
	assert.Equal(t, hold.Token+1, next.Token)
}

// refusePressDuringPause leaves a copy of a refused request at a paused server, and then permits its handset to talk.
// The refusal has no outcome in the log.
func (f *fixture) refusePressDuringPause(leader, follower *sim.Server, priority handset.Priority) (resume func()) {
	requester := f.findMemberInSite(follower.Site())
	setReceiveOnly := func(isReceiveOnly bool) {
		members := directory.NewMembers(requester.Name())
		members[0].ReceiveOnly = isReceiveOnly
		f.changeGroupAt(leader, directory.GroupChange{Members: members})
	}
	setReceiveOnly(true)
	pause := f.InjectServerFault(workload.ActionPause, follower)
	press := requester.PressButton(f.group, sim.PressConfig{Priority: priority})
	f.RunFor(500 * time.Millisecond)
	require.Equal(f.t, handset.ReasonReceiveOnly, press.Reason)
	press.ReleaseButton()
	setReceiveOnly(false)
	return pause.End
}

func assertDelayedCopyPreemptsNobody(t *testing.T, runAfterRefusal func(f *fixture, leader *sim.Server)) {
	endReasons := measureSeeds(t, 4, func(t *testing.T, seed uint64) handset.Reason {
		f, leader, follower := startGroupOnThreeServers(t, seed)
		resume := f.refusePressDuringPause(leader, follower, handset.PriorityEmergency)
		hold := f.startTalking(f.findMemberInSite(leader.Site()))
		runAfterRefusal(f, leader)
		require.Empty(t, hold.Reason)
		resume()
		f.RunFor(2 * time.Second)
		return hold.Reason
	})
	assert.NotContains(t, endReasons, handset.ReasonPreempted)
}

func TestDelayedCopyOfARefusedEmergencyPreemptsNobody(t *testing.T) {
	t.Run("unexpired copy", func(t *testing.T) { assertDelayedCopyPreemptsNobody(t, func(*fixture, *sim.Server) {}) })
	t.Run("expired copy", func(t *testing.T) {
		assertDelayedCopyPreemptsNobody(t, func(f *fixture, _ *sim.Server) { f.RunFor(4500 * time.Millisecond) })
	})
	t.Run("expired copy and another leader", func(t *testing.T) {
		assertDelayedCopyPreemptsNobody(t, func(f *fixture, leader *sim.Server) {
			leader.Call(func() { leader.Node.Overlay.SetState(overlay.StateStopping) })
			f.RunFor(4500 * time.Millisecond)
			require.NotSame(f.t, leader, f.FindController(f.group))
		})
	})
}

func TestExpiredCopyOfARefusedPressGetsNoGrant(t *testing.T) {
	firstTokens := measureSeeds(t, 4, func(t *testing.T, seed uint64) uint64 {
		f, leader, follower := startGroupOnThreeServers(t, seed)
		resume := f.refusePressDuringPause(leader, follower, handset.PriorityNormal)
		f.RunFor(2 * time.Second)
		resume()
		f.RunFor(2 * time.Second)
		return f.startTalking(f.findMemberInSite(leader.Site())).Token
	})
	assert.EqualValues(t, 1, slices.Max(firstTokens))
}

// The handset would cancel the request at its answer, which a blocked downlink loses.
func TestUnexpiredCopyOfARefusedPressEntersNoQueue(t *testing.T) {
	refusalReasons := measureSeeds(t, 4, func(t *testing.T, seed uint64) handset.Reason {
		f, leader, follower := startGroupOnThreeServers(t, seed)
		talker, requester := f.findMemberInSite(leader.Site()), f.findMemberInSite(follower.Site())
		f.changeGroupAt(leader, directory.GroupChange{QueueLimit: 1})
		resume := f.refusePressDuringPause(leader, follower, handset.PriorityNormal)
		f.startTalking(talker)
		f.InjectHandsetFault(sim.ActionBlockDownlink, requester)
		resume()
		f.RunFor(time.Second)
		next := f.members[slices.IndexFunc(f.members, func(member *sim.Handset) bool { return member != talker && member != requester })]
		press := next.PressButton(f.group, sim.PressConfig{})
		f.requireWithin(time.Second, func() bool { return press.IsQueued() || press.IsEnded() })
		return press.Reason
	})
	assert.Empty(t, slices.Max(refusalReasons))
}
