package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
)

func TestOnlyIsolatedLossesExceedAnExhaustedBudget(t *testing.T) {
	now := clock.Time(time.Hour)
	group := &stream{}
	for range 16 {
		group.subscribers = append(group.subscribers, &subscriber{stream: group})
	}
	budget := repairBudget{debt: maxRepairDebt, updatedAt: now}
	requestRepair := func(child *subscriber) bool {
		child.countNack(now)
		return budget.tryUse(now, child.selectMaxDebt(now))
	}
	require.False(t, budget.tryUse(now, group.subscribers[0].selectMaxDebt(now)), "no NACK was sent")
	for _, child := range group.subscribers[:3] {
		require.True(t, requestRepair(child))
		require.True(t, requestRepair(child), "a second NACK of one subscriber is not counted")
	}
	require.False(t, requestRepair(group.subscribers[3]), "a quarter of the group has asked")
}
