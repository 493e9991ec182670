package sip

import (
	"crypto/rand"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"
)

func TestFormerSourceAddressesAreForgotten(t *testing.T) {
	const sourceCount = 1100
	gateway := startIsolatedGateway(t)
	phone := connectCaller(t, gateway, "*9north")
	pool, original := gateway.server.TransportLayer().Pool("udp"), phone.signalling
	for attempt := 0; pool.Size() < sourceCount; attempt++ {
		require.Less(t, attempt, 100*sourceCount)
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
		require.NoError(t, err)
		phone.signalling, phone.branch = testSocket{UDPConn: socket}, rand.Text()
		phone.writeRequest(sip.ACK, "")
		require.NoError(t, socket.Close())
		time.Sleep(time.Millisecond)
	}
	phone.signalling = original

	other := newCaller(t, gateway, testGroup)
	for deadline := time.Now().Add(testTimeout); pool.Size() > sourceCount/2; time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the pool has %d entries", pool.Size())
		other.sendRequest(sip.OPTIONS, "")
	}
	require.Equal(t, sip.StatusOK, phone.sendRequest(sip.INVITE, phone.buildOffer()).StatusCode)
	connectCaller(t, gateway, "*9north")
	phone.answerBye()
}
