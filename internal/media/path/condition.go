package path

import (
	"math"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/media/repair"
)

// journal/lateness-and-loss.md has the measurements behind these constants.
const (
	// MinQueueingDelay is the excess delay of a first transmission that jitter does not explain.
	MinQueueingDelay = 50 * time.Millisecond
	// minStall is the excess delay that only a link with a long queue causes.
	minStall = 100 * time.Millisecond
	// outageLossCount lost datagrams after a stall are more than short runs of losses explain.
	outageLossCount = 8
	// lossMemory outlasts the time between two losses of a link that carries little.
	lossMemory = 5 * time.Minute
	// reorderWindow is how long a gap in the packet numbers must last to be a loss.
	reorderWindow = 50 * time.Millisecond

	// Each silence that a first transmission ends adds 1 to the late score, which decays and which each lost datagram
	// lowers. Above mostlyLateScore, the next silence is probably no loss either. Above congestedScore, a lasting
	// queue or load causes them.
	mostlyLateScore = 3
	congestedScore  = 6
	creditPerLoss   = 0.5
	// From maxLateScore, the decay ends both states within 30 s.
	maxLateScore          = 20
	lateScoreTimeConstant = 10 * time.Second
	// Less than minLateness costs one needless request and no train, so it is no reason to repair less. The batches that
	// one stall releases within lateEventDuration count once.
	minLateness       = 60 * time.Millisecond
	lateEventDuration = 200 * time.Millisecond
	// OwnStallMemory is how long a stall of this process shows a contended host, on which lateness will recur.
	OwnStallMemory = 2 * time.Second
	ownStallWeight = 3

	// Each gap that loses frames despite its repairs adds 1 to the failure score, which only decays. Runs of losses and
	// outages rarely do that. Full queues do, and their drops keep the late score low.
	maxFailureScore          = 2.5
	failureScoreTimeConstant = 4 * time.Second
)

// linkState says whether a link has recently dropped datagrams or queued them.
type linkState uint8

const (
	linkUnknown          linkState = iota // It has done neither.
	linkDropping                          // It has lost datagrams, and many since any recent stall.
	linkStallingWithLoss                  // It has stalled, and lost few datagrams since.
	linkStalling                          // It has stalled, and lost none since.
)

// condition is all that a node knows of the loss and the lateness on its own link. Loss is only ever proven, by a gap
// in the packet numbers or by an answer that overtakes frames. Lateness never counts as loss.
type condition struct {
	sampledAt clock.Time
	// missingCount is the latest sample of the gaps in the packet numbers, and lostCount the part that has lasted.
	missingCount, lostCount int64
	lostSinceStallCount     int64
	lostAt                  clock.Time
	// longestRun is in datagrams.
	longestRun   clock.Peak
	longestDelay clock.Peak
	lateScore    float64
	// lateAt is when the latest silence was counted.
	lateAt       clock.Time
	failureScore float64
	// failedAt is when the latest failure was counted.
	failedAt clock.Time
}

func (c *condition) addLateScore(amount float64) {
	c.lateScore = min(max(c.lateScore+amount, 0), maxLateScore)
}

func (c *condition) addLoss(now clock.Time, runLength int64) {
	if c.lostSinceStallCount += runLength; runLength > 0 {
		c.lostAt = now
	}
	c.longestRun.Observe(now, time.Duration(runLength))
	c.addLateScore(-creditPerLoss * float64(runLength))
}

// addSample takes the number of gaps in the packet numbers, at least reorderWindow after the previous sample.
func (c *condition) addSample(now clock.Time, missingCount int64) {
	c.lateScore *= math.Exp(-now.Sub(c.sampledAt).Seconds() / lateScoreTimeConstant.Seconds())
	c.failureScore *= math.Exp(-now.Sub(c.sampledAt).Seconds() / failureScoreTimeConstant.Seconds())
	runLength := max(min(c.missingCount, missingCount)-c.lostCount, 0)
	c.sampledAt, c.missingCount, c.lostCount = now, missingCount, c.lostCount+runLength
	c.addLoss(now, runLength)
}

func (l *Link) getCondition() *condition {
	if now := l.scheduler.Now(); now.Sub(l.condition.sampledAt) >= reorderWindow {
		l.condition.addSample(now, l.endpoint.Stats().DatagramsMissing)
	}
	return &l.condition
}

