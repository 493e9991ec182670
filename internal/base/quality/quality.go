// Package quality defines the counters in which handsets report call quality to the servers.
package quality

import "time"

// BucketBounds are the inclusive upper bounds of a histogram's buckets. One more bucket has no bound.
var BucketBounds = [...]time.Duration{
	50 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond, 200 * time.Millisecond,
	250 * time.Millisecond, 300 * time.Millisecond, 350 * time.Millisecond, 400 * time.Millisecond,
	600 * time.Millisecond, time.Second,
}

const bucketCount = len(BucketBounds) + 1

// The indexes of Counters. They are part of the wire format, so new ones are appended.
const (
	// Bursts counts the bursts that a listener should have played, MissedBursts included.
	Bursts = iota
	MissedBursts
	// FailedPresses counts the presses that ended with no_quorum or overloaded.
	FailedPresses
	DatagramsReceived
	DatagramsMissing
	// PressToGrant and FrameDelay are the first buckets of histograms.
	PressToGrant
	FrameDelay   = PressToGrant + bucketCount
	counterCount = FrameDelay + bucketCount
)

const (
	// MaxPendingIntervals bounds the unacknowledged intervals of a handset.
	MaxPendingIntervals = 4
	// maxCount bounds each count of an interval, so that a sum overflows only after 2^44 intervals.
	maxCount = 1 << 20
)

// Counters holds the counts of one interval, or a sum of intervals.
type Counters [counterCount]uint64

// ParseCounters validates the counts of an interval. It ignores the indexes of later releases.
func ParseCounters(counts []uint64) (counters Counters, isValid bool) {
	copy(counters[:], counts)
	for _, count := range counters {
		if count > maxCount {
			return Counters{}, false
		}
	}
	return counters, counters[MissedBursts] <= counters[Bursts]
}

// Add adds each count of other to c.
func (c *Counters) Add(other Counters) {
	for index, count := range other {
		c[index] += count
	}
}

// ObserveDuration counts duration in histogram, which is PressToGrant or FrameDelay.
func (c *Counters) ObserveDuration(histogram int, duration time.Duration) {
	bucket := 0
	for bucket < len(BucketBounds) && duration > BucketBounds[bucket] {
		bucket++
	}
	c[histogram+bucket]++
}

// AccumulateBuckets returns the number of samples of histogram up to each of BucketBounds, and in all.
func (c *Counters) AccumulateBuckets(histogram int) (cumulative [len(BucketBounds)]uint64, sampleCount uint64) {
	for bucket := range cumulative {
		sampleCount += c[histogram+bucket]
		cumulative[bucket] = sampleCount
	}
	return cumulative, sampleCount + c[histogram+len(BucketBounds)]
}
