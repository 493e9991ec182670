package sip

import (
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/server/admin"
)

func TestAlarmOutlastsCallAndRestartOfGateway(t *testing.T) {
	network := startNetwork(t)
	cluster := network.cluster
	caller := connectCaller(t, network.gateway, testGroup)
	for _, server := range cluster.Servers() {
		server.Kill()
	}
	caller.requestEmergency()
	caller.waitForFloorMessage(mcptt.FloorDeny)
	require.Equal(t, sip.StatusOK, caller.sendRequest(sip.BYE, "").StatusCode)
	network.stopGateway()
	waitUntilDisconnected(t, network.gateway)

	for _, server := range cluster.Servers() {
		require.NoError(t, server.Start())
	}
	credentials, err := cluster.IssueHandset(testUser, identity.RoleCrew)
	require.NoError(t, err)
	restarted, _ := startGateway(t, credentials, cluster.ListAddressStrings())
	var alarms []alarm.Info
	require.Eventually(t, func() bool {
		alarms, _ = cluster.Servers()[0].Admin.ListAlarms(t.Context(), false)
		return len(alarms) == 1
	}, testTimeout, 50*time.Millisecond)
	require.Equal(t, []string{testUser, testGroup}, []string{alarms[0].Handset, alarms[0].Group})

	_, err = cluster.Servers()[0].Admin.AcknowledgeAlarm(t.Context(), admin.AlarmReference{Handset: testUser, ID: alarms[0].ID, Sequence: 1})
	require.NoError(t, err)
	waitUntilDisconnected(t, restarted)
}

func waitUntilDisconnected(t *testing.T, gateway *Gateway) {
	account := gateway.handsets[testUser]
	require.Eventually(t, func() bool {
		account.mutex.Lock()
		defer account.mutex.Unlock()
		return account.connection == nil
	}, testTimeout, 10*time.Millisecond)
}

func TestCallerInAnotherGroupIsNotReachedByIncident(t *testing.T) {
	network := startNetwork(t)
	connectCaller(t, network.gateway, testGroup)
	spec := directory.IncidentSpec{Name: "storm", Groups: []string{testGroup}}
	incident, err := network.cluster.Servers()[0].Admin.OpenIncident(t.Context(), spec, 2*time.Second)
	require.NoError(t, err)
	require.Contains(t, incident.NotReached, testUser)

	connectCaller(t, network.gateway, "storm")
	incident, err = network.cluster.Servers()[0].Admin.OpenIncident(t.Context(), spec, testTimeout)
	require.NoError(t, err)
	require.Empty(t, incident.NotReached)
}
