//go:build !portable

package eventloop

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

type reflector struct{ sender machine.Sender }

func (r reflector) HandleDatagram(_ clock.Time, source netip.AddrPort, datagram []byte) {
	r.sender.SendDatagram(source, datagram)
}
func (reflector) Advance(clock.Time)       {}
func (reflector) NextDeadline() clock.Time { return clock.Never }

func TestReplyLeavesFromAddressThatPeerUsed(t *testing.T) {
	for _, listen := range []netip.AddrPort{{}, netip.MustParseAddrPort("0.0.0.0:0")} {
		loop, err := New(Config{})
		require.NoError(t, err)
		port, err := loop.Listen(PortConfig{Address: listen, SplitsQueues: true, PinsReplySource: true})
		require.NoError(t, err)
		port.Attach(reflector{port})
		go func() { _ = loop.Run(t.Context()) }()
		peer, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		t.Cleanup(func() { peer.Close() })
		require.NoError(t, peer.SetDeadline(time.Now().Add(20*time.Second)))
		for index, host := range []string{"127.0.0.2", "127.0.0.3", "127.0.0.1"} {
			expected := netip.AddrPortFrom(netip.MustParseAddr(host), port.Address().Port())
			_, err = peer.WriteToUDPAddrPort([]byte{byte(index << machine.QueueShift)}, expected)
			require.NoError(t, err)
			_, source, err := peer.ReadFromUDPAddrPort(make([]byte, 1))
			require.NoError(t, err)
			require.Equal(t, expected, source)
		}
	}
}

func TestReplySourcesAreBoundedAndSkipSoleAddress(t *testing.T) {
	sole, added := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	sources := replySources{soleAddress: sole, current: map[netip.AddrPort]netip.Addr{}}
	sources.recordArrival(createPeerAddress(0), sole)
	require.Empty(t, sources.current)
	for index := range 3 * maxRepliesPerGeneration {
		sources.recordArrival(createPeerAddress(index+1), added)
		sources.recordArrival(createPeerAddress(0), sole)
	}
	require.Equal(t, sole, sources.findSource(createPeerAddress(0)))
	require.LessOrEqual(t, len(sources.current)+len(sources.previous), 2*maxRepliesPerGeneration)
}

func createPeerAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(index)}), uint16(index>>8))
}

func BenchmarkFindReplySource(b *testing.B) {
	const peerCount = 1 << 14
	for name, local := range map[string]string{"one address": "192.0.2.1", "two addresses": "192.0.2.2"} {
		sources := replySources{soleAddress: netip.MustParseAddr("192.0.2.1"), current: map[netip.AddrPort]netip.Addr{}}
		for index := range peerCount {
			sources.recordArrival(createPeerAddress(index), netip.MustParseAddr(local))
		}
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				sources.findSource(createPeerAddress(index % peerCount))
			}
		})
	}
}

// sessionReflector authenticates the datagrams that start with 1, and answers each datagram twice: in a session and without one.
type sessionReflector struct {
	reflector
	port               *Port
	authenticatedCount uint64
}

func (r *sessionReflector) HandleDatagram(_ clock.Time, source netip.AddrPort, datagram []byte) {
	r.authenticatedCount += uint64(datagram[0])
	r.port.SendPlaintext(source, []byte("session"), &machine.Encryption{})
	r.port.SendDatagram(source, []byte("handshake"))
}

func TestOnlyAnAuthenticatedDatagramChangesTheSourceOfASession(t *testing.T) {
	loop, err := New(Config{})
	require.NoError(t, err)
	port, err := loop.Listen(PortConfig{PinsReplySource: true})
	require.NoError(t, err)
	server := &sessionReflector{port: port}
	port.SetAuthenticationCounter(func() uint64 { return server.authenticatedCount })
	port.Attach(server)
	go func() { _ = loop.Run(t.Context()) }()
	peer, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	require.NoError(t, peer.SetDeadline(time.Now().Add(20*time.Second)))
	exchange := func(host string, content byte) map[string]string {
		_, err := peer.WriteToUDPAddrPort([]byte{content}, netip.AddrPortFrom(netip.MustParseAddr(host), port.Address().Port()))
		require.NoError(t, err)
		sources, buffer := map[string]string{}, make([]byte, 16)
		for range 2 {
			size, source, err := peer.ReadFromUDPAddrPort(buffer)
			require.NoError(t, err)
			sources[string(buffer[:size])] = source.Addr().String()
		}
		return sources
	}
	exchange("127.0.0.2", 1)
	require.Equal(t, map[string]string{"session": "127.0.0.2", "handshake": "127.0.0.3"}, exchange("127.0.0.3", 0))
	exchange("127.0.0.3", 1)
	require.Equal(t, map[string]string{"session": "127.0.0.3", "handshake": "127.0.0.2"}, exchange("127.0.0.2", 0))
}
