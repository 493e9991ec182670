package forwarder

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/pacing"
)

// Late frames cause repairs, and on processors without spare time those make more frames late. A server that shares
// its processors can be in that cycle at a low utilization of its own. See journal/repair-collapse.md.
const (
	// demandWindow outlasts the copies that follow one late batch of a talker.
	demandWindow = 500 * time.Millisecond
	// minExcessRepairCount per demandWindow serves a few listeners on very lossy links.
	minExcessRepairCount = 300
)

// repairDemand compares the repair datagrams of a server with its first transmissions. The zero value has counted none.
type repairDemand struct {
	windowEnd, excessiveUntil            clock.Time
	deliveryCount, previousDeliveryCount int
	// earlierRepairCount is Stats.RepairsSent at the start of the window.
	earlierRepairCount uint64
}

// recordDeliveries counts the first transmissions of a batch. repairCount is Stats.RepairsSent.
func (d *repairDemand) recordDeliveries(scheduler *clock.Scheduler, count int, repairCount uint64) {
	now := scheduler.Now()
	d.deliveryCount += count
	isExceeded := int(repairCount-d.earlierRepairCount) > max(d.deliveryCount, d.previousDeliveryCount)+minExcessRepairCount
	if (isExceeded || d.isExcessive(now)) && scheduler.ContentionDelay() > pacing.MaxFreeDelay {
		d.excessiveUntil = now.Add(demandWindow)
	}
	if now >= d.windowEnd {
		d.windowEnd, d.earlierRepairCount = now.Add(demandWindow), repairCount
		d.previousDeliveryCount, d.deliveryCount = d.deliveryCount, 0
	}
}

// isExcessive reports whether repairs have outnumbered first transmissions during the present shortage of processor time.
func (d *repairDemand) isExcessive(now clock.Time) bool { return now < d.excessiveUntil }
