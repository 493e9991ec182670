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
	sendOrder := func() *sim.Press {
		order := sim.PressConfig{Priority: handset.PriorityHigh, IsOrder: true, Duration: time.Second}
		press := talker.PressButton(f.group, order)
		f.RunFor(5 * time.Second)
		return press
	}
	isPartial := func(order *sim.Press) bool {
		status, err := awaitCall(f.fixture, talker.Call, func(done func(*wire.OrderStatusReply, error)) {
			talker.Core.Recordings().FetchOrderStatus(f.group.Name, order.Token, done)
		})
		require.NoError(t, err)
		return status.IsPartial
	}
	earlier := sendOrder()
	f.RunFor(7 * time.Minute) // The index then names the stores.
	f.InjectServerFault(workload.ActionKill, f.listStorageServers(earlier)[0])
	f.RunFor(90 * time.Second)
	require.True(t, isPartial(earlier))
	require.False(t, isPartial(sendOrder()))
}
