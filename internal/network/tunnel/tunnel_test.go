package tunnel

import (
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/wsconn"
)

func startHandler(t *testing.T, limit int) (acceptor *wsconn.Acceptor, socket *net.UDPConn, url string) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(20*time.Second)))
	acceptor = wsconn.NewAcceptor(limit)
	server := httptest.NewUnstartedServer(NewHandler(socket.LocalAddr().(*net.UDPAddr).AddrPort(), acceptor))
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
