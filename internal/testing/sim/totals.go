package sim

import (
	"fmt"

	"ringtalk/internal/testing/checker"
)

// Totals sums the results of many seeds. The zero value is empty.
type Totals struct {
	SeedCount, FailureCount int
	Grants, ListenerFrames  int64
	// Coverage counts faults by kind; Violations counts violations by rule.
	Coverage, Violations, ExcusedFrames map[string]int
	Enforcement                         checker.Enforcement
}

// AddResult adds one seed.
func (t *Totals) AddResult(result Result) {
	if t.SeedCount++; t.SeedCount == 1 {
		t.Coverage, t.Violations, t.ExcusedFrames = map[string]int{}, map[string]int{}, map[string]int{}
	}
	if result.Err != nil {
		t.FailureCount++
	}
	addCounts(t.Coverage, result.Coverage)
	if result.Report != nil {
		t.Grants += result.Report.Grants
		t.ListenerFrames += result.Report.ListenerFrames
		addCounts(t.Violations, result.Report.ViolationsByRule)
		addCounts(t.ExcusedFrames, result.Report.ExcusedFrames)
		t.Enforcement.Add(result.Report.Enforcement)
	}
}

func addCounts(totals, counts map[string]int) {
	for key, count := range counts {
		totals[key] += count
	}
}

// FormatSummary returns the totals as lines of text.
func (t *Totals) FormatSummary() string {
	return fmt.Sprintf("%d seeds, %d failed; %d grants, %d listener-frames\nviolations: %s\nenforced: %v\nexcused frames: %s\nfaults: %s\n",
		t.SeedCount, t.FailureCount, t.Grants, t.ListenerFrames, checker.FormatCounts(t.Violations),
		t.Enforcement, checker.FormatCounts(t.ExcusedFrames), checker.FormatCounts(t.Coverage))
}
