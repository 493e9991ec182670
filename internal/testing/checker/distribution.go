package checker

import (
	"fmt"
	"maps"
	"slices"

	"ringtalk/internal/testing/history"
)

// Distribution summarizes durations in milliseconds. It is all zero if there is no sample.
type Distribution struct {
	P50   float64 `json:"p50"`
	P95   float64 `json:"p95"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
	Count int64   `json:"count"`
}

func (d Distribution) String() string {
	return fmt.Sprintf("p50 %.1f  p95 %.1f  p99 %.1f  p99.9 %.1f  max %.1f ms  (%d samples)",
		d.P50, d.P95, d.P99, d.P999, d.Max, d.Count)
}

// histogramResolution is the width of a bucket. Samples are rounded up to it.
const histogramResolution history.Time = 10

// histogram counts samples by value. The zero value is empty.
type histogram struct {
	weights map[history.Time]int64
}

func (h *histogram) addSample(value history.Time, weight int) {
	if h.weights == nil {
		h.weights = map[history.Time]int64{}
	}
	h.weights[(max(value, 0)+histogramResolution-1)/histogramResolution*histogramResolution] += int64(weight)
}

func (h *histogram) computeDistribution() Distribution {
	values := slices.Sorted(maps.Keys(h.weights))
	return ComputeDistribution(len(values), func(index int) (float64, int64) {
		return convertToMilliseconds(values[index]), h.weights[values[index]]
	})
}

// ComputeDistribution returns the nearest-rank percentiles of a histogram whose buckets are in increasing order.
func ComputeDistribution(bucketCount int, getBucket func(index int) (milliseconds float64, count int64)) Distribution {
	var totalCount int64
	for index := range bucketCount {
		_, count := getBucket(index)
		totalCount += count
	}
	findQuantile := func(permille int64) (milliseconds float64) {
		var count, cumulativeCount int64
		for index := 0; cumulativeCount*1000 < totalCount*permille; index++ {
			milliseconds, count = getBucket(index)
			cumulativeCount += count
		}
		return milliseconds
	}
	return Distribution{
		findQuantile(500), findQuantile(950), findQuantile(990), findQuantile(999), findQuantile(1000), totalCount,
	}
}

func convertToMilliseconds(duration history.Time) float64 {
	return float64(duration) / float64(millisecond)
}
