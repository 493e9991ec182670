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
	// A server that other groups have filled publishes filledShare of its capacity, which halves its weight. Without any
	// weight, all of its groups would move to one successor and fill that.
	filledShare = 0.3
	// Once its listeners have left, it cannot see whether they would fill it again. Half a weight costs only one more
	// fan-out server per group, and each move of listeners disturbs a burst, so it waits long.
	filledDuration = 10 * time.Minute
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

// publishCapacity omits the excess over the nominal rate. Only a busy server measures that excess, and would take ever
// more listeners from the idle ones.
func (s *Service) publishCapacity() {
	capacity := selectLimit(s.gauge.getOwnCapacity(), s.gauge.latest.NominalDatagramRate)
	if s.env.Scheduler.Now() < s.filledUntil {
		capacity *= filledShare
	}
	s.published.addSample(s.env.Scheduler.Now(), capacity)
	// Each announcement costs the whole ring a message, so only the servers whose capacity can change a weight send one.
	rate := uint32(s.published.rate)
	if s.gauge.latest.IsFanoutServer || s.gauge.linkCapacity > 0 || s.isShedding(s.ring.SelfID()) || s.ring.ShouldRaiseMedian(rate) {
		s.ring.AnnounceCapacity(rate)
	}
}
