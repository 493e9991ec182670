package sip

import (
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/serverconfig"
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

func TestKeptHandsetIsRenewedAfterNewEnrollment(t *testing.T) {
	t.Parallel()
	options := serverconfig.Options{CertificateLifetime: 10 * time.Second}
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1, Options: options})
	enroll := func() *client.Credentials {
		change := directory.HandsetChange{Name: testUser, IssueCode: true}
		outcome, err := cluster.Servers()[0].Admin.ChangeHandset(t.Context(), change)
		require.NoError(t, err)
		credentials, err := client.Enroll(t.Context(), client.EnrollmentConfig{URLs: cluster.ListURLs()}, outcome.EnrollmentCode)
		require.NoError(t, err)
		return credentials
	}
	gateway, _ := startGateway(t, enroll(), cluster.ListAddressStrings())
	connectCaller(t, gateway, "*9").sendRequest(sip.BYE, "") // The open alarm keeps the handset.

	path, enrolled := gateway.handsets[testUser].credentialsFile, enroll()
	require.NoError(t, enrolled.Save(path))
	require.Eventually(t, func() bool {
		current, err := client.LoadCredentials(path)
		return err == nil && current.PublicKey == enrolled.PublicKey && current.ExpiresAt.After(enrolled.ExpiresAt)
	}, testTimeout, 50*time.Millisecond)
}

func TestStandingCallTakesARenewedCertificate(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, testUser))
	credentials, err := cluster.IssueHandset(testUser, identity.RoleCrew)
	require.NoError(t, err)
	gateway, _ := startGateway(t, credentials, cluster.ListAddressStrings())
	connectCaller(t, gateway, testGroup)

	renewed, err := cluster.IssueHandset(testUser, identity.RoleCrew)
	require.NoError(t, err)
	account := gateway.handsets[testUser]
	require.NoError(t, renewed.Save(account.credentialsFile))
	require.Eventually(t, func() bool {
		account.mutex.Lock()
		defer account.mutex.Unlock()
		return account.credentials.Serial == renewed.Serial
	}, testTimeout, 50*time.Millisecond)
}

func TestEarlierRefusalRejectsNoEmergencyCall(t *testing.T) {
	network := startNetwork(t)
	emergency := connectCaller(t, network.gateway, "*9")
	change := directory.HandsetChange{Mode: directory.ModeRevoke, Name: testUser}
	_, err := network.cluster.Servers()[0].Admin.ChangeHandset(t.Context(), change)
	require.NoError(t, err)
	emergency.answerBye()
	for _, server := range network.cluster.Servers() {
		server.Kill()
	}
	connectCaller(t, network.gateway, "*9")
}
