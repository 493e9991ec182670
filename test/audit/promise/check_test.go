package promise

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/test/audit/record"
)

const millisecond = time.Millisecond

// execution is a record under construction, of one group with the members a, b and c.
type execution struct {
	entries []record.Entry
	faults  []Fault
}

// buildExecution returns a correct execution. a, b and c press in that order, and each holds the
// floor for 3 s: from 2 s, 6 s and 10 s.
func buildExecution() *execution {
	e := &execution{}
	e.addEntry("", record.Entry{Kind: record.Start, FormatVersion: record.FormatVersion})
	members := []string{"a", "b", "c"}
	for index, talker := range members {
		token, pressedAt := uint64(index+1), time.Duration(1000+100*index)*millisecond
		grantedAt := time.Duration(2+4*index) * time.Second
		burst := record.Entry{Kind: record.Sent, Time: grantedAt, Token: token}
		for sequence := range 150 {
			burst.Times = append(burst.Times, grantedAt+time.Duration(sequence)*frameDuration)
		}
		for _, entry := range []record.Entry{
			{Kind: record.Admit, Duration: time.Minute},
			{Kind: record.Joined, Time: 500 * millisecond},
			{Kind: record.Press, Time: pressedAt, Priority: 1},
			{Kind: record.Queued, Time: pressedAt + 50*millisecond},
			{Kind: record.Granted, Time: grantedAt, Token: token, Duration: 2 * time.Second},
			{Kind: record.LeaseRenewed, Time: grantedAt + 1900*millisecond, Duration: 2900 * millisecond},
			{Kind: record.Release, Time: grantedAt + 3*time.Second},
			{Kind: record.FloorEnded, Time: grantedAt + 3*time.Second, Reason: "released"},
			{Kind: record.Listed, Time: time.Minute},
			{Kind: record.Stored, Time: grantedAt + 4*time.Second, Token: token, FrameCount: 150},
			{Kind: record.Fetched, Time: time.Minute, Until: time.Minute, Token: token, FrameCount: 150, IsFinal: true},
			burst,
		} {
			e.addEntry(talker, entry)
		}
		for _, listener := range slices.Delete(slices.Clone(members), index, index+1) {
			played := record.Entry{Kind: record.Played, Time: grantedAt, Token: token}
			for sequence, capturedAt := range burst.Times {
				played.Sequences, played.Times = append(played.Sequences, uint32(sequence)), append(played.Times, capturedAt+100*millisecond)
			}
			e.addEntry(listener, played)
			e.addEntry(listener, record.Entry{
				Kind: record.Heard, Time: time.Minute, Token: token, Reason: "live", PlayedCount: 150, FrameCount: 150,
			})
		}
	}
	e.addEntry("", record.Entry{Kind: record.Finish, Time: time.Minute})
	return e
}

func (e *execution) addEntry(handset string, entry record.Entry) {
	entry.Handset, entry.Group = handset, "north"
	e.entries = append(e.entries, entry)
}

func (e *execution) addFault(severity Severity, start, end time.Duration) {
	e.faults = append(e.faults, Fault{Name: "injected", Severity: severity, Start: start, End: end})
}

// findEntry returns the handset's first entry of kind.
func (e *execution) findEntry(handset string, kind record.Kind) *record.Entry {
	return &e.entries[slices.IndexFunc(e.entries, func(entry record.Entry) bool { return entry.Handset == handset && entry.Kind == kind })]
}

func (e *execution) removeEntries(handset string, kind record.Kind) {
	e.entries = slices.DeleteFunc(e.entries, func(entry record.Entry) bool { return entry.Handset == handset && entry.Kind == kind })
}

// dropFrames removes frames of token 1 from the playout of b, which is told so and downloads the burst.
func (e *execution) dropFrames(first, count int) {
	played := e.findEntry("b", record.Played)
	played.Sequences, played.Times = slices.Delete(played.Sequences, first, first+count), slices.Delete(played.Times, first, first+count)
	heard := e.findEntry("b", record.Heard)
	heard.Reason, heard.PlayedCount = "frames_lost", len(played.Times)
	e.addEntry("b", record.Entry{Kind: record.Missed, Time: 7 * time.Second, Token: 1, PlayedCount: heard.PlayedCount})
	e.addDownload("b", 7*time.Second)
}

// addDownload adds a complete download of token 1.
func (e *execution) addDownload(handset string, start time.Duration) {
	e.addEntry(handset, record.Entry{Kind: record.Downloaded, Time: start, Token: 1, FrameCount: 150})
}

