package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxSummaryMisses is the number of miss samples in a summary. The JSON report has more.
const maxSummaryMisses = 5

// FormatSummary returns the violations and the main figures as lines of text.
func (r *Report) FormatSummary() string {
	var summary strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&summary, "%-20s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	addMissRate := func(label string, figures *Figures) {
		if figures.ExpectedPairs > 0 {
			addLine(label, "%.4f%% (%d of %d pairs; %d frames lost)",
				100*figures.MissedBurstRate, figures.MissedPairs, figures.ExpectedPairs, figures.LostFrames)
		}
	}
	addDistribution := func(label string, distribution Distribution) {
		if distribution.Count > 0 {
			addLine(label, "%v", distribution)
		}
	}
	addLine("violations", "%s", FormatCounts(r.Violations))
	for _, violation := range r.ViolationSamples {
		fmt.Fprintf(&summary, "  %v\n", violation)
	}
	addLine("enforced", "%v", r.Enforcement)
	addLine("excused frames", "%s", FormatCounts(r.ExcusedFrames))
	addMissRate("missed bursts", &r.Figures)
	addMissRate("  standing groups", &r.Standing)
	addMissRate("  incident groups", &r.Incident)
	addMissRate("  fault windows", &r.FaultWindows)
	if r.LostFrameBound > 0 {
		addLine("  link bounds", "%.4f%% of bursts, %.4f%% of frames (lost: %.4f%%); excused %+v",
			100*r.MissedBurstBound, 100*r.LostFrameBound, 100*r.LostFrameRate, r.ExcusedByLink)
	}
	addLine("  causes", "%s", FormatCounts(r.MissesByCause))
	for _, miss := range r.MissSamples[:min(len(r.MissSamples), maxSummaryMisses)] {
		fmt.Fprintf(&summary, "  %v\n", miss)
	}
	addDistribution("press to grant", r.PressToGrant)
	addDistribution("press to ear", r.PressToEar)
	addDistribution("release to grant", r.ReleaseToGrant)
	addDistribution("emergency to grant", r.EmergencyToGrant)
	addDistribution("join to audio", r.JoinToAudio)
	addDistribution("reconnect", r.Reconnect)
	addDistribution("frame delay", r.FrameDelay)
	addDistribution("playout delay", r.PlayoutDelay)
	addLine("pauses per minute", "%.2f over 45 ms, %.2f over 100 ms", r.PausesPerMinute.Over45, r.PausesPerMinute.Over100)
	addDistribution("catch-up", r.CatchUp)
	if r.CatchUp.Count > 0 {
		addLine("  unrecovered", "%d pairs", r.UnrecoveredPairs)
	}
	if r.Orders.Count > 0 {
		addLine("orders", "%v", r.Orders)
	}
	if r.Calls.Count > 0 {
		addLine("private calls", "%d, failed: %s", r.Calls.Count, FormatCounts(r.Calls.Failures))
		addDistribution("  call to ear", r.Calls.CallToEar)
	}
	addDistribution("alarm", r.Alarm)
	if r.AlarmCount > 0 {
		addDistribution("  outside faults", r.AlarmOutsideFaults)
		addLine("  lost", "%d of %d", r.LostAlarmCount, r.AlarmCount)
	}
	addLine("longest gap", "planned %.0f  failure %.0f  no fault %.0f ms",
		r.MaxGap.Planned, r.MaxGap.Failure, r.MaxGap.NoFault)
	addLine("load", "%.0f listener-frames/s, %.1f grants/s, relay share %.2f",
		r.ListenerFramesPerSecond, r.GrantsPerSecond, r.RelayShare)
	addLine("requests", "%d, granted %d, refused: %s", r.Requests, r.Grants, FormatCounts(r.Refusals))
	return summary.String()
}

// FormatCounts returns counts as key=count fields, ordered by key.
func FormatCounts(counts map[string]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var fields []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		fields = append(fields, fmt.Sprintf("%s=%d", key, counts[key]))
	}
	return strings.Join(fields, " ")
}
