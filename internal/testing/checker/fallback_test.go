package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/history"
)

func TestFallbackMustFollowTheCutOfASite(t *testing.T) {
	for name, test := range map[string]struct {
		// changeTimes alternate between entering and leaving, around a cut from 1 s to 20 s.
		changeTimes  []history.Time
		expectedRule string
	}{
		"within_the_limits": {[]history.Time{5900, 24_900}, ""},
		"never":             {nil, "no_fallback"},
		"late":              {[]history.Time{6100, 21_000}, "no_fallback"},
		"interrupted":       {[]history.Time{4000, 10_000, 11_000, 21_000}, "no_fallback"},
		"late_return":       {[]history.Time{4000, 25_100}, "needless_fallback"},
		"without_a_cut":     {[]history.Time{4000, 21_000, 30_000, 31_000}, "needless_fallback"},
	} {
		builder := newHistory()
		builder.addRecord(history.TypeSiteCut, 1000, "a").EndTime = 20_000 * millisecond
		for index, changeTime := range test.changeTimes {
			builder.addRecord(history.TypeFallback, changeTime, "a").InFallback = index%2 == 0
		}
		builder.addRecord(history.TypeLeave, 40_000, "a")
		report := builder.requireReport(t)
		if test.expectedRule == "" {
			assert.Zero(t, report.CountViolations(), name)
		} else {
			assert.Equal(t, 1, report.ViolationsByRule[test.expectedRule], name)
		}
	}
}
