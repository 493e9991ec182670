package transport

import "time"

// toleratedBias is the error that a handset's link may leave in a frame's age. The talker's and the listener's together
// stay within the margin between the playout deadline and the promised delay.
const toleratedBias = 7 * time.Millisecond

// maxSymmetricUncertainty is the half round trip from which a suspected asymmetry counts in full.
const maxSymmetricUncertainty = 50 * time.Millisecond

// maxSiteRoundTrip is the part of a round trip that may lie between sites, where both directions are equally fast.
const maxSiteRoundTrip = 60 * time.Millisecond

// maxSuspectedDelay is the one-way delay that the talker's and the listener's links may both have, with time left
// for batching and jitter.
const maxSuspectedDelay = 130 * time.Millisecond

// maxAssumedUplinkDelay leaves time for a batch of two frames to reach a listener with maxSuspectedDelay in another site.
const maxAssumedUplinkDelay = 200 * time.Millisecond

// The midpoint of ConvertPeerTime is wrong by half the difference between the two directions' delays,
// which no exchange of messages can measure. Where that can exceed toleratedBias, the wall clocks therefore serve as
// evidence. They can only make frames count as older, and expiry does not depend on them.

// asymmetry holds the age that a dialed session adds to frames in each direction.
type asymmetry struct {
	sendBias, receiveBias time.Duration
	// clockOffset converts a time of the peer to a local one according to the wall clocks. It is zero if they are wrong.
	clockOffset time.Duration
	// observedError and previousError are the errors of the midpoint at the latest two comparisons.
	observedError, previousError time.Duration
	// isMeasured says that the wall clocks have been compared since the latest handshake, and may be right.
	isMeasured bool
	// isWallClockWrong says that the latest comparison contradicted the session's clock bounds.
	isWallClockWrong bool
}

// OfferWallClock returns the argument of the peer's ObserveWallClock, or zero if the session needs none.
func (s *Session) OfferWallClock() time.Duration {
	if s.MinRoundTripTime() <= 2*toleratedBias {
		return 0
	}
	return s.endpoint.getWallClockOffset()
}

func (e *Endpoint) getWallClockOffset() time.Duration {
	return time.Duration(e.env.WallClock().UnixNano() - int64(e.now()))
}

// ObserveWallClock takes the result of the peer's OfferWallClock.
func (s *Session) ObserveWallClock(peerOffset time.Duration) {
	previous := s.asymmetry
	s.asymmetry = asymmetry{}
	if peerOffset == 0 {
		return
	}
	peerTime := s.peerClock.upper.peer
	midpoint, uncertainty := s.ConvertPeerTime(peerTime)
	midpointError := peerTime.Add(peerOffset - s.endpoint.getWallClockOffset()).Sub(midpoint)
	isPlausible := midpointError.Abs() <= uncertainty
	switch {
	case uncertainty <= maxSymmetricUncertainty: // Only estimateFastLinkBias applies.
	case isPlausible:
		s.asymmetry = asymmetry{sendBias: max(midpointError, 0), receiveBias: max(-midpointError, 0), isMeasured: true}
	default: // A wall clock is wrong, so either direction may be the slow one.
		s.asymmetry = asymmetry{sendBias: uncertainty, receiveBias: uncertainty, isWallClockWrong: true}
	}
	if isPlausible {
		s.asymmetry.clockOffset, s.asymmetry.observedError = peerOffset-s.endpoint.getWallClockOffset(), midpointError
		if s.asymmetry.previousError = midpointError; previous.clockOffset != 0 {
			s.asymmetry.previousError = previous.observedError
		}
	}
}

// EstimateSendBias returns by how much the peer may underestimate the age of a local time. The peer converts with
// its own bounds. They lack the sample of the initiation, so its midpoint can be later than the local one.
func (s *Session) EstimateSendBias() time.Duration {
	midpointDifference := max(s.peerClock.peerBoundExcess-roundTripTolerance, 0) / 2
	bias := max(s.combineBiases(s.asymmetry.sendBias), s.estimateFastLinkBias(1))
	if s.isBiasAssumed() {
		bias = min(bias, maxAssumedUplinkDelay-s.estimateOwnRoundTrip()/2)
	}
	return bias + midpointDifference
}

