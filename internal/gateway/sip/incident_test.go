package sip

import (
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/testing/gatewaytest"
)

const testIncident = "storm"

func followIncidents(config *Config) { config.Accounts[0].FollowsIncidents = true }

// openIncident returns once the native handset and a call have joined it.
func (n *network) openIncident(t *testing.T) (closeIncident func()) {
	admin, err := n.cluster.NewAdminClient()
	require.NoError(t, err)
	_, err = admin.OpenIncident(t.Context(), directory.IncidentSpec{Name: testIncident, Groups: []string{testGroup}}, time.Second)
	require.NoError(t, err)
	gatewaytest.WaitUntil(t, "both members listen to the incident", func() bool {
		group, _ := admin.ShowGroup(t.Context(), testIncident)
		return len(group.Presence) == 2 && group.Presence[0].State == presence.Listening && group.Presence[1].State == presence.Listening
	})
	return func() { require.NoError(t, admin.CloseIncident(t.Context(), testIncident)) }
}

func (n *network) requireTalkGroup(t *testing.T, console *caller, expected string) {
	t.Helper()
	console.acquireFloor()
	console.sendFrames(createFrames(expected, 10))
	console.sendFloorMessage(mcptt.FloorRelease)
	require.Equal(t, expected, n.native.waitForEvent(t, client.EventBurstStarted).Group)
	n.native.waitForEvent(t, client.EventBurstEnded)
}

func TestBaresipFollowsAnIncidentUntilItCloses(t *testing.T) {
	requireProgram(t, "baresip", "baresip")
	network := startNetwork(t, followIncidents)
	phone := startBaresip(t, network.gateway.Address().String(), "PCMU")
	phone.dialGroup(t)
	requireTalkGroup := func(expected string) {
		phone.typeKeys(t, "*")
		require.Equal(t, expected, network.native.waitForEvent(t, client.EventBurstStarted).Group)
		phone.typeKeys(t, "#")
		network.native.waitForEvent(t, client.EventBurstEnded)
	}
	closeIncident := network.openIncident(t)
	network.waitForPresence(t, presence.SoundOff)
	requireTalkGroup(testIncident)
	closeIncident()
	network.waitForPresence(t, presence.Listening)
	requireTalkGroup(testGroup)
}

func TestCallInAnIncidentHearsItAndWithdrawsItsAlarm(t *testing.T) {
	network := startNetwork(t, followIncidents)
	console := connectCaller(t, network.gateway, testGroup)
	network.openIncident(t)
	require.Equal(t, countPackets(floorproxy.ToneGroupChanged), console.countTonePackets())
	_, err := network.native.Press(testIncident, client.PriorityNormal)
	require.NoError(t, err)
	network.native.waitForEvent(t, client.EventGranted)
	require.NoError(t, network.native.SendFrame(testIncident, floorproxy.SilenceFrame))
	console.waitForFloorMessage(mcptt.FloorTaken)
	network.native.Release(testIncident)

	waitForAlarm := func(isWithdrawn bool) {
		gatewaytest.WaitUntil(t, "the servers have the alarm", func() bool {
			alarms, _ := network.cluster.Servers()[0].Admin.ListAlarms(t.Context(), false)
			return len(alarms) == 1 && alarms[0].IsWithdrawn == isWithdrawn && assert.Equal(t, testIncident, alarms[0].Group)
		})
	}
	console.sendRequest(sip.INFO, "Signal=9")
	waitForAlarm(false)
	require.Equal(t, countPackets(floorproxy.AlarmTones[client.AlarmStored]), console.countTonePackets())
	console.sendRequest(sip.INFO, "Signal=0")
	waitForAlarm(true)
}

func TestIncidentMovesOneCallAndGivesWayToADialedOne(t *testing.T) {
	network := startNetwork(t, followIncidents)
	require.NoError(t, network.cluster.PutGroup(t.Context(), "south", testUser, nativeUser))
	require.NoError(t, network.native.Join("south"))
	network.native.waitForEvent(t, client.EventJoined)
	first := connectCaller(t, network.gateway, testGroup)
	network.openIncident(t)
	second := connectCaller(t, network.gateway, "south")
	network.requireTalkGroup(t, second, "south")
	network.requireTalkGroup(t, first, testIncident)

	dialed := connectCaller(t, network.gateway, testIncident)
	network.waitForPresence(t, presence.Listening)
	network.requireTalkGroup(t, first, testGroup)
	network.requireTalkGroup(t, dialed, testIncident)
}

func TestCallFollowsAnIncidentInWhichItsAccountHasRestoredSpeech(t *testing.T) {
	network := startNetwork(t, followIncidents)
	console := connectCaller(t, network.gateway, testGroup)
	network.openIncident(t)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
	_, err := network.native.Press(testIncident, client.PriorityNormal)
	require.NoError(t, err)
	network.native.waitForEvent(t, client.EventGranted)
	frames, account := createFrames("restored", 20), network.gateway.handsets[testUser]
	account.addQueuedSpeech(map[string][]floorproxy.Burst{testIncident: {{Frames: frames, Priority: client.PriorityNormal}}})
	gatewaytest.WaitUntil(t, "the restored speech is queued", func() bool {
		_ = network.native.SendFrame(testIncident, floorproxy.SilenceFrame) // It only keeps the hold.
		status, _ := network.cluster.Servers()[0].Admin.ShowGroupFloor(t.Context(), testIncident)
		return len(status.Queue) > 0
	})
	console = connectCaller(t, network.gateway, testGroup)
	network.waitForPresence(t, presence.SoundOff)
	status, err := network.cluster.Servers()[0].Admin.ShowGroup(t.Context(), testIncident)
	require.NoError(t, err)
	require.Len(t, status.Presence, 2)
	require.NoError(t, network.native.SendFrame(testIncident, floorproxy.SilenceFrame), "the call has moved only after the hold")
	console.waitForFloorMessage(mcptt.FloorTaken)
	network.native.Release(testIncident)
	requireStoredInGroup(t, network, testIncident, frames)
}