// addFailedFetch adds a request for token 1 at 20 s, which fails with reason.
func (e *execution) addFailedFetch(reason string) {
	const start = 20 * time.Second
	e.addEntry("", record.Entry{Kind: record.Fetched, Time: start, Until: start, Token: 1, Reason: reason})
}

// addOverloadRefusal adds a press of a with priority, which is refused during an overload.
func (e *execution) addOverloadRefusal(priority int, reason string) {
	e.addFault(Overload, 19*time.Second, 25*time.Second)
	pressIndex := len(e.entries)
	e.addRefusal(false, millisecond, reason)
	e.entries[pressIndex].Priority = priority
}

// addRefusal adds a press of a at 20 s.
func (e *execution) addRefusal(isQueued bool, delay time.Duration, reason string) {
	const pressedAt = 20 * time.Second
	e.addEntry("a", record.Entry{Kind: record.Press, Time: pressedAt, Request: 1, Priority: 1})
	if isQueued {
		e.addEntry("a", record.Entry{Kind: record.Queued, Time: pressedAt, Request: 1})
	}
	e.addEntry("a", record.Entry{Kind: record.Release, Time: pressedAt + delay, Request: 1})
	e.addEntry("a", record.Entry{Kind: record.Refused, Time: pressedAt + delay, Request: 1, Reason: reason})
}

// addAlarm adds an emergency press of a at 14 s, which a dispatcher sees after delay.
func (e *execution) addAlarm(delay time.Duration) {
	const pressedAt = 14 * time.Second
	e.addEntry("", record.Entry{Kind: record.Watch, Dispatcher: "console"})
	e.addEntry("a", record.Entry{Kind: record.Emergency, Time: pressedAt})
	e.addEntry("a", record.Entry{Kind: record.AlarmSeen, Time: pressedAt + delay, Alarm: "x", PressCount: 1, Dispatcher: "console"})
	e.addEntry("a", record.Entry{Kind: record.AlarmChanged, Time: pressedAt + delay, Alarm: "x", PressCount: 1, Reason: "shown"})
}

func (e *execution) listViolatedRules(t *testing.T) (rules []Rule) {
	var file bytes.Buffer
	writer := record.NewWriter(&file)
	for _, entry := range e.entries {
		writer.WriteEntry(entry)
	}
	require.NoError(t, writer.Flush())
	entries, err := record.ReadEntries(&file)
	require.NoError(t, err)
	report := CheckRecord(entries, e.faults)
	t.Log(report.FormatSummary())
	for _, violation := range report.Violations {
		rules = append(rules, violation.Rule)
	}
	return rules
}

