package admission

import "ringtalk/internal/network/transport"

const (
	// A link that still has only a delay or only losses in refutingSampleCount samples below refutingShare of their
	// peak rate is not full: its queue would have drained.
	refutingShare       = 0.75
	refutingSampleCount = 8
	// episodeGapCount samples without a symptom end an episode.
	episodeGapCount = 8
)

// symptomEpisode tells a full link from a route that has become slower or lossy, which no refusal would improve.
// The zero value has seen no symptom.
type symptomEpisode struct {
	peakRate                   float64
	lowRateCount, healthyCount int
	// serverTimedCount is transport.Stats.ServerDatagramsTimed after the episode's first sample.
	serverTimedCount uint64
}

// addSample reports whether a sample that measureLink found congested, but not full, has another cause.
func (e *symptomEpisode) addSample(start, end *transport.Stats, carriedRate float64, isCongested, isFull bool) (isRefuted bool) {
	if !isCongested {
		if carriedRate < refutingShare*e.peakRate && hasResidualLoss(start, end) {
			e.lowRateCount++
		}
		if e.healthyCount++; e.healthyCount >= episodeGapCount {
			*e = symptomEpisode{}
		}
		return false
	}
	if e.peakRate == 0 {
		e.serverTimedCount = end.ServerDatagramsTimed
	}
	e.peakRate, e.healthyCount = max(e.peakRate, carriedRate), 0
	switch {
	case isFull:
		e.lowRateCount = 0
		return false
	case carriedRate < refutingShare*e.peakRate:
		e.lowRateCount++
	}
	// A queue in this server's link would delay the other servers too.
	areServersPrompt := end.ServerDatagramsTimed > e.serverTimedCount && !end.IsLatestServerDatagramDelayed
	return e.lowRateCount >= refutingSampleCount || areServersPrompt && !hasLoss(start, end)
}

// faultEpisode notices the end of a fault that looks like a full link whenever the link is busy. The zero value has seen none.
type faultEpisode struct{ faultyCount, healthyCount int }

// addSample reports whether a link has recovered that delayed or lost datagrams even at rates at which it cannot be full.
func (e *faultEpisode) addSample(start, end *transport.Stats, carriedRate, limitRate float64, isCongested bool) (hasRecovered bool) {
	hasSymptom := hasDelay(start, end) || hasLoss(start, end)
	if hasSymptom && carriedRate < refutingShare*min(limitRate, minCongestedRate) {
		e.faultyCount++
	}
	if e.healthyCount++; hasSymptom || isCongested {
		e.healthyCount = 0
	}
	if e.healthyCount >= episodeGapCount {
		hasRecovered, *e = e.faultyCount >= refutingSampleCount, faultEpisode{}
	}
	return hasRecovered
}

// hasResidualLoss has half the threshold of hasLoss, which a steady loss near minLossShare misses in many samples.
func hasResidualLoss(start, end *transport.Stats) bool {
	missingCount := end.DatagramsMissing - start.DatagramsMissing
	return missingCount >= minMissingCount && computeLossShare(missingCount, end.DatagramsReceived-start.DatagramsReceived) >= minLossShare/2
}

// hasDelay reports whether most timed datagrams between start and end waited.
func hasDelay(start, end *transport.Stats) bool {
	timed, delayed := end.DatagramsTimed-start.DatagramsTimed, end.DatagramsDelayed-start.DatagramsDelayed
	return timed >= minTimedCount && float64(delayed) >= minDelayedShare*float64(timed)
}
