package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/media/recording"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/workload"
)

func TestShorteningKeepsARaiseThatNoStoreWroteBeforeItsRestart(t *testing.T) {
	f := raiseAndShortenOnFullDisks(t)
	outage := f.InjectServerFault(workload.ActionKill, f.Servers...)
	f.setStoresReadOnly(false)
	outage.End()
	f.RunFor(2 * time.Minute)
	page, err := f.search(recording.Query{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 1)
	retention := page.Recordings[0].ExpiresAt.Sub(page.Recordings[0].StartedAt)
	knownissue.ExpectFailure(t, "retention-1", func(t knownissue.T) { assert.Equal(t, raisedRetention, retention) })
}
