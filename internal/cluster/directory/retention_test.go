package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
)

func TestFullRetentionHistoryShortensNoBurst(t *testing.T) {
	var history RetentionHistory
	const changeCount = 2 * MaxFormerRetentions
	getRetention := func(index int64) time.Duration { return time.Duration(changeCount-index) * time.Hour }
	for index := range int64(changeCount) {
		history = history.AddRetention(getRetention(index), index+1)
	}
	require.Len(t, history, MaxFormerRetentions)
	for index := range int64(changeCount) {
		require.GreaterOrEqual(t, history.FindLongest(0, index), getRetention(index))
	}
	require.Equal(t, time.Hour, history.FindLongest(0, changeCount-1))
	require.Zero(t, history.FindLongest(0, changeCount))
	require.Zero(t, history.FindLongest(changeCount*1000, 0))
}

func TestRetentionText(t *testing.T) {
	for text, expected := range map[string]time.Duration{"90d": 90 * clock.Day, "36h": 36 * time.Hour, "1m30s": 90 * time.Second, "off": 0, "default": time.Hour} {
		var retention Retention
		require.NoError(t, retention.UnmarshalText([]byte(text)))
		assert.Equal(t, expected, retention.Resolve(time.Hour))
		assert.Equal(t, text, retention.String())
	}
	for _, text := range []string{"", "0", "90", "-1h", "59s", "1.5d", "d", "36501d", "99999999999d", "forever"} {
		assert.ErrorContains(t, new(Retention).UnmarshalText([]byte(text)), "expected off", text)
	}
}
