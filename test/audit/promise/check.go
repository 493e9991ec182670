// Package promise checks an audit record against the promises of docs/guarantees.md. It imports
// nothing from the product, and takes its limits from the documentation.
package promise

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringtalk/test/audit/record"
)

// Rule names one checked promise.
type Rule string

// The rules that hold however slow the hosts are.
const (
	RuleOneHolder        Rule = "P1.one_holder"
	RuleTokenOrder       Rule = "P1.token_order"
	RuleSupersededFrame  Rule = "P1.superseded_frame"
	RuleEventOrder       Rule = "P2.event_order"
	RuleOutcome          Rule = "P2.outcome"
	RuleQueueOrder       Rule = "P2.queue_order"
	RuleFrameOrder       Rule = "P3.frame_order"
	RuleGrantInOutage    Rule = "P5.grant_in_outage"
	RuleAlarmState       Rule = "P6.alarm_state"
	RuleStoredBurst      Rule = "P7.stored_burst"
	RuleHeardAnswer      Rule = "P7.heard_answer"
	RuleProtectedRequest Rule = "P8.protected_request"
	RuleAuthenticFrames  Rule = "access.authentic_frames"
	RuleTalkPermission   Rule = "access.talk"
	RuleDurableDirectory Rule = "directory.durable"
)

// The rules that also depend on the speed of the hosts.
const (
	RuleRefusalReason    Rule = "P2.refusal_reason"
	RuleQueueProgress    Rule = "P2.queue_progress"
	RuleFrameDelay       Rule = "P3.frame_delay"
	RuleAudioLoss        Rule = "P3.audio_loss"
	RuleHoldContinues    Rule = "P3.hold_continues"
	RuleAudioGap         Rule = "P4.audio_gap"
	RuleAnswerTime       Rule = "P5.answer_time"
	RuleAlarmDelivery    Rule = "P6.alarm_delivery"
	RuleAlarmDelay       Rule = "P6.alarm_delay"
	RuleTalkerNotice     Rule = "P7.talker_notice"
	RuleMissedNotice     Rule = "P7.missed_notice"
	RuleReplay           Rule = "P7.replay"
	RuleHeardKnown       Rule = "P7.heard_known"
	RuleRefusalOrder     Rule = "P8.refusal_order"
	RuleFetchPermission  Rule = "access.fetch"
	RuleListenPermission Rule = "access.listen"
	RuleJoin             Rule = "directory.join"
	RulePreemption       Rule = "floor.preemption"
	RuleMaxBurst         Rule = "floor.max_burst"
)

type checker struct {
	model
	faults []Fault
	report *Report
}

// CheckRecord applies every rule to entries, which must be ordered by time.
func CheckRecord(entries []record.Entry, faults []Fault) *Report {
	c := &checker{model: newModel(), faults: slices.Clone(faults), report: &Report{
		Counts: map[string]int{}, Impacts: map[string]*Impact{},
	}}
	for _, entry := range entries {
		c.addEntry(entry)
	}
	for group := range c.presses {
		c.checkHolds(c.holds[group])
	}
	for _, r := range c.requests {
		c.checkRequest(r)
	}
	for key, playouts := range c.playouts {
		c.checkPlayedFrames(key, playouts)
	}
	for member, connections := range c.connections {
		c.checkCompleteness(member, connections)
	}
	for sender, entries := range c.alarms {
		c.checkAlarms(sender, entries)
	}
	for _, holds := range c.holds {
		for _, hold := range holds {
			c.checkRecording(hold)
		}
	}
	c.checkDirectory()
	c.checkOverload()
	slices.SortFunc(c.report.Violations, func(a, b Violation) int { return cmp.Compare(a.Time, b.Time) })
	return c.report
}

func (c *checker) addViolation(rule Rule, member participant, instant time.Duration, format string, arguments ...any) {
	c.report.Violations = append(c.report.Violations, Violation{
		Rule: rule, Time: instant, Fault: c.findFault(member.group, interval{instant, instant}).Name,
		Description: fmt.Sprintf("%s in %s: %s", member.handset, member.group, fmt.Sprintf(format, arguments...)),
	})
}
