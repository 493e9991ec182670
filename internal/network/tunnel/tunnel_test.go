package tunnel

import (
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/machine"
)

func startHandler(t *testing.T) (handler *Handler, socket *net.UDPConn, url string) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(20*time.Second)))
	handler = NewHandler(socket.LocalAddr().(*net.UDPAddr).AddrPort())
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	return handler, socket, server.URL
}

func TestDatagramsPassInBothDirectionsUntilClose(t *testing.T) {
	handler, socket, url := startHandler(t)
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
	require.Eventually(t, func() bool { return len(handler.slots) == 0 }, 20*time.Second, 10*time.Millisecond)
}

func TestOversizedDatagramEndsTunnel(t *testing.T) {
	_, _, url := startHandler(t)
	client := NewClient(t.Context())
	client.Send(make([]byte, machine.MaxDatagramSize+1))
	require.ErrorContains(t, client.Run(url, nil), "StatusMessageTooBig")
}

func TestTunnelBeyondLimitIsRefused(t *testing.T) {
	handler, _, url := startHandler(t)
	for range maxTunnelCount {
		handler.slots <- struct{}{}
	}
	require.ErrorContains(t, NewClient(t.Context()).Run(url, nil), "503")
}
