//go:build unix

package client_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

func TestStalledReadDoesNotWithholdAGatewaysAlarm(t *testing.T) {
	t.Parallel()
	config, path := createOfflineConfig(t), filepath.Join(t.TempDir(), "alarms")
	config.AlarmStore, config.DefersAlarmWrites = client.AlarmFile(path), true
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0) // Reads of path block until it is closed.
	require.NoError(t, err)
	connected := make(chan *client.Handset, 1)
	go func() {
		handset, err := client.Connect(config)
		assert.NoError(t, err)
		connected <- handset
	}()
	handset := receiveValue(t, connected)
	_, err = handset.RaiseAlarm("north")
	require.NoError(t, err)

	require.NoError(t, os.Remove(path))
	require.NoError(t, pipe.Close())
	handset.Close()
	config.DefersAlarmWrites = false
	require.Equal(t, []string{"north"}, listSavedGroups(t, config))
}

func TestStalledReadOfTheRenewedCertificateAppliesLater(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("STATE_DIRECTORY", directory)
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	configured, err := cluster.IssueHandset("alice", identity.RoleCrew)
	require.NoError(t, err)
	server := cluster.Servers()[0]
	server.Kill()
	for range 3 {
		require.NoError(t, cluster.Deployment.AdvanceRotation())
	}
	require.NoError(t, cluster.Deployment.RenewServer(server.Name))
	require.NoError(t, server.Start())
	authority, request := cluster.Deployment.Authority, identity.Request{Name: "alice", Kind: identity.KindHandset}
	renewed := &client.Credentials{PrivateKey: configured.PrivateKey, AuthorityKeys: authority.PublicKeys()}
	renewed.Certificate, err = authority.Certify(rand.Reader, time.Now(), request, configured.PublicKey)
	require.NoError(t, err)
	require.NoError(t, client.SaveRenewed(renewed, ""))

	paths, _ := filepath.Glob(filepath.Join(directory, "*.certificate"))
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	require.NoError(t, syscall.Mkfifo(paths[0], 0o600))
	pipe, err := os.OpenFile(paths[0], os.O_RDWR, 0)
	require.NoError(t, err)
	handset, err := client.Connect(client.Config{
		Credentials: configured, Servers: cluster.ListAddressStrings(), DefersAlarmWrites: true,
	})
	require.NoError(t, err)
	defer handset.Close()
	_, err = handset.RaiseAlarm("north")
	require.NoError(t, err)
	_, err = pipe.Write(content)
	require.NoError(t, err)
	require.NoError(t, pipe.Close())
	require.Eventually(t, func() bool { return handset.OwnAlarms()[0].State == client.AlarmStored }, eventTimeout, 10*time.Millisecond)
}
