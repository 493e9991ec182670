package tunnel_test

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/tunnel"
	"ringtalk/internal/testing/clustertest"
)

// A server that starts with descriptorLimit accepts socketLimit WebSockets.
const descriptorLimit, socketLimit = 512, 128

func startLimitedCluster(t *testing.T) *localcluster.Cluster {
	wrapper := filepath.Join(t.TempDir(), "ringtalk")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d && exec '%s' \"$@\"\n", descriptorLimit, clustertest.BuildBinary(t))
	require.NoError(t, os.WriteFile(wrapper, []byte(script), 0o700))
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		Binary: wrapper, Directory: t.TempDir(), ServerCount: 3, RangeCount: 4,
	})
	require.NoError(t, err)
	clustertest.RegisterCleanup(t, cluster)
	return cluster
}

// forwardThroughTunnel returns a UDP address that leads to the server at url, and a channel for the tunnel's end.
func forwardThroughTunnel(t *testing.T, url string) (string, <-chan error) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	var handset atomic.Pointer[netip.AddrPort]
	opened, result := tunnel.NewClient(t.Context()), make(chan error, 1)
	go func() {
		result <- opened.Run(url, func(datagram []byte) { _, _ = socket.WriteToUDPAddrPort(datagram, *handset.Load()) })
	}()
	go func() {
		for buffer := make([]byte, machine.MaxDatagramSize); ; {
			size, source, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			handset.Store(&source)
			opened.Send(buffer[:size])
		}
	}()
	return socket.LocalAddr().String(), result
}

func TestTunnelsWithoutASessionDisplaceNeitherPagesNorHandsets(t *testing.T) {
	cluster := startLimitedCluster(t)
	url := cluster.ListURLs()[0]
	require.NoError(t, cluster.PutGroup(t.Context(), "north", "truck-1"))
	credentials, err := cluster.IssueHandset("truck-1", identity.RoleCrew)
	require.NoError(t, err)
	address, tunnelEnd := forwardThroughTunnel(t, url)
	var isJoined atomic.Bool
	handset, err := client.Connect(client.Config{
		Credentials: credentials, Servers: []string{address}, DisableFallback: true,
		Selection: client.Selection{Selected: "north"}, AlarmStore: &client.MemoryAlarmStore{},
		OnEvent: func(event client.Event) { isJoined.CompareAndSwap(false, event.Type == client.EventJoined) },
	})
	require.NoError(t, err)
	go func() { _ = handset.Run(t.Context()) }()
	require.Eventually(t, isJoined.Load, 20*time.Second, 10*time.Millisecond)

	dial := func(path string) bool {
		socket, _, err := websocket.Dial(t.Context(), url+path, nil) //nolint:bodyclose // Dial closes the body.
		if err == nil {
			t.Cleanup(func() { _ = socket.CloseNow() })
		}
		return err == nil
	}
	for range 2 * socketLimit {
		dial(tunnel.Path)
	}
	for _, path := range []string{"/browser/socket", "/browser/socket?spare"} {
		require.Eventually(t, func() bool { return dial(path) }, 10*time.Second, 100*time.Millisecond, path)
	}
	require.Empty(t, tunnelEnd, "the oldest tunnel has a session")
}
