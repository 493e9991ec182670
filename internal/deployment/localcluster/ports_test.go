package localcluster

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedPortsAreDistinctAndBelowTheRTPRange(t *testing.T) {
	const firstRTPPort, portCount = 16384, 3
	isReserved := map[int]bool{}
	for range 100 {
		reservation, err := ReservePorts(portCount)
		require.NoError(t, err)
		t.Cleanup(reservation.Release)
		for port := reservation.FirstPort; port < reservation.FirstPort+portCount; port++ {
			require.Less(t, port, firstRTPPort)
			require.False(t, isReserved[port], "port %d", port)
			isReserved[port] = true
		}
	}
}

func TestBoundPortIsNotFree(t *testing.T) {
	reservation, err := ReservePorts(1)
	require.NoError(t, err)
	defer reservation.Release()
	socket, err := net.ListenPacket("udp", reservation.Address())
	require.NoError(t, err)
	defer socket.Close()
	require.Error(t, checkAddressIsFree(reservation.Address()))
}
