package simnet

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/network/netem"
)

func TestNATPassesOnlyRepliesToItsBindings(t *testing.T) {
	for name, profile := range map[string]netem.NATProfile{
		"filtering": {FilteringFraction: 1, Timeout: time.Minute},
		"symmetric": {SymmetricFraction: 1, Timeout: time.Minute},
	} {
		network, server, peer := startPair()
		inside := startMachine(network, HostConfig{})
		inside.host.Access = netem.NewAccess(netem.AccessProfile{NAT: profile}, 1)
		sendAndRun := func(sender *recordingMachine, destination netip.AddrPort, text string) {
			sender.sender.SendDatagram(destination, []byte(text))
			network.RunFor(time.Second)
		}
		sendAndRun(inside, server.host.Address(), "request")
		sendAndRun(server, server.lastSource, "reply")
		sendAndRun(peer, server.lastSource, "unsolicited")
		sendAndRun(inside, peer.host.Address(), "open")
		sendAndRun(peer, server.lastSource, "to the address that the server saw")
		network.RunFor(time.Minute)
		sendAndRun(server, server.lastSource, "late")

		expected := []string{"reply", "to the address that the server saw"}
		if name == "symmetric" {
			expected = expected[:1]
		}
		assert.Equal(t, expected, inside.received, name)
	}
}

func TestCapacityCoversSentAndReceivedDatagrams(t *testing.T) {
	network, client, server := startPair()
	server.host.SetCapacity(1000)
	for range 20_000 {
		client.sendText(server, "request")
	}
	for range 500 {
		server.sendText(client, "reply")
	}
	network.RunFor(250 * time.Millisecond)
	assert.InDelta(t, 250, len(client.received), 1)
	assert.Empty(t, server.received)
	network.RunFor(1250 * time.Millisecond)
	assert.InDelta(t, 1000, len(server.received), 64)

	network.RunFor(time.Minute)
	assert.Positive(t, server.host.Counters().PacketsDropped)
	assert.EqualValues(t, 20_000-server.host.Counters().PacketsDropped, len(server.received))
}

func TestStallDefersDatagramsTimersAndCalls(t *testing.T) {
	network, client, server := startPair()
	runCount := 0
	server.AfterFunc(10*time.Millisecond, func() { runCount++ })
	server.host.Stall(time.Second)
	server.host.Call(func() { runCount++ })
	for range 2 * socketBufferLimit {
		client.sendText(server, "request")
	}
	network.RunFor(time.Second - 1)
	assert.Zero(t, runCount+len(server.received))
	network.RunFor(1)
	assert.Equal(t, 2, runCount)
	assert.Len(t, server.received, 2*socketBufferLimit)
}
