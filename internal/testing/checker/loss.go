package checker

import (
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
		var unexplained []gap
		for _, gap := range l.subtractExcuses(gaps, l.listExcuses(hold, l.listener)) {
			_, failures := l.faults.findCauses(hold, l.listener, gap.getTransitPeriod())
			unexplained = append(unexplained, l.chargeGap(gap, failures)...)
		}
		l.checkUnexplainedLoss(unexplained)
	}
	if len(runs) > 0 {
		l.lastPlayed = hold.getCaptureTime(int(runs[len(runs)-1].lastSequence))
	}
}

// chargeGap charges the lost audio to those of failures that can explain it, and returns the parts
// that none can. A pending failure suspends P4. Of the others, only the latest can be charged.
func (l *lossAccount) chargeGap(whole gap, failures []*fault) (unexplained []gap) {
	period, lastPlayed := whole.getTransitPeriod(), l.lastPlayed
	if whole.playedSequence >= 0 {
		lastPlayed = whole.hold.getCaptureTime(whole.playedSequence)
	}
	charged := selectPendingFailures(failures, lastPlayed, period.end)
	if len(charged) == 0 {
		// A change did not cause a gap whose first frame was overdue before the change began.
		planned, _ := l.faults.findCauses(whole.hold, l.listener, period)
		if len(planned) > 0 && planned[0].Time <= period.start+history.MaxFrameDelay && whole.duration > maxPlannedGap {
			l.addViolation(rulePlannedGap, period.start,
				"handset %s had %v during the %v", l.listener.handset.name, whole, planned[0])
			return nil
		}
		if len(failures) == 0 {
			return []gap{whole}
		}
		charged = []*fault{findLatestChanged(failures, period.end)}
	}
	// A failure does not explain the frames that were overdue before it began. They still count against
	// its allowance, unless an earlier failure is pending too.
	lostAudio := whole.getLostAudio()
	if whole.lostCount > 0 {
		earlier, laterCount := whole.appendPartsOutside(nil, interval{charged[0].Time - history.MaxFrameDelay, never})
		for _, part := range earlier {
			earlierFailures := slices.DeleteFunc(slices.Clone(failures), func(failure *fault) bool {
				return failure.Time >= charged[0].Time
			})
			unexplained = l.chargeGap(part, earlierFailures)
			if len(selectPendingFailures(earlierFailures, lastPlayed, period.end)) > 0 {
				lostAudio -= part.getLostAudio()
			}
			whole.firstSequence, whole.lostCount = part.firstSequence+part.lostCount, laterCount
			whole.duration = whole.getLostAudio()
		}
	}
	l.chargeFailures(whole, lostAudio, charged)
	return unexplained
}

// selectPendingFailures returns, in order of time, the pending failures that share one gap: the one that began
// last, those that began at most maxFailureLoss before it, and the intermittent ones. The end of a failure
// explains a gap only if no other failure does.
func selectPendingFailures(failures []*fault, lastPlayed, limit history.Time) []*fault {
	pending := slices.DeleteFunc(slices.Clone(failures), func(failure *fault) bool {
		return !failure.isPending(lastPlayed, limit)
	})
	latestStart := -never
	for _, failure := range pending {
		if !failure.isIntermittent() && failure.Time+maxFailureLoss > lastPlayed {
			latestStart = failure.Time
		}
	}
	sharing := slices.DeleteFunc(slices.Clone(pending), func(failure *fault) bool {
		return !failure.isIntermittent() && (latestStart == -never || failure.Time < latestStart-maxFailureLoss)
	})
	if len(sharing) == 0 && len(pending) > 0 {
		return []*fault{findLatestChanged(pending, limit)}
	}
	return sharing
}

// findLatestChanged returns the last of failures, which must not be empty, to begin or end until limit.
func findLatestChanged(failures []*fault, limit history.Time) *fault {
	latest := failures[0]
	for _, failure := range failures {
		if failure.getLatestChange(limit) >= latest.getLatestChange(limit) {
			latest = failure
		}
	}
	return latest
}

// chargeFailures deducts lostAudio from the allowance of each failure in turn. The last one takes any excess.
func (l *lossAccount) chargeFailures(gap gap, lostAudio history.Time, failures []*fault) {
	if l.lossByFailure == nil {
		l.lossByFailure = map[*fault]history.Time{}
	}
	excess := lostAudio
	for _, failure := range failures {
		charge := min(excess, max(maxFailureLoss-l.lossByFailure[failure], 0))
		l.lossByFailure[failure] += charge
		excess -= charge
	}
	l.countExcusedFrames(excuseFailure, max(gap.lostCount-int(excess/frameDuration), 0))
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
