package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/transport"
)

func TestRepairBudgetFollowsDeliveriesAndTime(t *testing.T) {
	var budget repairBudget
	countRepairs := func(now time.Duration) (count int) {
		for budget.tryUse(clock.Time(now), maxRepairDebt) {
			count++
		}
		return count
	}
	require.Equal(t, maxRepairDebt, countRepairs(time.Second))
	budget.recordDeliveries(1000)
	require.InDelta(t, 1000*repairsPerDelivery, countRepairs(time.Second), 1)
	require.InDelta(t, minRepairsPerSecond, countRepairs(2*time.Second), 1)
}

func TestOnlyAServerWithFullProcessorsAppliesTheRepairBudget(t *testing.T) {
	now := clock.Time(time.Hour)
	for _, isProcessorFull := range []bool{false, true} {
		service := &Service{endpoint: &transport.Endpoint{}, repairBudget: repairBudget{debt: maxRepairDebt, updatedAt: now}}
		service.SetLoad(fixedLoad{isProcessorFull: isProcessorFull})
		child := &subscriber{stream: &stream{service: service}, repairQuota: &clock.WindowLimit{}}
		require.Equal(t, !isProcessorFull, child.tryUseRepair(now, repairWeight, maxRepairDebt))
	}
}

func TestExcessiveRepairsApplyTheRepairBudget(t *testing.T) {
	now := clock.Time(time.Hour)
	service := &Service{endpoint: &transport.Endpoint{}, load: zeroLoad{}, repairBudget: repairBudget{debt: maxRepairDebt, updatedAt: now}}
	service.repairDemand.excessiveUntil = now.Add(demandWindow)
	child := &subscriber{stream: &stream{service: service}, repairQuota: &clock.WindowLimit{}}
	require.False(t, child.tryUseRepair(now, repairWeight, maxRepairDebt))
}

type fixedLoad struct {
	zeroLoad
	isProcessorFull bool
}

func (l fixedLoad) IsProcessorFull() bool { return l.isProcessorFull }
