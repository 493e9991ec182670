package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/simnet"
)

func TestDialedSessionSurvivesPeerRestart(t *testing.T) {
	f := newFixture(t, 1)
	session := f.connectHandset()
	oldTag := session.GetTagKey().ComputeTag([32]byte{1})
	delayed := f.interceptDatagram(func() { f.server.session.Send(kindText, []byte("earlier instance")) })
	f.server.restart()
	session.Send(kindText, []byte("lost"))
	f.RunFor(2 * initialRetryInterval)

	f.injectDatagram(f.server, f.handset, delayed)
	require.Empty(t, f.handset.texts)
	require.Same(t, session, f.handset.session)
	require.NotEqual(t, oldTag, session.GetTagKey().ComputeTag([32]byte{1}))
	require.Equal(t, f.server.session.GetTagKey().ComputeTag([32]byte{1}), session.GetTagKey().ComputeTag([32]byte{1}))
	f.requireConnectivity()
}

func TestRestartIsNoticedIfThePeerAnswersFromAnotherAddress(t *testing.T) {
	f := newFixture(t, 1)
	secondAddress := f.AddHost(simnet.HostConfig{Name: "second interface"}).Address()
	f.Filter = func(packet simnet.Packet) bool {
		if packet.Source == f.server.host {
			f.Inject(secondAddress, f.handset.host.Address(), packet.Datagram, f.BaseDelay)
		}
		return packet.Source != f.server.host
	}
	f.connectHandset()
	f.server.restart()
	f.exchangeTexts(10)
	f.requireConnectivity()
}

func TestRepeatedHandshakeLosesNoMessage(t *testing.T) {
	for name, trigger := range map[string]func(*fixture){
		"dialer counter":   func(f *fixture) { f.handset.session.sendKeys.sendCounter = rekeyCounter - 5 },
		"acceptor counter": func(f *fixture) { f.server.session.sendKeys.sendCounter = rekeyCounter - 5 },
		"renewal":          func(f *fixture) { f.renewCredentials(f.handset, 0) },
		"false hint": func(f *fixture) {
			f.injectDatagram(f.server, f.handset, appendPrefix(nil, packetUnknownSession, f.handset.session.sendKeys.remoteIndex))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			dialed := f.connectHandset()
			accepted, tag := f.server.session, dialed.GetTagKey().ComputeTag([32]byte{1})
			f.dropPackets(packetConfirmation, 2)
			trigger(f)
			f.requireConnectivity()
			require.EqualValues(t, 2, f.server.Stats().HandshakesCompleted)
			require.Same(t, accepted, f.server.session)
			require.Equal(t, f.handset.Credentials().Serial, accepted.Peer().Serial)
			require.Equal(t, tag, accepted.GetTagKey().ComputeTag([32]byte{1}))
			require.NotEqual(t, tag, accepted.GetTagKey().ComputeTag([32]byte{2}))
			require.Less(t, max(dialed.sendKeys.sendCounter, accepted.sendKeys.sendCounter), uint32(100))
		})
	}
}

func TestCounterNeverWraps(t *testing.T) {
	f := newFixture(t, 1)
	keys := f.connectHandset().sendKeys
	keys.sendCounter = maxCounter - 3
	f.server.SetAcceptInbound(false)
	f.exchangeTexts(10)
	require.Equal(t, []string{"0", "1", "2"}, f.server.texts)
	require.Equal(t, uint32(maxCounter), keys.sendCounter)
	f.server.SetAcceptInbound(true)
	f.RunFor(2 * maxRetryInterval)
	f.requireConnectivity()
}

func TestAuthorityRotationKeepsTheSession(t *testing.T) {
	f := newFixture(t, 1)
	f.connectHandset()
	for range 3 {
		f.authority = mustSucceed(f.authority.AdvanceRotation(f.NewEntropy()))
		for _, node := range []*testNode{f.handset, f.server} {
			f.renewCredentials(node, 0)
			f.requireConnectivity()
		}
	}
	require.EqualValues(t, 4, f.server.Stats().HandshakesCompleted)
	require.Zero(t, f.server.closedCount)
	require.Empty(t, f.handset.rejections)
}

func TestAuthorityRotationEndsTheSessionsOfTheOldKey(t *testing.T) {
	rotateAuthority := func(f *fixture, node *testNode) {
		f.connectHandset()
		for range 3 {
			f.requireConnectivity()
			f.authority = mustSucceed(f.authority.AdvanceRotation(f.NewEntropy()))
			f.renewCredentials(node, 0)
		}
	}
	t.Run("inbound", func(t *testing.T) {
		f := newFixture(t, 1)
		rotateAuthority(f, f.server)
		f.server.CloseUntrustedSessions()
		require.Equal(t, 1, f.server.closedCount)
	})
	t.Run("dialed", func(t *testing.T) {
		f := newFixture(t, 1)
		session := f.connectHandset()
		for range 3 {
			f.authority = mustSucceed(f.authority.AdvanceRotation(f.NewEntropy()))
		}
		f.renewCredentials(f.handset, 0)
		f.exchangeTexts(int(2*IdleTimeout/(20*time.Millisecond)) + 1)
		require.False(t, session.IsEstablished())
	})
}

