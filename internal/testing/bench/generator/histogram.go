package generator

import (
	"time"

	"ringtalk/internal/testing/checker"
)

// maxHistogramMilliseconds bounds the size of a Histogram. Longer samples count as this.
const maxHistogramMilliseconds = 10_000

// Histogram counts durations. Element i counts those that round to i milliseconds.
type Histogram []int64

// AddSample counts one duration.
func (h *Histogram) AddSample(duration time.Duration) {
	milliseconds := (duration + time.Millisecond/2).Milliseconds()
	h.addCount(int(min(max(milliseconds, 0), maxHistogramMilliseconds)), 1)
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other Histogram) {
	for milliseconds, count := range other {
		h.addCount(milliseconds, count)
	}
}

func (h *Histogram) addCount(milliseconds int, count int64) {
	if milliseconds >= len(*h) {
		*h = append(*h, make([]int64, milliseconds+1-len(*h))...)
	}
	(*h)[milliseconds] += count
}

// ComputeDistribution returns nearest-rank percentiles.
func (h Histogram) ComputeDistribution() checker.Distribution {
	var distribution checker.Distribution
	for _, count := range h {
		distribution.Count += count
	}
	var countBelow int64
	for milliseconds, count := range h {
		for permille, quantile := range map[int64]*float64{
			500: &distribution.P50, 990: &distribution.P99, 999: &distribution.P999, 1000: &distribution.Max,
		} {
			if countBelow*1000 < distribution.Count*permille {
				*quantile = float64(milliseconds)
			}
		}
		countBelow += count
	}
	return distribution
}
