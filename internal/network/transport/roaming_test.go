package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/testing/simnet"
)

func TestSessionFollowsAnAddressChangeWithoutAHandshake(t *testing.T) {
	f := newFixture(t, 1)
	session := f.connectHandset()
	f.handset.host.ChangeAddress()
	session.Send(kindText, nil)
	f.RunFor(4 * f.BaseDelay)
	require.Equal(t, f.handset.host.Address(), f.server.session.RemoteAddress())
	f.requireConnectivity()
	require.EqualValues(t, 1, f.server.Stats().HandshakesCompleted)
}

func TestDialerFollowsARoamingRelay(t *testing.T) {
	f := newFixture(t, 1)
	relay := f.addNode(simnet.HostConfig{Name: "relay"}, identity.KindHandset)
	relay.SetAcceptInbound(true)
	session := f.handset.Dial(relay.host.Address(), relay.Credentials().ID)
	f.RunFor(time.Second)
	relay.host.ChangeAddress()
	relay.session.Send(kindText, nil)
	f.waitUntil(func() bool { return session.RemoteAddress() == relay.host.Address() })
}

func TestUnvalidatedAddressReceivesAtMostThreeTimesItsBytes(t *testing.T) {
	f := newFixture(t, 1)
	session := f.connectHandset()
	unrelated := f.addNode(simnet.HostConfig{Name: "unrelated"}, identity.KindHandset)
	datagram := f.interceptDatagram(func() { session.Send(kindText, nil) })
	f.injectDatagram(unrelated, f.server, datagram)
	for range 100 {
		f.server.session.Send(kindText, make([]byte, 100))
		f.RunFor(20 * time.Millisecond)
	}
	require.LessOrEqual(t, int(unrelated.Stats().BytesReceived), amplificationFactor*len(datagram))
	require.Len(t, f.handset.texts, 100)
}

func TestDelayedDatagramDoesNotRestoreTheOldAddress(t *testing.T) {
	f := newFixture(t, 1)
	session, oldAddress := f.connectHandset(), f.handset.host.Address()
	f.Inject(oldAddress, f.server.host.Address(), f.interceptDatagram(func() { session.Send(kindText, nil) }), time.Second)
	f.handset.host.ChangeAddress()
	session.Send(kindText, nil)
	f.waitUntil(func() bool { return len(f.server.texts) == 2 })
	require.Nil(t, f.server.session.candidate)
}
