package transport

import (
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/simnet"
)

type discardingSender struct{}

func (discardingSender) SendDatagram(netip.AddrPort, []byte) {}

func TestMessagesShareADatagramUntilFlush(t *testing.T) {
	f := newFixture(t, 1)
	session := f.connectHandset()
	sentBefore := f.handset.Stats().DatagramsSent
	session.Send(kindText, []byte("a"))
	session.Send(kindText, nil)
	session.Flush()
	session.Send(kindText, []byte("c"))
	f.RunFor(time.Second)
	require.Equal(t, []string{"a", "", "c"}, f.server.texts)
	require.Equal(t, sentBefore+2, f.handset.Stats().DatagramsSent)
}

func TestSendAndComputeTagDoNotAllocate(t *testing.T) {
	f := newFixture(t, 1)
	session := f.connectHandset()
	f.handset.env.Sender = discardingSender{}
	require.Zero(t, testing.AllocsPerRun(100, func() {
		tag := session.GetTagKey().ComputeTag([32]byte{})
		session.Send(kindText, tag[:])
		f.handset.Advance(f.handset.now())
	}))
}

func TestLoopbackSessionDeliversDuringAdvance(t *testing.T) {
	f := newFixture(t, 1)
	session, large := f.server.LoopbackSession(), f.generateText(5000)
	session.Close()
	session.Send(kindText, []byte(large))
	session.Send(kindText, []byte("small"))
	require.Empty(t, f.server.texts)
	f.server.Advance(f.server.now())
	require.Equal(t, []string{large, "small"}, f.server.texts)
	require.Equal(t, f.server.Credentials().ID, session.Peer().ID)
}

// BenchmarkFanOut measures one 100-byte message to each of 2,000 sessions, without a socket.
func BenchmarkFanOut(b *testing.B) {
	const sessionCount = 2000
	readHeapSize := func() float64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return float64(memory.HeapAlloc)
	}
	f := newFixture(b, 1)
	heapBefore := readHeapSize()
	var sessions []*Session
	for range sessionCount {
		f.connectHandset()
		f.exchangeTexts(1)
		sessions = append(sessions, f.server.session)
	}
	f.RunFor(2 * confirmationTimeout)
	sessionSize := (readHeapSize() - heapBefore) / (2 * sessionCount)
	f.server.env.Sender = discardingSender{}
	payload := make([]byte, 100)
	for b.Loop() {
		for _, session := range sessions {
			session.Send(kindText, payload)
		}
		f.server.flushSessions()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*sessionCount), "ns/datagram")
	b.ReportMetric(sessionSize, "bytes/session")
}

// BenchmarkHandshake measures both sides together.
func BenchmarkHandshake(b *testing.B) {
	f := newFixture(b, 1)
	for b.Loop() {
		f.connectHandset().Close()
	}
}

func TestDatagramIsDeferrableOnlyIfAllItsMessagesAre(t *testing.T) {
	f := newFixture(t, 1)
	session := f.connectHandset()
	for _, flags := range [][]bool{{true}, {false}, {true, true}, {true, false}, {false, true}} {
		datagram := f.interceptDatagram(func() {
			for _, isDeferrable := range flags {
				session.SendWithOptions(kindText, nil, SendOptions{IsDeferrable: isDeferrable})
			}
		})
		require.Equal(t, !slices.Contains(flags, false), datagram[0]&machine.DeferrableFlag != 0, "flags %v", flags)

		f.server.texts = nil
		altered := slices.Clone(datagram)
		altered[0] ^= machine.DeferrableFlag
		f.injectDatagram(f.handset, f.server, altered)
		require.Empty(t, f.server.texts, "the flag must be authenticated")
		f.injectDatagram(f.handset, f.server, datagram)
		require.Len(t, f.server.texts, len(flags))
	}
}

func TestDatagramsToServersSelectTheirQueue(t *testing.T) {
	const kindAlarm wire.Kind = 144
	f := newFixture(t, 1)
	getQueue := func(session *Session, kind wire.Kind, options SendOptions) machine.Queue {
		return machine.SelectQueue(f.interceptDatagram(func() {
			session.Send(kindText, nil)
			session.SendWithOptions(kind, nil, options)
		}))
	}
	session, protected := f.connectHandset(), SendOptions{IsProtected: true}
	require.Equal(t, machine.QueueOrdinary, getQueue(session, kindText, SendOptions{}))
	require.Equal(t, machine.QueueProtected, getQueue(session, kindText, protected))
	require.Equal(t, machine.QueueProtected, getQueue(session, kindAlarm, SendOptions{}))
	require.Equal(t, machine.QueueAudio, getQueue(session, wire.KindTalk, SendOptions{}))
	require.Equal(t, machine.QueueOrdinary, getQueue(f.server.session, kindText, protected), "a handset has one queue")

	peer := f.addNode(simnet.HostConfig{Name: "peer"}, identity.KindServer)
	dialed := peer.Dial(f.server.host.Address(), wire.ID{})
	f.waitUntil(dialed.IsAccepted)
	require.Equal(t, machine.QueueProtected, getQueue(dialed, kindText, SendOptions{}))
}
