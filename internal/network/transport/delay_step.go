package transport

import (
	"time"

	"ringtalk/internal/base/clock"
)

const (
	// minDelayStep is the least growth of a round trip that jitter does not explain.
	minDelayStep = 80 * time.Millisecond
	// maxSteadyDifference is by how much two consecutive samples of a path without a queue usually differ.
	maxSteadyDifference = 15 * time.Millisecond
	// minStepDuration outlasts the queues of a busy server, which must keep counting as excess delay.
	minStepDuration = 8 * time.Second
	// MaxLiveRoundTrip is the longest round trip that leaves time for live audio. A slower path keeps counting as late.
	MaxLiveRoundTrip = 2 * maxSuspectedDelay
)

// delayStep notices that a path has become slower. The clock bounds keep the earlier round trip for minutes.
type delayStep struct {
	latestSample time.Duration
	// slowSince is the time of the first sample of the current run of slow ones, or zero.
	slowSince clock.Time
	// steadyRoundTrip is the least sample since two consecutive ones agreed, which those of a stall do not.
	steadyRoundTrip time.Duration
}

func (d *delayStep) addSample(now clock.Time, sample, least time.Duration) {
	switch {
	case sample < least+minDelayStep:
		d.slowSince = 0
	case d.slowSince == 0:
		d.slowSince = now
	case sample <= MaxLiveRoundTrip && now.Sub(d.slowSince) >= minStepDuration && (sample-d.latestSample).Abs() <= maxSteadyDifference:
		d.steadyRoundTrip = d.latestSample
	}
	d.latestSample, d.steadyRoundTrip = sample, min(d.steadyRoundTrip, sample)
}

// BaseRoundTripTime returns MinRoundTripTime, or the least round trip since the path has become much slower.
func (s *Session) BaseRoundTripTime() time.Duration {
	return s.applyDelayStep(s.peerClock.step.steadyRoundTrip)
}

// PredictRoundTripTime returns the MinRoundTripTime that a handshake would find if the latest sample were typical.
func (s *Session) PredictRoundTripTime() time.Duration {
	return s.applyDelayStep(s.peerClock.step.latestSample)
}

// IsDelayStep reports whether roundTrip exceeds MinRoundTripTime by more than jitter explains.
func (s *Session) IsDelayStep(roundTrip time.Duration) bool {
	return roundTrip >= s.MinRoundTripTime()+minDelayStep
}

func (s *Session) applyDelayStep(roundTrip time.Duration) time.Duration {
	if !s.IsDelayStep(roundTrip) {
		return s.MinRoundTripTime()
	}
	return roundTrip
}
