package recordingclient

import "slices"

// minPlayedPercent is the share of its frames below which a burst counts as missed for Config.OnOutcome.
const minPlayedPercent = 99

// reportOutcome calls Config.OnOutcome for a burst of frameCount frames once its playout has ended.
func (r *tokenRange) reportOutcome(frameCount uint32) {
	g, c := r.group, r.group.client
	isExpected := frameCount > 0 && r.reason != ReasonOtherGroup && !r.precedesRun && !c.isStandby
	switch {
	case c.config.OnOutcome == nil, !isExpected, !r.isPlayedCountKnown():
	case slices.Contains(g.outcomeTokens[:], r.lastToken), r.isOutcomeReported:
	case r.isPlaying() && r.getPlayedCount() < frameCount:
		c.env.Scheduler.AfterFunc(r.getPlayoutEnd().Sub(c.getTime()), func() { r.reportOutcome(frameCount) })
	default:
		r.isOutcomeReported = true
		copy(g.outcomeTokens[1:], g.outcomeTokens[:])
		g.outcomeTokens[0] = r.lastToken
		c.config.OnOutcome(100*uint64(r.getPlayedCount()) < minPlayedPercent*uint64(frameCount))
	}
}
