package client_test

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

// addressTranslator forwards the datagrams of one handset to one server, from a port that rebind replaces.
type addressTranslator struct {
	inside  *net.UDPConn
	outside atomic.Pointer[net.UDPConn]
	handset atomic.Pointer[netip.AddrPort]
	server  netip.AddrPort
}

func openLoopbackSocket(t *testing.T, handle func(datagram []byte, source netip.AddrPort)) *net.UDPConn {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() {
		buffer := make([]byte, 2000)
		for size, source, err := socket.ReadFromUDPAddrPort(buffer); err == nil; size, source, err = socket.ReadFromUDPAddrPort(buffer) {
			handle(buffer[:size], source)
		}
	}()
	return socket
}

// rebind returns the new outside address as the file of sessions has it.
func (a *addressTranslator) rebind(t *testing.T) []byte {
	outside := openLoopbackSocket(t, func(datagram []byte, _ netip.AddrPort) {
		if handset := a.handset.Load(); handset != nil {
			_, _ = a.inside.WriteToUDPAddrPort(datagram, *handset)
		}
	})
	a.outside.Store(outside)
	return binary.BigEndian.AppendUint16([]byte{127, 0, 0, 1}, outside.LocalAddr().(*net.UDPAddr).AddrPort().Port())
}

func TestServerStoresTheNewAddressOfAHandset(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	translator := &addressTranslator{server: netip.MustParseAddrPort(cluster.ListAddressStrings()[0])}
	translator.inside = openLoopbackSocket(t, func(datagram []byte, source netip.AddrPort) {
		if outside := translator.outside.Load(); outside != nil {
			translator.handset.Store(&source)
			_, _ = outside.WriteToUDPAddrPort(datagram, translator.server)
		}
	})
	credentials, err := cluster.IssueHandset("bo", identity.RoleCrew)
	require.NoError(t, err)
	handset, err := client.Connect(client.Config{
		Credentials: credentials, Servers: []string{translator.inside.LocalAddr().String()},
		AlarmStore: &client.MemoryAlarmStore{}, DisableFallback: true,
	})
	require.NoError(t, err)
	defer handset.Close()
	for range 2 {
		address := translator.rebind(t)
		handset.NotifyNetworkChange()
		require.Eventually(t, func() bool {
			sessions, _ := os.ReadFile(filepath.Join(cluster.Servers()[0].DataDirectory, "sessions"))
			return bytes.Contains(sessions, address)
		}, eventTimeout, 10*time.Millisecond)
	}
}
