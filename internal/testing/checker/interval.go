package checker

import (
	"cmp"
	"slices"

	"ringtalk/internal/testing/history"
)

// interval is a closed time interval.
type interval struct{ start, end history.Time }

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
