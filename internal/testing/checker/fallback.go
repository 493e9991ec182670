package checker

import (
	"maps"
	"slices"
)

// maxFallbackDelay is how long a handset may take to enter its site's fallback group, and to return.
const maxFallbackDelay = 5 * second

// fallbackHistory is when one handset's site was alone, and when the handset was in fallback.
type fallbackHistory struct {
	siteCuts    []interval
	transitions []transition
}

// checkFallback judges the handsets whose history has a cut of their site.
func (a *analysis) checkFallback(handsets map[string]*handsetHistory) {
	for _, name := range slices.Sorted(maps.Keys(handsets)) {
		recorded := handsets[name].fallback
		if len(recorded.siteCuts) == 0 {
			continue
		}
		periods := pairTransitions(recorded.transitions)
		var permitted []interval
		for _, cut := range recorded.siteCuts {
			permitted = append(permitted, cut.extend(0, maxFallbackDelay))
			required := interval{cut.start + maxFallbackDelay, min(cut.end, a.endTime)}
			// The failure of one of the site's servers may end the fallback.
			for _, failure := range a.faults.scheduled {
				if failure.Time > cut.start {
					required.end = min(required.end, failure.Time)
				}
			}
			if required.start < required.end && !slices.ContainsFunc(periods, required.isWithin) {
				a.addViolation(ruleNoFallback, required.start,
					"handset %s was not in fallback from %v to %v, although its site was alone since %v",
					name, required.start, required.end, cut.start)
			}
		}
		for _, period := range periods {
			period.end = min(period.end, a.endTime)
			if !slices.ContainsFunc(mergeIntervals(permitted), period.isWithin) {
				a.addViolation(ruleNeedlessFallback, period.start,
					"handset %s was in fallback from %v to %v, beyond the cut of its site",
					name, period.start, period.end)
			}
		}
	}
}
