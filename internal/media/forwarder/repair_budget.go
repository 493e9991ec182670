package forwarder

import (
	"time"

	"ringtalk/internal/base/clock"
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
	// maxIsolatedDebt applies to a listener whose group has the frames. Its own link has lost them, and
	// needs every copy, even while a takeover or a late talker of another group has used up the budget.
	maxIsolatedDebt = 768
	// A loss is isolated while at most one in isolatedShare subscribers, plus one, asks per nackWindow.
	isolatedShare = 8
	nackWindow    = 250 * time.Millisecond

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

func (b *repairBudget) tryUse(now clock.Time, maxDebt float64) bool {
	b.debt, b.updatedAt = max(b.debt-minRepairsPerSecond*now.Sub(b.updatedAt).Seconds(), 0), now
	if b.debt >= maxDebt {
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
	// nackWindowEnd is that of the stream's nackCounter when the subscriber last sent a NACK.
	nackWindowEnd clock.Time
}

// nackCounter counts the subscribers of a stream that have sent a NACK in the current window.
type nackCounter struct {
	windowEnd       clock.Time
	subscriberCount int
}

func (c *subscriber) countNack(now clock.Time) {
	counter := &c.stream.nacks
	if now >= counter.windowEnd {
		*counter = nackCounter{windowEnd: now.Add(nackWindow)}
	}
	if c.repairQuota.nackWindowEnd != counter.windowEnd {
		c.repairQuota.nackWindowEnd = counter.windowEnd
		counter.subscriberCount++
	}
}

func (c *subscriber) selectMaxDebt(now clock.Time) float64 {
	switch {
	case now < c.repairQuota.nackWindowEnd && c.stream.nacks.subscriberCount <= 1+len(c.stream.subscribers)/isolatedShare:
		return maxIsolatedDebt
	case now < c.repairQuota.redundantUntil:
		return maxRedundantDebt
	}
	return maxRepairDebt
}

// tryUseRepair reports whether one more repair datagram may be sent to c, and counts it.
func (c *subscriber) tryUseRepair(now clock.Time) bool {
	quota := &c.repairQuota
	if now >= quota.windowEnd {
		quota.windowEnd, quota.usedCount = now.Add(repairWindow), 0
	}
	if quota.usedCount == maxRepairsPerWindow || !c.stream.service.repairBudget.tryUse(now, c.selectMaxDebt(now)) {
		return false
	}
	quota.usedCount++
	if now >= quota.redundantUntil {
		quota.redundantUntil = now.Add(c.session.RoundTripTime() / 2)
	}
	return true
}
