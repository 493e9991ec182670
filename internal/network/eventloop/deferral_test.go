package eventloop

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

func TestDeferralIsActiveOnlyWhileDatagramsAreFrequent(t *testing.T) {
	var d deferral
	now := clock.Time(1)
	recordPoll := func(delay time.Duration, deferrableCount int) {
		now = now.Add(delay)
		d.recordPoll(now, deferrableCount)
	}
	recordPoll(0, 1)
	recordPoll(machine.MaxDeferral, 1)
	require.Equal(t, clock.Never, d.adjustDeadline(now, clock.Never))

	recordPoll(time.Millisecond, 1)
	require.Equal(t, now.Add(machine.MaxDeferral), d.adjustDeadline(now, clock.Never))
	require.Equal(t, now.Add(timerSpacing), d.adjustDeadline(now, now+1))
	require.Equal(t, now, d.adjustDeadline(now, now))

	recordPoll(machine.MaxDeferral, 2)
	require.True(t, d.isActive())
	recordPoll(machine.MaxDeferral, 1)
	require.False(t, d.isActive())
}

func TestDeferringPortReceivesAllDatagramsAndOwnsItsAddress(t *testing.T) {
	for _, address := range []netip.AddrPort{loopbackConfig.Address, {}} {
		f := startLoop(t)
		receiver, sender := f.addRecorder(PortConfig{Address: address, SplitsQueues: true}), f.addRecorder(loopbackConfig)
		destination := netip.AddrPortFrom(loopbackConfig.Address.Addr(), receiver.port.Address().Port())
		for _, text := range []string{"\x84a", "\x84b", "\x84c", "\x04d", "", "\x85e"} {
			f.sendText(sender, destination, text)
			require.Equal(t, text, string(receiveValue(t, receiver.datagrams).content))
		}

		other := startLoop(t)
		listenAgain := func() (err error) {
			other.runCall(func() { _, err = other.Listen(PortConfig{Address: receiver.port.Address(), SplitsQueues: true}) })
			return err
		}
		require.Error(t, listenAgain())
		f.runCall(receiver.port.Close)
		require.NoError(t, listenAgain())
	}
}
