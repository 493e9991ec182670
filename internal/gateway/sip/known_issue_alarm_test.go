package sip

import (
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/testing/knownissue"
)

func TestRedialBeforeTheProfileOfARestartedGatewayJoinsItsAlarm(t *testing.T) {
	network := startNetworkWithAllCall(t)
	console := connectCaller(t, network.gateway, "*9allcall")
	network.waitForAlarm(t, testGroup, false)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
	network.stopGateway()
	waitUntilDisconnected(t, network.gateway)
	for _, server := range network.cluster.Servers() {
		require.NoError(t, server.Pause())
		defer func() { require.NoError(t, server.Resume()) }()
	}
	restarted, err := Listen(network.gateway.config, network.gateway.logger)
	require.NoError(t, err)
	runGateway(t, restarted)
	connectCaller(t, restarted, "*9allcall")
	var alarms []client.Alarm
	require.NoError(t, restarted.handsets[testUser].useHandset(func(handset *client.Handset) error {
		alarms = handset.OwnAlarms()
		return nil
	}))
	require.NotEmpty(t, alarms)
	knownissue.ExpectFailure(t, "sip-redial", func(t knownissue.T) { assert.Len(t, alarms, 1) })
}