func TestServerRenewalIsFetchedWhenTheOldCertificateExpires(t *testing.T) {
	f := newFixture(t, 1)
	f.renewCredentials(f.server, 30*time.Second)
	session := f.connectHandset()
	f.renewCredentials(f.server, 0)
	for f.Now() < 3*IdleTimeout {
		f.requireConnectivity()
	}
	require.Equal(t, f.server.Credentials().Serial, session.Peer().Serial)
}

func TestCertificateExpiryEndsAnActiveSession(t *testing.T) {
	for nodeIndex := range 2 {
		f := newFixture(t, 1)
		node := []*testNode{f.handset, f.server}[nodeIndex]
		f.renewCredentials(node, 30*time.Second)
		session := f.connectHandset()
		for session.IsEstablished() || len(f.handset.rejections) == 0 {
			require.Less(t, f.Now(), 3*IdleTimeout)
			f.exchangeTexts(1)
		}
		require.ErrorIs(t, f.handset.rejections[0], identity.ErrExpired)
		f.renewCredentials(node, 0)
		f.RunFor(2 * rejectedRetryInterval)
		f.requireConnectivity()
	}
}

func TestRevocationClosesTheSessionAndRejectsTheNextHandshake(t *testing.T) {
	f := newFixture(t, 1)
	f.connectHandset()
	f.server.config.Authorize = func(identity.Identity) error { return identity.ErrRevoked }
	f.server.CloseSessions(func(peer identity.Identity) bool { return peer.Name == "handset" })
	require.True(t, f.server.session.IsClosed())
	f.RunFor(time.Second)
	require.ErrorIs(t, f.handset.rejections[0], identity.ErrRevoked)
	require.Zero(t, f.handset.closedCount)
}

func TestIdleSessionSendsNothingAndExpires(t *testing.T) {
	f := newFixture(t, 1)
	session := f.connectHandset()
	fingerprint := f.Fingerprint()
	f.RunFor(IdleTimeout - time.Second)
	require.Zero(t, f.server.closedCount)
	f.RunFor(2 * time.Second)
	require.Equal(t, 1, f.server.closedCount)
	require.Equal(t, fingerprint, f.Fingerprint())
	session.Send(kindText, []byte("lost"))
	f.RunFor(time.Second)
	f.requireConnectivity()
}

func TestCloseDeliversPendingMessages(t *testing.T) {
	f := newFixture(t, 1)
	session := f.connectHandset()
	session.Send(kindText, []byte("last"))
	session.Close()
	session.Close()
	f.RunFor(time.Second)
	require.Equal(t, []string{"last"}, f.server.texts)
	require.Equal(t, []int{1, 1}, []int{f.handset.closedCount, f.server.closedCount})
}

// runRandomFaults checks recovery from random faults on a lossy link, and returns the fingerprint.
func runRandomFaults(t *testing.T, seed uint64) uint64 {
	f := newFixture(t, seed)
	f.handset.host.SetLink(lossyLink)
	session := f.connectHandset()
	faults := []func(){
		f.server.restart,
		f.handset.host.ChangeAddress,
		func() { f.renewCredentials(f.handset, 0) },
		func() { f.server.CloseSessions(func(identity.Identity) bool { return true }) },
		func() { f.RunFor(2 * IdleTimeout) },
		func() { session.Send(kindCustom, make([]byte, 20_000)) },
		func() { f.server.session.Send(kindCustom, make([]byte, 100_000)) },
	}
	for range 20 {
		faults[f.Random().IntN(len(faults))]()
		f.exchangeTexts(f.Random().IntN(15))
	}
	f.handset.host.SetLink(netem.Profile{})
	f.exchangeTexts(150)
	f.requireConnectivity()
	f.requireLargeMessageDelivery()

	session.Close()
	f.RunFor(2 * confirmationTimeout)
	for _, node := range []*testNode{f.handset, f.server} {
		require.Zero(t, len(node.sessions)+len(node.keysByIndex)+len(node.dialersByIndex)+len(node.dialersByRemote), "seed %d", seed)
		require.Equal(t, clock.Never, node.NextDeadline(), "seed %d", seed)
	}
	return f.Fingerprint()
}

func TestSessionRecoversFromRandomFaultsWithoutLeaks(t *testing.T) {
	for seed := range uint64(200) {
		runRandomFaults(t, seed)
	}
}

func TestExecutionIsDeterministic(t *testing.T) {
	expected := runRandomFaults(t, 1)
	require.Equal(t, expected, runRandomFaults(t, 1))
}

func TestSilentSessionEndsSoonerOnceItsHandsetHasANewerOne(t *testing.T) {
	f := newFixture(t, 1)
	f.connectHandset()
	abandoned := f.server.session
	f.handset.restart()
	f.RunFor(SilenceLimit)
	require.False(t, abandoned.IsClosed())

	inUse := f.connectHandset()
	f.RunFor(time.Millisecond)
	require.True(t, abandoned.IsClosed())

	f.connectHandset()
	for range 4 {
		f.RunFor(SilenceLimit / 2)
		inUse.Send(kindText, nil)
	}
	f.RunFor(time.Second)
	require.Len(t, f.server.texts, 4, "an older session stays while it is in use")
	require.Equal(t, 1, f.server.closedCount)
}
