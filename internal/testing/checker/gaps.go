package checker

import (
	"fmt"

	"ringtalk/internal/testing/history"
)

// gap is an interruption in one listener's playout of one burst.
type gap struct {
	hold *request
	// lostCount frames from firstSequence were not played in time. A pause loses none.
	firstSequence, lostCount int
	// duration is the time between the frames around the gap, and at least the lost audio.
	duration history.Time
}

func (g gap) String() string {
	return fmt.Sprintf("a gap of %v (%d frames lost from frame %d of %d) in token %d of group %s",
		g.duration, g.lostCount, g.firstSequence, g.hold.frameCount, g.hold.token, g.hold.group.name)
}

func (g gap) getLostAudio() history.Time { return history.Time(g.lostCount) * frameDuration }

func (g gap) getCapturePeriod() interval {
	start := g.hold.getCaptureTime(g.firstSequence)
	return interval{start, start + g.duration}
}

// getTransitPeriod returns the period in which a fault can have caused the gap.
func (g gap) getTransitPeriod() interval {
	capture := g.getCapturePeriod()
	return interval{capture.start, capture.end + history.MaxFrameDelay}
}

// findGaps returns the gaps before, between and after the timely runs of one burst.
func (a *analysis) findGaps(hold *request, runs []playRun) []gap {
	var gaps []gap
	nextSequence, previousEnd := 0, never
	addGap := func(endSequence int, pause history.Time) {
		found := gap{hold: hold, firstSequence: nextSequence, lostCount: max(endSequence-nextSequence, 0)}
		if found.duration = max(pause, found.getLostAudio()); found.duration > 0 {
			gaps = append(gaps, found)
		}
	}
	for index := range runs {
		if run := &runs[index]; !a.isLate(run) {
			addGap(int(run.firstSequence), run.start-previousEnd)
			nextSequence, previousEnd = max(nextSequence, int(run.lastSequence)+1), run.end
		}
	}
	addGap(hold.frameCount, 0)
	return gaps
}

// checkGaps checks one listener's gaps in one group against the limits for failures (P3) and for
// planned changes (P4). A gap that several failures can explain is divided evenly among them.
func (a *analysis) checkGaps(listener *member, gaps []gap) {
	lossByFailure := map[*fault]history.Time{}
	for _, gap := range gaps {
		period := gap.getTransitPeriod()
		if gap.hold.handset.isOfflineDuring(interval{gap.hold.grantTime - joinAllowance, period.end}) {
			continue
		}
		planned, failures := a.faults.findCauses(gap.hold, listener, period)
		a.measureGap(gap, len(planned) > 0, len(failures) > 0)
		if a.faults.mayLackQuorum(period) {
			continue
		}
		for _, failure := range failures {
			previousLoss := lossByFailure[failure]
			lossByFailure[failure] += gap.getLostAudio() / history.Time(len(failures))
			if previousLoss <= maxFailureLoss && lossByFailure[failure] > maxFailureLoss {
				a.addViolation(ruleAudioLoss, period.start, "the %v cost handset %s %v of audio, ending with %v",
					failure, listener.handset.name, lossByFailure[failure], gap)
			}
		}
		if len(failures) == 0 && len(planned) > 0 && gap.duration > maxPlannedGap {
			a.addViolation(rulePlannedGap, period.start, "handset %s had %v during the %v", listener.handset.name, gap, planned[0])
		} else if len(failures) == 0 && gap.getLostAudio() > maxFailureLoss {
			a.addViolation(ruleAudioLoss, period.start, "handset %s had %v without any fault", listener.handset.name, gap)
		}
	}
}
