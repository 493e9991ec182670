package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestOrderStatusIsPartialOnlyIfAFailedStoreMayHaveRunDuringTheOrder(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker := f.members[0]
	sendOrder := func() uint64 {
		press := talker.PressButton(f.group, sim.PressConfig{Priority: handset.PriorityHigh, Duration: time.Second})
		talker.Call(func() { talker.Core.RequestOrder(f.group.Name) })
		f.RunFor(5 * time.Second)
		return press.Token
	}
	isPartial := func(token uint64) bool {
		status, err := awaitCall(f.fixture, talker.Call, func(done func(*wire.OrderStatusReply, error)) {
			talker.Core.Recordings().FetchOrderStatus(f.group.Name, token, done)
		})
		require.NoError(t, err)
		return status.IsPartial
	}
	earlier := sendOrder()
	f.InjectServerFault(workload.ActionKill, f.Servers[0])
	f.RunFor(90 * time.Second)
	require.True(t, isPartial(earlier))
	require.False(t, isPartial(sendOrder()))
}
