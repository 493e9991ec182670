package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/simnet"
)

func TestHandshakeAuthenticatesBothSides(t *testing.T) {
	f := newFixture(t, 1)
	require.Equal(t, f.server.Credentials().Identity, f.connectHandset().Peer())
	require.Equal(t, f.handset.Credentials().Identity, f.server.session.Peer())
	f.requireConnectivity()
}

func TestFirstMessageSurvivesLossOfAnyHandshakePacket(t *testing.T) {
	for _, dropped := range []packetType{packetInitiation, packetResponse, packetConfirmation} {
		// 24 losses outlast confirmationTimeout.
		for _, lossCount := range []int{1, 12, 24} {
			f := newFixture(t, 1)
			f.dropPackets(dropped, lossCount)
			f.handset.OnEstablished(func(session *Session) { session.Send(kindText, []byte("first")) })
			f.connectHandset()
			f.RunFor(time.Second)
			require.Equal(t, []string{"first"}, f.server.texts)
			require.Equal(t, 1, f.server.Stats().SessionCount)
		}
	}
}

func TestRejectionsReachTheDialer(t *testing.T) {
	refuseWith := func(err error) func(*fixture) {
		return func(f *fixture) { f.server.config.Authorize = func(identity.Identity) error { return err } }
	}
	for name, test := range map[string]struct {
		configure     func(*fixture)
		expectedError error
		expectedText  string
	}{
		"expired handset": {func(f *fixture) { f.renewCredentials(f.handset, -time.Hour) }, identity.ErrExpired, `"handset".*2029-12-31T23:00:00Z`},
		"expired server":  {func(f *fixture) { f.renewCredentials(f.server, -time.Hour) }, identity.ErrExpired, `"server".*2029-12-31T23:00:00Z`},
		"revoked":         {refuseWith(fmt.Errorf("%w: lost", identity.ErrRevoked)), identity.ErrRevoked, "handshake: certificate revoked: lost$"},
		"unauthorized":    {refuseWith(errors.New("not a child")), ErrUnauthorized, "not a child"},
		"wrong overlay": {func(f *fixture) {
			f.authority = mustSucceed(identity.NewAuthority(f.NewEntropy()))
			f.renewCredentials(f.server, 0)
		}, identity.ErrWrongOverlay, "belongs to overlay"},
		"handset instead of a server": {func(f *fixture) {
			f.server.SetCredentials(f.issueCredentials(identity.Request{Name: "relay", Kind: identity.KindHandset}))
		}, ErrUnexpectedPeer, `handset "relay"`},
		"certificate of another key": {func(f *fixture) {
			f.handset.Credentials().PrivateKey = mustSucceed(identity.GenerateKey(f.NewEntropy()))
		}, identity.ErrUntrusted, "handshake key"},
		"wrong version": {func(f *fixture) {
			f.Filter = func(packet simnet.Packet) bool { packet.Datagram[versionOffset]++; return true }
		}, ErrWrongVersion, "uses version 2"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			test.configure(f)
			f.handset.OnEstablished(func(session *Session) { session.Send(kindText, []byte("early")) })
			session := f.dialServer()
			f.waitUntil(func() bool { return len(f.handset.rejections) == 2 })
			require.ErrorIs(t, f.handset.rejections[0], test.expectedError)
			require.Regexp(t, test.expectedText, f.handset.rejections[0].Error())
			require.Greater(t, f.Now(), time.Second, "a rejected session must back off")
			require.False(t, session.IsEstablished())
			require.Zero(t, f.server.Stats().SessionCount)
			require.Empty(t, f.server.texts)
		})
	}
}

func TestDialChecksExpectedIDAndAcceptInbound(t *testing.T) {
	f := newFixture(t, 1)
	relay := f.addNode(simnet.HostConfig{Name: "relay"}, identity.KindHandset)
	matching := f.handset.Dial(relay.host.Address(), wire.HandsetID("relay"))
	mismatching := f.handset.Dial(f.server.host.Address(), wire.ServerID("other"))
	f.RunFor(time.Second)
	require.False(t, matching.IsEstablished() || mismatching.IsEstablished())
	require.Positive(t, relay.countDrops(DropUnauthorized))
	require.ErrorIs(t, f.handset.rejections[0], ErrUnexpectedPeer)
	relay.SetAcceptInbound(true)
	f.waitUntil(matching.IsEstablished)
}

func TestAdmissionIsBoundedAndPrefersValidatedAddresses(t *testing.T) {
	f := newFixture(t, 1)
	initiation := f.interceptDatagram(func() { f.dialServer().Close() })
	// For 200 ms, ten times the admission rate arrives from a simulated host that never answers.
	silentAddress := f.AddHost(simnet.HostConfig{Name: "silent"}).Address().Addr()
	for index := range 2000 {
		binary.BigEndian.PutUint32(initiation[1:], uint32(index))
		f.Inject(netip.AddrPortFrom(silentAddress, uint16(index)), f.server.host.Address(), initiation, time.Duration(index)*admissionInterval/10)
	}
	f.RunFor(100 * time.Millisecond)
	require.LessOrEqual(t, len(f.server.acceptor.answered), 100+admissionBurst)
	require.LessOrEqual(t, len(f.server.acceptor.queued), cookieThreshold)
	require.Positive(t, f.server.countDrops(DropOverloaded))
	require.Less(t, f.server.Stats().BytesSent, f.server.Stats().BytesReceived)

	f.RunFor(admissionInterval / 2)
	session := f.dialServer()
	f.RunFor(time.Millisecond)
	require.NotEqual(t, make([]byte, cookieSize), session.dialer.packet[cookieOffset:ephemeralOffset])
	require.True(t, f.RunUntil(session.IsEstablished, (cookieThreshold+5)*admissionInterval))
	f.RunFor(2 * confirmationTimeout)
	require.Empty(t, f.server.acceptor.handshakesByRemote)
	require.Empty(t, f.server.acceptor.unconfirmed)
}
