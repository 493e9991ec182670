package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestFullRetentionHistoryShortensNoBurst(t *testing.T) {
	var history retentionHistory
	const changeCount = 2 * maxFormerRetentions
	getRetention := func(index int64) time.Duration { return time.Duration(changeCount-index) * time.Hour }
	for index := range int64(changeCount) {
		history = history.addRetention(getRetention(index), index+1)
	}
	require.Len(t, history, maxFormerRetentions)
	for index := range int64(changeCount) {
		require.GreaterOrEqual(t, history.findLongest(0, index), getRetention(index))
	}
	require.Equal(t, time.Hour, history.findLongest(0, changeCount-1))
	require.Zero(t, history.findLongest(0, changeCount))
	require.Zero(t, history.findLongest(changeCount*1000, 0))
}

func TestImportKeepsALaterRaiseForEarlierBursts(t *testing.T) {
	imported := &Group{Retention: NewRetention(time.Hour)}
	imported.keepLaterRetentions(&Group{Retention: NewRetention(90 * time.Hour)}, 1000)
	require.Equal(t, 90*time.Hour, imported.formerRetentions.findLongest(0, 999))
	require.Zero(t, imported.formerRetentions.findLongest(0, 1000))
}

func TestImportsKeepTheOverlaysRetentionsThatTheGroupFollowed(t *testing.T) {
	setting := &wire.DefaultRetention{CurrentS: 9000, Former: []*wire.FormerRetention{
		{RetentionS: 7200, EndedAtMs: 500}, {RetentionS: 3600, EndedAtMs: 5000},
	}}
	imported := &Group{Retention: NewRetention(time.Minute)}
	imported.keepLaterRetentions(&Group{}, 1000)
	history := imported.formerRetentions.includeDefault(imported.Retention, setting)
	require.Equal(t, 2*time.Hour, history.findLongest(0, 499))
	require.Equal(t, time.Hour, history.findLongest(0, 999))
	require.Zero(t, history.findLongest(0, 1000))
	for index := range int64(4 * maxFormerRetentions) {
		later := imported
		imported = &Group{Retention: Retention(index % 2 * 60)}
		imported.keepLaterRetentions(later, 1001+index)
	}
	require.Len(t, imported.formerRetentions, maxFormerRetentions)
	require.Equal(t, 2*time.Hour, imported.formerRetentions.includeDefault(imported.Retention, setting).findLongest(0, 499))
}
