package bench

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/testing/bench/generator"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// The generator has fallen behind its schedule if the timers of any of its loops are later than this.
const (
	maxLagP99Milliseconds = 50
	maxLagMilliseconds    = 400
)

// Report is the outcome of a run. docs/benchmarking.md describes its keys.
type Report struct {
	Valid          bool     `json:"valid"`
	InvalidReasons []string `json:"invalid_reasons,omitempty"`
	*checker.Report
	Costs

	Workload *workload.Workload `json:"workload"`
	// LoadStart is the history time at which the workload's at_s values start.
	LoadStart history.Time `json:"load_start_t"`
	// ClockError bounds the difference between the clocks of any two hosts, in microseconds.
	ClockError history.Time `json:"clock_error_us"`
	// MissingHosts holds the indices of the server hosts without a result. Their servers are absent from Costs.
	MissingHosts []int `json:"missing_hosts,omitempty"`
	// ScheduleLag holds, for each percentile, the value of the generator's worst loop.
	ScheduleLag    checker.Distribution `json:"generator_lag_ms"`
	SkippedPresses int64                `json:"skipped_presses"`

	Faults              []FaultReport       `json:"faults"`
	Incidents           []IncidentReport    `json:"incidents"`
	Timeline            []TimelinePoint     `json:"timeline"`
	FrameDelayHistogram generator.Histogram `json:"frame_delay_histogram"`
}

// FaultReport says how one fault of the workload was carried out.
type FaultReport struct {
	workload.Fault
	TargetCount int      `json:"target_count"`
	Servers     []string `json:"servers,omitempty"`
	// EndSeconds is when a server fault ended, and RecoverySeconds how much later the handsets were
	// back. Each is nil if that did not happen.
	EndSeconds      *float64 `json:"end_s"`
	RecoverySeconds *float64 `json:"handsets_back_s"`
}

// runResults holds the results of all hosts that have one, with the coordinator's first.
type runResults struct {
	plan  *workload.Plan
	hosts []*hostResult
}

func (r runResults) buildReport(records *checker.Checker) (_ *Report, err error) {
	report := &Report{Workload: r.plan.Workload, LoadStart: r.hosts[0].LoadStart, Timeline: r.buildTimeline()}
	duration, clockError := r.plan.Workload.Duration.Duration(), r.computeClockError()
	report.Report, err = records.Check(checker.Options{
		ClockError: clockError, Duration: duration, LoadEnd: report.LoadStart + history.ConvertDuration(duration),
	})
	if err != nil {
		return nil, err
	}
	report.ClockError, report.Costs = history.ConvertDuration(clockError), r.computeCosts(report.Timeline)
	for _, host := range r.hosts {
		report.addHost(host)
	}
	r.addFaults(report)
	if lag := report.ScheduleLag; lag.P99 > maxLagP99Milliseconds || lag.Max > maxLagMilliseconds {
		report.addInvalidReason("the generator fell behind its schedule by %.0f ms at p99 and %.0f ms at most; the limits are %d and %d ms",
			lag.P99, lag.Max, maxLagP99Milliseconds, maxLagMilliseconds)
	}
	report.Valid = len(report.InvalidReasons) == 0
	return report, nil
}

// computeClockError returns the sum of the two largest errors against the reference clock.
func (r runResults) computeClockError() time.Duration {
	clockErrors := []time.Duration{0}
	for _, host := range r.hosts {
		clockErrors = append(clockErrors, host.ClockError)
	}
	slices.Sort(clockErrors)
	return clockErrors[len(clockErrors)-1] + clockErrors[len(clockErrors)-2]
}

func (r *Report) addInvalidReason(format string, arguments ...any) {
	r.InvalidReasons = append(r.InvalidReasons, fmt.Sprintf(format, arguments...))
}

