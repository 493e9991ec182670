package checker

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/testing/history"
)

// Report is the result of checking a history and the figures that follow from it.
type Report struct {
	// Violations maps each of "P1" to "P9", and "other" if it has any, to a count.
	Violations       map[string]int `json:"violations"`
	ViolationsByRule map[string]int `json:"violations_by_rule,omitempty"`
	ViolationSamples []Violation    `json:"violation_samples,omitempty"`
	// ExcusedFrames counts the lost listener-frames that are no violation, by their excuse.
	ExcusedFrames map[string]int `json:"excused_frames"`
	ExcusedByLink LinkExcuses    `json:"excused_by_link"`
	Enforcement   Enforcement    `json:"enforcement"`

	// LostAlarmCount counts the alarms that some dispatcher never saw. Alarm has a sample per dispatcher.
	AlarmCount     int          `json:"alarm_count"`
	LostAlarmCount int          `json:"lost_alarm_count"`
	Alarm          Distribution `json:"alarm_ms"`
	// AlarmOutsideFaults omits the alarms that were raised or under way in a fault window.
	AlarmOutsideFaults Distribution `json:"alarm_outside_faults_ms"`
	Orders             OrderFigures `json:"orders,omitzero"`
	Calls              CallFigures  `json:"private_calls,omitzero"`
	// Reconnect is the time from a handset's restart until it receives all of its groups.
	Reconnect Distribution `json:"reconnect_ms"`

	Figures
	// RelayShare is the share of the incident groups' listener-frames that relays delivered.
	RelayShare float64 `json:"relay_share"`
	Standing   Figures `json:"standing_groups"`
	Incident   Figures `json:"incident_groups"`
	// FaultWindows covers the requests that are open during a fault or the 5 s after it.
	FaultWindows Figures `json:"fault_windows"`
	// FaultPeriods is the union of those windows, in order.
	FaultPeriods []Period `json:"fault_periods,omitempty"`

	// MissesByCause counts the missed pairs by where frames were lost or why the press failed.
	MissesByCause map[string]int `json:"misses_by_cause,omitempty"`
	// MissSamples holds the bursts that the most listeners missed.
	MissSamples []*Miss `json:"miss_samples,omitempty"`
}

// Period is a time interval of the history.
type Period struct {
	Start history.Time `json:"t"`
	End   history.Time `json:"end_t"`
}

// Figures measures a set of requests and their bursts.
type Figures struct {
	// MissedBurstRate is MissedPairs over ExpectedPairs. A pair is a listener and a burst.
	MissedBurstRate float64 `json:"missed_burst_rate"`
	ExpectedPairs   int64   `json:"expected_pairs"`
	MissedPairs     int64   `json:"missed_pairs"`
	// AdmittedMissedBurstRate covers only granted bursts whose talker was not killed.
	AdmittedMissedBurstRate float64 `json:"admitted_missed_burst_rate"`
	// MissedBurstRateOutsideLinkStalls omits the pairs whose talker or listener was under a stall_link fault.
	MissedBurstRateOutsideLinkStalls float64 `json:"missed_burst_rate_outside_link_stalls"`
	// MissedBurstBound and LostFrameBound are MissedBurstRate and LostFrameRate for package oracle.
	MissedBurstBound float64 `json:"missed_burst_bound"`
	LostFrameBound   float64 `json:"lost_frame_bound"`
	// UnrecoveredPairs counts the missed pairs that the listener never obtained, unless it or the talker departed.
	UnrecoveredPairs int64        `json:"unrecovered_pairs"`
	CatchUp          Distribution `json:"catch_up_ms"`

	PressToEar       Distribution         `json:"press_to_ear_ms"`
	PressToGrant     Distribution         `json:"press_to_grant_ms"`
	ReleaseToGrant   Distribution         `json:"release_to_grant_ms"`
	EmergencyToGrant Distribution         `json:"emergency_to_grant_ms"`
	JoinToAudio      Distribution         `json:"join_to_audio_ms"`
	FrameDelay       Distribution         `json:"frame_delay_ms"`   // A frame counts with its play record's maximum.
	PlayoutDelay     Distribution         `json:"playout_delay_ms"` // A frame counts with its own delay.
	PausesPerMinute  PauseRates           `json:"pauses_per_min"`
	MaxGap           ByFaultKind[float64] `json:"max_gap_ms"`

	// ExpectedFrames and LostFrames cover the expected pairs.
	ExpectedFrames int64   `json:"expected_frames"`
	LostFrames     int64   `json:"lost_frames"`
	LostFrameRate  float64 `json:"lost_frame_rate"`
	// LostFramesByFault covers the frames for which both talker and listener were online.
	LostFramesByFault       ByFaultKind[int64] `json:"lost_frames_by_fault"`
	ListenerFrames          int64              `json:"listener_frames"`
	RelayedFrames           int64              `json:"relayed_frames"`
	ListenerFramesPerSecond float64            `json:"listener_frames_per_s"`

	Requests        int64          `json:"requests"`
	Grants          int64          `json:"grants"`
	GrantsPerSecond float64        `json:"grants_per_s"`
	Refusals        map[string]int `json:"refusals"`
}

