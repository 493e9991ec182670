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
	network.addReceiveOnlyGroup(t)
	return network
}

func (n *network) addReceiveOnlyGroup(t *testing.T) {
	change := directory.GroupChange{Name: "allcall", Members: []directory.MemberSpec{{Name: testUser, ReceiveOnly: true}}}
	require.NoError(t, n.cluster.Servers()[0].Admin.ChangeGroup(t.Context(), change))
	n.waitForMemberships(t, 2)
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
	network.requireAlarm(t, testGroup, 2)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.INFO, "Signal=0").StatusCode)
	network.waitForAlarm(t, testGroup, true)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.INFO, "Signal=9").StatusCode)
	network.waitForAlarm(t, testGroup, false)
	alarms, err := network.cluster.Servers()[0].Admin.ListAlarms(t.Context(), true)
	require.NoError(t, err)
	require.Len(t, alarms, 1)
}

func TestRedialToAReceiveOnlyGroupAccumulatesNoAlarms(t *testing.T) {
	network := startNetworkWithAllCall(t)
	var console *caller
	for dialCount := 1; dialCount <= 3; dialCount++ {
		if console != nil {
			require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
			waitUntilDetached(t, network.gateway.handsets[testUser])
		}
		console = connectCaller(t, network.gateway, "*9allcall")
		require.Eventually(t, func() bool {
			return int(network.waitForAlarm(t, testGroup, false).Sequence) == dialCount+1
		}, testTimeout, client.FrameDuration)
	}
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.INFO, "Signal=0").StatusCode)
	network.waitForAlarm(t, testGroup, true)
	alarms, err := network.cluster.Servers()[0].Admin.ListAlarms(t.Context(), true)
	require.NoError(t, err)
	require.Len(t, alarms, 1)
}

func waitUntilDetached(t *testing.T, account *sharedHandset) {
	require.Eventually(t, func() bool {
		account.mutex.Lock()
		defer account.mutex.Unlock()
		return len(account.connection.listeners) == 0
	}, testTimeout, client.FrameDuration)
}
