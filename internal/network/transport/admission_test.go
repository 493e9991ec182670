package transport

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/testing/simnet"
)

// queueHandshakes returns dials that fill the server's queue for 10 s.
func (f *fixture) queueHandshakes() (sessions []*Session) {
	f.server.SetHandshakeRate(10)
	for range 100 + admissionBurst {
		sessions = append(sessions, f.dialServer())
	}
	f.RunFor(time.Second)
	return sessions
}

func TestQueuedDialersRetransmitRarelyAndAreAllAdmitted(t *testing.T) {
	f := newFixture(t, 1)
	sessions := f.queueHandshakes()
	require.False(t, f.RunUntil(func() bool { return f.server.Stats().HandshakesCompleted == uint64(len(sessions)) }, 8*time.Second))
	f.RunFor(2 * time.Second)
	require.False(t, slices.ContainsFunc(sessions, func(session *Session) bool { return !session.IsAccepted() }))
	require.Less(t, f.handset.Stats().DatagramsSent, uint64(6*len(sessions)))
	require.Less(t, sessions[len(sessions)-1].RoundTripTime(), 10*time.Millisecond, "the time in the queue is no part of it")
}

func TestUrgentHandshakeOvertakesTheQueue(t *testing.T) {
	f := newFixture(t, 1)
	f.queueHandshakes()
	queued := f.handset
	f.handset = f.addNode(simnet.HostConfig{Name: "alarming"}, identity.KindHandset)
	session := f.dialServer()
	require.False(t, f.RunUntil(session.IsEstablished, time.Second))
	f.handset.host.Call(f.handset.ExpediteHandshakes)
	require.True(t, f.RunUntil(session.IsEstablished, 10*time.Millisecond))
	require.Less(t, queued.Stats().HandshakesCompleted, uint64(50))
}

func TestInProcessHandshakesHaveARateOfTheirOwn(t *testing.T) {
	f := newFixture(t, 1)
	f.queueHandshakes()
	queued := f.handset
	previousCount := queued.Stats().HandshakesCompleted
	f.handset = f.addNode(simnet.HostConfig{Name: "page"}, identity.KindHandset)
	f.handset.host.SetAddress(netip.AddrPortFrom(machine.InProcessPrefix.Addr(), 1))
	for range 1000 {
		f.dialServer()
	}
	f.RunFor(time.Second)
	require.InDelta(t, int(time.Second/inProcessInterval), f.handset.Stats().HandshakesCompleted, 2*admissionBurst)
	require.InDelta(t, 10, queued.Stats().HandshakesCompleted-previousCount, 1)
}

func TestInProcessHandshakesSlowDownUnderContention(t *testing.T) {
	f := newFixture(t, 1)
	f.handset = f.addNode(simnet.HostConfig{Name: "page"}, identity.KindHandset)
	f.handset.host.SetAddress(netip.AddrPortFrom(machine.InProcessPrefix.Addr(), 1))
	for range 200 {
		f.dialServer()
	}
	for range 40 {
		f.server.host.Stall(24 * time.Millisecond)
		f.RunFor(25 * time.Millisecond)
	}
	require.Less(t, f.handset.Stats().HandshakesCompleted, uint64(100))
	f.RunFor(time.Second)
	require.EqualValues(t, 200, f.handset.Stats().HandshakesCompleted)
}

func TestQueuedHandsetsCountAsWaiting(t *testing.T) {
	const sessionCount = 1000
	f := newFixture(t, 1)
	requireWaitUntilConnected := func() {
		f.RunFor(100 * time.Millisecond)
		require.True(t, f.server.HasWaitingPeers())
		f.waitUntil(func() bool { return f.server.Stats().HandshakesCompleted == sessionCount })
		require.False(t, f.server.HasWaitingPeers())
	}
	for range sessionCount {
		f.dialServer()
	}
	requireWaitUntilConnected()
	f.RunFor(5 * time.Second)
	sessionList := f.server.ExportHandsetSessions()
	f.server.restart()
	require.NoError(t, f.server.ReportLostSessions(sessionList))
	requireWaitUntilConnected()
}

func TestDatagramsOfAServerOutageDoNotCountAsMissing(t *testing.T) {
	f := newFixture(t, 1)
	f.handset = f.addNode(simnet.HostConfig{Name: "peer"}, identity.KindServer)
	f.connectHandset()
	for _, lostCount := range []int{10, 100} {
		f.Filter = func(simnet.Packet) bool { return false }
		f.exchangeTexts(lostCount)
		f.Filter = nil
		f.exchangeTexts(1)
		require.InDelta(t, 10, f.server.Stats().ServerDatagramsMissing, 1)
	}
}

func TestSessionListOmitsHandsetsOfTheSameProcess(t *testing.T) {
	f := newFixture(t, 1)
	f.connectHandset()
	sessionList := f.server.ExportHandsetSessions()
	require.Len(t, sessionList, 1+sessionListEntrySize)
	f.handset = f.addNode(simnet.HostConfig{Name: "page"}, identity.KindHandset)
	f.handset.host.SetAddress(netip.AddrPortFrom(machine.InProcessPrefix.Addr(), 1))
	f.connectHandset()
	require.Equal(t, sessionList, f.server.ExportHandsetSessions())
}
