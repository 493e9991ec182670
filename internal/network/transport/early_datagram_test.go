package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/simnet"
)

func TestDatagramsThatOvertakeAHandshakeAreNoOverload(t *testing.T) {
	f := newFixture(t, 1)
	f.Filter = func(packet simnet.Packet) bool { return parsePacketType(packet.Datagram) != packetConfirmation }
	const datagramSize, datagramCount = 1000, maxEarlyBytes/1000 + 2
	f.handset.OnEstablished(func(session *Session) {
		for range datagramCount {
			session.Send(kindText, make([]byte, datagramSize))
			session.Flush()
		}
	})
	f.dialServer()
	f.RunFor(100 * time.Millisecond)
	require.Positive(t, f.server.countDrops(DropOverloaded)+f.server.countDrops(DropUnknownSession))
	assert.Zero(t, f.server.countDrops(DropOverloaded))
}