func (r *Report) addHost(host *hostResult) {
	r.InvalidReasons = append(r.InvalidReasons, host.Problems...)
	r.SkippedPresses += host.Generator.SkippedPresses
	r.FrameDelayHistogram.Merge(host.Generator.FrameDelays)
	for _, histogram := range host.Generator.ScheduleLags {
		lag, worst := histogram.ComputeDistribution(), r.ScheduleLag
		r.ScheduleLag = checker.Distribution{
			P50: max(worst.P50, lag.P50), P95: max(worst.P95, lag.P95), P99: max(worst.P99, lag.P99),
			P999: max(worst.P999, lag.P999), Max: max(worst.Max, lag.Max), Count: worst.Count + lag.Count,
		}
	}
	for _, incident := range host.Incidents {
		r.Incidents = append(r.Incidents, incident.buildReport(r.Timeline))
		if incident.Error != "" {
			r.addInvalidReason("%s", incident.Error)
		}
	}
}

func (r runResults) addFaults(report *Report) {
	for index, injection := range r.mergeInjections() {
		fault := FaultReport{
			Fault: r.plan.Workload.Faults[index], TargetCount: len(injection.Targets), Servers: injection.Targets,
		}
		for _, host := range r.hosts {
			fault.TargetCount += host.Generator.FaultTargetCounts[index]
		}
		if injection.End != 0 {
			fault.EndSeconds = new(float64(injection.End-report.LoadStart) / 1e6)
			fault.RecoverySeconds = measureRecovery(report.Timeline, float64(fault.At), *fault.EndSeconds)
		}
		if injection.Error != "" {
			report.addInvalidReason("faults[%d] (%s %s) failed: %s", index, fault.Action, fault.Target, injection.Error)
		} else if fault.TargetCount == 0 && len(r.hosts) >= len(r.hosts[0].Layout.listHosts()) {
			// Otherwise the target may have been on a host that left no result.
			report.addInvalidReason("faults[%d] (%s %s) found no target", index, fault.Action, fault.Target)
		}
		report.Faults = append(report.Faults, fault)
	}
}

// measureRecovery returns the time from the end of a fault to the first sample in which no handset
// is trying to join. An idle handset may not have noticed the fault yet, so the servers must also
// hold nearly as many subscriptions as before.
func measureRecovery(timeline []TimelinePoint, startSeconds, endSeconds float64) *float64 {
	const minSubscriptionPercent = 99
	subscriptionsBefore := 0
	for _, point := range timeline {
		second := float64(point.Second)
		if second < startSeconds {
			subscriptionsBefore = point.Subscriptions
		}
		hasSubscriptions := point.Subscriptions*100 >= subscriptionsBefore*minSubscriptionPercent
		if second >= endSeconds && point.UnjoinedMemberships == 0 && hasSubscriptions {
			return new(math.Round((second-endSeconds)*10) / 10)
		}
	}
	return nil
}

// FormatSummary returns the violations and the main figures as lines of text.
func (r *Report) FormatSummary() string {
	lines := []string{
		fmt.Sprintf("server CPU          %.0f ns per listener-frame, %.2f cores; idle %.2f%% per server",
			r.ServerCPUPerListenerFrame, r.ServerCores, r.IdleServerCPUPercent),
		fmt.Sprintf("servers             max RSS %.0f MB, busiest %.2f times the mean, peak %.1f%% of groups in handoff",
			r.MaxServerRSS, r.BusiestServerRatio, 100*r.MigratedGroupFraction),
		fmt.Sprintf("packets             %.3f at servers per listener-frame, %.0f per minute at an idle handset",
			r.ServerPacketsPerListenerFrame, r.IdleHandsetPacketsPerMinute),
		fmt.Sprintf("generator           %.2f cores, lag p99 %.0f max %.0f ms, %d presses skipped, clock error %d us",
			r.GeneratorCores, r.ScheduleLag.P99, r.ScheduleLag.Max, r.SkippedPresses, int64(r.ClockError)),
	}
	for _, incident := range r.Incidents {
		lines = append(lines, fmt.Sprintf("%-20sbusiest server sent %.1f%% of frames, admitted %.1f%% of joins; controller CPU %.1f%%",
			incident.Group, 100*incident.MaxServerFrameShare,
			100*incident.MaxServerJoinShare, incident.ControllerCPUPercent))
	}
	if len(r.MissingHosts) > 0 {
		lines = append(lines, fmt.Sprint("missing hosts       ", r.MissingHosts))
	}
	for _, reason := range r.InvalidReasons {
		lines = append(lines, "INVALID             "+reason)
	}
	return r.Report.FormatSummary() + strings.Join(lines, "\n") + "\n"
}
