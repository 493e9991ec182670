package netem

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// Never is the start of an interval that does not occur.
const Never = time.Duration(math.MaxInt64)

// Interval is the period from Start up to, but not including, End.
type Interval struct{ Start, End time.Duration }

// Outages is a sequence of outages that starts at time zero and is determined by its seed. The
// outages and the periods between them are exponentially distributed.
type Outages struct {
	meanOutage, meanGap float64
	random              *rand.Rand
	// upcoming holds the outages that have been drawn and not discarded, and at least one.
	upcoming []Interval
}

// NewOutages returns outages of the given mean length that cover fraction of the time, which must
// be below 1. If either is zero, there are none.
func NewOutages(mean time.Duration, fraction float64, seed uint64) *Outages {
	if mean <= 0 || fraction <= 0 {
		return &Outages{upcoming: []Interval{{Never, Never}}}
	}
	return &Outages{
		meanOutage: float64(mean), meanGap: float64(mean) * (1 - fraction) / fraction,
		random: newRandom(seed, outageStream), upcoming: []Interval{{}},
	}
}

// FindNext returns the first outage that ends after now, and discards the earlier ones. Successive
// values of now must not decrease.
func (o *Outages) FindNext(now time.Duration) Interval {
	next := o.search(now)
	if o.upcoming[0] != next {
		o.upcoming = slices.DeleteFunc(o.upcoming, func(outage Interval) bool { return outage.End <= now })
	}
	return next
}

// search returns the first outage that ends after at, among those that FindNext has not discarded.
func (o *Outages) search(at time.Duration) Interval {
	for last := o.upcoming[len(o.upcoming)-1]; last.End <= max(at, 0); {
		last.Start = last.End + o.sampleDuration(o.meanGap)
		last.End = last.Start + o.sampleDuration(o.meanOutage)
		o.upcoming = append(o.upcoming, last)
	}
	return o.upcoming[sort.Search(len(o.upcoming), func(index int) bool { return o.upcoming[index].End > max(at, 0) })]
}

// sampleDuration returns a positive duration. Its upper bound prevents an overflow.
func (o *Outages) sampleDuration(mean float64) time.Duration {
	return 1 + time.Duration(min(o.random.ExpFloat64()*mean, float64(Never/8)))
}

// Each use of a seed has its own random stream.
const (
	outageStream uint64 = iota + 1
	seedStream
	natStream
)

func newRandom(seed, stream uint64) *rand.Rand {
	const multiplier = 0x9e3779b97f4a7c15
	return rand.New(rand.NewPCG(seed*multiplier+stream, (seed+stream)*multiplier))
}
