package sip

import (
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/gateway/sip/mcptt"
)

// startNetworkWithAllCall makes testUser a receive-only member of the group "allcall".
func startNetworkWithAllCall(t *testing.T) *network {
	network := startNetwork(t)
	change := directory.GroupChange{Name: "allcall", Members: []directory.MemberSpec{{Name: testUser, ReceiveOnly: true}}}
	require.NoError(t, network.cluster.Servers()[0].Admin.ChangeGroup(t.Context(), change))
	return network
}

func TestEmergencyMovesACallFromAReceiveOnlyGroup(t *testing.T) {
	network := startNetworkWithAllCall(t)
	console := connectCaller(t, network.gateway, "allcall")
	require.Eventually(t, func() bool {
		var profile client.Profile
		require.NoError(t, network.gateway.handsets[testUser].useHandset(func(handset *client.Handset) error {
			profile = handset.Profile()
			return nil
		}))
		return len(profile.Groups) == 2
	}, testTimeout, 20*time.Millisecond)
	console.requestEmergency()
	console.waitForFloorMessage(mcptt.FloorGranted)
	network.requireUplink(t, console)
	network.requireAlarm(t, testGroup, 1)
	network.native.acquireFloor(t, client.PriorityNormal)
	network.native.sendFrames(t, createFrames("reply", 10))
	console.waitForFloorMessage(mcptt.FloorTaken)
}

func TestEmergencyCallToAReceiveOnlyGroupTalksInAnother(t *testing.T) {
	network := startNetworkWithAllCall(t)
	console := connectCaller(t, network.gateway, "*9allcall")
	network.waitForAlarm(t, testGroup, false)
	console.acquireFloor()
	network.requireUplink(t, console)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.INFO, "Signal=0").StatusCode)
	network.waitForAlarm(t, testGroup, true)
	network.waitForAlarm(t, "allcall", true)
}
