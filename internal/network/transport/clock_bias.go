package transport

import (
	"cmp"
	"time"

	"ringtalk/internal/base/clock"
)

const (
	// clockSettlingTime is how long after a handshake all samples may have passed one queue.
	clockSettlingTime = 30 * time.Second
	// roundTripTolerance is the usual difference between the least round trips of two handshakes.
	roundTripTolerance = 12 * time.Millisecond
)

// clockHistory is the evidence that a dialed session's clock samples were delayed.
type clockHistory struct {
	settledAt clock.Time
	// previousRoundTrip is the least round trip before the latest handshake, or zero.
	previousRoundTrip time.Duration
}

// roundTripRecord is the least round trip of any of an endpoint's sessions in recent time.
type roundTripRecord struct {
	value      time.Duration
	observedAt clock.Time
}

func (r *roundTripRecord) observe(now clock.Time, roundTrip time.Duration) {
	if r.observedAt == 0 || roundTrip <= r.value || now.Sub(r.observedAt) > 2*clockSettlingTime {
		*r = roundTripRecord{roundTrip, now}
	}
}

// MinRoundTripTime returns the sum of the least recent delays in each direction.
func (s *Session) MinRoundTripTime() time.Duration {
	_, uncertainty := s.ConvertPeerTime(max(s.peerClock.lower.peer, s.peerClock.upper.peer))
	return 2 * uncertainty
}

// maxDistanceRoundTrip is the most that a server's distance adds to the round trip to the nearest one.
const maxDistanceRoundTrip = 150 * time.Millisecond

// EstimateClockBias returns how far a queue may have moved the midpoint of ConvertPeerTime, at both
// ends of a dialed session. After a mass reconnection, every sample has waited in one direction.
func (s *Session) EstimateClockBias() time.Duration {
	if !s.IsDialed() || s.endpoint.now() >= s.dialer.clockHistory.settledAt {
		return 0
	}
	current := s.MinRoundTripTime()
	// A new session may just lead to a distant server. Its samples then vary little.
	spread := s.peerClock.maxRoundTripTime - current
	distant := max(s.endpoint.leastRoundTrip.value, current-spread)
	if current-s.endpoint.leastRoundTrip.value > maxDistanceRoundTrip {
		distant = s.endpoint.leastRoundTrip.value
	}
	expected := cmp.Or(s.dialer.clockHistory.previousRoundTrip, distant)
	// A small excess is noise. A large one may be larger still, since expected is as noisy.
	excess := current - expected
	return max(min(excess-roundTripTolerance, (excess+roundTripTolerance)/2), 0)
}

// mayHaveOnlyQueuedSamples reports whether a handset's session began during an overload that the servers still report.
// Its other sessions did too, so EstimateClockBias has no round trip to compare with, and only the bounds are reliable.
func (s *Session) mayHaveOnlyQueuedSamples() bool {
	e := s.endpoint
	return !e.isServer && e.GetRetryDelay() > 0 && s.IsDialed() && e.now() < s.dialer.clockHistory.settledAt &&
		s.peerClock.maxRoundTripTime-s.MinRoundTripTime() > maxDistanceRoundTrip
}

// replacePeerClock starts a dialed session's estimate anew, after a handshake.
func (s *Session) replacePeerClock(replacement peerClock) {
	history, now := &s.dialer.clockHistory, s.endpoint.now()
	if history.settledAt != 0 {
		history.previousRoundTrip = s.MinRoundTripTime() - 2*s.EstimateClockBias()
	}
	s.asymmetry.clockOffset = 0
	s.peerClock, history.settledAt, s.asymmetry.isMeasured = replacement, now.Add(clockSettlingTime), false
}
