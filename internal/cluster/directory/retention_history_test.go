package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
