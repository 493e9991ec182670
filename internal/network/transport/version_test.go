package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/simnet"
)

func TestHandshakeSelectsTheLowerProtocolVersion(t *testing.T) {
	versions := []wire.ProtocolVersion{wire.ProtocolVersion1, wire.ProtocolVersion2, wire.ProtocolVersion2 + 1}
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

func TestSessionFollowsTheVersionOfARestartedPeer(t *testing.T) {
	f := newFixture(t, 1)
	f.server.config.ProtocolVersion = wire.ProtocolVersion1
	session := f.connectHandset()
	require.Equal(t, wire.ProtocolVersion1, session.ProtocolVersion())
	f.server.restart()
	session.Send(kindText, nil)
	f.waitUntil(func() bool { return session.ProtocolVersion() == wire.CurrentProtocolVersion })
}

func TestInitiationThatLostItsVersionFieldEstablishesNoSession(t *testing.T) {
	f := newFixture(t, 1)
	initiation := f.interceptDatagram(func() { f.dialServer() })
	f.Filter = func(packet simnet.Packet) bool { return len(packet.Datagram) <= initiationSize }
	f.injectDatagram(f.handset, f.server, initiation[:initiationSize])
	f.RunFor(time.Second)
	require.Nil(t, f.server.session)
	require.Equal(t, 1, f.server.countDrops(DropUnauthenticated))
}