func TestEachRuleDetectsItsViolation(t *testing.T) {
	for _, test := range []struct {
		rule   Rule
		name   string
		change func(e *execution)
	}{
		{RuleOneHolder, "overlap", func(e *execution) { e.findEntry("b", record.Granted).Time = 4999 * millisecond }},
		{RuleOneHolder, "frame_accepted_after_end", func(e *execution) { e.findEntry("a", record.Sent).Times[149] = 6001 * millisecond }},
		{RuleTokenOrder, "repeated", func(e *execution) { e.findEntry("c", record.Granted).Token = 2 }},
		{RuleSupersededFrame, "no_turnover_wait", func(e *execution) { e.findEntry("b", record.Granted).Time = 5050 * millisecond }},
		{RuleEventOrder, "grant_after_refusal", func(e *execution) {
			e.addEntry("c", record.Entry{Kind: record.Refused, Time: 3 * time.Second, Reason: "no_quorum"})
		}},
		{RuleOutcome, "missing", func(e *execution) { e.removeEntries("c", record.Granted) }},
		{RuleQueueOrder, "commit_order", func(e *execution) {
			e.findEntry("b", record.Press).Time, e.findEntry("b", record.Queued).Time = 1300*millisecond, 1350*millisecond
		}},
		{RuleQueueOrder, "priority", func(e *execution) { e.findEntry("c", record.Press).Priority = 2 }},
		{RuleQueueProgress, "idle_floor", func(e *execution) { e.addRefusal(true, 7*time.Second, "cancelled") }},
		{RuleRefusalReason, "crash_is_no_reason", func(e *execution) {
			e.addFault(Failure, 20*time.Second, 25*time.Second)
			e.addRefusal(true, time.Second, "lease_expired")
		}},
		{RuleRefusalReason, "no_quorum_after_acknowledgement", func(e *execution) {
			e.addFault(Outage, 20*time.Second, 25*time.Second)
			e.addRefusal(true, time.Second, "no_quorum")
		}},
		{RuleRefusalReason, "service_does_not_resume", func(e *execution) {
			e.addFault(QuorumLoss, 0, time.Second)
			e.addRefusal(false, time.Second, "no_quorum")
		}},
		{RuleRefusalReason, "membership_lost", func(e *execution) { e.addRefusal(false, time.Second, "not_member") }},
		{RuleRefusalReason, "queue_not_full", func(e *execution) { e.addRefusal(false, time.Second, "queue_full") }},
		{RuleFrameOrder, "duplicate", func(e *execution) { e.findEntry("b", record.Played).Sequences[5] = 4 }},
		{RuleFrameOrder, "reordered", func(e *execution) { slices.Reverse(e.findEntry("b", record.Played).Sequences[4:6]) }},
		{RuleFrameDelay, "late", func(e *execution) { e.findEntry("b", record.Played).Times[149] += 301 * millisecond }},
		{RuleAudioLoss, "first_frame", func(e *execution) { e.dropFrames(0, 1) }},
		{RuleAudioLoss, "last_frame", func(e *execution) { e.dropFrames(149, 1) }},
		{RuleAudioLoss, "whole_bursts", func(e *execution) { e.removeEntries("b", record.Played) }},
		{RuleAudioLoss, "over_one_second", func(e *execution) {
			e.addFault(Failure, 2*time.Second, 5*time.Second)
			e.dropFrames(100, 26)
			e.dropFrames(10, 25)
		}},
		{RuleAudioLoss, "after_readmission_without_join", func(e *execution) {
			e.addEntry("b", record.Entry{Kind: record.Expel, Time: 600 * millisecond, Until: 700 * millisecond})
			e.addEntry("b", record.Entry{Kind: record.Admit, Time: 800 * millisecond, Until: 900 * millisecond})
			e.dropFrames(0, 1)
		}},
		{RuleHoldContinues, "crash_ends_call", func(e *execution) {
			e.addFault(Failure, 2*time.Second, 5*time.Second)
			e.removeEntries("a", record.LeaseRenewed)
			e.findEntry("a", record.FloorEnded).Reason = "lease_expired"
		}},
		{RuleHoldContinues, "another_group_has_no_majority", func(e *execution) {
			e.faults = append(e.faults, Fault{Severity: QuorumLoss, Start: 2 * time.Second, End: 5 * time.Second, Group: "other"})
			e.removeEntries("a", record.LeaseRenewed)
			e.findEntry("a", record.FloorEnded).Reason = "lease_expired"
		}},
		{RuleHoldContinues, "ends_before_lease", func(e *execution) {
			e.addFault(QuorumLoss, 4*time.Second, 5*time.Second)
			e.findEntry("a", record.FloorEnded).Reason = "lease_expired"
		}},
		{RuleHoldContinues, "preempted_without_emergency", func(e *execution) { e.findEntry("a", record.FloorEnded).Reason = "preempted" }},
		{RuleAudioGap, "planned", func(e *execution) {
			e.addFault(Planned, 2*time.Second, 5*time.Second)
			e.findEntry("b", record.Played).Times[149] += 201 * millisecond
		}},
		{RuleAnswerTime, "late_refusal", func(e *execution) {
			e.addFault(Outage, 19*time.Second, 25*time.Second)
			e.addRefusal(false, 2001*millisecond, "no_quorum")
		}},
		{RuleGrantInOutage, "granted", func(e *execution) { e.addFault(Outage, 8*time.Second, 12*time.Second) }},
		{RuleAlarmDelivery, "second_press", func(e *execution) {
			e.addAlarm(time.Second)
			e.addEntry("a", record.Entry{Kind: record.Emergency, Time: 30 * time.Second})
		}},
		{RuleAlarmDelivery, "second_dispatcher", func(e *execution) {
			e.addAlarm(time.Second)
			e.addEntry("", record.Entry{Kind: record.Watch, Dispatcher: "other"})
		}},
		{RuleAlarmDelay, "late", func(e *execution) { e.addAlarm(2001 * millisecond) }},
		{RuleAlarmDelay, "after_loss_of_site", func(e *execution) {
			e.addFault(Failure, 13*time.Second, time.Hour)
			e.addAlarm(2001 * millisecond)
		}},
		{RuleAlarmState, "sender_not_told", func(e *execution) {
			e.addAlarm(time.Second)
			e.removeEntries("a", record.AlarmChanged)
		}},
		{RuleAlarmState, "shown_before_seen", func(e *execution) {
			e.addAlarm(time.Second)
			e.findEntry("a", record.AlarmChanged).Time -= millisecond
		}},
		{RuleStoredBurst, "incomplete", func(e *execution) { e.findEntry("a", record.Fetched).FrameCount-- }},
		{RuleStoredBurst, "never_fetched", func(e *execution) { e.removeEntries("a", record.Fetched) }},
		{RuleStoredBurst, "error_without_fault", func(e *execution) { e.addFailedFetch("503") }},
		{RuleStoredBurst, "denied_during_fault", func(e *execution) {
			e.addFault(Outage, 19*time.Second, 25*time.Second)
			e.addFailedFetch("404")
		}},
		{RuleStoredBurst, "error_after_loss_of_site", func(e *execution) {
			e.addFault(Failure, 30*time.Second, time.Hour)
			fetch := e.findEntry("a", record.Fetched)
			fetch.FrameCount, fetch.Reason = 0, "503"
		}},
		{RuleTalkerNotice, "no_outcome", func(e *execution) { e.removeEntries("a", record.Stored) }},
		{RuleTalkerNotice, "not_stored", func(e *execution) { e.findEntry("a", record.Stored).Kind = record.NotStored }},
		{RuleTalkerNotice, "not_live", func(e *execution) {
			e.removeEntries("b", record.Played)
			e.removeEntries("c", record.Played)
		}},
		{RuleMissedNotice, "absent", func(e *execution) {
			e.dropFrames(0, 1)
			e.removeEntries("b", record.Missed)
		}},
		{RuleMissedNotice, "after_loss_of_site", func(e *execution) {
			e.addFault(Failure, 2*time.Second, time.Hour)
			e.dropFrames(0, 1)
			e.removeEntries("b", record.Missed)
		}},
		{RuleMissedNotice, "false", func(e *execution) { e.addEntry("b", record.Entry{Kind: record.Missed, Token: 1}) }},
		{RuleReplay, "incomplete", func(e *execution) {
			e.dropFrames(0, 1)
			e.findEntry("b", record.Downloaded).FrameCount--
		}},
		{RuleHeardAnswer, "false_live", func(e *execution) {
			e.dropFrames(0, 1)
			e.findEntry("b", record.Heard).Reason = "live"
		}},
		{RuleHeardAnswer, "false_offline", func(e *execution) { e.findEntry("b", record.Heard).Reason = "offline" }},
		{RuleHeardAnswer, "false_other_group", func(e *execution) { e.findEntry("b", record.Heard).Reason = "other_group" }},
		{RuleHeardAnswer, "false_not_member", func(e *execution) { e.findEntry("b", record.Heard).Reason = "not_member" }},
		{RuleHeardKnown, "report_lost", func(e *execution) { e.findEntry("b", record.Heard).Reason = "unknown" }},
		{RuleFetchPermission, "non_member", func(e *execution) { e.addDownload("d", 7*time.Second) }},
		{RuleFetchPermission, "removed", func(e *execution) {
			e.addEntry("b", record.Entry{Kind: record.Expel, Time: 30 * time.Second, Until: 31 * time.Second})
			e.addDownload("b", 36001*millisecond)
		}},
		{RuleRefusalReason, "no_overload", func(e *execution) { e.addRefusal(false, time.Second, "overloaded") }},
		{RuleProtectedRequest, "acknowledged", func(e *execution) { e.addRefusal(true, time.Second, "overloaded") }},
		{RuleProtectedRequest, "emergency", func(e *execution) { e.addOverloadRefusal(3, "overloaded") }},
		{RuleProtectedRequest, "emergency_queue_full", func(e *execution) { e.addOverloadRefusal(3, "queue_full") }},
		{RuleRefusalOrder, "high_priority_first", func(e *execution) {
			e.addFault(Overload, 0, time.Minute)
			e.addOverloadRefusal(2, "overloaded")
		}},
		{RuleAuthenticFrames, "altered", func(e *execution) { e.addEntry("b", record.Entry{Kind: record.Altered, Time: time.Second}) }},
		{RuleAuthenticFrames, "never_sent", func(e *execution) { e.findEntry("b", record.Played).Sequences[149] = 150 }},
		{RuleTalkPermission, "non_member", func(e *execution) { e.removeEntries("b", record.Admit) }},
		{RuleTalkPermission, "receive_only", func(e *execution) { e.findEntry("b", record.Admit).IsReceiveOnly = true }},
		{RuleListenPermission, "non_member", func(e *execution) { e.removeEntries("b", record.Admit) }},
		{RuleListenPermission, "revoked", func(e *execution) {
			e.addEntry("a", record.Entry{Kind: record.Expel, Time: 7 * time.Second, Until: 8 * time.Second, IsRevocation: true})
		}},
		{RuleListenPermission, "removed_during_failure", func(e *execution) {
			e.addFault(Failure, 6*time.Second, 20*time.Second)
			e.addEntry("a", record.Entry{Kind: record.Expel, Time: 7 * time.Second, Until: 8 * time.Second})
		}},
		{RuleListenPermission, "revoked_talker", func(e *execution) {
			e.addEntry("c", record.Entry{Kind: record.Expel, Time: 6 * time.Second, Until: 7 * time.Second, IsRevocation: true})
		}},
		{RuleDurableDirectory, "member_lost", func(e *execution) { e.removeEntries("b", record.Listed) }},
		{RuleDurableDirectory, "removal_lost", func(e *execution) {
			e.addEntry("a", record.Entry{Kind: record.Expel, Time: 30 * time.Second, Until: 31 * time.Second})
		}},
		{RuleJoin, "never", func(e *execution) { e.removeEntries("b", record.Joined) }},
		{RulePreemption, "emergency_waits", func(e *execution) { e.findEntry("b", record.Press).Priority = 3 }},
		{RuleMaxBurst, "exceeded", func(e *execution) { e.findEntry("a", record.Admit).Duration = 2 * time.Second }},
	} {
		t.Run(string(test.rule)+"/"+test.name, func(t *testing.T) {
			e := buildExecution()
			test.change(e)
			require.Contains(t, e.listViolatedRules(t), test.rule)
		})
	}
}

