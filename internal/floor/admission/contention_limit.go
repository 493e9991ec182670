package admission

import (
	"time"

	"ringtalk/internal/base/clock"
)

const (
	// Cores are saturated if the contention delay stays above minSaturatedDelay.
	// The work that yields to calls stays far below it.
	minSaturatedDelay = 12 * time.Millisecond
	// The limit leaves minContendedBurstRate for bursts, since other programs may cause the contention.
	minContendedBurstRate = 1000
)

// contentionLimit estimates the datagram rate from which a server waits for cores that it shares. Each of many servers on
// one core has a low utilization, and only their common delay shows the limit. The zero value knows none.
type contentionLimit struct {
	learnedLimit
	delays, rates, overheads window
	// uncontendedRate is the datagram rate before the current contention, whose repairs inflate it.
	uncontendedRate float64
	// isSaturated says that the latest sample had the contention, near the limit. Frames then expire before they are
	// sent, so the streams seem smaller than they are.
	isSaturated bool
}

// addSample takes burstRate, the part of next.datagramRate that bursts explain.
func (c *contentionLimit) addSample(now clock.Time, next sample, burstRate float64) {
	previousDelay := c.delays.latest
	c.delays.add(next.contentionDelay.Seconds())
	if next.contentionDelay < minSaturatedDelay {
		c.rates.add(next.datagramRate)
		c.overheads.add(max(next.datagramRate-burstRate, 0))
		c.uncontendedRate = max(c.rates.median, c.rates.sustained)
	}
	// The delay of a single stall falls from one sample to the next.
	isRising := previousDelay >= minSaturatedDelay.Seconds() && c.delays.latest >= previousDelay
	isSustained := c.delays.sustained >= minSaturatedDelay.Seconds() && c.delays.addedCount >= sustainedSampleCount
	if c.isSaturated = (isRising || isSustained) && !next.hasMassHandshakes && burstRate > minStreamShare*c.uncontendedRate; c.isSaturated {
		c.lowerLimit(now, max(c.uncontendedRate, c.overheads.lowerQuartile+minContendedBurstRate))
		c.isSaturated = next.datagramRate >= ordinaryLimit*c.rate
	} else {
		c.growLimit(now, c.rates.getLevel())
	}
}
