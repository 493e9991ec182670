//go:build !portable

package eventloop

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

// splitFixture is a loop that the test's goroutine drives, with a port that sends to itself.
type splitFixture struct {
	*Loop
	port       *Port
	firstBytes []byte
}

func newSplitFixture(t *testing.T) *splitFixture {
	loop, err := New(Config{})
	require.NoError(t, err)
	t.Cleanup(loop.close)
	f := &splitFixture{Loop: loop}
	f.port = attachFunc(t, loop, PortConfig{Address: loopbackConfig.Address, SplitsQueues: true},
		func(_ clock.Time, _ netip.AddrPort, datagram []byte) {
			f.firstBytes = append(f.firstBytes, datagram[0])
		})
	return f
}

func (f *splitFixture) sendToSelf(firstByte byte, count int) {
	for range count {
		f.port.SendDatagram(f.port.Address(), []byte{firstByte})
	}
	f.poller.flush()
}

func TestOnlyADatagramThatIsNotDeferrableEndsADeferringWait(t *testing.T) {
	f := newSplitFixture(t)
	for _, flags := range []byte{0, machine.AudioFlag, machine.ProtectedFlag, machine.DeferrableFlag, machine.ProtectedFlag | machine.DeferrableFlag} {
		queue := machine.SelectQueue([]byte{flags})
		timeout, expected := testTimeout, dispatchResult{datagramCount: 1}
		if queue.IsDeferrable() {
			timeout, expected = 100*time.Millisecond, dispatchResult{deferrableCount: 1}
		}
		f.sendToSelf(flags, 1)
		deadline := Now().Add(timeout)
		require.NoError(t, f.poller.waitForEvent(Now(), deadline, true))
		require.Equal(t, queue.IsDeferrable(), Now() >= deadline, "queue %s", queue)
		require.True(t, queue.IsDeferrable() || f.poller.isReadable(firstQueueIndex+int(queue)), "queue %s", queue)
		require.Equal(t, expected, f.poller.dispatchDatagrams(true), "queue %s", queue)
	}
}

func TestProtectedDatagramOvertakesAFloodThatTheKernelDrops(t *testing.T) {
	f := newSplitFixture(t)
	for round := 0; f.Stats().Queues[machine.QueueOrdinary].DropCount == 0; round++ {
		require.Less(t, round, 1000, "the ordinary queue reports no drop")
		f.sendToSelf(0, 1000)
	}
	f.sendToSelf(machine.ProtectedFlag, 1)
	require.NoError(t, f.poller.waitForEvent(Now(), Now(), false))
	f.poller.dispatchDatagrams(false)
	require.Equal(t, byte(machine.ProtectedFlag), f.firstBytes[0])
	require.LessOrEqual(t, len(f.firstBytes), 1+machine.QueueOrdinary.GetReadLimit())
	require.Zero(t, f.Stats().Queues[machine.QueueProtected].DropCount)
}

func TestOnlyInitiationsThatAreNotUrgentWaitInTheHandshakeQueue(t *testing.T) {
	const sentCount = 20
	for urgency, expectedCount := range map[byte]int{0: sentCount, 1: sentCount, machine.UrgencyNone: machine.QueueHandshake.GetReadLimit()} {
		f := newSplitFixture(t)
		initiation := []byte{0: machine.InitiationType, machine.UrgencyOffset: urgency}
		require.Equal(t, urgency == machine.UrgencyNone, machine.SelectQueue(initiation) == machine.QueueHandshake)
		for range sentCount {
			f.port.SendDatagram(f.port.Address(), initiation)
			f.poller.flush()
		}
		require.NoError(t, f.poller.waitForEvent(Now(), Now().Add(testTimeout), false))
		f.poller.dispatchDatagrams(false)
		require.Len(t, f.firstBytes, expectedCount, "urgency %d", urgency)
	}
}

func TestKernelSelectsTheSameQueueAsTheSimulator(t *testing.T) {
	f := newSplitFixture(t)
	for firstByte := range 256 {
		for _, padding := range [][2]byte{{}, {machine.UrgencyNone}, {1}, {1, machine.SenderServer}} {
			datagram := []byte{0: byte(firstByte), machine.UrgencyOffset: padding[0], machine.SenderOffset: padding[1]}
			f.port.SendDatagram(f.port.Address(), datagram)
			f.poller.flush()
			require.NoError(t, f.poller.waitForEvent(Now(), Now().Add(testTimeout), false))
			require.True(t, f.poller.isReadable(firstQueueIndex+int(machine.SelectQueue(datagram))), "%x", datagram)
			f.poller.dispatchDatagrams(false)
		}
	}
}

func TestOrdinaryQueueIsShortWhileItHasABacklog(t *testing.T) {
	f := newSplitFixture(t)
	getCapacity := func() int { return f.Stats().Queues[machine.QueueOrdinary].CapacityBytes }
	runIteration := func() dispatchResult {
		require.NoError(t, f.poller.waitForEvent(Now(), Now(), false))
		return f.poller.dispatchDatagrams(false)
	}
	fullCapacity, deadline := getCapacity(), Now().Add(testTimeout)
	for getCapacity() == fullCapacity {
		require.Less(t, Now(), deadline)
		f.sendToSelf(0, 2*machine.QueueOrdinary.GetReadLimit())
		runIteration()
	}
	require.Less(t, getCapacity(), fullCapacity)
	for runIteration().hasBacklog {
		require.Less(t, Now(), deadline)
	}
	require.Equal(t, fullCapacity, getCapacity())
}
