package client_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/testing/clustertest"
)

func enrollWithCode(t *testing.T, cluster *localcluster.Cluster, name string) *client.Credentials {
	outcomes, err := cluster.Servers()[0].Admin.ChangeHandsets(t.Context(), []directory.HandsetChange{{Name: name, IssueCode: true}})
	require.NoError(t, err)
	credentials, err := client.Enroll(t.Context(), client.EnrollmentConfig{URLs: cluster.ListURLs()}, outcomes[0].EnrollmentCode)
	require.NoError(t, err)
	return credentials
}

func connectWithCredentials(t *testing.T, cluster *localcluster.Cluster, credentials *client.Credentials) *testHandset {
	handset := &testHandset{events: make(chan client.Event, 10_000)}
	var err error
	handset.Handset, err = client.Connect(client.Config{
		Credentials: credentials, Servers: cluster.ListAddressStrings(),
		OnEvent: func(event client.Event) { handset.events <- event },
	})
	require.NoError(t, err)
	t.Cleanup(handset.Close)
	go func() { _ = handset.Run(t.Context()) }()
	handset.waitForEvent(t, client.EventConnected)
	return handset
}

func TestDefaultHandsetOutlivesItsFirstCertificate(t *testing.T) {
	t.Setenv("STATE_DIRECTORY", t.TempDir())
	options := serverconfig.Options{CertificateLifetime: 8 * time.Second}
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1, Options: options})
	path, inMemory := filepath.Join(t.TempDir(), "credentials"), enrollWithCode(t, cluster, "in-memory")
	require.NoError(t, enrollWithCode(t, cluster, "in-file").Save(path))
	inFile, err := client.LoadCredentials(path)
	require.NoError(t, err)
	handsets := []*testHandset{connectWithCredentials(t, cluster, inMemory), connectWithCredentials(t, cluster, inFile)}
	time.Sleep(time.Until(inFile.ExpiresAt))
	for _, handset := range handsets {
		handset.Close()
	}

	reloaded, err := client.LoadCredentials(path)
	require.NoError(t, err)
	require.True(t, reloaded.ExpiresAt.After(inFile.ExpiresAt))
	connectWithCredentials(t, cluster, reloaded)
	connectWithCredentials(t, cluster, inMemory)
}

func TestDamagedAlarmFileIsReported(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	for _, content := range []string{"", "not a protocol buffer", "\x08\x01\x1a\x7f"} {
		path := filepath.Join(t.TempDir(), "alarms")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		sender := connectHandset(t.Context(), t, cluster, "alice", client.Config{AlarmStore: client.AlarmFile(path)})
		require.ErrorContains(t, sender.waitForEvent(t, client.EventAlarmStoreFailed).Err, "damaged")
		sender.Close()
	}
}

func TestRenewalContinuesAfterRefusalByProxy(t *testing.T) {
	options := serverconfig.Options{CertificateLifetime: 2 * time.Second}
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1, Options: options})
	outcome, err := cluster.Servers()[0].Admin.ChangeHandset(t.Context(), directory.HandsetChange{Name: "bo", IssueCode: true})
	require.NoError(t, err)
	credentials, err := client.Enroll(t.Context(), client.EnrollmentConfig{URLs: cluster.ListURLs()}, outcome.EnrollmentCode)
	require.NoError(t, err)
	var requestCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		http.Error(writer, "denied by policy", http.StatusForbidden)
	}))
	defer proxy.Close()
	handset, err := client.Connect(client.Config{
		Credentials: credentials, Servers: cluster.ListAddressStrings(), AlarmStore: &client.MemoryAlarmStore{},
		Renewal: &client.RenewalConfig{
			EnrollmentConfig: client.EnrollmentConfig{URLs: []string{proxy.URL}}, Save: func(*client.Credentials) error { return nil },
		},
	})
	require.NoError(t, err)
	defer handset.Close()
	require.Eventually(t, func() bool { return requestCount.Load() > 2 }, eventTimeout, 10*time.Millisecond)
}

func TestRenewalOutlastsUnwritableStateDirectory(t *testing.T) {
	// A regular file at the directory's path makes every write fail, even those of root.
	stateDirectory := filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.WriteFile(stateDirectory, nil, 0o600))
	t.Setenv("STATE_DIRECTORY", stateDirectory)
	options := serverconfig.Options{CertificateLifetime: 8 * time.Second}
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1, Options: options})
	enrolled := enrollWithCode(t, cluster, "bo")
	handset := connectWithCredentials(t, cluster, enrolled)
	require.Eventually(t, func() bool { return handset.GetCertificateExpiry().After(enrolled.ExpiresAt) },
		options.CertificateLifetime+eventTimeout, 10*time.Millisecond)

	require.NoError(t, os.Remove(stateDirectory))
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(stateDirectory, "*.certificate"))
		return len(paths) > 0
	}, eventTimeout, 10*time.Millisecond)
	handset.Close()
	require.True(t, connectWithCredentials(t, cluster, enrolled).GetCertificateExpiry().After(enrolled.ExpiresAt))
}

func TestSessionRenewalIsForwardedByAServerWithoutTheCAKey(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	current, forwarder := enrollWithCode(t, cluster, "alice"), cluster.Servers()[0]
	forwarder.Kill()
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(forwarder.ConfigPath), "authority.key")))
	config, err := os.ReadFile(forwarder.ConfigPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(forwarder.ConfigPath, regexp.MustCompile(`.*authority\.key.*`).ReplaceAll(config, nil), 0o600))
	require.NoError(t, forwarder.Start())
	require.NoError(t, cluster.WaitUntilReady(t.Context()))

	loop, err := client.StartLoop(client.LoopConfig{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, loop.Close()) })
	var handset *client.InlineHandset
	var renewed *client.Credentials
	result := make(chan error, 1)
	// At its first connection the handset has a session with no other server.
	requestRenewal := sync.OnceFunc(func() {
		handset.RenewOnce(func(credentials *client.Credentials, err error) {
			renewed = credentials
			result <- err
		})
	})
	require.NoError(t, loop.Call(func() (err error) {
		handset, err = loop.AddHandset(client.Config{
			Credentials: current, Servers: cluster.ListAddressStrings()[:1], DisableFallback: true,
			AlarmStore: &client.MemoryAlarmStore{},
			OnEvent: func(event client.Event) {
				if event.Type == client.EventConnected {
					requestRenewal()
				}
			},
		}, client.Link{})
		return err
	}))
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(20 * time.Second):
		require.Fail(t, "no server has answered the renewal")
	}
	require.NotEqual(t, current.Serial, renewed.Serial)
	connectWithCredentials(t, cluster, renewed)
}
