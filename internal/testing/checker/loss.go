package checker

import (
	"cmp"
	"slices"

	"ringtalk/internal/testing/history"
)

// lossAccount judges the gaps of one listener in one group, which it receives in order of time.
type lossAccount struct {
	*analysis
	listener      *member
	lossByFailure map[*fault]history.Time
	// lastPlayed is the capture time of the last frame that the listener played of earlier bursts.
	lastPlayed history.Time
	// frameCount counts the frames of the bursts so far. toleratedCount counts those that no
	// failure explains and that were within the limit of their burst.
	frameCount, toleratedCount int
}

// checkBurst checks the gaps of one burst against the limits for failures (P3), for planned changes
// (P4), and for all other times (P3).
func (l *lossAccount) checkBurst(hold *request, runs []playRun, gaps []gap) {
	l.frameCount += hold.frameCount
	if len(gaps) > 0 {
		gaps = l.subtractExcuses(gaps, l.listAbsences(hold, l.listener))
		for _, gap := range gaps {
			l.measureGap(gap, l.listener)
		}
		gaps = l.subtractForcedPauses(gaps, l.listener)
		l.checkUnexplainedLoss(slices.DeleteFunc(l.subtractExcuses(gaps, l.listExcuses(hold, l.listener)), l.chargeGap))
	}
	if len(runs) > 0 {
		l.lastPlayed = hold.getCaptureTime(int(runs[len(runs)-1].lastSequence))
	}
}

// chargeGap charges the lost audio to failures, and reports whether any can explain it.
// Pending failures share a gap, and suspend P4. Of the others, only the latest can be charged.
func (l *lossAccount) chargeGap(gap gap) (isExplained bool) {
	period := gap.getTransitPeriod()
	planned, failures := l.faults.findCauses(gap.hold, l.listener, period)
	slices.SortStableFunc(failures, func(a, b *fault) int {
		return cmp.Compare(a.getLatestChange(period.end), b.getLatestChange(period.end))
	})
	lastPlayed := l.lastPlayed
	if gap.playedSequence >= 0 {
		lastPlayed = gap.hold.getCaptureTime(gap.playedSequence)
	}
	firstPending := slices.IndexFunc(failures, func(failure *fault) bool {
		return failure.isPending(lastPlayed, period.end)
	})
	// A change did not cause a gap whose first frame was overdue before the change began.
	isPlanned := len(planned) > 0 && planned[0].Time <= period.start+history.MaxFrameDelay
	switch {
	case firstPending >= 0:
		l.chargeFailures(gap, failures[firstPending:])
	case isPlanned && gap.duration > maxPlannedGap:
		l.addViolation(rulePlannedGap, period.start,
			"handset %s had %v during the %v", l.listener.handset.name, gap, planned[0])
	case len(failures) > 0:
		l.chargeFailures(gap, failures[len(failures)-1:])
	default:
		return false
	}
	return true
}

// chargeFailures uses up the allowance of each failure in turn. The last one takes any excess.
func (l *lossAccount) chargeFailures(gap gap, failures []*fault) {
	if l.lossByFailure == nil {
		l.lossByFailure = map[*fault]history.Time{}
	}
	excess := gap.getLostAudio()
	for _, failure := range failures {
		charge := min(excess, max(maxFailureLoss-l.lossByFailure[failure], 0))
		l.lossByFailure[failure] += charge
		excess -= charge
	}
	l.countExcusedFrames(excuseFailure, gap.lostCount-int(excess/frameDuration))
	last := failures[len(failures)-1]
	isReported := l.lossByFailure[last] > maxFailureLoss
	l.lossByFailure[last] += excess
	if excess > 0 && !isReported {
		l.addViolation(ruleAudioLoss, gap.getTransitPeriod().start, "the %v cost handset %s %v of audio, ending with %v",
			last, l.listener.handset.name, l.lossByFailure[last], gap)
	}
}

// checkUnexplainedLoss checks the gaps of one burst that no failure explains. Only packet loss on
// the links can, so the limit is small, and is zero for lossless links outside planned changes.
func (l *lossAccount) checkUnexplainedLoss(gaps []gap) {
	lostCount := countLostFrames(gaps)
	if lostCount == 0 {
		return
	}
	largest, maxCount := findLargestGap(gaps), int(maxPacketLoss/frameDuration)
	period := largest.getTransitPeriod()
	planned, _ := l.faults.findCauses(largest.hold, l.listener, period)
	exceedsBurstLimit := lostCount > maxCount || lostCount == largest.hold.frameCount
	exceedsRunLimit := l.toleratedCount+lostCount > maxCount+l.frameCount*(100-minPlayedPercent)/100
	if exceedsBurstLimit || exceedsRunLimit || (l.hasLosslessLinks && len(planned) == 0) {
		l.addViolation(ruleLossWithoutFailure, period.start,
			"handset %s lost %d frames of one burst without a failure, after %d of earlier bursts; the largest loss was %v",
			l.listener.handset.name, lostCount, l.toleratedCount, largest)
		return
	}
	l.toleratedCount += lostCount
	l.countExcusedFrames(excusePacketLoss, lostCount)
}
