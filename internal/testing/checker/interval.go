package checker

import (
	"cmp"
	"slices"

	"ringtalk/internal/testing/history"
)

// interval is a closed time interval.
type interval struct{ start, end history.Time }

// newInterval returns the period of a record whose EndTime is zero if it does not end.
func newInterval(record *history.Record) interval {
	return interval{record.Time, cmp.Or(record.EndTime, never)}
}

func (i interval) extend(before, after history.Time) interval {
	return interval{i.start - before, i.end + after}
}

func (i interval) measureOverlap(other interval) history.Time {
	return max(min(i.end, other.end)-max(i.start, other.start), 0)
}

// findFreePeriod returns the first period of the given length from start that overlaps no obstacle.
func findFreePeriod(obstacles []interval, start, length history.Time) interval {
	for _, obstacle := range mergeIntervals(obstacles) {
		if obstacle.overlaps(interval{start, start + length}) {
			start = obstacle.end
		}
	}
	return interval{start, start + length}
}

// mergeIntervals returns the union of intervals as disjoint intervals in order.
func mergeIntervals(intervals []interval) (merged []interval) {
	compareStarts := func(a, b interval) int { return cmp.Compare(a.start, b.start) }
	for _, next := range slices.SortedFunc(slices.Values(intervals), compareStarts) {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

func (i interval) isWithin(other interval) bool { return other.start <= i.start && i.end <= other.end }

// transition is the start or the end of a state, such as membership or being offline.
type transition struct {
	time    history.Time
	isStart bool
}

// pairTransitions returns the intervals of a state in order. The last may end at never. A start
// and an end at the same time leave the state as it was, whatever their order in the history.
func pairTransitions(transitions []transition) []interval {
	slices.SortFunc(transitions, func(a, b transition) int { return cmp.Compare(a.time, b.time) })
	var intervals []interval
	isOpen := false
	for index := range transitions {
		if next := index + 1; transitions[index].isStart == isOpen && next < len(transitions) &&
			transitions[next].time == transitions[index].time {
			transitions[index], transitions[next] = transitions[next], transitions[index]
		}
		current := transitions[index]
		if current.isStart && !isOpen {
			intervals = append(intervals, interval{current.time, never})
		} else if !current.isStart && isOpen {
			intervals[len(intervals)-1].end = current.time
		}
		isOpen = current.isStart
	}
	return intervals
}
