package checker

import (
	"cmp"
	"fmt"
	"slices"

	"ringtalk/internal/testing/history"
)

// fault is an injected failure or planned change.
type fault struct {
	history.Record
	// window is the period in which the fault counts as a cause.
	window interval
	// handsets are the targets that are handsets. A fault without any targets servers.
	handsets []*handsetHistory
}

func newFault(record *history.Record) *fault {
	created := &fault{Record: *record, window: interval{record.Time, max(record.Time, record.EndTime) + recoveryAllowance}}
	created.QuorumLoss = record.QuorumLoss || len(record.NoQuorumGroups) > 0
	if created.QuorumLoss && record.EndTime == 0 {
		created.EndTime, created.window.end = never, never
	}
	return created
}

func (f *fault) String() string {
	const maxTargets = 4
	return fmt.Sprintf("%s of %v at %v", f.Action, f.Targets[:min(len(f.Targets), maxTargets)], f.Time)
}

func (f *fault) isPlanned() bool {
	return f.Action == history.ActionAdd || f.Action == history.ActionDrain || f.Action == history.ActionRestart
}

// canAffect reports whether the fault can be on the path from the talker of hold to listener.
// A history does not name the servers or the relay of a path, so any of them may be.
func (f *fault) canAffect(hold *request, listener *member) bool {
	return len(f.handsets) == 0 || slices.ContainsFunc(f.handsets, func(target *handsetHistory) bool {
		return target == hold.handset || target == listener.handset || (listener.usesRelay && hold.group.members[target] != nil)
	})
}

// faultIndex holds the faults in order of time, and two subsets that are searched more often.
type faultIndex struct {
	all, scheduled, quorumLosses []*fault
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
		if !fault.Churn {
			index.scheduled = append(index.scheduled, fault)
		}
		if fault.QuorumLoss {
			index.quorumLosses = append(index.quorumLosses, fault)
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

func (i *faultIndex) mayLackQuorum(period interval) bool {
	return findLatest(i.quorumLosses, period) != nil
}

// findCauses returns the faults that can have disturbed what listener heard of hold during period.
func (i *faultIndex) findCauses(hold *request, listener *member, period interval) (planned, failures []*fault) {
	for _, fault := range i.all {
		switch {
		case !fault.window.overlaps(period) || !fault.canAffect(hold, listener):
		case fault.isPlanned():
			planned = append(planned, fault)
		default:
			failures = append(failures, fault)
		}
	}
	return planned, failures
}

// mayBeDisconnected reports whether handset may have been out of contact with a majority of
// replicas at some time in period.
func (a *analysis) mayBeDisconnected(handset *handsetHistory, period interval) bool {
	return handset.isOfflineDuring(interval{period.start - joinAllowance, period.end}) || a.faults.mayLackQuorum(period)
}