func TestExecutionAtTheLimitsHasNoViolation(t *testing.T) {
	e := buildExecution()
	require.Empty(t, e.listViolatedRules(t))

	e.addFault(Failure, 2*time.Second, 5*time.Second)
	e.findEntry("b", record.Played).Times[149] += 300 * millisecond
	e.dropFrames(10, 50)
	e.addAlarm(2 * time.Second)
	e.findEntry("a", record.Played).Times[149] += 200 * millisecond
	e.addFault(Outage, 19*time.Second, 25*time.Second)
	e.addRefusal(false, 2*time.Second, "no_quorum")
	e.addFailedFetch("503")
	require.Empty(t, e.listViolatedRules(t))

	e = buildExecution()
	e.addOverloadRefusal(1, "overloaded")
	require.Empty(t, e.listViolatedRules(t))
}

func TestFalseNoticeIsAViolationForHandsetsOfBothReleases(t *testing.T) {
	for _, peer := range []string{"b", "c"} {
		e := buildExecution()
		e.addEntry(peer, record.Entry{Kind: record.Peer})
		e.addEntry("b", record.Entry{Kind: record.Missed, Token: 1})
		require.Equal(t, []Rule{RuleMissedNotice}, e.listViolatedRules(t))
	}
}

func TestTruncatedRecordIsRejected(t *testing.T) {
	_, err := record.ReadEntries(strings.NewReader(`{"kind":"start","format_version":2}`))
	require.ErrorContains(t, err, "finish")
}

