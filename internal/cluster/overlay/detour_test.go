package overlay

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// requireDelivery sends messages of the sizes that a detour carries whole, splits and fragments.
func requireDelivery(ring *testRing, sender, receiver *testServer, received *[][]byte) {
	for _, size := range []int{1, maxPartSize, transport.MaxUnfragmentedSize, 100_000} {
		payload := bytes.Repeat([]byte{byte(size)}, size)
		*received = nil
		sender.host.Call(func() { sender.Send(receiver.SelfID(), wire.KindFloorRequest, payload) })
		ring.network.RunFor(time.Second)
		require.Equal(ring.t, [][]byte{payload}, *received, "size %d", size)
	}
}

func recordMessages(server *testServer) *[][]byte {
	var received [][]byte
	server.endpoint.Handle(wire.KindFloorRequest, transport.FromServers, func(_ *transport.Session, payload []byte) {
		received = append(received, bytes.Clone(payload))
	})
	return &received
}

func TestDetourLastsAsLongAsTheFailureOfALink(t *testing.T) {
	for _, isOneWay := range []bool{true, false} {
		ring, first, second := startPair(t)
		atFirst, atSecond := recordMessages(first), recordMessages(second)
		if ring.network.Block(first.host, second.host); !isOneWay {
			ring.network.Block(second.host, first.host)
		}
		ring.network.RunFor(3 * time.Second)
		declarationCount := first.Stats().DownDeclarations + second.Stats().DownDeclarations
		ring.network.RunFor(2 * DefaultHoldDown)
		requireDelivery(ring, first, second, atSecond)
		requireDelivery(ring, second, first, atFirst)

		ring.network.Heal()
		ring.network.RunFor(3 * time.Second)
		require.Nil(t, first.links[second.SelfID()].detour.intermediary)
		require.Nil(t, second.links[first.SelfID()].detour.intermediary)
		require.Equal(t, declarationCount, first.Stats().DownDeclarations+second.Stats().DownDeclarations)
	}
}

func TestDetourSurvivesARestartAndTheLossOfItsIntermediary(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 4, 16)
	ring.network.RunFor(3 * time.Second)
	first, second := ring.servers[0], ring.servers[1]
	ring.network.Block(first.host, second.host)
	ring.network.Block(second.host, first.host)
	second.host.Crash()
	ring.network.RunFor(3 * time.Second)
	require.False(t, first.IsAlive(second.SelfID()))
	ring.bootServer(second)
	received := recordMessages(second)
	ring.network.RunFor(10 * time.Second)
	requireDelivery(ring, first, second, received)

	for _, server := range ring.servers {
		if server.SelfID() == first.links[second.SelfID()].detour.intermediary.id {
			server.host.Crash()
		}
	}
	ring.network.RunFor(5 * time.Second)
	requireDelivery(ring, first, second, received)
}

// In a large ring, the only use of the links to the intermediary can be the detour.
func TestDetourOutlastsTheIdleTimeoutOfItsLegs(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 30, 16)
	ring.network.RunFor(2 * linkIdleTimeout)
	first := ring.servers[0]
	for _, second := range ring.servers[1:7] {
		for _, ends := range [][2]*testServer{{first, second}, {second, first}} {
			ends[0].host.Call(func() {
				ends[0].Watch(ends[1].SelfID())
				for _, peer := range ends[0].ListPeers() {
					ends[0].Suspect(peer)
				}
			})
		}
		ring.network.RunFor(3 * time.Second)
		ring.network.Block(first.host, second.host)
		ring.network.Block(second.host, first.host)
		ring.network.RunFor(10 * time.Second)
		declarationCount := first.Stats().DownDeclarations + second.Stats().DownDeclarations
		ring.network.RunFor(3 * linkIdleTimeout)
		require.True(t, first.IsAlive(second.SelfID()))
		require.Equal(t, declarationCount, first.Stats().DownDeclarations+second.Stats().DownDeclarations)
		ring.network.Heal()
	}
}

func TestSplitDatagramsAreJoinedInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sender, receiver detourSplitter
	for range 1000 {
		var expected, joined, messages [][]byte
		for index := range 1 + random.IntN(pendingPartCount) {
			datagram := bytes.Repeat([]byte{byte(index)}, machine.MaxDatagramSize-random.IntN(200))
			datagram[0]++
			expected, messages = append(expected, datagram), append(messages, sender.splitDatagram(wire.ID{1}, wire.ID{2}, datagram)...)
		}
		random.Shuffle(len(messages), func(i, j int) { messages[i], messages[j] = messages[j], messages[i] })
		for _, payload := range messages {
			message, isValid := decodeDetourMessage(payload)
			require.True(t, isValid)
			if datagram := receiver.joinParts(message); datagram != nil {
				joined = append(joined, datagram)
			}
		}
		require.ElementsMatch(t, expected, joined)
	}
}
