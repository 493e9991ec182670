package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

func TestImportKeepsALaterRaiseForEarlierBursts(t *testing.T) {
	imported := &Group{Retention: directory.NewRetention(time.Hour)}
	imported.keepLaterRetentions(&Group{Retention: directory.NewRetention(90 * time.Hour)}, 1000)
	require.Equal(t, 90*time.Hour, imported.FormerRetentions.FindLongest(0, 999))
	require.Zero(t, imported.FormerRetentions.FindLongest(0, 1000))
}

func TestImportsKeepTheOverlaysRetentionsThatTheGroupFollowed(t *testing.T) {
	setting := &wire.DefaultRetention{CurrentS: 9000, Former: []*wire.FormerRetention{
		{RetentionS: 7200, EndedAtMs: 500}, {RetentionS: 3600, EndedAtMs: 5000},
	}}
	imported := &Group{Retention: directory.NewRetention(time.Minute)}
	imported.keepLaterRetentions(&Group{}, 1000)
	history := imported.FormerRetentions.IncludeDefault(imported.Retention, setting)
	require.Equal(t, 2*time.Hour, history.FindLongest(0, 499))
	require.Equal(t, time.Hour, history.FindLongest(0, 999))
	require.Zero(t, history.FindLongest(0, 1000))
	for index := range int64(4 * directory.MaxFormerRetentions) {
		later := imported
		imported = &Group{Retention: directory.Retention(index % 2 * 60)}
		imported.keepLaterRetentions(later, 1001+index)
	}
	require.Len(t, imported.FormerRetentions, directory.MaxFormerRetentions)
	require.Equal(t, 2*time.Hour, imported.FormerRetentions.IncludeDefault(imported.Retention, setting).FindLongest(0, 499))
}
