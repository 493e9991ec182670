package sip

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

// Both phones are behind a NAT that changes their ports. The first has been silent since before the call.
func TestSilentStreamOfAnEarlierCallDoesNotExcludeTheCaller(t *testing.T) {
	socket, public := mediaSocket{awaitsAnswer: true}, netip.MustParseAddr("127.0.0.3")
	socket.setRemoteAddress(netip.MustParseAddrPort("127.0.0.2:4000"), public)
	socket.acceptStreams()
	socket.latchSource(netip.AddrPortFrom(public, 6000), netip.Addr{}, 9)
	isAccepted := socket.latchSource(netip.AddrPortFrom(public, 5000), netip.Addr{}, 1)
	knownissue.ExpectFailure(t, "gateways-2", func(t knownissue.T) { assert.True(t, isAccepted) })
}
