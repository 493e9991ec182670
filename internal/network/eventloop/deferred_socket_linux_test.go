//go:build !portable

package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/machine"
)

func TestOnlyAnUnflaggedDatagramEndsADeferringWait(t *testing.T) {
	loop, err := New(Config{})
	require.NoError(t, err)
	defer loop.close()
	port, err := loop.Listen(PortConfig{Address: loopbackConfig.Address, DeferDatagrams: true})
	require.NoError(t, err)
	sendAndPoll := func(firstByte byte, timeout time.Duration) (counts [2]int, hasTimedOut bool) {
		port.SendDatagram(port.Address(), []byte{firstByte})
		loop.poller.flush()
		deadline := Now().Add(timeout)
		counts[0], counts[1], err = loop.poller.poll(Now(), deadline, true)
		require.NoError(t, err)
		return counts, Now() >= deadline
	}

	counts, hasTimedOut := sendAndPoll(machine.DeferrableFlag, 100*time.Millisecond)
	require.Equal(t, [2]int{0, 1}, counts)
	require.True(t, hasTimedOut)

	counts, hasTimedOut = sendAndPoll(0, testTimeout)
	require.Equal(t, [2]int{1, 0}, counts)
	require.False(t, hasTimedOut)
}
