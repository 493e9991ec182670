package promise

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// maxExampleCount is how many violations of one rule during one fault a summary describes.
const maxExampleCount = 3

// Violation is one broken promise.
type Violation struct {
	Rule Rule
	Time time.Duration
	// Fault names the most severe fault at Time.
	Fault       string
	Description string
}

// Impact is what handsets experienced during the faults of one name.
type Impact struct {
	Start                                            time.Duration
	PressCount, ExpectedFrames, LostFrames           int
	MaxListenerLoss, MaxGap, MaxDelay, MaxAnswerTime time.Duration
}

// Report is the result of CheckRecord.
type Report struct {
	Violations []Violation
	// Counts shows which cases the record covers.
	Counts  map[string]int
	Impacts map[string]*Impact
}

func (r *Report) getImpact(fault Fault) *Impact {
	if r.Impacts[fault.Name] == nil {
		r.Impacts[fault.Name] = &Impact{Start: fault.Start}
	}
	return r.Impacts[fault.Name]
}

// FormatSummary returns the coverage, the impact of each fault, and examples of the violations.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%s=%d ", name, r.Counts[name])
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nfault\tstart_s\tpresses\tmax_answer_ms\tframes\tlost\tmax_listener_loss_ms\tmax_gap_ms\tmax_delay_ms")
	compareStarts := func(a, b string) int { return cmp.Compare(r.Impacts[a].Start, r.Impacts[b].Start) }
	for _, name := range slices.SortedFunc(maps.Keys(r.Impacts), compareStarts) {
		i := r.Impacts[name]
		fmt.Fprintf(table, "%s\t%.1f\t%d\t%d\t%d\t%d\t%d\t%d\t%d\n",
			name, i.Start.Seconds(), i.PressCount, i.MaxAnswerTime.Milliseconds(),
			i.ExpectedFrames, i.LostFrames, i.MaxListenerLoss.Milliseconds(),
			i.MaxGap.Milliseconds(), i.MaxDelay.Milliseconds())
	}
	table.Flush()
	counts := map[string]int{}
	for _, violation := range r.Violations {
		category := fmt.Sprintf("%s during %s", violation.Rule, violation.Fault)
		if counts[category]++; counts[category] <= maxExampleCount {
			fmt.Fprintf(&text, "%.3f s, %s: %s\n", violation.Time.Seconds(), category, violation.Description)
		}
	}
	for _, category := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, "%d x %s\n", counts[category], category)
	}
	fmt.Fprintf(&text, "%d violations\n", len(r.Violations))
	return text.String()
}
