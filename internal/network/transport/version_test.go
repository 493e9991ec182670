package transport

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/simnet"
)

func TestHandshakeSelectsTheLowerProtocolVersion(t *testing.T) {
	versions := []wire.ProtocolVersion{
		wire.MinProtocolVersion, wire.CurrentProtocolVersion, wire.CurrentProtocolVersion + 1,
	}
	for _, dialerVersion := range versions {
		for _, acceptorVersion := range versions {
			t.Run(fmt.Sprintf("dialer %d, acceptor %d", dialerVersion, acceptorVersion), func(t *testing.T) {
				f := newFixture(t, 1)
				f.handset.config.ProtocolVersion, f.server.config.ProtocolVersion = dialerVersion, acceptorVersion
				var observed []wire.ProtocolVersion
				for _, node := range []*testNode{f.handset, f.server} {
					node.OnEstablished(func(s *Session) { observed = append(observed, s.ProtocolVersion()) })
				}
				f.connectHandset()
				expected := min(dialerVersion, acceptorVersion)
				require.Equal(t, []wire.ProtocolVersion{expected, expected}, observed)
				f.requireConnectivity()
			})
		}
	}
}

func TestHandshakeBelowTheMinimumVersionIsRejectedWithItsReason(t *testing.T) {
	for _, version := range []wire.ProtocolVersion{wire.ProtocolVersion1, wire.MinProtocolVersion - 1} {
		f := newFixture(t, 1)
		f.server.config.ProtocolVersion = version
		var rejection error
		f.handset.OnRejected(func(_ *Session, err error) { rejection = err })
		session := f.dialServer()
		f.RunFor(time.Second)
		require.False(t, session.IsEstablished())
		require.ErrorIs(t, rejection, ErrWrongVersion)
		require.ErrorContains(t, rejection, fmt.Sprintf("version %d is below the minimum", version))
	}
}

func TestSessionFollowsTheVersionOfARestartedPeer(t *testing.T) {
	f := newFixture(t, 1)
	f.server.config.ProtocolVersion = wire.MinProtocolVersion
	session := f.connectHandset()
	require.Equal(t, wire.MinProtocolVersion, session.ProtocolVersion())
	f.server.restart()
	session.Send(kindText, nil)
	f.waitUntil(func() bool { return session.ProtocolVersion() == wire.CurrentProtocolVersion })
}

func TestInitiationWithALoweredVersionEstablishesNoSession(t *testing.T) {
	f := newFixture(t, 1)
	initiation := f.interceptDatagram(func() { f.dialServer() })
	lowered := bytes.Clone(initiation)
	lowered[initiationSize+1] = byte(wire.MinProtocolVersion)
	f.Filter = func(packet simnet.Packet) bool {
		return len(packet.Datagram) != len(lowered) || bytes.Equal(packet.Datagram, lowered)
	}
	f.injectDatagram(f.handset, f.server, lowered)
	f.RunFor(time.Second)
	require.Nil(t, f.server.session)
	require.Equal(t, 1, f.server.countDrops(DropUnauthenticated))
}
