package checker

import (
	"cmp"
	"slices"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
)

// minLongPause is the interval between two played frames above which it counts in PauseRates.Over100.
const minLongPause = 100 * millisecond

// measureRequest assigns request to its report sections and counts it.
func (a *analysis) measureRequest(request *request) {
	a.presses = interval{min(a.presses.start, request.pressTime), max(a.presses.end, request.pressTime)}
	request.tallies = tallySet{&a.total, &a.standing}
	if request.group.isIncident {
		request.tallies[1] = &a.incident
	}
	if findLatest(a.faults.scheduled, request.getLifetime()) != nil {
		request.tallies = append(request.tallies, &a.faultWindows)
	}
	request.tallies.addCount(counterRequests, 1)
	if request.refusalTime != never {
		request.tallies.addRefusal(string(request.refusalReason))
	}
	if a.isMissedPress(request) {
		a.measureMissedPress(request)
	}
}

// getLifetime returns the period from the press to the last record of the request.
func (r *request) getLifetime() interval {
	lifetime := interval{r.pressTime, r.pressTime}
	for _, time := range []history.Time{r.queueTime, r.refusalTime, r.grantTime, r.endTime} {
		if time != never {
			lifetime.end = max(lifetime.end, time)
		}
	}
	return lifetime
}

// isMissedPress reports whether request was refused or unanswered while a majority was reachable,
// other than by a full queue or the user's own cancellation.
func (a *analysis) isMissedPress(request *request) bool {
	wait := interval{request.pressTime, min(request.refusalTime, request.cancelTime, a.endTime)}
	switch {
	case request.grantTime != never, request.refusalReason == handset.ReasonQueueFull,
		request.handset.isOfflineDuring(wait), request.group.mayLackQuorum(wait), a.mayBeRestricted(request):
		return false
	case request.refusalReason == handset.ReasonCancelled:
		return request.queueTime == never && wait.end-wait.start >= minUnansweredWait
	default:
		return true
	}
}

func (a *analysis) measureMissedPress(request *request) {
	isForced := len(a.listRequestStalls(request)) > 0
	for _, listener := range request.group.sortedMembers {
		pressInstant := interval{request.pressTime, request.pressTime}
		if listener.handset != request.handset && listener.isExpectedToHear(pressInstant) {
			request.tallies.addCount(counterExpectedPairs, 1)
			countHeldPair(counterHeldPairs, request, listener)
			if isForced {
				request.tallies.addCount(counterBoundMissedPairs, 1)
			}
			a.addMiss(request, listener, "press_"+cmp.Or(string(request.refusalReason), "unanswered"), nil)
		}
	}
}

// measureGrant classifies a grant as a win of an idle floor, a pre-emption or a turnover.
// The wait for a silent holder's lease is none of these.
func (a *analysis) measureGrant(hold, previous *request) {
	hold.tallies.addCount(counterGrants, 1)
	if hold.grantTime <= a.loadEnd {
		hold.tallies.addCount(counterGrantsUnderLoad, 1)
	}
	for _, element := range hold.group.playoutDelays[hold.token] {
		hold.tallies.addSample(latencyPlayoutDelay, history.Time(element[0])*millisecond, int(element[1]))
	}
	idleTime, wasSilent := -never, false
	if previous != nil {
		idleTime = previous.endTime + history.MaxFrameDelay
		wasSilent = previous.endReason == handset.ReasonOffline || previous.endReason == handset.ReasonLeaseExpired
		if wasSilent {
			idleTime = previous.endTime + silentHolderTimeout
		}
	}
	switch {
	case hold.pressTime >= idleTime:
		hold.wonIdleFloor = true
		hold.tallies.addSample(latencyPressToGrant, hold.grantTime-hold.pressTime, 1)
	case previous.endReason == handset.ReasonPreempted:
		hold.tallies.addSample(latencyEmergencyToGrant, hold.grantTime-hold.pressTime, 1)
	case !wasSilent:
		hold.tallies.addSample(latencyReleaseToGrant, hold.grantTime-previous.endTime, 1)
	}
}

