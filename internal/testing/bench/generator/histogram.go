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
	return checker.ComputeDistribution(len(h), func(index int) (float64, int64) { return float64(index), h[index] })
}
