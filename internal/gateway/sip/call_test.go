package sip

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/gateway/sip/mcptt"
)

// requireUplink checks that a burst of console reaches the native handset.
func (n *network) requireUplink(t *testing.T, console *caller) {
	t.Helper()
	frames := createFrames("console", 20)
	requireLiveFrames(t, frames, func(index int) {
		if console.sendFrame(frames[index]); index == len(frames)-1 {
			console.sendFloorMessage(mcptt.FloorRelease)
		}
	}, n.native.frames, bytes.Clone)
}

// requireCompleteUplink is requireUplink, but also fails if a frame expires.
func (n *network) requireCompleteUplink(t *testing.T, console *caller) {
	t.Helper()
	frames := createFrames("console", 20)
	console.sendFrames(frames)
	console.sendFloorMessage(mcptt.FloorRelease)
	for _, frame := range frames {
		require.Equal(t, frame, receiveValue(t, n.native.frames))
	}
}

// requireDownlink checks that frames of the native handset, which holds the floor, reach console.
func (n *network) requireDownlink(t *testing.T, console *caller) {
	t.Helper()
	frames := createFrames("native", 20)
	send := func(index int) { require.NoError(t, n.native.SendFrame(testGroup, frames[index])) }
	requireLiveFrames(t, frames, send, console.audio.datagrams, func(datagram []byte) []byte {
		const silenceSize = 3
		var packet rtp.Packet
		if require.NoError(t, packet.Unmarshal(datagram)); len(packet.Payload) <= silenceSize {
			return nil
		}
		return packet.Payload
	})
}

func TestConsoleListensQueuesAndTalks(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	console.waitForFloorMessage(mcptt.FloorIdle)

	network.native.acquireFloor(t, client.PriorityNormal)
	network.requireDownlink(t, console)
	require.Contains(t, console.waitForFloorMessage(mcptt.FloorTaken).Fields, mcptt.NewField(mcptt.FieldGrantedParty, []byte(nativeUser)...))

	console.sendFloorMessage(mcptt.FloorRequest)
	require.EqualValues(t, 1, console.waitForFloorMessage(mcptt.FloorQueuePositionInfo).GetUint16(mcptt.FieldQueueInfo)>>8)
	console.sendFrames(createFrames("before the grant", 5))
	network.native.Release(testGroup)
	require.EqualValues(t, directory.DefaultMaxBurst.Seconds(), console.waitForFloorMessage(mcptt.FloorGranted).GetUint16(mcptt.FieldDuration))
	network.requireUplink(t, console)
	require.Equal(t, testUser, network.native.waitForEvent(t, client.EventBurstStarted).Talker)
	console.waitForFloorMessage(mcptt.FloorIdle)

	require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
}

func TestEmergencyRevokesConsoleAndByeCancelsItsRequest(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	network.native.acquireFloor(t, client.PriorityEmergency)
	require.EqualValues(t, mcptt.RevokePreempted, console.waitForFloorMessage(mcptt.FloorRevoke).GetUint16(mcptt.FieldRejectCause))

	console.sendFloorMessage(mcptt.FloorRequest)
	console.waitForFloorMessage(mcptt.FloorQueuePositionInfo)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
	network.native.Release(testGroup)
	network.native.acquireFloor(t, client.PriorityNormal)
}

func TestCallSurvivesServerCrashAndReportsLostMajority(t *testing.T) {
	network := startNetworkWithoutFallback(t)
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	adminClient, err := network.cluster.NewAdminClient()
	require.NoError(t, err)
	status, err := adminClient.ShowGroup(t.Context(), testGroup)
	require.NoError(t, err)
	network.cluster.GetServer(status.Controller).Kill()
	network.requireCompleteUplink(t, console)

	network.cluster.ListRunningServers()[0].Kill()
	console.sendFloorMessage(mcptt.FloorRequest)
	require.Contains(t, console.waitForFloorMessage(mcptt.FloorDeny).Fields, mcptt.NewRejectCause(mcptt.CauseNoResources, "no_quorum"))

	network.stopGateway()
	console.answerBye()
}

func TestInviteRejections(t *testing.T) {
	network := startNetwork(t)
	require.NoError(t, network.cluster.PutGroup(t.Context(), "south", nativeUser))
	for group, expected := range map[string]int{"south": sip.StatusForbidden, "absent": sip.StatusNotFound} {
		console := newCaller(t, network.gateway, group)
		response := console.sendAuthenticated(sip.INVITE, console.buildOffer())
		require.Equal(t, expected, response.StatusCode)
		require.Contains(t, response.GetHeader("Warning").Value(), group)
	}
}

func TestCallsOfOneAccountShareHandset(t *testing.T) {
	network := startNetwork(t)
	require.NoError(t, network.cluster.PutGroup(t.Context(), "line crew", testUser))
	other := connectCaller(t, network.gateway, "line%20crew")
	replaced := connectCaller(t, network.gateway, testGroup)
	replaced.acquireFloor()
	console := connectCaller(t, network.gateway, testGroup)
	replaced.answerBye()
	other.acquireFloor()

	adminClient, err := network.cluster.NewAdminClient()
	require.NoError(t, err)
	require.NoError(t, adminClient.DeleteGroup(t.Context(), "line crew"))
	other.answerBye()
	console.acquireFloor()
	network.requireUplink(t, console)
}

func TestMediaFollowsReinvite(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	network.requireUplink(t, console)

	console.audio = openTestSocket(t)
	require.Equal(t, sip.StatusNotAcceptableHere, console.sendRequest(sip.INVITE, strings.Replace(console.buildOffer(), "opus", "AMR", 1)).StatusCode)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.INVITE, console.buildOffer()).StatusCode)
	network.native.acquireFloor(t, client.PriorityNormal)
	network.requireDownlink(t, console)
}

// Each proxy adds a Via header, which the answer repeats. Nine of them take it beyond 1,300 bytes.
func TestCallThroughManyProxiesIsAnswered(t *testing.T) {
	console := newCaller(t, startNetwork(t).gateway, testGroup)
	via := "Via: SIP/2.0/UDP " + console.signalling.LocalAddr().String() + ";branch=z9hG4bK" + strings.Repeat("a", 50)
	response := console.sendAuthenticated(sip.INVITE, console.buildOffer(), slices.Repeat([]string{via}, 9)...)
	require.Equal(t, sip.StatusOK, response.StatusCode)
	require.Greater(t, len(response.String()), 1300)
}

func TestRevocationEndsCallAndRejectsNext(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	_, err := network.cluster.Servers()[0].Admin.ChangeHandset(t.Context(), directory.HandsetChange{Mode: directory.ModeRevoke, Name: testUser})
	require.NoError(t, err)
	console.answerBye()
	console = newCaller(t, network.gateway, testGroup)
	require.Equal(t, sip.StatusForbidden, console.sendAuthenticated(sip.INVITE, console.buildOffer()).StatusCode)
}
