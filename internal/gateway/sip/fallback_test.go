package sip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/testing/gatewaytest"
)

// pauseOtherSites returns the fallback group of the first server's site, once the native handset hears that.
func (n *network) pauseOtherSites(t *testing.T) string {
	servers := n.cluster.Servers()
	for _, server := range servers[1:] {
		require.NoError(t, server.Pause())
	}
	group := wire.FormatServerFallbackGroup(servers[0].Name)
	receiveMatch(t, n.native.events, func(event client.Event) bool {
		return event.Type == client.EventJoined && event.Group == group
	})
	return group
}

func countPackets(tone floorproxy.Tone) int { return int(tone.Duration() / client.FrameDuration) }

func TestCallerMovesToTheFallbackGroupAndReturns(t *testing.T) {
	network := startConfiguredNetwork(t, localcluster.Config{})
	console := connectCaller(t, network.gateway, testGroup)
	group := network.pauseOtherSites(t)
	require.Equal(t, countPackets(floorproxy.ToneFallback), console.countTonePackets())
	console.acquireFloor()
	network.requireUplink(t, console)
	require.Equal(t, group, network.native.waitForEvent(t, client.EventBurstStarted).Group)

	_, err := network.native.Press(network.native.Selection().GetTalkGroup(), client.PriorityNormal)
	require.NoError(t, err)
	network.native.waitForEvent(t, client.EventGranted)
	require.NoError(t, network.native.SendFrame(group, floorproxy.SilenceFrame))
	console.waitForFloorMessage(mcptt.FloorTaken)
	network.native.Release(group)

	for _, server := range network.cluster.Servers()[1:] {
		require.NoError(t, server.Resume())
	}
	// On a slow host, the warning that the burst is not stored yet comes first.
	for hasReturned := false; !hasReturned; {
		hasReturned = console.countTonePackets() == countPackets(floorproxy.ToneReturned)
	}
	console.acquireFloor()
	network.requireUplink(t, console)
	require.Equal(t, testGroup, network.native.waitForEvent(t, client.EventBurstStarted).Group)
}

func TestCallsOfOneAccountShareTheFallbackGroupAndARedialReplacesOne(t *testing.T) {
	network := startConfiguredNetwork(t, localcluster.Config{})
	require.NoError(t, network.cluster.PutGroup(t.Context(), "south", testUser))
	fallback, consoles := network.pauseOtherSites(t), map[string]*caller{}
	for _, group := range []string{testGroup, "south", testGroup} {
		console := connectCaller(t, network.gateway, group)
		require.Equal(t, countPackets(floorproxy.ToneFallback), console.countTonePackets())
		console.acquireFloor()
		if consoles[group] = console; group == "south" {
			consoles[testGroup].sendFloorMessage(mcptt.FloorRequest)
			consoles[testGroup].waitForFloorMessage(mcptt.FloorDeny)
		}
		network.requireUplink(t, console)
		console.waitForFloorMessage(mcptt.FloorIdle)
	}
	_, err := network.native.Press(fallback, client.PriorityNormal)
	require.NoError(t, err)
	network.native.waitForEvent(t, client.EventGranted)
	require.NoError(t, network.native.SendFrame(fallback, floorproxy.SilenceFrame))
	for _, console := range consoles {
		console.waitForFloorMessage(mcptt.FloorTaken)
	}
}

// queueSpeechInFallback needs four servers, so that the first site has two. It pauses the other sites, and then that
// site's second server, so the fallback group grants nothing more.
func queueSpeechInFallback(t *testing.T, network *network) (*caller, [][]byte) {
	console, servers := connectCaller(t, network.gateway, testGroup), network.cluster.Servers()
	for _, server := range servers[1:3] {
		require.NoError(t, server.Pause())
	}
	require.Equal(t, countPackets(floorproxy.ToneFallback), console.countTonePackets())
	console.acquireFloor()
	require.NoError(t, servers[3].Pause())
	frames := createFrames("emergency", 50)
	console.sendFloorMessage(mcptt.FloorRequest, mcptt.NewUint16Field(mcptt.FieldIndicator, mcptt.IndicatorEmergency))
	console.sendFrames(frames)
	console.sendFloorMessage(mcptt.FloorRelease)
	return console, frames
}

func TestCallerReturnsWithItsSpeechFromAFallbackGroupWithoutAMajority(t *testing.T) {
	network := startConfiguredNetwork(t, localcluster.Config{ServerCount: 4})
	_, frames := queueSpeechInFallback(t, network)
	for _, server := range network.cluster.Servers()[1:3] {
		require.NoError(t, server.Resume())
	}
	requireStored(t, network, frames)
}

