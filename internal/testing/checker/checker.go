// Package checker judges a history against the promises P1 to P9 and computes the report figures
// that follow from it. docs/testing.md lists the rules.
package checker

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/testing/history"
)

// Options configures a check.
type Options struct {
	// ClockError bounds the difference between the clocks of any two recorders. An order of events
	// at different handsets is a violation only if it is wrong by more than this.
	ClockError time.Duration
	// Duration is the divisor of the report's rates. Zero means from the first press to the last.
	Duration time.Duration
	// LoadEnd, if not zero, excludes later grants and frames from the rates.
	LoadEnd history.Time
	// HasLosslessLinks means that only faults lose or delay packets, so no other frame may be lost.
	HasLosslessLinks bool
}

// Checker is a history.Sink that indexes records for Check. It is not safe for concurrent use.
type Checker struct {
	handsets          map[string]*handsetHistory
	hosts             map[string]*hostHistory
	groups            map[string]*groupHistory
	requests          map[string]*request
	faults            []*fault
	restrictions      []history.Record
	linkRecords       []history.Record
	serverOutages     []interval
	declaredOverloads []interval
	// overload spans the requests that were refused as overloaded.
	overload interval
	endTime  history.Time
}

// New returns a checker without records.
func New() *Checker {
	return &Checker{
		handsets: map[string]*handsetHistory{},
		hosts:    map[string]*hostHistory{},
		groups:   map[string]*groupHistory{},
		requests: map[string]*request{},
		overload: interval{never, -never},
	}
}

// CheckFiles checks the union of the history files at paths.
func CheckFiles(paths []string, options Options) (*Report, error) {
	checker := New()
	for _, path := range paths {
		if err := history.ReadFile(path, checker); err != nil {
			return nil, err
		}
	}
	return checker.Check(options)
}

// Check judges the records added so far, and may be called once. It returns an error if they are
// not a complete history, such as an outcome without its request.
func (c *Checker) Check(options Options) (*Report, error) {
	if err := errors.Join(c.linkRequests(), c.buildLinks()); err != nil {
		return nil, err
	}
	for _, handset := range c.handsets {
		handset.buildIntervals()
	}
	for _, host := range c.hosts {
		host.stalls = mergeIntervals(host.stalls)
	}
	run := &analysis{
		clockError:       history.ConvertDuration(options.ClockError),
		endTime:          c.endTime,
		loadEnd:          cmp.Or(options.LoadEnd, never),
		faults:           newFaultIndex(c.faults, c.handsets),
		restrictions:     c.restrictions,
		serverOutages:    c.serverOutages,
		overload:         c.overload.extend(recoveryAllowance, recoveryAllowance),
		hasLosslessLinks: options.HasLosslessLinks,
		report:           newReport(),
		presses:          interval{never, -never},
	}
	run.faults.addLinkHolds()
	for _, name := range slices.Sorted(maps.Keys(c.groups)) {
		run.checkGroup(c.groups[name])
	}
	run.checkAlarms(c.handsets)
	run.checkOverloadRecovery(c)
	run.checkReconnections(c)
	run.checkFallback(c.handsets)
	duration := options.Duration
	if duration == 0 && run.presses.start < run.presses.end {
		duration = (run.presses.end - run.presses.start).Duration()
	}
	run.finishReport(duration)
	return run.report, nil
}

// analysis is the state of one Check call.
type analysis struct {
	clockError       history.Time
	endTime          history.Time
	loadEnd          history.Time
	faults           *faultIndex
	restrictions     []history.Record
	serverOutages    []interval
	overload         interval
	hasLosslessLinks bool
	report           *Report
	// presses spans all request records.
	presses interval

	total, standing, incident, faultWindows tally
	alarmDelays, alarmDelaysOutsideFaults   histogram
	reconnections, callToEar                histogram
}

func (a *analysis) checkGroup(group *groupHistory) {
	group.addCallMemberships()
	group.sortRecords()
	a.checkHolds(group)
	a.checkQueueOrder(group)
	for _, request := range group.requests {
		a.checkOutcome(request)
		a.checkQueueProgress(request)
		a.checkAnswer(request)
		a.measureRequest(request)
		a.countLinkExcuses(request)
	}
	for index, hold := range group.holds {
		a.checkHoldEnd(hold)
		a.measureEnforcement(hold)
		a.measureGrant(hold, group.getPreviousHold(index))
	}
	for _, member := range group.sortedMembers {
		a.checkListener(group, member)
	}
	a.checkOrders(group)
	a.checkCalls(group)
}
