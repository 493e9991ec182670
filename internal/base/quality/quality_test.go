package quality

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestParseCountersValidatesCounts(t *testing.T) {
	for _, counts := range [][]uint64{{math.MaxUint64}, {FrameDelay: maxCount + 1}, {Bursts: 1, MissedBursts: 2}} {
		_, isValid := ParseCounters(counts)
		assert.False(t, isValid, "%v", counts)
	}
	for _, counts := range [][]uint64{{Bursts: 2}, {Bursts: 2, counterCount: math.MaxUint64}} {
		counters, isValid := ParseCounters(counts)
		assert.True(t, isValid)
		assert.Equal(t, Counters{Bursts: 2}, counters)
	}
}

func TestObserveDurationSelectsBucketWithoutAllocation(t *testing.T) {
	var counters Counters
	for _, duration := range []time.Duration{-1, BucketBounds[0], BucketBounds[0] + 1, time.Hour} {
		counters.ObserveDuration(PressToGrant, duration)
	}
	assert.Equal(t, Counters{PressToGrant: 2, PressToGrant + 1: 1, FrameDelay - 1: 1}, counters)
	assert.Zero(t, testing.AllocsPerRun(10, func() { counters.ObserveDuration(FrameDelay, time.Second) }))
}
