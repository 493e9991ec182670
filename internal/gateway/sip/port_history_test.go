package sip

import (
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

// loadSavedPorts returns the history that a gateway would have if it started now.
func loadSavedPorts(gateway *Gateway, ports PortRange) *portHistory {
	history := newPortHistory(ports, slog.Default())
	history.loadAccount(testUser, gateway.portHistory.stores[testUser])
	return history
}

// Both phones are behind a NAT that changes their ports. The first is silent from the crash until the second's answer.
func TestSilentPhoneOfACrashedGatewayCannotTakeOverACall(t *testing.T) {
	gateway := startIsolatedGateway(t)
	first := connectCaller(t, gateway, "*9north")
	first.ssrc = 9
	port := first.answer.AudioAddress.Port()
	var history *portHistory
	require.Eventually(t, func() bool {
		first.sendFrames(createFrames("before the crash", 1))
		history = loadSavedPorts(gateway, PortRange{First: port - 2, Last: port + 1})
		return len(history.uses) == 1 && history.uses[0].SSRC == first.ssrc
	}, testTimeout, time.Millisecond)
	for range 20 {
		require.Equal(t, []uint16{port - 2, port}, history.listCandidates("second"))
	}

	socket, public := mediaSocket{}, netip.MustParseAddr("127.0.0.3")
	_, socket.foreignUses = history.beginUse("second", port) // No other pair is free.
	commonPort := getLocalPort(first.audio.UDPConn)          // Both phones offer it.
	require.Equal(t, [2]uint16{commonPort, getLocalPort(first.control.UDPConn)}, socket.foreignUses[0].OfferedPorts)
	socket.setRemoteAddress(netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), commonPort), public)
	require.False(t, socket.latchSource(netip.AddrPortFrom(public, 6000), netip.Addr{}, first.ssrc))
	require.False(t, socket.latchSource(netip.AddrPortFrom(public, commonPort), netip.Addr{}, first.ssrc))
	require.True(t, socket.latchSource(netip.AddrPortFrom(public, 5000), netip.Addr{}, 1))

	require.Equal(t, sip.StatusOK, first.sendRequest(sip.BYE, "").StatusCode)
	require.Eventually(t, func() bool { return len(loadSavedPorts(gateway, PortRange{}).uses) == 0 }, testTimeout, time.Millisecond)
}

// The earlier phone has offered the ports 4000 and 4001, and its NAT has mapped the first to 6000.
func TestOnlyANewOfferedPortIdentifiesACallerWithTheSSRCOfAnEarlierCall(t *testing.T) {
	const fixedSSRC = 9
	private, public := netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")
	for _, test := range []struct {
		name                     string
		audioPort, floorPort     uint16
		hasAudio, hasFloorStream bool
	}{
		{"new ports", 5000, 5001, true, true},
		{"earlier floor port", 5000, 4001, true, false},
		{"earlier offered ports", 4000, 4001, false, false},
		{"earlier source ports", 6000, 6001, false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			history := newPortHistory(PortRange{}, slog.Default())
			earlier, _ := history.beginUse("first", 100)
			history.setOfferedPorts(earlier, 4000, 4001)
			history.setStream(earlier, streamID{netip.AddrPortFrom(public, 6000), fixedSSRC})
			history.setOfferedPorts(earlier, 0, 0)
			_, foreignUses := history.beginUse("second", 100)
			audio := &mediaSocket{foreignUses: foreignUses}
			control := &mediaSocket{foreignUses: foreignUses, audio: audio}
			audio.setRemoteAddress(netip.AddrPortFrom(private, test.audioPort), public)
			control.setRemoteAddress(netip.AddrPortFrom(private, test.floorPort), public)
			latchPort := func(socket *mediaSocket, port uint16) bool {
				return socket.latchSource(netip.AddrPortFrom(public, port), netip.Addr{}, fixedSSRC)
			}
			requireEarlierPhoneRefused := func() {
				for _, port := range []uint16{4000, 6000, 7000} {
					require.False(t, latchPort(audio, port), "RTP from port %d", port)
					require.False(t, latchPort(control, port+1), "floor message from port %d", port+1)
				}
			}
			requireEarlierPhoneRefused()
			require.Equal(t, test.hasAudio, latchPort(audio, test.audioPort))
			requireEarlierPhoneRefused()
			require.Equal(t, test.hasFloorStream, latchPort(control, test.floorPort))
			requireEarlierPhoneRefused()
		})
	}
}

func TestPortsStayReservedUnlessThePhoneAnswersTheBye(t *testing.T) {
	gateway := startIsolatedGateway(t)
	reachable, unreachable := connectCaller(t, gateway, "*9north"), connectCaller(t, gateway, "*9south")
	endCalls(gateway, reachable.callID)
	reachable.answerBye()
	for _, ended := range []*caller{reachable, unreachable} {
		require.Eventually(t, func() bool { return !endCalls(gateway, ended.callID) }, testTimeout, time.Millisecond)
	}
	require.Eventually(t, func() bool {
		uses := loadSavedPorts(gateway, PortRange{}).uses
		return len(uses) == 1 && uses[0].Port == unreachable.answer.AudioAddress.Port()
	}, testTimeout, time.Millisecond)
}

func TestAccountPrefersItsOwnEarlierPortsAndKeepsABoundedNumber(t *testing.T) {
	history := newPortHistory(PortRange{First: 100, Last: 105}, slog.Default())
	history.loadAccount("ann", &client.MemoryAlarmStore{})
	history.beginUse("bob", 100)
	active, _ := history.beginUse("ann", 102)
	require.Equal(t, []uint16{104, 102, 100}, history.listCandidates("ann"))
	for range 2 * maxEndedUses {
		use, foreign := history.beginUse("ann", 104)
		require.Empty(t, foreign)
		history.setStream(use, streamID{netip.MustParseAddrPort("127.0.0.3:5000"), 1})
		history.endUse(use, true)
	}
	require.Len(t, history.uses, maxEndedUses+3)
	require.Contains(t, history.uses, active)
}
