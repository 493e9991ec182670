package admission

import (
	"time"

	"ringtalk/internal/base/clock"
)

const (
	// A rate is a limit once it has conclusiveEvidence. Each sample of a sustained congestion adds 1,
	// and each late train trainEvidence. A noisy host rarely gets that far.
	conclusiveEvidence = 6
	trainEvidence      = 2
	// A train that is faster by minGain refutes the evidence.
	minGain = 1.25
	// limitDuration is how long a limit outlasts its congestion, or the train that was due to confirm it.
	limitDuration = 30 * time.Second
	// A congestion within relapseWindow of a train's gain shows a link that allows bursts above its limit. Each such
	// relapse doubles the time without trains, from retestInterval to limitDuration.
	relapseWindow = 10 * time.Second
	// A queue in the link first slows only the output, for trialDuration. A second one within confirmationWindow sets a limit.
	trialDuration      = 2 * time.Second
	confirmationWindow = 4 * time.Second
	// These shares of the carried rate cover the error of its measurement.
	trialShare, queuedLimitShare = 0.9, 0.95
)

// linkLimit estimates the packet rate of the server's link from its traffic and from trains.
// Rates are in datagrams per second, sent plus received.
type linkLimit struct {
	linkEstimate
	// congestedCount counts the consecutive congested samples, and congestedRate is their highest rate.
	congestedCount int
	// earlier is the estimate from before the congestion that last lowered it, until that expires.
	earlier         *linkEstimate
	congestedRate   float64
	uncongestedRate float64
	// provenRates has the rates of the uncongested samples, or zero for one that may count dropped datagrams.
	provenRates window
	// raisedAt is when a train last raised a conclusive limit, or zero if a congestion has followed.
	raisedAt clock.Time
	// retestDelay is zero unless the latest such congestion was a relapse.
	retestDelay time.Duration
	// trialRate limits the output until trialUntil. queuedAt is the time of the latest addCongestion, or zero.
	trialRate            float64
	trialUntil, queuedAt clock.Time
}

type linkEstimate struct {
	// rate is the highest that the link has carried since it was last congested.
	rate      float64
	evidence  int
	expiresAt clock.Time
	// No train is sent before testableAt.
	testableAt clock.Time
}

// withdrawCongestion restores the estimate after the latest congestion has proved to have another cause.
func (l *linkLimit) withdrawCongestion() {
	l.trialUntil = 0
	if l.earlier != nil {
		l.linkEstimate, l.earlier = *l.earlier, nil
	}
}

// getUncongestedLimit returns the highest rate before or after the latest congestion.
func (l *linkLimit) getUncongestedLimit() float64 {
	if l.earlier == nil {
		return l.rate
	}
	return max(l.rate, l.earlier.rate)
}

// restartCongestion makes the next sample the first of a congestion, which sets no limit.
func (l *linkLimit) restartCongestion() { l.congestedCount, l.congestedRate = 0, 0 }

func (l *linkLimit) isConclusive() bool { return l.evidence >= conclusiveEvidence }

func (l *linkLimit) isCongested() bool { return l.congestedCount > 0 }

// isDoubtful reports whether inconclusive evidence suggests a limit that would refuse most calls if it were false, or
// one that is not urgent, since ordinary calls need only callRate.
func (l *linkLimit) isDoubtful(callRate float64) bool {
	return l.evidence > 0 && l.evidence < conclusiveEvidence && (l.rate < minCongestedRate || l.rate >= callRate)
}

// getLimit returns zero if no limit is known below neededRate.
func (l *linkLimit) getLimit(neededRate float64) float64 {
	if l.congestedCount >= sustainedSampleCount || l.evidence >= conclusiveEvidence && l.rate < neededRate {
		return l.rate
	}
	return 0
}

func (l *linkLimit) addSample(now clock.Time, carriedRate float64, isCongested, isLossless bool) {
	if now >= l.expiresAt {
		l.evidence, l.earlier = 0, nil
	}
	if !isCongested {
		if l.congestedCount, l.congestedRate, l.uncongestedRate = 0, 0, carriedRate; !isLossless {
			carriedRate = 0
		}
		l.provenRates.add(carriedRate)
		l.rate = max(l.rate, l.provenRates.median)
		return
	}
	l.congestedCount, l.congestedRate = l.congestedCount+1, max(l.congestedRate, carriedRate)
	if l.congestedCount < sustainedSampleCount {
		return
	}
	if l.earlier == nil {
		l.earlier = new(l.linkEstimate)
	}
	// The samples of a full link include datagrams that it dropped, so they never raise a limit.
	rate := min(max(l.uncongestedRate, l.congestedRate/2), l.congestedRate)
	if l.evidence < conclusiveEvidence || rate < l.rate {
		l.rate = rate
	}
	l.updateRetestDelay(now)
	l.evidence, l.testableAt, l.expiresAt = l.evidence+1, now.Add(l.retestDelay), now.Add(limitDuration)
	if l.isConclusive() {
		l.expiresAt = l.expiresAt.Add(limitDuration)
	}
}

// addCongestion records that the link's queue has grown at carriedRate.
func (l *linkLimit) addCongestion(now clock.Time, carriedRate float64) {
	isRepeated := l.queuedAt != 0 && now.Sub(l.queuedAt) < confirmationWindow
	rate := trialShare * carriedRate
	if now < l.trialUntil {
		rate = min(rate, l.trialRate)
	}
	l.trialRate, l.trialUntil, l.queuedAt = rate, now.Add(trialDuration), now
	if !isRepeated && l.isConclusive() {
		return
	}
	if l.earlier == nil {
		l.earlier = new(l.linkEstimate)
	}
	if rate = queuedLimitShare * carriedRate; !l.isConclusive() || rate < l.rate {
		l.rate, l.provenRates = rate, window{}
	}
	if isRepeated { // Otherwise trains confirm or refute the rate.
		l.updateRetestDelay(now)
		l.evidence, l.testableAt, l.expiresAt = max(l.evidence, conclusiveEvidence), now.Add(l.retestDelay), now.Add(2*limitDuration)
	}
}

// updateRetestDelay runs for each sample of a sustained congestion.
func (l *linkLimit) updateRetestDelay(now clock.Time) {
	switch {
	case l.raisedAt == 0:
	case now.Sub(l.raisedAt) < relapseWindow:
		l.retestDelay = min(max(2*l.retestDelay, retestInterval), limitDuration)
	default:
		l.retestDelay = 0
	}
	l.raisedAt = 0
}

// addLongTrain records that length datagrams, planned for longTrainDuration, took lateness.
func (l *linkLimit) addLongTrain(length int, lateness time.Duration) (isGain bool) {
	l.earlier = nil
	rate := float64(length) / max(lateness, timingError).Seconds()
	if isGain = rate >= minGain*l.rate; isGain {
		l.evidence = 0
	} else if lateness > longTrainDuration/2 {
		l.evidence += trainEvidence
	}
	l.rate = max(l.rate, rate)
	return isGain
}

// addShortTrain raises the rate by one step at most, because the lateness of such a train is imprecise.
func (l *linkLimit) addShortTrain(lateness time.Duration) (isGain bool) {
	if isGain = lateness < shortTrainDuration/2; isGain {
		l.rate *= minGain
	}
	return isGain
}