func TestParseFaultsConvertsUnixTimes(t *testing.T) {
	faults, err := ParseFaults(strings.NewReader("1002.5 1004 quorum_loss two_hosts\n"), 1000)
	require.NoError(t, err)
	require.Equal(t, []Fault{{Name: "two_hosts", Severity: QuorumLoss, Start: 2500 * millisecond, End: 4 * time.Second}}, faults)

	faults, err = ParseFaults(strings.NewReader("1 2 outage two_hosts north south\n"), 0)
	require.NoError(t, err)
	require.Equal(t, []string{"north", "south"}, []string{faults[0].Group, faults[1].Group})

	_, err = ParseFaults(strings.NewReader("1 2 crash one_host\n"), 0)
	require.ErrorContains(t, err, `severity "crash"`)
}

func TestFalseAnswerAboutARestartedHandsetIsAViolationAlsoInAnUpgrade(t *testing.T) {
	e := buildExecution()
	e.findEntry("b", record.Heard).Reason = "offline"
	e.addEntry("b", record.Entry{Kind: record.Depart, Time: 30 * time.Second})
	require.Equal(t, []Rule{RuleHeardAnswer}, e.listViolatedRules(t))
	for _, peer := range []string{"c", "b"} {
		e.addEntry(peer, record.Entry{Kind: record.Peer})
		require.Equal(t, []Rule{RuleHeardAnswer}, e.listViolatedRules(t))
	}
}
