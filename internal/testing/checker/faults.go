package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"ringtalk/internal/testing/history"
)

// fault is an injected failure or planned change.
type fault struct {
	history.Record
	// window is the period from the start of the fault until recoveryAllowance after its end.
	window interval
	// handsets are the targets that are handsets. A fault without any targets servers.
	handsets []*handsetHistory
	// cutHandsets are the only handsets that lose the target servers, if there are any.
	cutHandsets []*handsetHistory
	// affected is the set of handsets and cutHandsets, which can have tens of thousands of elements.
	affected map[*handsetHistory]bool
}

func newFault(record *history.Record) *fault {
	return &fault{Record: *record, window: interval{record.Time, max(record.Time, record.EndTime) + recoveryAllowance}}
}

func (f *fault) String() string {
	const maxTargets = 4
	return fmt.Sprintf("%s of %v at %v", f.Action, f.Targets[:min(len(f.Targets), maxTargets)], f.Time)
}

func (f *fault) isPlanned() bool {
	return f.Action == history.ActionAdd || f.Action == history.ActionDrain || f.Action == history.ActionRestart
}

func (f *fault) isServerFailure() bool { return len(f.handsets) == 0 && !f.isPlanned() }

// isIntermittent reports whether a path can fail at any time while the fault lasts.
func (f *fault) isIntermittent() bool {
	return slices.Contains([]string{"stall", "degrade"}, f.Action) || strings.HasPrefix(f.Action, "relay_")
}

// isCauseDuring reports whether the fault counts as a cause at some time in period. A server that
// never returns does so without end, because an idle handset may notice its failure at any time.
func (f *fault) isCauseDuring(period interval) bool {
	return f.window.overlaps(period) || (f.isServerFailure() && f.EndTime == 0 && f.Time <= period.end)
}

// getLatestChange returns when, until limit, the targets last failed or recovered.
func (f *fault) getLatestChange(limit history.Time) history.Time {
	switch {
	case f.EndTime != 0 && f.EndTime <= limit:
		return f.EndTime
	case f.isIntermittent():
		return limit
	default:
		return f.Time
	}
}

// isPending reports whether the fault is a failure from which a listener has not been seen to recover
// by limit: it has played no frame that was captured maxFailureLoss after the latest change.
func (f *fault) isPending(lastPlayed, limit history.Time) bool {
	return !f.isPlanned() && f.getLatestChange(limit)+maxFailureLoss > lastPlayed
}

// canAffect reports whether the fault can be on the path from the talker of hold to listener.
// A history does not name the servers or the relay of a path, so any of them may be.
func (f *fault) canAffect(hold *request, listener *member) bool {
	return len(f.affected) == 0 || f.affected[hold.handset] || f.affected[listener.handset] ||
		(listener.usesRelay && hasCommonKey(f.affected, hold.group.members))
}

// hasCommonKey iterates over the smaller of the two maps.
func hasCommonKey[K comparable, A, B any](a map[K]A, b map[K]B) bool {
	if len(b) < len(a) {
		return hasCommonKey(b, a)
	}
	for key := range a {
		if _, isPresent := b[key]; isPresent {
			return true
		}
	}
	return false
}

// faultIndex holds the faults in order of time. scheduled omits relay churn.
type faultIndex struct {
	all, scheduled []*fault
}

func newFaultIndex(faults []*fault, handsets map[string]*handsetHistory) *faultIndex {
	slices.SortStableFunc(faults, func(a, b *fault) int { return cmp.Compare(a.Time, b.Time) })
	index := &faultIndex{all: faults}
	for _, fault := range faults {
		for _, target := range fault.Targets {
			if handset := handsets[target]; handset != nil {
				fault.handsets = append(fault.handsets, handset)
			}
		}
		for _, name := range fault.CutHandsets {
			if handset := handsets[name]; handset != nil {
				fault.cutHandsets = append(fault.cutHandsets, handset)
			}
		}
		fault.affected = map[*handsetHistory]bool{}
		for _, handset := range slices.Concat(fault.handsets, fault.cutHandsets) {
			fault.affected[handset] = true
		}
		if !fault.Churn {
			index.scheduled = append(index.scheduled, fault)
		}
	}
	return index
}

// findLatest returns the last of faults whose window overlaps period, or nil.
func findLatest(faults []*fault, period interval) *fault {
	for _, fault := range slices.Backward(faults) {
		if fault.window.overlaps(period) {
			return fault
		}
	}
	return nil
}

// findCauses returns the faults that can have disturbed what listener heard of hold during period.
func (i *faultIndex) findCauses(hold *request, listener *member, period interval) (planned, failures []*fault) {
	for _, fault := range i.all {
		switch {
		case !fault.isCauseDuring(period) || !fault.canAffect(hold, listener):
		case fault.isPlanned():
			planned = append(planned, fault)
		default:
			failures = append(failures, fault)
		}
	}
	return planned, failures
}

// countRecentChanges returns the number of faults that satisfy isSelected and are in progress
// during period, or ended less than electionAllowance before it.
func (i *faultIndex) countRecentChanges(period interval, isSelected func(*fault) bool) int {
	return countElements(i.scheduled, func(fault *fault) bool {
		return isSelected(fault) && newInterval(&fault.Record).extend(0, electionAllowance).overlaps(period)
	})
}

func countElements[T any](elements []T, predicate func(T) bool) int {
	count := 0
	for _, element := range elements {
		if predicate(element) {
			count++
		}
	}
	return count
}