// measureRuns counts the frames that listener played of hold, and measures a late entry.
func (a *analysis) measureRuns(hold *request, listener *member, runs []playRun) {
	for index := range runs {
		run := &runs[index]
		hold.tallies.addCount(counterPlayedFrames, run.countFrames())
		hold.tallies.addCount(counterRelayedFrames, int(run.relayedFrames))
		hold.tallies.addSample(latencyFrameDelay, run.maxDelay, run.countFrames())
		hold.tallies.addCount(counterPauses, int(run.pauseCount))
		if index > 0 && run.start-runs[index-1].end > history.MinPause {
			hold.tallies.addCount(counterPauses, 1)
		}
		if index > 0 && run.start-runs[index-1].end > minLongPause {
			hold.tallies.addCount(counterLongPauses, 1)
		}
		if run.start <= a.loadEnd {
			hold.tallies.addCount(counterFramesUnderLoad,
				min(run.countFrames(), int((a.loadEnd-run.start)/frameDuration)+1))
		}
	}
	captureEnd := hold.getCaptureTime(hold.frameCount)
	for _, membership := range listener.memberships {
		remainder := interval{membership.start, min(captureEnd, membership.end)}
		isOutsideBurst := remainder.start <= hold.grantTime || remainder.start >= captureEnd
		if isOutsideBurst || listener.handset.isOfflineDuring(remainder) {
			continue
		}
		if index := slices.IndexFunc(runs, func(run playRun) bool { return run.start >= remainder.start }); index >= 0 {
			hold.tallies.addSample(latencyJoinToAudio, runs[index].start-remainder.start, 1)
		} else if remainder.end-remainder.start > joinAllowance { // The whole remainder is a lower bound.
			hold.tallies.addSample(latencyJoinToAudio, remainder.end-remainder.start, 1)
		}
	}
}

// isMissedWith reports whether a listener that had gaps has missed the burst.
func (r *request) isMissedWith(gaps []gap) bool {
	return (r.frameCount-countLostFrames(gaps))*100 < r.frameCount*minPlayedPercent
}

// measurePair measures a burst at a listener that is expected to hear all of it.
func (a *analysis) measurePair(hold *request, listener *member, runs []playRun, gaps []gap) {
	lostCount := countLostFrames(gaps)
	hold.tallies.addCount(counterExpectedPairs, 1)
	countHeldPair(counterHeldPairs, hold, listener)
	hold.tallies.addCount(counterExpectedFrames, hold.frameCount)
	hold.tallies.addCount(counterLostFrames, lostCount)
	a.measureBound(hold, listener)
	if hold.wonIdleFloor && len(runs) > 0 && runs[0].firstSequence == 0 {
		hold.tallies.addSample(latencyPressToEar, runs[0].start-hold.pressTime, 1)
	}
	isMissed := hold.isMissedWith(gaps)
	if hold.endReason != handset.ReasonOffline {
		hold.tallies.addCount(counterAdmittedPairs, 1)
		if isMissed {
			hold.tallies.addCount(counterMissedAdmittedPairs, 1)
		}
	}
	if isMissed {
		a.addMiss(hold, listener, classifyLoss(gaps), gaps)
	}
}

// measureGap attributes a gap to a failure if its window contains it, and else to a planned change.
func (a *analysis) measureGap(gap gap, listener *member) {
	period := gap.getTransitPeriod()
	planned, failures := a.faults.findCauses(gap.hold, listener, period)
	for _, section := range gap.hold.tallies {
		maxGap, lostFrames := &section.maxGap.NoFault, &section.lostFrames.NoFault
		if findLatest(failures, period) != nil {
			maxGap, lostFrames = &section.maxGap.Failure, &section.lostFrames.Failure
		} else if len(planned) > 0 {
			maxGap, lostFrames = &section.maxGap.Planned, &section.lostFrames.Planned
		}
		*maxGap = max(*maxGap, convertToMilliseconds(gap.duration))
		*lostFrames += int64(gap.lostCount)
	}
}
