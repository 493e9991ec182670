package tunnel

import (
	"net"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/wsconn"
)

const sessionDatagram = "session"

func startHandler(t *testing.T, limit int) (acceptor *wsconn.Acceptor, socket *net.UDPConn, url string) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(20*time.Second)))
	acceptor = wsconn.NewAcceptor(limit)
	hasSession := func(_ netip.AddrPort, datagram []byte) bool { return string(datagram) == sessionDatagram }
	server := httptest.NewUnstartedServer(NewHandler(socket.LocalAddr().(*net.UDPAddr).AddrPort(), acceptor, hasSession))
	server.Listener = wsconn.NewListener(server.Listener, 1)
	server.StartTLS()
	t.Cleanup(server.Close)
	return acceptor, socket, server.URL
}

func TestDatagramsPassInBothDirectionsUntilClose(t *testing.T) {
	acceptor, socket, url := startHandler(t, 1)
	client, buffer := NewClient(t.Context()), make([]byte, machine.MaxDatagramSize)
	client.Send(buffer)
	go func() {
		_ = client.Run(url, func(datagram []byte) {
			client.Send(datagram)
			client.Close()
		})
	}()
	size, source, err := socket.ReadFromUDPAddrPort(buffer)
	require.NoError(t, err)
	require.Equal(t, machine.MaxDatagramSize, size)
	_, err = socket.WriteToUDPAddrPort([]byte("last"), source)
	require.NoError(t, err)
	size, err = socket.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, "last", string(buffer[:size]))
	isClosed := func() bool { return acceptor.Stats().OpenCounts[wsconn.KindTunnel] == 0 }
	require.Eventually(t, isClosed, 20*time.Second, 10*time.Millisecond)
}

func TestOversizedDatagramEndsTunnel(t *testing.T) {
	_, _, url := startHandler(t, 1)
	client := NewClient(t.Context())
	client.Send(make([]byte, machine.MaxDatagramSize+1))
	require.ErrorContains(t, client.Run(url, nil), "StatusMessageTooBig")
}

func TestTunnelBeyondLimitIsRefused(t *testing.T) {
	acceptor, _, url := startHandler(t, 0)
	require.ErrorContains(t, NewClient(t.Context()).Run(url, nil), "503")
	refusal := wsconn.Refusal{Kind: wsconn.KindTunnel, Reason: wsconn.ReasonLimit}
	require.EqualValues(t, 1, acceptor.Stats().RefusalCounts[refusal])
}

func TestOnlyATunnelWithoutASessionLosesItsSlot(t *testing.T) {
	acceptor, socket, url := startHandler(t, 2)
	openTunnel := func(datagram string) <-chan error {
		client, result := NewClient(t.Context()), make(chan error, 1)
		client.Send([]byte(datagram))
		go func() { result <- client.Run(url, nil) }()
		return result
	}
	waitForAuthenticated := func(expectedCount int) {
		require.Eventually(t, func() bool {
			count, _ := acceptor.GetUsage()
			return count == expectedCount
		}, 20*time.Second, 10*time.Millisecond)
	}
	authenticated, anonymous := openTunnel(sessionDatagram), openTunnel("other")
	for range 2 {
		_, err := socket.Read(make([]byte, machine.MaxDatagramSize))
		require.NoError(t, err)
	}
	waitForAuthenticated(1)
	require.False(t, acceptor.IsNearLimit())

	time.Sleep(time.Second) // The grace period.
	newer := openTunnel(sessionDatagram)
	waitForAuthenticated(2)
	require.Error(t, <-anonymous)
	time.Sleep(time.Second)
	require.ErrorContains(t, <-openTunnel("other"), "503")
	require.Empty(t, authenticated)
	require.Empty(t, newer)
}
