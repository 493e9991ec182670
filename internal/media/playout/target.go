package playout

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
)

// The delay that a link needs is the arrival delay, plus a reserve for repairs. A repair that does not fit the reserve
// costs a pause but no frame, since the player waits for it and catches up afterwards. journal/playout.md has the
// measurements behind these values.
const (
	// maxTargetDelay leaves time before the deadline for a timer that fires late on a busy device.
	maxTargetDelay = 280 * time.Millisecond
	// repairAllowance is added to a round trip for the time until a loss is noticed.
	repairAllowance = 25 * time.Millisecond
	// uncoveredRepairTime is how much of a repair the reserve omits on a link that rarely needs one. The pause then
	// stays below 100 ms.
	uncoveredRepairTime = 80 * time.Millisecond
	// minReserve lets a frame arrive before its predecessor plays, which would otherwise wait for it.
	minReserve = 25 * time.Millisecond
	// lateWindowFrames is the time constant of lateCount, in played frames.
	lateWindowFrames = 1500
	// maxLateCount is the number of late arrivals within that window above which repairs get the whole reserve.
	maxLateCount = 6
)

// delayTarget selects the delay of a path.
type delayTarget struct {
	// lateCount is the exponentially decaying number of the runs of frames that the small reserve would not have covered.
	lateCount float64
	wasLate   bool
}

// observeFrame records a played frame, and returns the delay that its successors should approach.
func (d *delayTarget) observeFrame(path Path, frame *subscription.Slot) time.Duration {
	wholeReserve := path.RepairTime() + repairAllowance
	reserve := max(wholeReserve-uncoveredRepairTime, minReserve)
	isLate := frame.Arrival.Sub(frame.Capture) > path.ArrivalDelay()+reserve+wire.FrameDuration
	if d.lateCount -= d.lateCount / lateWindowFrames; isLate && !d.wasLate {
		d.lateCount++
	}
	if d.wasLate = isLate; d.lateCount > maxLateCount {
		reserve = wholeReserve
	}
	return min(path.ArrivalDelay()+reserve, maxTargetDelay)
}
