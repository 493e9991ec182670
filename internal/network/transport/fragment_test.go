package transport

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) generateText(size int) string {
	return string(mustSucceed(io.ReadAll(io.LimitReader(f.NewEntropy(), int64(size)))))
}

// requireLargeMessageDelivery checks that a fragmented message, and nothing else, arrives in each direction.
func (f *fixture) requireLargeMessageDelivery() {
	f.t.Helper()
	expected := []string{f.generateText(5000)}
	f.server.texts, f.handset.texts = nil, nil
	f.handset.session.Send(kindText, []byte(expected[0]))
	f.server.session.Send(kindText, []byte(expected[0]))
	f.waitUntil(func() bool { return slices.Equal(expected, f.server.texts) && slices.Equal(expected, f.handset.texts) })
}

func TestLargeMessagesArriveOnceAndInOrderOverALossyLink(t *testing.T) {
	for seed := range uint64(10) {
		f := newFixture(t, seed)
		f.handset.host.SetLink(lossyLink)
		f.connectHandset()
		var expected []string
		for _, size := range []int{MaxUnfragmentedSize + 1, 1 << 20, 2 * maxFragmentSize, 2*maxFragmentSize + 1} {
			expected = append(expected, f.generateText(size))
			f.server.session.Send(kindText, []byte(expected[len(expected)-1]))
		}
		f.waitUntil(func() bool { return f.server.session.fragmentSender.queuedBytes == 0 })
		require.True(t, slices.Equal(expected, f.handset.texts), "seed %d", seed)
	}
}

func TestLargeMessageIsNotQueuedWhileAnEqualOneIsUnacknowledged(t *testing.T) {
	f := newFixture(t, 1)
	session, first, second := f.connectHandset(), f.generateText(5000), f.generateText(5000)
	for _, texts := range [][]string{{first, second, first}, {second}} {
		for _, text := range texts {
			session.Send(kindText, []byte(text))
		}
		f.waitUntil(func() bool { return session.fragmentSender.queuedBytes == 0 })
	}
	require.True(t, slices.Equal([]string{first, second, second}, f.server.texts))
}

func TestLargestUnfragmentedMessageUsesOneDatagram(t *testing.T) {
	f := newFixture(t, 1)
	session := f.connectHandset()
	f.injectDatagram(f.handset, f.server, f.interceptDatagram(func() { session.Send(kindText, make([]byte, MaxUnfragmentedSize)) }))
	require.Len(t, f.server.texts, 1)
}

func TestServerMessageOfTheMaximumSizeNeedsNoRetransmission(t *testing.T) {
	f := newFixture(t, 1)
	f.BaseDelay = 5 * time.Millisecond
	f.connectHandset()
	f.server.session.Send(kindText, make([]byte, MaxServerMessageSize))
	require.True(t, f.RunUntil(func() bool { return len(f.handset.texts) == 1 }, 3*time.Second))
	require.InDelta(t, MaxServerMessageSize/maxFragmentSize, f.server.Stats().DatagramsSent, 5)
}

func TestHandsetLimitsAreEnforcedOnBothSides(t *testing.T) {
	f := newFixture(t, 1)
	session := f.connectHandset()
	session.Send(kindText, make([]byte, MaxHandsetMessageSize+1))
	require.Equal(t, 1, f.handset.countDrops(DropOversized))

	session.fragmentSender.enqueue(kindText, make([]byte, 2*MaxHandsetMessageSize))
	session.Send(kindText, make([]byte, MaxHandsetMessageSize))
	require.Equal(t, 1, f.handset.countDrops(DropOverloaded))
	f.RunFor(time.Second)
	require.Equal(t, 1, f.server.countDrops(DropOversized))
	require.Empty(t, f.server.texts)
	f.requireLargeMessageDelivery()
}

func TestInterruptedMessageIsNeverDeliveredInPart(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"restart": func(f *fixture) { f.server.restart() },
		"timeout": func(f *fixture) { f.handset.host.SetDisconnected(true) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.connectHandset().Send(kindText, make([]byte, MaxHandsetMessageSize))
			f.waitUntil(func() bool { return f.server.session != nil && f.server.session.fragmentReceiver != nil })
			require.NotEmpty(t, f.server.session.fragmentReceiver.message)
			interrupt(f)
			f.RunFor(2 * fragmentTimeout)
			require.Empty(t, f.server.texts)
			f.handset.host.SetDisconnected(false)
			f.requireLargeMessageDelivery()
		})
	}
}
