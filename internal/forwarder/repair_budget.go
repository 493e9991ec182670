package forwarder

import (
	"time"

	"ringtalk/internal/clock"
)

// To a listener, a server that falls behind looks like a burst of losses. Answering every NACK
// would multiply that server's load, so repairs are limited to a share of its regular traffic. See
// journal/overload.md.
const (
	repairsPerDelivery = 0.3
	// minRepairsPerSecond serves a server with few listeners on very lossy links.
	minRepairsPerSecond = 300
	// maxRepairDebt is how many repairs a server may send ahead of that rate.
	maxRepairDebt = 640
	// maxRedundantDebt reserves the remainder for the first copy of each repair.
	maxRedundantDebt = 512

	// One subscriber gets at most maxRepairsPerWindow datagrams of repairs per repairWindow.
	maxRepairsPerWindow = 48
	repairWindow        = 500 * time.Millisecond
)

// repairBudget limits the repair datagrams of a server. The zero value is a full budget.
type repairBudget struct {
	debt      float64
	updatedAt clock.Time
}

// recordDeliveries credits first transmissions of a batch, direct or through a relay.
func (b *repairBudget) recordDeliveries(count int) {
	b.debt = max(b.debt-repairsPerDelivery*float64(count), 0)
}

func (b *repairBudget) tryUse(now clock.Time, isRedundant bool) bool {
	b.debt, b.updatedAt = max(b.debt-minRepairsPerSecond*now.Sub(b.updatedAt).Seconds(), 0), now
	if b.debt >= maxRepairDebt || isRedundant && b.debt >= maxRedundantDebt {
		return false
	}
	b.debt++
	return true
}

// repairQuota keeps one subscriber from exhausting the server's repairBudget.
type repairQuota struct {
	windowEnd clock.Time
	usedCount int
	// redundantUntil is half a round trip after the subscriber last got the first copy of a repair.
	// Its next round of NACKs comes later than that.
	redundantUntil clock.Time
}

// tryUseRepair reports whether one more repair datagram may be sent to c, and counts it.
func (c *subscriber) tryUseRepair(now clock.Time) bool {
	quota := &c.repairQuota
	if now >= quota.windowEnd {
		quota.windowEnd, quota.usedCount = now.Add(repairWindow), 0
	}
	isRedundant := now < quota.redundantUntil
	if quota.usedCount == maxRepairsPerWindow || !c.stream.service.repairBudget.tryUse(now, isRedundant) {
		return false
	}
	quota.usedCount++
	if !isRedundant {
		quota.redundantUntil = now.Add(c.session.RoundTripTime() / 2)
	}
	return true
}
