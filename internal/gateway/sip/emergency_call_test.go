package sip

import (
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/gateway/sip/mcptt"
)

// requireAlarm waits until the first server has one alarm of testUser in group, with pressCount presses.
func (n *network) requireAlarm(t *testing.T, group string, pressCount int) {
	t.Helper()
	var alarms []alarm.Info
	require.Eventually(t, func() bool {
		alarms, _ = n.cluster.Servers()[0].Admin.ListAlarms(t.Context(), false)
		return len(alarms) > 0 && int(alarms[0].Sequence) >= pressCount
	}, testTimeout, 20*time.Millisecond)
	require.Len(t, alarms, 1)
	require.Equal(t, []any{testUser, group, pressCount}, []any{alarms[0].Handset, alarms[0].Group, int(alarms[0].Sequence)})
}

func (c *caller) requestEmergency() {
	c.sendFloorMessage(mcptt.FloorRequest, mcptt.NewUint16Field(mcptt.FieldIndicator, mcptt.IndicatorEmergency))
}

// waitForTone waits for audio other than silence, in a call without a talker.
func (c *caller) waitForTone() {
	receiveMatch(c.t, c.audio.datagrams, func(datagram []byte) bool {
		var packet rtp.Packet
		return packet.Unmarshal(datagram) == nil && len(packet.Payload) > 3
	})
}

func TestEmergencyCallNeedsNoGroup(t *testing.T) {
	for dialed, group := range map[string]string{"*9": "", "%2A9south": "south", "*9absent": "absent"} {
		t.Run(dialed, func(t *testing.T) {
			network := startNetwork(t)
			require.NoError(t, network.cluster.PutGroup(t.Context(), "south", nativeUser))
			caller := connectCaller(t, network.gateway, dialed)
			network.requireAlarm(t, group, 1)
			caller.waitForTone()
			caller.requestEmergency()
			caller.waitForFloorMessage(mcptt.FloorDeny)
			network.requireAlarm(t, group, 2)
			require.Equal(t, sip.StatusOK, caller.sendRequest(sip.BYE, "").StatusCode)
		})
	}
}

func TestEmergencyCallNeedsNoMajorityAndJoinsItsGroupLater(t *testing.T) {
	network := startNetworkWithoutFallback(t)
	servers := network.cluster.Servers()
	for _, server := range servers {
		server.Kill()
	}
	caller := newCaller(t, network.gateway, testGroup)
	require.Equal(t, sip.StatusOK, caller.sendAuthenticated(sip.INVITE, caller.buildOffer(), "Priority: Emergency").StatusCode)
	caller.waitForTone()
	require.NoError(t, servers[0].Start())
	network.requireAlarm(t, testGroup, 1)

	require.NoError(t, network.cluster.StartServers(servers[1].Name, servers[2].Name))
	require.Eventually(t, func() bool {
		caller.sendFloorMessage(mcptt.FloorRequest)
		status, err := servers[0].Admin.ShowGroup(t.Context(), testGroup)
		return err == nil && status.Holder != nil
	}, testTimeout, 100*time.Millisecond)
	caller.waitForFloorMessage(mcptt.FloorGranted)
}

func TestRejectedEmergencyCallRaisesAlarm(t *testing.T) {
	network := startNetwork(t)
	caller := newCaller(t, network.gateway, "*9"+testGroup)
	require.Equal(t, sip.StatusNotAcceptableHere, caller.sendAuthenticated(sip.INVITE, "v=0\r\n").StatusCode)
	network.requireAlarm(t, testGroup, 1)
}

func TestReceiveOnlyCallerRaisesAlarm(t *testing.T) {
	network := startNetwork(t)
	change := directory.GroupChange{Name: testGroup, Members: []directory.MemberSpec{{Name: testUser, ReceiveOnly: true}}}
	require.NoError(t, network.cluster.Servers()[0].Admin.ChangeGroup(t.Context(), change))
	connectCaller(t, network.gateway, testGroup).requestEmergency()
	network.requireAlarm(t, testGroup, 1)
}