func TestSpeechStaysInTheFallbackGroupIfTheCallersGroupIsReceiveOnly(t *testing.T) {
	network := startConfiguredNetwork(t, localcluster.Config{ServerCount: 4})
	// An account that may talk in none of its groups may not talk in the fallback group either.
	require.NoError(t, network.cluster.PutGroup(t.Context(), "south", testUser))
	members := []directory.MemberSpec{{Name: testUser, ReceiveOnly: true}, {Name: nativeUser}}
	change := directory.GroupChange{Name: testGroup, Members: members}
	require.NoError(t, network.cluster.Servers()[0].Admin.ChangeGroup(t.Context(), change))
	network.waitForMemberships(t, 2)
	_, frames := queueSpeechInFallback(t, network)
	servers := network.cluster.Servers()
	for _, server := range servers[1:3] {
		require.NoError(t, server.Resume())
	}
	hasLeftFallback := func() bool { return network.native.Selection().Fallback.Group == "" }
	require.Eventually(t, hasLeftFallback, 3*testTimeout, client.FrameDuration)
	time.Sleep(3 * time.Second) // The account's handset leaves the group on its own timer.
	require.NoError(t, servers[3].Resume())
	requireStoredInGroup(t, network, wire.FormatFallbackGroup(localcluster.FormatSiteName(0)), frames)
}

// waitForMemberships waits until the account's record, by which a fallback group decides, has groupCount groups. Each
// group's range delivers a change to that record only after it has confirmed it.
func (n *network) waitForMemberships(t *testing.T, groupCount int) {
	credentials, err := n.cluster.IssueHandset(testUser, identity.RoleCrew)
	require.NoError(t, err)
	handset, err := client.Connect(client.Config{
		Credentials: credentials, Servers: n.cluster.ListAddressStrings(),
		AlarmStore: &client.MemoryAlarmStore{}, BurstStore: &client.MemoryAlarmStore{},
	})
	require.NoError(t, err)
	defer handset.Close()
	require.Eventually(t, func() bool { return len(handset.Profile().Groups) == groupCount }, testTimeout, client.FrameDuration)
}

func TestSpeechFromBeforeTheFallbackToneStaysInItsGroup(t *testing.T) {
	network := startConfiguredNetwork(t, localcluster.Config{})
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	console.sendFrames(createFrames("normal", 5))
	servers := network.cluster.Servers()
	for _, server := range servers[1:] {
		require.NoError(t, server.Pause())
	}
	frames := createFrames("for north", 25)
	console.sendFloorMessage(mcptt.FloorRequest, mcptt.NewUint16Field(mcptt.FieldIndicator, mcptt.IndicatorEmergency))
	console.sendFrames(frames)
	console.waitForFloorMessage(mcptt.FloorGranted) // The request follows the call into the fallback group.
	later := createFrames("for everyone", 10)
	console.sendFrames(later)
	console.sendFloorMessage(mcptt.FloorRelease)
	for _, server := range servers[1:] {
		require.NoError(t, server.Resume())
	}
	requireStored(t, network, frames)
	fallback := wire.FormatServerFallbackGroup(servers[0].Name)
	requireStoredInGroup(t, network, fallback, later)
	require.NotContains(t, gatewaytest.FetchPackets(t.Context(), network.native.Handset, fallback, testUser), frames[10])
}

func TestEmergencyPreemptsAnotherCallOfItsAccountInTheFallbackGroup(t *testing.T) {
	network := startConfiguredNetwork(t, localcluster.Config{})
	moved := connectCaller(t, network.gateway, testGroup)
	dialed := connectCaller(t, network.gateway, network.pauseOtherSites(t))
	require.Equal(t, countPackets(floorproxy.ToneFallback), moved.countTonePackets())
	dialed.acquireFloor()
	network.requireUplink(t, dialed)
	dialed.waitForFloorMessage(mcptt.FloorIdle)
	moved.acquireFloor() // The dialed call's earlier burst reserves nothing.
	network.requireUplink(t, moved)
	moved.waitForFloorMessage(mcptt.FloorIdle)

	dialed.acquireFloor()
	moved.requestEmergency()
	dialed.waitForFloorMessage(mcptt.FloorRevoke)
	moved.waitForFloorMessage(mcptt.FloorGranted)
	network.requireUplink(t, moved)
}
