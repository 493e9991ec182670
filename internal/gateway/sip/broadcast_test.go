package sip

import (
	"bytes"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/gateway/sip/media"
	"ringtalk/internal/testing/gatewaytest"
)

func TestCallHearsABroadcastGroupThatItHasNotDialed(t *testing.T) {
	const broadcastGroup = "all-call"
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	admin, err := network.cluster.NewAdminClient()
	require.NoError(t, err)
	require.NoError(t, admin.ChangeGroup(t.Context(), directory.GroupChange{
		Name: broadcastGroup, IsBroadcast: new(true), Members: directory.NewMembers(testUser, nativeUser),
	}))
	requireBroadcast := func(listener *caller, label string) {
		gatewaytest.WaitUntil(t, "both members listen to the broadcast group", func() bool {
			group, _ := admin.ShowGroup(t.Context(), broadcastGroup)
			return len(group.Presence) == 2 && group.Presence[0].State == presence.Listening && group.Presence[1].State == presence.Listening
		})
		_, err := network.native.Press(broadcastGroup, client.PriorityNormal)
		require.NoError(t, err)
		network.native.waitForEvent(t, client.EventGranted)
		frames := createFrames(label, 20)
		send := func(index int) { require.NoError(t, network.native.SendFrame(broadcastGroup, frames[index])) }
		requireLiveFrames(t, frames, send, listener.audio.datagrams, func(datagram []byte) []byte {
			var packet rtp.Packet
			if require.NoError(t, packet.Unmarshal(datagram)); len(packet.Payload) < len(frames[0]) {
				return nil
			}
			return packet.Payload
		})
		network.native.Release(broadcastGroup)
	}
	requireBroadcast(console, "first")
	dialed := connectCaller(t, network.gateway, broadcastGroup)
	requireBroadcast(dialed, "dialed")
	dialed.sendRequest(sip.BYE, "")
	gatewaytest.WaitUntil(t, "the dialed call has left", func() bool {
		account := network.gateway.handsets[testUser]
		account.mutex.Lock()
		defer account.mutex.Unlock()
		return account.connection.listeners[broadcastGroup] == nil
	})
	requireBroadcast(console, "after the BYE")
}

func TestBroadcastMutesTheDialedGroupExceptItsEmergency(t *testing.T) {
	now := time.Now()
	b := newEndedBridge(testGroup, &sharedHandset{})
	b.downlink = media.NewDownlink(now)
	b.listener = &groupListener{connection: &handsetConnection{broadcastGroups: []string{"all-call", "region"}, bursts: map[string]client.Event{},
		listeners: map[string]*groupListener{testGroup: {group: testGroup}},
	}}
	isSelected := func(group string) bool { return b.selectFrame(client.Frame{Group: group, Token: 1}, now) }
	startEmergency := func(group string) {
		b.account.handleEvent(b.listener.connection,
			client.Event{Type: client.EventBurstStarted, Group: group, Token: 1, Priority: client.PriorityEmergency})
	}
	require.True(t, isSelected(testGroup))
	require.True(t, isSelected("all-call"))
	require.False(t, isSelected(testGroup))
	require.False(t, isSelected("region"))
	now = now.Add(hangTime)
	require.True(t, isSelected(testGroup))
	require.True(t, isSelected("region"))
	startEmergency(testGroup)
	require.True(t, isSelected(testGroup))
	require.False(t, isSelected("region"))

	now = now.Add(hangTime)
	require.True(t, isSelected("all-call"))
	startEmergency("region")
	require.True(t, isSelected("region"), "an emergency must interrupt another broadcast")
	require.False(t, isSelected("all-call"))
}

func TestCallOnHoldHearsNoBroadcastGroup(t *testing.T) {
	network := startNetwork(t)
	console, admin := connectCaller(t, network.gateway, testGroup), network.cluster.Servers()[0].Admin
	require.NoError(t, admin.ChangeGroup(t.Context(), directory.GroupChange{
		Name: "all-call", IsBroadcast: new(true), Members: directory.NewMembers(testUser),
	}))
	for _, step := range []struct {
		direction string
		expected  presence.State
	}{{"sendrecv", presence.Listening}, {"inactive", presence.SoundOff}, {"sendrecv", presence.Listening}} {
		require.Equal(t, sip.StatusOK, console.sendRequest(sip.INVITE, "a="+step.direction+"\r\n"+console.buildOffer()).StatusCode)
		gatewaytest.WaitUntil(t, "the presence follows "+step.direction, func() bool {
			group, _ := admin.ShowGroup(t.Context(), "all-call")
			return len(group.Presence) == 1 && group.Presence[0].State == step.expected
		})
	}
}

func TestCallThatDialsABroadcastInProgressLearnsItsTalker(t *testing.T) {
	network := startNetwork(t)
	require.NoError(t, network.cluster.Servers()[0].Admin.ChangeGroup(t.Context(), directory.GroupChange{
		Name: "all-call", IsBroadcast: new(true), Members: directory.NewMembers(testUser, nativeUser),
	}))
	console := connectCaller(t, network.gateway, testGroup)
	gatewaytest.WaitUntil(t, "the call hears the broadcast", func() bool {
		_, _ = network.native.Press("all-call", client.PriorityNormal) // It fails before the join and during the hold.
		_ = network.native.SendFrame("all-call", createFrames("broadcast", 1)[0])
		for len(console.audio.datagrams) > 0 {
			if bytes.Contains(<-console.audio.datagrams, []byte("broadcast")) {
				return true
			}
		}
		return false
	})
	connectCaller(t, network.gateway, "all-call").waitForFloorMessage(mcptt.FloorTaken)
}
