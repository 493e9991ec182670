package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPagesWithServerAndHandsetFaults(t *testing.T) {
	t.Parallel()
	report, counts := runWorkload(t, `"page_fraction": 1, "catch_up": true, "duration_s": 8, "finish_s": 6,
		"network": {"handset_delay_ms": 5, "handset_loss_percent": 1, "site_delay_ms": 2}, "faults": [
		{"at_s": 1, "action": "pause", "target": "handset", "count": 10, "duration_s": 2},
		{"at_s": 2, "action": "kill", "target": "talker", "duration_s": 1},
		{"at_s": 4, "action": "roam", "count": 10},
		{"at_s": 5, "action": "kill", "target": "controller", "duration_s": 1}]`)
	requireSafeRun(t, report)
	require.Equal(t, 4, counts["fault"])
	require.Positive(t, counts["recovered"])
}
