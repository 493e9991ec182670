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
	_, socket.foreignStreams = history.beginUse("second", port) // No other pair is free.
	socket.setRemoteAddress(netip.MustParseAddrPort("127.0.0.2:4000"), public)
	require.False(t, socket.latchSource(netip.AddrPortFrom(public, 6000), netip.Addr{}, first.ssrc))
	require.False(t, socket.latchSource(netip.AddrPortFrom(public, 4000), netip.Addr{}, first.ssrc))
	require.True(t, socket.latchSource(netip.AddrPortFrom(public, 5000), netip.Addr{}, 1))

	require.Equal(t, sip.StatusOK, first.sendRequest(sip.BYE, "").StatusCode)
	require.Eventually(t, func() bool { return len(loadSavedPorts(gateway, PortRange{}).uses) == 0 }, testTimeout, time.Millisecond)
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
