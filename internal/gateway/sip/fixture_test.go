package sip

import (
	"bytes"
	"context"
	"log/slog"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
)

const (
	testUser     = "console"
	testPassword = "correct-horse-battery"
	testGroup    = "north"
	nativeUser   = "crew-7"
	testTimeout  = 20 * time.Second
)

// network is a cluster and a gateway. testUser and the native handset are members of testGroup.
type network struct {
	cluster *localcluster.Cluster
	gateway *Gateway
	native  *nativeHandset
	// stopGateway starts the shutdown and does not wait.
	stopGateway context.CancelFunc
}

// nativeHandset is a handset whose events and frames the test reads.
type nativeHandset struct {
	*client.Handset
	events chan client.Event
	frames chan []byte
}

func startNetwork(t *testing.T, options ...func(*Config)) *network {
	return startConfiguredNetwork(t, localcluster.Config{}, options...)
}

// startNetworkWithoutFallback keeps a call in its group when only one site is left.
func startNetworkWithoutFallback(t *testing.T) *network {
	return startConfiguredNetwork(t, localcluster.Config{OmitsFallbackGroups: true})
}

func startConfiguredNetwork(t *testing.T, config localcluster.Config, options ...func(*Config)) *network {
	t.Parallel()
	cluster := clustertest.Start(t, config)
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, testUser, nativeUser))
	credentials, err := cluster.IssueHandset(testUser, identity.RoleCrew)
	require.NoError(t, err)
	gateway, stopGateway := startGateway(t, credentials, cluster.ListAddressStrings(), options...)
	return &network{cluster: cluster, gateway: gateway, native: connectNativeHandset(t, cluster), stopGateway: stopGateway}
}

func createGateway(
	t testing.TB, credentials *client.Credentials, servers []string, logger *slog.Logger, options ...func(*Config),
) *Gateway {
	path := filepath.Join(t.TempDir(), "console.credentials")
	require.NoError(t, credentials.Save(path))
	config := Config{
		Listen:   netip.MustParseAddrPort("127.0.0.1:0"),
		Servers:  servers,
		Accounts: []Account{{CredentialsFile: path, Password: testPassword}},
	}
	for _, apply := range options {
		apply(&config)
	}
	gateway, err := Listen(config, logger)
	require.NoError(t, err)
	return gateway
}

func startGateway(
	t *testing.T, credentials *client.Credentials, servers []string, options ...func(*Config),
) (*Gateway, context.CancelFunc) {
	gateway := createGateway(t, credentials, servers, slog.Default().With("test", t.Name()), options...)
	return gateway, runGateway(t, gateway)
}

func runGateway(t *testing.T, gateway *Gateway) context.CancelFunc {
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- gateway.Run(ctx) }()
	t.Cleanup(func() { require.NoError(t, receiveValue(t, stopped)) })
	return cancel
}

func connectNativeHandset(t *testing.T, cluster *localcluster.Cluster) *nativeHandset {
	credentials, err := cluster.IssueHandset(nativeUser, identity.RoleCrew)
	require.NoError(t, err)
	native := &nativeHandset{events: make(chan client.Event, 1000), frames: make(chan []byte, 5000)}
	native.Handset, err = client.Connect(client.Config{
		Credentials: credentials,
		Servers:     cluster.ListAddressStrings(),
		OnEvent:     func(event client.Event) { native.events <- event },
		OnFrame:     func(frame client.Frame) { native.frames <- bytes.Clone(frame.Payload) },
	})
	require.NoError(t, err)
	go func() { _ = native.Run(t.Context()) }()
	t.Cleanup(native.Close)
	require.NoError(t, native.Join(testGroup))
	native.waitForEvent(t, client.EventJoined)
	return native
}

func (n *nativeHandset) waitForEvent(t *testing.T, expected client.EventType) client.Event {
	t.Helper()
	return receiveMatch(t, n.events, func(event client.Event) bool { return event.Type == expected })
}

func (n *nativeHandset) acquireFloor(t *testing.T, priority client.Priority) {
	t.Helper()
	_, err := n.Press(testGroup, priority)
	require.NoError(t, err)
	n.waitForEvent(t, client.EventGranted)
}

func (n *nativeHandset) sendFrames(t *testing.T, frames [][]byte) {
	t.Helper()
	sendInRealTime(frames, func(frame []byte) { require.NoError(t, n.SendFrame(testGroup, frame)) })
}

func sendInRealTime(frames [][]byte, send func(frame []byte)) {
	ticker := time.NewTicker(client.FrameDuration)
	defer ticker.Stop()
	for _, frame := range frames {
		<-ticker.C
		send(frame)
	}
}

func receiveValue[T any](t *testing.T, values <-chan T) T {
	t.Helper()
	return receiveMatch(t, values, func(T) bool { return true })
}

// receiveMatch discards values until one matches, and fails the test after testTimeout.
func receiveMatch[T any](t *testing.T, values <-chan T, matches func(T) bool) (value T) {
	t.Helper()
	deadline := time.After(testTimeout)
	for {
		select {
		case value = <-values:
			if matches(value) {
				return value
			}
		case <-deadline:
			t.Fatalf("no matching %T within %s; the last was %+v", value, testTimeout, value)
		}
	}
}

var requireProgram = gatewaytest.RequireProgram
