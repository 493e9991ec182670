package fanout

import (
	"time"

	"ringtalk/internal/base/wire"
)

const (
	// delaySampleWindow is the inverse of the weight of a new sample.
	delaySampleWindow = 8
	// minDelayMargin covers timer lateness on a network without jitter.
	minDelayMargin = 4 * time.Millisecond
)

// delayEstimator tracks the mean and the mean deviation of the age at which frames arrive.
type delayEstimator struct {
	mean, deviation time.Duration
	sampleCount     int
	// minimum is the least age since the burst started or moved to the server path, or zero.
	minimum time.Duration
	path    wire.ID
}

// restart lets the next samples replace the mean, because each talker has its own path. The
// estimate is initial until then, unless an earlier burst gave one.
func (e *delayEstimator) restart(initial, batchingDelay time.Duration) {
	if e.mean == 0 {
		e.mean, e.deviation = initial, (initial+batchingDelay)/24
	}
	e.sampleCount, e.minimum = 0, 0
}

func (e *delayEstimator) selectPath(server wire.ID) {
	if server != e.path {
		e.path, e.minimum = server, 0
	}
}

func (e *delayEstimator) observe(age time.Duration) {
	difference := age - e.mean
	if e.minimum == 0 || age < e.minimum {
		e.minimum = age
	}
	if e.sampleCount > 0 {
		e.deviation += (difference.Abs() - e.deviation) / (2 * delaySampleWindow)
	}
	e.sampleCount = min(e.sampleCount+1, delaySampleWindow)
	e.mean += difference / time.Duration(e.sampleCount)
}

func (e *delayEstimator) getUpperBound() time.Duration {
	return e.mean + 3*e.deviation + minDelayMargin
}