// EstimateReceiveBias returns by how much ConvertPeerTime may underestimate the age of a peer's time.
func (s *Session) EstimateReceiveBias() time.Duration {
	bias := max(s.combineBiases(s.asymmetry.receiveBias), s.estimateFastLinkBias(-1))
	if s.peerClock.hasEcho {
		return bias
	}
	roundTrip := s.MinRoundTripTime()
	maxBias := max(roundTrip-2*maxSymmetricUncertainty, 0)
	switch {
	case !s.isPeerServer && !s.IsDialed():
		// Without a clock record from this end, the peer's EstimateSendBias lacks the difference of the midpoints.
		return min(roundTrip/2, maxBias)
	case !s.endpoint.isServer:
		// The handshake is the only sample, so EstimateClockBias cannot distinguish a queue from distance.
		return max(bias, min((roundTrip-s.endpoint.leastRoundTrip.value)/2, maxBias))
	}
	return bias
}

// GetAssumedReceiveBias returns EstimateReceiveBias if it must not silence the link, and otherwise zero.
func (s *Session) GetAssumedReceiveBias() time.Duration {
	if !s.isBiasAssumed() {
		return 0
	}
	return s.EstimateReceiveBias()
}

// isBiasAssumed reports whether a wall clock is wrong, on a link that is fast enough for live audio.
func (s *Session) isBiasAssumed() bool {
	return s.asymmetry.isWallClockWrong && s.estimateOwnRoundTrip() <= MaxLiveRoundTrip
}

// combineBiases returns the bias of a direction for which the wall clocks show wallClockBias. A round trip that has
// grown suggests a queue, but may be a slower link, so without their support it leaves frames the time to play.
func (s *Session) combineBiases(wallClockBias time.Duration) time.Duration {
	if roundTrip := s.MinRoundTripTime(); roundTrip > MaxLiveRoundTrip && !s.asymmetry.isMeasured && !s.endpoint.isServer {
		wallClockBias = roundTrip / 2 // Until the wall clocks are compared, either direction may be the slow one.
	}
	if s.mayHaveOnlyQueuedSamples() {
		return s.MinRoundTripTime() / 2
	}
	suspectedBias := s.EstimateClockBias()
	if suspectedBias > 0 && s.asymmetry.isMeasured {
		suspectedBias = min(suspectedBias, max(wallClockBias, maxSuspectedDelay-s.MinRoundTripTime()/2))
	}
	return max(suspectedBias, s.limitBias(wallClockBias))
}

// limitBias lets a bias grow from zero with the round trip of the node's own link. estimateFastLinkBias covers the rest.
func (s *Session) limitBias(bias time.Duration) time.Duration {
	if bias == 0 {
		return 0
	}
	return max(min(bias, s.MinRoundTripTime()/2, s.estimateOwnRoundTrip()-2*maxSymmetricUncertainty), 0)
}

// estimateFastLinkBias returns the part above toleratedBias of the error that the node's own link causes. It compares
// the wall clocks with the present bounds, since those tighten after a handshake. sign is 1 for sending and -1 for receiving.
func (s *Session) estimateFastLinkBias(sign time.Duration) time.Duration {
	if s.asymmetry.clockOffset == 0 {
		return 0
	}
	peerTime := s.peerClock.upper.peer
	midpoint, _ := s.ConvertPeerTime(peerTime)
	bias := sign * peerTime.Add(s.asymmetry.clockOffset).Sub(midpoint)
	if bias > s.estimateOwnRoundTrip()/2 {
		return 0 // No asymmetry of that link explains it, so a wall clock is wrong.
	}
	// While a link becomes faster, one bound tightens before the other, and the error is transient.
	return max(min(bias, sign*s.asymmetry.observedError, sign*s.asymmetry.previousError)-toleratedBias, 0)
}

// estimateOwnRoundTrip returns MinRoundTripTime without the part between sites.
func (s *Session) estimateOwnRoundTrip() time.Duration {
	roundTrip := s.MinRoundTripTime()
	return min(max(s.endpoint.leastRoundTrip.value, roundTrip-maxSiteRoundTrip), roundTrip)
}
