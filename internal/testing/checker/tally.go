package checker

import (
	"time"

	"ringtalk/internal/testing/history"
)

type counter int

const (
	counterRequests counter = iota
	counterGrants
	counterExpectedPairs
	counterMissedPairs
	counterAdmittedPairs
	counterMissedAdmittedPairs
	counterHeldPairs
	counterMissedHeldPairs
	counterUnrecoveredPairs
	counterExpectedFrames
	counterLostFrames
	counterBoundMissedPairs
	counterBoundLostFrames
	counterPlayedFrames
	counterRelayedFrames
	counterPauses
	counterLongPauses
	counterGrantsUnderLoad
	counterFramesUnderLoad
	counterCount
)

type latency int

const (
	latencyPressToEar latency = iota
	latencyPressToGrant
	latencyReleaseToGrant
	latencyEmergencyToGrant
	latencyJoinToAudio
	latencyFrameDelay
	latencyPlayoutDelay
	latencyCatchUp
	latencyCount
)

// tally accumulates the Figures of one report section.
type tally struct {
	counts     [counterCount]int64
	samples    [latencyCount]histogram
	refusals   map[string]int
	maxGap     ByFaultKind[float64]
	lostFrames ByFaultKind[int64]
}

// tallySet is the sections in which one request counts.
type tallySet []*tally

func (s tallySet) addCount(kind counter, count int) {
	for _, section := range s {
		section.counts[kind] += int64(count)
	}
}

func (s tallySet) addSample(kind latency, value history.Time, weight int) {
	for _, section := range s {
		section.samples[kind].addSample(value, weight)
	}
}

func (s tallySet) addRefusal(reason string) {
	for _, section := range s {
		if section.refusals == nil {
			section.refusals = map[string]int{}
		}
		section.refusals[reason]++
	}
}

func (t *tally) computeFigures(duration time.Duration) Figures {
	figures := Figures{
		MissedBurstRate: computeRatio(t.counts[counterMissedPairs], float64(t.counts[counterExpectedPairs])),
		ExpectedPairs:   t.counts[counterExpectedPairs],
		MissedPairs:     t.counts[counterMissedPairs],
		AdmittedMissedBurstRate: computeRatio(t.counts[counterMissedAdmittedPairs],
			float64(t.counts[counterAdmittedPairs])),
		LostFrameRate: computeRatio(t.counts[counterLostFrames], float64(t.counts[counterExpectedFrames])),
		MissedBurstBound: computeRatio(t.counts[counterBoundMissedPairs],
			float64(t.counts[counterExpectedPairs])),
		LostFrameBound: computeRatio(t.counts[counterBoundLostFrames],
			float64(t.counts[counterExpectedFrames])),
		UnrecoveredPairs:        t.counts[counterUnrecoveredPairs],
		CatchUp:                 t.samples[latencyCatchUp].computeDistribution(),
		PressToEar:              t.samples[latencyPressToEar].computeDistribution(),
		PressToGrant:            t.samples[latencyPressToGrant].computeDistribution(),
		ReleaseToGrant:          t.samples[latencyReleaseToGrant].computeDistribution(),
		EmergencyToGrant:        t.samples[latencyEmergencyToGrant].computeDistribution(),
		JoinToAudio:             t.samples[latencyJoinToAudio].computeDistribution(),
		FrameDelay:              t.samples[latencyFrameDelay].computeDistribution(),
		PlayoutDelay:            t.samples[latencyPlayoutDelay].computeDistribution(),
		MaxGap:                  t.maxGap,
		ExpectedFrames:          t.counts[counterExpectedFrames],
		LostFrames:              t.counts[counterLostFrames],
		LostFramesByFault:       t.lostFrames,
		ListenerFrames:          t.counts[counterPlayedFrames],
		RelayedFrames:           t.counts[counterRelayedFrames],
		ListenerFramesPerSecond: computeRatio(t.counts[counterFramesUnderLoad], duration.Seconds()),
		Requests:                t.counts[counterRequests],
		Grants:                  t.counts[counterGrants],
		GrantsPerSecond:         computeRatio(t.counts[counterGrantsUnderLoad], duration.Seconds()),
		Refusals:                t.refusals,
	}
	figures.MissedBurstRateOutsideLinkStalls = computeRatio(
		figures.MissedPairs-t.counts[counterMissedHeldPairs], float64(figures.ExpectedPairs-t.counts[counterHeldPairs]))
	listeningMinutes := float64(figures.ListenerFrames) * frameDuration.Duration().Minutes()
	figures.PausesPerMinute = PauseRates{
		Over45:  computeRatio(t.counts[counterPauses], listeningMinutes),
		Over100: computeRatio(t.counts[counterLongPauses], listeningMinutes),
	}
	if figures.Refusals == nil {
		figures.Refusals = map[string]int{}
	}
	return figures
}

// computeRatio returns zero if denominator is zero.
func computeRatio(numerator int64, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / denominator
}
