package admission

import (
	"cmp"
	"math"
	"time"

	"ringtalk/internal/base/clock"
)

const (
	// A capacity is published again once it has changed by capacityStep. Two equal servers then publish capacities
	// within a factor of two, which gives both the full weight.
	capacityStep = math.Sqrt2
	// A rise must last for minRiseDelay, in which trains can confirm the limit of a link that has become idle.
	// The delay doubles with each fall that follows a rise within maxRiseDelay.
	minRiseDelay = 4 * time.Second
	maxRiseDelay = 64 * time.Second
)

// publishedCapacity adds hysteresis to the estimated capacity, since each change can move listeners. It follows a
// fall at once. The zero value has published nothing.
type publishedCapacity struct {
	// rate is zero if no limit is known.
	rate      float64
	riseDelay time.Duration
	// confirmedAt is when the estimate last was no step above rate.
	confirmedAt clock.Time
	// raisedAt is zero unless the latest change of rate was a rise.
	raisedAt clock.Time
}

// addSample takes the estimated capacity, which is zero if no limit is known.
func (p *publishedCapacity) addSample(now clock.Time, estimate float64) {
	switch ratio := cmp.Or(estimate, math.MaxFloat32) / cmp.Or(p.rate, math.MaxFloat32); {
	case ratio < 1/capacityStep:
		if p.raisedAt != 0 && now.Sub(p.raisedAt) < maxRiseDelay {
			p.riseDelay = min(2*p.riseDelay, maxRiseDelay)
		} else if p.raisedAt != 0 || p.riseDelay == 0 {
			p.riseDelay = minRiseDelay
		}
		p.rate, p.confirmedAt, p.raisedAt = estimate, now, 0
	case ratio <= capacityStep:
		p.confirmedAt = now
	case now.Sub(p.confirmedAt) >= p.riseDelay:
		p.rate, p.confirmedAt, p.raisedAt = estimate, now, now
	}
}

// getComparableCapacity is getCapacity without the excess over the nominal rate. Only a busy server measures that
// excess, and would take ever more listeners from the idle ones.
func (g *gauge) getComparableCapacity() float64 {
	return selectLimit(g.getCapacity(), g.latest.NominalDatagramRate)
}
