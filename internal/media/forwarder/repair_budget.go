package forwarder

import (
	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/transport"
)

// To a listener, a server that falls behind looks like a burst of losses. Answering every NACK would
// multiply that server's load, so one whose processors are full limits repairs to a share of its regular
// traffic. See journal/overload.md.
const (
	repairsPerDelivery = 0.3
	// minRepairsPerSecond serves a server with few listeners on very lossy links.
	minRepairsPerSecond = 300
	// maxRepairDebt is how many repairs a server may send ahead of that rate.
	maxRepairDebt = 640
	// maxProbeDebt leaves the rest to the copies, without which a probe is useless.
	maxProbeDebt = maxRepairDebt / 4

	// repairQuotaPerSecond bounds the repair datagrams to one handset, or to a server in one group. The probes that a
	// NACK asks for have the smaller weight: a link with long runs of losses needs many, and they are tiny.
	repairQuotaPerSecond = 192 * repairWeight
	repairWeight         = 4
	requestedProbeWeight = 1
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

// tryUse reports whether the debt is below maxDebt, and then adds one repair.
func (b *repairBudget) tryUse(now clock.Time, maxDebt float64) bool {
	b.debt, b.updatedAt = max(b.debt-minRepairsPerSecond*now.Sub(b.updatedAt).Seconds(), 0), now
	if b.debt >= maxDebt {
		return false
	}
	b.debt++
	return true
}

// tryUseRepair reports whether one more repair datagram may be sent to c, and counts it.
func (c *subscriber) tryUseRepair(now clock.Time, weight int, maxDebt float64) bool {
	service := c.stream.service
	isLimited := service.load.IsProcessorFull() || service.repairDemand.isExcessive(now)
	if !c.repairQuota.TryAdd(now, weight, repairQuotaPerSecond) || isLimited && !service.repairBudget.tryUse(now, maxDebt) {
		service.endpoint.CountDrop(transport.DropOverloaded)
		return false
	}
	service.stats.RepairsSent++
	return true
}
