package sip

import (
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

func TestServerOfAnotherOverlayRefusesNoCall(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	foreign := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, testUser))
	credentials, err := cluster.IssueHandset(testUser, identity.RoleCrew)
	require.NoError(t, err)
	server := cluster.Servers()[0]
	require.NoError(t, server.Pause())
	gateway, _ := startGateway(t, credentials, append(cluster.ListAddressStrings(), foreign.ListAddressStrings()...))

	// The first call keeps the handset connected, and the later ones find it after the foreign server's refusal.
	emergency := connectCaller(t, gateway, "*9")
	emergency.waitForAudioPackets(50)
	connectCaller(t, gateway, "*9south")
	require.NoError(t, server.Resume())
	connectCaller(t, gateway, testGroup)
	require.Equal(t, sip.StatusOK, emergency.sendRequest(sip.BYE, "").StatusCode)
}

func (c *caller) waitForAudioPackets(packetCount int) {
	for range packetCount {
		receiveValue(c.t, c.audio.datagrams)
	}
}
