package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
)

func TestAlarmListSaysWhatNoSecondSiteHasConfirmed(t *testing.T) {
	info := alarm.Info{State: alarm.StateAcknowledged, AcknowledgedBy: "dana", NeedsResolution: true}
	var output strings.Builder
	printAlarms(&output, info)
	require.Contains(t, output.String(), "acknowledged by dana, unresolved\n")
	info.IsUnconfirmed = true
	printAlarms(&output, info)
	require.Contains(t, output.String(), "acknowledged by dana, unresolved, not yet confirmed by a second site\n")
}
