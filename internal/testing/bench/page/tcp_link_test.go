package page

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/network/netem"
)

func TestLostPacketIsRetransmittedAfterTimeoutOrLaterPacket(t *testing.T) {
	const delay = 30 * time.Millisecond
	link := &netem.Link{Profile: netem.Profile{Delay: delay}}
	transmit := func(netem.Direction, netip.AddrPort, int, bool) netem.Delivery { return link.Transmit() }
	tcp := &tcpLink{page: &Page{config: Config{Transmit: transmit}}, packets: make([]packet, 3)}
	transmitAt := func(millis int64, index int, isLost bool) {
		link.Blocked = isLost
		tcp.transmitPacket(convertMillis(millis), index)
	}
	transmitAt(0, 0, false)
	transmitAt(100, 1, true)
	require.Equal(t, convertMillis(100+260), tcp.packets[1].dueAt)
	transmitAt(360, 1, true)
	require.Equal(t, convertMillis(360+520), tcp.packets[1].dueAt)
	transmitAt(400, 2, false)
	require.Equal(t, convertMillis(400+60), tcp.packets[1].dueAt)
}
