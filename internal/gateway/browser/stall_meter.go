package browser

import "sync/atomic"

// A standby's audio arrives too late for the oldest frames of a long stall. So a gateway whose host stalls repeatedly
// says so in each pong, and its pages exchange their primary connection for their standby.

const (
	// stallDecay is per loadSampleInterval, and forgets a stall in about 15 s.
	stallDecay = 0.983
	// It takes three stalls within seconds to reach minStallingScore, so that a pause or a collection does not.
	minStallingScore = 2.2
	recoveredScore   = 0.5
	// From maxStallUtilization on, a late timer is no evidence of a stall.
	maxStallUtilization = 0.7
)

// stallMeter says whether the server's host stalls. Only isStalling is safe for concurrent use.
type stallMeter struct {
	// score is the decaying count of the samples with a stall.
	score      float64
	isStalling atomic.Bool
}

// addSample takes whether a timer of the server was late by a stall since the previous sample.
func (m *stallMeter) addSample(hasStalled bool) {
	if m.score *= stallDecay; hasStalled {
		m.score++
	}
	m.isStalling.Store(m.score >= minStallingScore || m.score > recoveredScore && m.isStalling.Load())
}
