package checker

import (
	"fmt"
	"slices"

	"ringtalk/internal/testing/history"
)

// Violation is one breach of a promise.
type Violation struct {
	// Promise is "P1" to "P9", or "other" for a rule of docs/guarantees.md beyond those.
	Promise string       `json:"promise"`
	Rule    string       `json:"rule"`
	Time    history.Time `json:"t"`
	Message string       `json:"message"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s %s at %v: %s", v.Promise, v.Rule, v.Time, v.Message)
}

// rule is one way to break a promise.
type rule struct{ promise, name string }

var (
	ruleOverlappingHolds      = rule{"P1", "overlapping_holds"}
	ruleTokenOrder            = rule{"P1", "token_order"}
	ruleUngrantedToken        = rule{"P1", "ungranted_token"}
	ruleSupersededFrame       = rule{"P1", "superseded_frame"}
	ruleLostRequest           = rule{"P2", "lost_request"}
	ruleMultipleOutcomes      = rule{"P2", "multiple_outcomes"}
	ruleRefusalReason         = rule{"P2", "refusal_reason"}
	ruleQueueOrder            = rule{"P2", "queue_order"}
	ruleUnansweredPress       = rule{"P2", "unanswered_press"}
	ruleIdleFloor             = rule{"P2", "idle_floor"}
	ruleFrameOrder            = rule{"P3", "frame_order"}
	ruleLateFrame             = rule{"P3", "late_frame"}
	ruleAlteredFrame          = rule{"P3", "altered_frame"}
	ruleAudioLoss             = rule{"P3", "audio_loss"}
	ruleLossWithoutFailure    = rule{"P3", "loss_without_failure"}
	ruleCallEnded             = rule{"P3", "call_ended"}
	ruleFailedCall            = rule{"P3", "failed_call"}
	rulePlannedGap            = rule{"P4", "planned_gap"}
	ruleLateAnswer            = rule{"P5", "late_answer"}
	ruleAcceptedWithoutQuorum = rule{"P5", "accepted_without_quorum"}
	ruleNoResumption          = rule{"P5", "no_resumption"}
	ruleLostAlarm             = rule{"P6", "lost_alarm"}
	ruleLateAlarm             = rule{"P6", "late_alarm"}
	ruleUnraisedAlarm         = rule{"P6", "unraised_alarm"}
	ruleUnrecoveredBurst      = rule{"P7", "unrecovered_burst"}
	rulePartialRecovery       = rule{"P7", "partial_recovery"}
	ruleOverstatedOrder       = rule{"P7", "overstated_order"}
	ruleLostAcknowledgement   = rule{"P7", "lost_acknowledgement"}
	ruleOverloadRefusal       = rule{"P8", "overload_refusal"}
	ruleOverloadCost          = rule{"P8", "overload_cost"}
	ruleLastingOverload       = rule{"P9", "lasting_overload"}
	ruleNoReconnection        = rule{"P9", "no_reconnection"}
	ruleRemovedListener       = rule{"other", "removed_listener"}
	ruleRemovedTalker         = rule{"other", "removed_talker"}
	ruleNoFallback            = rule{"other", "no_fallback"}
	ruleNeedlessFallback      = rule{"other", "needless_fallback"}
	ruleMaxBurst              = rule{"other", "max_burst"}
)

func (a *analysis) addViolation(violated rule, time history.Time, format string, arguments ...any) {
	a.report.Violations[violated.promise]++
	a.report.ViolationsByRule[violated.name]++
	if a.report.ViolationsByRule[violated.name] <= maxSamplesPerRule {
		a.report.ViolationSamples = append(a.report.ViolationSamples,
			Violation{violated.promise, violated.name, time, fmt.Sprintf(format, arguments...)})
	}
	isProtectedFromOverload := slices.Contains([]rule{ruleCallEnded, ruleLostRequest, ruleRefusalReason, ruleLostAlarm},
		violated)
	if isProtectedFromOverload && a.overload.overlaps(interval{time, time}) {
		a.addViolation(ruleOverloadCost, time, "during overload, "+format, arguments...)
	}
}
