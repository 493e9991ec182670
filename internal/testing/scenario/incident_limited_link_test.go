package scenario

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/checker"
)

func runIncidentOnLimitedLinks(t *testing.T, memberCount, seed int) *checker.Report {
	return runOnLimitedLinks(t, fmt.Sprintf(`"seed": %d, "duration_s": 35, "handsets": 1200, "relay_fraction": 0.2,
		"groups": {"count": 300, "size_zipf": 0.6, "min_size": 3, "max_size": 30, "per_handset": 2},
		"talk": {"requests_per_s": 6, "burst_ms_median": 3000, "burst_ms_p99": 8000, "cancel_after_ms": 10000},
		"incidents": [{"at_s": 12, "members": %d, "join_window_s": 5, "requests_per_s": 0.5}]`, seed, memberCount), "")
}

func TestIncidentBurstsOnLimitedLinksBreakNoPromise(t *testing.T) {
	for seed := 1; seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			report := runIncidentOnLimitedLinks(t, 240, seed)
			require.Zero(t, report.CountViolations(), report.FormatSummary())
		})
	}
}

func TestBurstsOfALargeIncidentOnLimitedLinksCostOnlyNewPresses(t *testing.T) {
	report := runIncidentOnLimitedLinks(t, 300, 3)
	require.Zero(t, report.CountViolations(), report.FormatSummary())
}