// ObserveOriginal records that a first transmission, or its acknowledgement, was overdue by lateness, which may be negative.
func (l *Link) ObserveOriginal(lateness time.Duration) {
	c, now := l.getCondition(), l.scheduler.Now()
	if lateness < minLateness || now.Sub(c.lateAt) < lateEventDuration {
		return
	}
	if c.lateAt = now; l.scheduler.HasStalled(OwnStallMemory) {
		c.addLateScore(ownStallWeight)
	} else {
		c.addLateScore(1)
	}
}

// ObserveFailedRepair records that a frame has expired although this node has requested or repeated it.
func (l *Link) ObserveFailedRepair() {
	if c, now := l.getCondition(), l.scheduler.Now(); now.Sub(c.failedAt) >= lateEventDuration {
		c.failureScore, c.failedAt = c.failureScore+1, now
	}
}

// ObserveUplinkLoss records a loss that this node's packet numbers cannot show.
func (l *Link) ObserveUplinkLoss() { l.getCondition().addLoss(l.scheduler.Now(), 1) }

// observeOwnDelay records an excess delay that no other node explains.
func (l *Link) observeOwnDelay(excess time.Duration) {
	if l.scheduler.HasStalled(congestionMemory) {
		return
	}
	c := l.getCondition()
	if c.longestDelay.Observe(l.scheduler.Now(), excess); excess > minStall {
		c.lostSinceStallCount = 0
	}
}

// GetLossRunLength returns the most datagrams that the link has recently lost in a row, or zero.
func (l *Link) GetLossRunLength() int {
	c, now := l.getCondition(), l.scheduler.Now()
	if c.lostAt == 0 || now.Sub(c.lostAt) >= lossMemory {
		return 0
	}
	return max(int(c.longestRun.Get(now)), 1)
}

// MayDropRuns reports whether a run of losses explains a long silence at least as well as a queue does.
func (l *Link) MayDropRuns() bool {
	return !l.IsReliable && (l.GetLossRunLength() > 0 || !l.IsDelayed())
}

func (l *Link) getState() linkState {
	c := l.getCondition()
	switch delay, hasLoss := c.longestDelay.Get(l.scheduler.Now()), l.GetLossRunLength() > 0; {
	case delay > MinQueueingDelay && !hasLoss, delay > minStall && c.lostSinceStallCount == 0:
		return linkStalling
	case delay > minStall && c.lostSinceStallCount < outageLossCount:
		return linkStallingWithLoss
	case hasLoss:
		return linkDropping
	}
	return linkUnknown
}

// IsMostlyLate reports whether the recent silences have been lateness far more often than loss, or repairs keep coming too late.
func (l *Link) IsMostlyLate() bool {
	c := l.getCondition()
	return c.lateScore > mostlyLateScore || c.failureScore > maxFailureScore
}

// IsCongested reports whether they are so frequent that smaller batches would make it worse.
func (l *Link) IsCongested() bool { return l.getCondition().lateScore > congestedScore }

// IsQueueing reports whether this link has recently stalled, and has lost few datagrams since.
func (l *Link) IsQueueing() bool { return l.getState() >= linkStallingWithLoss }

// IsProneToStalls reports whether this link has recently stalled, and has lost no datagram since.
func (l *Link) IsProneToStalls() bool { return l.getState() == linkStalling }

// GetBudget returns the budget that the repairs of all groups share in one direction.
func (l *Link) GetBudget(direction Direction) *repair.Budget {
	budget := &l.budgets[direction]
	switch l.getState() {
	case linkDropping:
		budget.Class = repair.Dropping
	case linkUnknown:
		budget.Class = [...]repair.LinkClass{Uplink: repair.UnknownBlind, Downlink: repair.UnknownDownlink}[direction]
	default:
		budget.Class = [...]repair.LinkClass{Uplink: repair.QueueingBlind, Downlink: repair.QueueingDownlink}[direction]
	}
	return budget
}

// MayHaveQueue reports whether attempts have used up the surplus of a direction, with no timely arrival since.
func (l *Link) MayHaveQueue() bool {
	return !l.GetBudget(Uplink).HasSurplus() || !l.GetBudget(Downlink).HasSurplus()
}

// IsBlocked reports whether the link may have a queue, and has also delivered nothing for minStall.
func (l *Link) IsBlocked() bool {
	return l.MayHaveQueue() && l.scheduler.Since(l.endpoint.LastReceived()) > minStall
}