// PauseRates counts the long intervals between two played frames of a burst, per minute of played audio.
type PauseRates struct {
	Over45  float64 `json:"over_45_ms"`
	Over100 float64 `json:"over_100_ms"`
}

// ByFaultKind splits a figure by the kind of fault that can explain it.
type ByFaultKind[T any] struct {
	Planned T `json:"planned"`
	Failure T `json:"failure"`
	NoFault T `json:"no_fault"`
}

func newReport() *Report {
	return &Report{
		Violations:       map[string]int{"P1": 0, "P2": 0, "P3": 0, "P4": 0, "P5": 0, "P6": 0, "P7": 0, "P8": 0, "P9": 0},
		ExcusedFrames:    map[string]int{},
		ViolationsByRule: map[string]int{},
		MissesByCause:    map[string]int{},
	}
}

// CountViolations returns the number of violations of all promises.
func (r *Report) CountViolations() int {
	total := 0
	for _, count := range r.Violations {
		total += count
	}
	return total
}

func (a *analysis) finishReport(duration time.Duration) {
	report := a.report
	report.Figures = a.total.computeFigures(duration)
	report.Alarm = a.alarmDelays.computeDistribution()
	report.AlarmOutsideFaults = a.alarmDelaysOutsideFaults.computeDistribution()
	report.Reconnect = a.reconnections.computeDistribution()
	report.Calls.CallToEar = a.callToEar.computeDistribution()
	report.Standing = a.standing.computeFigures(duration)
	report.Incident = a.incident.computeFigures(duration)
	periods, length := a.mergeFaultWindows()
	report.FaultPeriods, report.FaultWindows = periods, a.faultWindows.computeFigures(length)
	report.RelayShare = computeRatio(report.Incident.RelayedFrames, float64(report.Incident.ListenerFrames))
	slices.SortStableFunc(report.ViolationSamples, func(a, b Violation) int { return cmp.Compare(a.Time, b.Time) })
	slices.SortStableFunc(report.MissSamples, func(a, b *Miss) int {
		return cmp.Compare(b.ListenerCount, a.ListenerCount)
	})
	report.MissSamples = report.MissSamples[:min(len(report.MissSamples), maxMissSamples)]
}

// mergeFaultWindows returns the union of the fault windows and its length.
func (a *analysis) mergeFaultWindows() (periods []Period, length time.Duration) {
	var windows []interval
	for _, fault := range a.faults.scheduled {
		windows = append(windows, interval{fault.window.start, min(fault.window.end, a.endTime)})
	}
	for _, window := range mergeIntervals(windows) {
		periods, length = append(periods, Period{window.start, window.end}), length+(window.end-window.start).Duration()
	}
	return periods, length
}
