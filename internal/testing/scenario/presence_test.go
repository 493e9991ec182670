package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func (f *fixture) fetchPresence() map[string]presence.Member {
	server, members := f.Servers[0], map[string]presence.Member{}
	server.Call(func() {
		server.Node.Status.FetchGroup(f.group.Name, func(group status.Group, err error) {
			require.NoError(f.t, err)
			for _, member := range group.Presence {
				members[member.Handset] = member
			}
		})
	})
	f.requireWithin(3*time.Second, func() bool { return len(members) > 0 })
	return members
}

func TestPresenceFollowsEachMember(t *testing.T) {
	for name, memberCount := range map[string]int{"replicas": 6, "fan-out servers": 100} {
		t.Run(name, func(t *testing.T) {
			f := startConfiguredCluster(t, sim.Config{ServerCount: 6, HandsetLink: netem.Profile{Delay: 30 * time.Millisecond}})
			f.createGroup(true, f.AddHandsets(memberCount, handset.RelayConfig{}))
			f.RunFor(5 * time.Second)
			muted, onHold, elsewhere, lost := f.members[1], f.members[2], f.members[3], f.members[4]
			muted.Call(func() { muted.Core.SetUserState(wire.PresenceState_PRESENCE_STATE_SOUND_OFF) })
			onHold.Call(func() { onHold.Core.SetGroupMuted(f.group.Name, true) })
			elsewhere.Call(func() { elsewhere.Core.Leave(f.group.Name) })
			f.InjectHandsetFault(sim.ActionDisconnect, lost)
			expected := map[*sim.Handset]presence.State{
				f.members[0]: presence.Listening, muted: presence.SoundOff, onHold: presence.SoundOff,
				elsewhere: presence.OtherGroup,
			}
			for second := int64(1); second <= 60; second++ {
				f.RunFor(time.Second)
				members := f.fetchPresence()
				for member, state := range expected {
					require.Equal(t, state, members[member.Name()].State, "%s after %d s", member.Name(), second)
				}
				if found := members[lost.Name()]; second < 15 && found.State == presence.Listening {
					require.GreaterOrEqual(t, *found.ContactAgeMillis, second*1000-30)
				} else if second >= 15 || found.State != presence.Unknown { // Its registration may lapse after its subscription.
					require.Equal(t, presence.Offline, found.State, "after %d s", second)
				}
			}
			muted.Call(func() { muted.Core.SetUserState(wire.PresenceState_PRESENCE_STATE_LISTENING) })
			f.RunFor(200 * time.Millisecond)
			require.Equal(t, presence.Listening, f.fetchPresence()[muted.Name()].State)
		})
	}
}

func TestMemberIsNotOfflineWhileAServerThatCouldKnowItIsDown(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 5, HoldDown: 20 * time.Second}, 12)
	stopped := f.members[0]
	f.InjectHandsetFault(workload.ActionKill, stopped)
	for _, member := range f.members[1:] {
		member.Call(func() { member.Core.Leave(f.group.Name) })
	}
	f.RunFor(15 * time.Second)
	require.Equal(t, presence.Offline, f.fetchPresence()[stopped.Name()].State)
	f.InjectServerFault(workload.ActionKill, f.Servers[1])
	for range 10 {
		f.RunFor(500 * time.Millisecond)
		for name, member := range f.fetchPresence() {
			require.NotEqual(t, presence.Offline, member.State, name)
		}
	}
	// The failed server's replicas are replaced.
	f.requireWithin(time.Minute, func() bool { return !slices.Contains(f.ListReplicas(f.group), f.Servers[1]) })
	f.RunFor(40 * time.Second)
	require.Equal(t, presence.Offline, f.fetchPresence()[stopped.Name()].State)
}

func TestDeadMemberOnAnotherGroupIsOfflineWithinFifteenSeconds(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 3}, 20)
	for _, member := range f.members {
		member.Call(func() { member.Core.Leave(f.group.Name) })
	}
	for range 40 {
		f.RunFor(time.Second)
		for name, member := range f.fetchPresence() {
			require.Equal(t, presence.OtherGroup, member.State, name)
		}
	}
	f.InjectHandsetFault(workload.ActionKill, f.members...)
	f.RunFor(15 * time.Second)
	for name, member := range f.fetchPresence() {
		require.Equal(t, presence.Offline, member.State, name)
	}
}
