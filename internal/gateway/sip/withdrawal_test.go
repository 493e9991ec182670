package sip

import (
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/server/admin"
)

// waitForAlarm returns the alarm of group once a server has it with IsWithdrawn equal to isWithdrawn.
func (n *network) waitForAlarm(t *testing.T, group string, isWithdrawn bool) (found alarm.Info) {
	t.Helper()
	require.Eventually(t, func() bool {
		alarms, _ := n.cluster.Servers()[0].Admin.ListAlarms(t.Context(), true)
		for _, found = range alarms {
			if found.Group == group {
				return found.IsWithdrawn == isWithdrawn
			}
		}
		return false
	}, testTimeout, 50*time.Millisecond)
	return found
}

func TestWithdrawalAffectsOnlyTheGroupOfItsCall(t *testing.T) {
	gateway := startIsolatedGateway(t)
	connectCaller(t, gateway, "*9north")
	require.Equal(t, sip.StatusOK, connectCaller(t, gateway, "*9south").sendRequest(sip.INFO, "Signal=0").StatusCode)
	account, isWithdrawn := gateway.handsets[testUser], map[string]bool{}
	account.mutex.Lock()
	defer account.mutex.Unlock()
	for _, own := range account.connection.handset.OwnAlarms() {
		isWithdrawn[own.Group] = own.IsWithdrawn
	}
	require.Equal(t, map[string]bool{"north": false, "south": true}, isWithdrawn)
}

func TestAcknowledgedAlarmIsWithdrawnInALaterCall(t *testing.T) {
	network := startNetwork(t)
	connectCaller(t, network.gateway, "*9north").sendRequest(sip.BYE, "")
	raised := network.waitForAlarm(t, testGroup, false)
	reference := admin.AlarmReference{Handset: testUser, ID: raised.ID, Sequence: raised.Sequence}
	_, err := network.cluster.Servers()[0].Admin.AcknowledgeAlarm(t.Context(), reference)
	require.NoError(t, err)
	waitUntilDisconnected(t, network.gateway)

	connectCaller(t, network.gateway, testGroup).sendRequest(sip.INFO, "Signal=0")
	require.Equal(t, alarm.StateAcknowledged, network.waitForAlarm(t, testGroup, true).State)
}
