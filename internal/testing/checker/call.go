package checker

import (
	"slices"

	"ringtalk/internal/testing/history"
)

// CallFigures measures the starts of private calls. Their bursts count like any others.
type CallFigures struct {
	Count int `json:"count"`
	// Failures counts the calls that did not reach a connected peer, by reason. Each is a missed pair.
	Failures map[string]int `json:"failures,omitempty"`
	// CallToEar is the time from the start of a call to the first frame that the peer plays, if the floor was idle.
	CallToEar Distribution `json:"call_to_ear_ms"`
}

// privateCall is one start of a call, until its answer.
type privateCall struct {
	interval
	caller, callee *member
	// reason is empty if the callee was reached.
	reason string
}

func (c *Checker) addCall(record *history.Record) {
	group := c.getGroup(record.Group)
	group.calls = append(group.calls, privateCall{
		interval: interval{record.Time, record.EndTime}, reason: record.Reason,
		caller: c.getMember(record), callee: c.getMember(&history.Record{Handset: record.Peer, Group: record.Group}),
	})
}

// addCallMemberships makes both handsets listeners as soon as the caller is told that it has reached the callee, without
// any time to join, and until they lose their state.
func (g *groupHistory) addCallMemberships() {
	for _, call := range g.calls {
		if call.reason != "" {
			continue
		}
		for _, listener := range []*member{call.caller, call.callee} {
			listener.transitions = append(listener.transitions, transition{call.start - joinAllowance, true})
			for _, reset := range listener.handset.resets {
				listener.transitions = append(listener.transitions, transition{reset.start, false})
			}
		}
	}
}

// checkCalls checks that each call is answered in time (P5), and reaches its callee unless something prevents that (P3).
func (a *analysis) checkCalls(group *groupHistory) {
	for _, call := range group.calls {
		a.report.Calls.Count++
		if call.end-call.start > answerTimeout && !call.caller.handset.isOfflineDuring(call.interval) {
			a.addViolation(ruleLateAnswer, call.start+answerTimeout, "the call of %s in %s had no answer for %v; the limit is %v",
				call.caller.handset.name, group.name, call.end-call.start, answerTimeout)
		}
		if call.reason == "" {
			a.measureCall(group, call)
		} else if !a.isCallExcused(group, call) {
			a.countFailedCall(group, call)
		}
	}
}

func (a *analysis) measureCall(group *groupHistory, call privateCall) {
	index := slices.IndexFunc(group.holds, func(hold *request) bool {
		return hold.handset == call.caller.handset && hold.pressTime >= call.end && hold.pressTime-call.end < second
	})
	if index < 0 || !group.holds[index].wonIdleFloor {
		return
	}
	if runs := call.callee.findRuns(group.holds[index].token); len(runs) > 0 {
		a.callToEar.addSample(runs[0].start-call.start, 1)
	}
}

// isCallExcused reports whether a handset was offline or restricted, or a range that the call needs had no majority.
func (a *analysis) isCallExcused(group *groupHistory, call privateCall) bool {
	for _, party := range []*member{call.caller, call.callee} {
		restrictions := a.listRestrictions(party.handset, group, history.ActionRemove, history.ActionExclude, history.ActionRestore)
		if party.handset.isOfflineDuring(call.extend(joinAllowance, 0)) || slices.ContainsFunc(restrictions, call.overlaps) {
			return true
		}
	}
	return group.mayLackQuorum(call.interval) ||
		slices.ContainsFunc(group.memberQuorumLosses, func(loss quorumLoss) bool { return loss.getWindow().overlaps(call.interval) })
}

func (a *analysis) countFailedCall(group *groupHistory, call privateCall) {
	if a.report.Calls.Failures == nil {
		a.report.Calls.Failures = map[string]int{}
	}
	a.report.Calls.Failures[call.reason]++
	a.report.MissesByCause["call_"+call.reason]++
	tallies := tallySet{&a.total, &a.standing}
	tallies.addCount(counterExpectedPairs, 1)
	tallies.addCount(counterMissedPairs, 1)
	// A callee whose registrar has failed needs longer to find another than a call waits.
	isOutage := call.reason == history.CallUnreached || call.reason == history.CallNoQuorum
	if call.reason != history.CallOverloaded && (!isOutage || findLatest(a.faults.scheduled, call.interval) == nil) {
		a.addViolation(ruleFailedCall, call.end, "the call of %s in %s ended with %q, which nothing in the history permits",
			call.caller.handset.name, group.name, call.reason)
	}
}
