package client_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

func TestHandsetThatStartsWithoutNameServiceDeliversItsAlarmLater(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	lookupErrors := make(chan error)
	original := *client.LookupHost
	*client.LookupHost = func(_ context.Context, host string) ([]netip.Addr, error) {
		if host == "lost.invalid" {
			return nil, &net.DNSError{IsNotFound: true}
		}
		return []netip.Addr{cluster.Servers()[0].Address.Addr()}, <-lookupErrors
	}
	t.Cleanup(func() { *client.LookupHost = original })
	credentials, err := cluster.IssueHandset("alice", identity.RoleCrew)
	require.NoError(t, err)
	_, port, _ := net.SplitHostPort(cluster.ListAddressStrings()[0])
	handset, err := client.Connect(client.Config{
		Credentials: credentials, Servers: []string{"lost.invalid:7400", "server.invalid:" + port},
		AlarmStore: &client.MemoryAlarmStore{}, DisableFallback: true,
	})
	require.NoError(t, err, "Connect must not wait for the lookup")
	defer handset.Close()
	_, err = handset.RaiseAlarm("")
	require.NoError(t, err)

	lookupErrors <- &net.DNSError{IsTimeout: true}
	require.Equal(t, client.AlarmNotSent, handset.OwnAlarms()[0].State)
	close(lookupErrors)
	isStored := func() bool { return handset.OwnAlarms()[0].State == client.AlarmStored }
	require.Eventually(t, isStored, eventTimeout, 10*time.Millisecond)
}

func TestHandsetTunnelsToAServerUntilItsNameResolves(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	original, address := *client.LookupHost, netip.MustParseAddrPort(cluster.ListAddressStrings()[0])
	server := fmt.Sprint("server.invalid:", address.Port())
	var hasNameService atomic.Bool
	*client.LookupHost = func(ctx context.Context, host string) ([]netip.Addr, error) {
		if host == "server.invalid" && hasNameService.Load() {
			return []netip.Addr{address.Addr()}, nil
		} else if host == "server.invalid" {
			return nil, &net.DNSError{IsNotFound: true}
		}
		return original(ctx, host)
	}
	t.Cleanup(func() { *client.LookupHost = original })
	credentials, err := cluster.IssueHandset("alice", identity.RoleCrew)
	require.NoError(t, err)
	handset, err := client.Connect(client.Config{
		Credentials: credentials, Servers: []string{server}, AlarmStore: &client.MemoryAlarmStore{},
		ServerURLs: map[string]string{server: cluster.ListURLs()[0]},
	})
	require.NoError(t, err)
	defer handset.Close()
	_, err = handset.RaiseAlarm("")
	require.NoError(t, err)
	isStored := func() bool { return handset.OwnAlarms()[0].State == client.AlarmStored }
	require.Eventually(t, isStored, eventTimeout, 10*time.Millisecond)
	require.True(t, handset.UsesTunnel())

	hasNameService.Store(true)
	require.Eventually(t, func() bool { return !handset.UsesTunnel() }, 2*eventTimeout, 10*time.Millisecond)
}

func TestHandsetLearnsTheURLsOfItsServersWhileUDPWorks(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, "alice"))
	credentials, err := cluster.IssueHandset("alice", identity.RoleCrew)
	require.NoError(t, err)
	handset, err := client.Connect(client.Config{
		Credentials: credentials, Servers: cluster.ListAddressStrings()[:1], AlarmStore: &client.MemoryAlarmStore{},
		Selection: client.Selection{Selected: testGroup},
	})
	require.NoError(t, err)
	defer handset.Close()
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(handset.ListKnownServerURLs(), func(url string) bool {
			return slices.Contains(cluster.ListURLs()[1:], url)
		})
	}, 2*eventTimeout, 100*time.Millisecond)
}
