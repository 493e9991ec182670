package runclock

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/network/eventloop"
)

func TestEstimateContainsTheOriginOfItsOwnRunOnly(t *testing.T) {
	const runID = 7
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer socket.Close()
	origin := eventloop.Now().Add(time.Hour)
	go ServeReference(socket, runID, origin)
	address := socket.LocalAddr().(*net.UDPAddr).AddrPort()
	for _, size := range []int{0, 3, probeSize, 1000} {
		_, err := socket.WriteToUDPAddrPort(make([]byte, size), address)
		require.NoError(t, err)
	}

	estimate, err := EstimateOrigin(t.Context(), address, runID)
	require.NoError(t, err)
	require.LessOrEqual(t, estimate.Origin.Sub(origin).Abs(), estimate.Uncertainty+time.Microsecond)

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = EstimateOrigin(ctx, address, runID+1)
	require.ErrorContains(t, err, "no reply from the reference clock")
}
