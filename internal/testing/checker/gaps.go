package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"ringtalk/internal/testing/history"
)

// gap is an interruption in one listener's playout of one burst.
type gap struct {
	hold *request
	// lostCount frames from firstSequence were not played in time. A pause loses none.
	firstSequence, lostCount int
	// playedSequence is the last frame that was played before the gap, or -1.
	playedSequence int
	// playedTime is when it was played.
	playedTime history.Time
	// duration is the time between the frames around the gap, and at least the lost audio.
	duration history.Time
}

func (g gap) String() string {
	return fmt.Sprintf("a gap of %v (%d frames lost from frame %d of %d) in token %d of group %s",
		g.duration, g.lostCount, g.firstSequence, g.hold.frameCount, g.hold.token, g.hold.group.name)
}

func (g gap) getLostAudio() history.Time { return history.Time(g.lostCount) * frameDuration }

// getTransitPeriod returns the period in which a fault can have caused the gap.
func (g gap) getTransitPeriod() interval {
	end := g.hold.getLatestCaptureTime(g.firstSequence+g.lostCount) + g.duration - g.getLostAudio()
	return interval{g.hold.getCaptureTime(g.firstSequence), end + history.MaxFrameDelay}
}

// appendPartsOutside appends the parts of the gap whose frames were certainly not captured during
// period, and returns the number of its other frames.
func (g gap) appendPartsOutside(parts []gap, period interval) (extended []gap, insideCount int) {
	// A pause loses no frame, so it belongs to the frames on both of its sides.
	first, count := g.firstSequence, g.lostCount
	if count == 0 {
		first, count = first-1, 2
	}
	start := first +
		sort.Search(count, func(offset int) bool { return g.hold.getLatestCaptureTime(first+offset) >= period.start })
	end := first + sort.Search(count, func(offset int) bool { return g.hold.getCaptureTime(first+offset) > period.end })
	if start >= end {
		return append(parts, g), 0
	}
	if g.lostCount == 0 {
		return parts, 0
	}
	for _, bounds := range [][2]int{{first, start}, {end, first + count}} {
		part := g
		part.firstSequence, part.lostCount = bounds[0], bounds[1]-bounds[0]
		if part.duration = part.getLostAudio(); part.lostCount > 0 {
			parts = append(parts, part)
		}
	}
	return parts, end - start
}

// findGaps returns the gaps before, between and after the timely runs of one burst.
func (a *analysis) findGaps(hold *request, runs []playRun) []gap {
	var gaps []gap
	nextSequence, previousEnd := 0, never
	addGap := func(endSequence int, pause history.Time) {
		found := gap{
			hold: hold, firstSequence: nextSequence,
			playedSequence: nextSequence - 1, lostCount: max(endSequence-nextSequence, 0),
		}
		found.playedTime = previousEnd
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

func countLostFrames(gaps []gap) int {
	total := 0
	for _, gap := range gaps {
		total += gap.lostCount
	}
	return total
}

// findLargestGap returns the gap that lost the most frames. gaps must not be empty.
func findLargestGap(gaps []gap) gap {
	return slices.MaxFunc(gaps, func(a, b gap) int { return cmp.Compare(a.lostCount, b.lostCount) })
}
