package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func TestRebootedStoreAwaitsNoServerThatFailedWhileItWasDown(t *testing.T) {
	f, _, store, partner := startWithStoredBurst(t)
	f.InjectServerFault(sim.ActionPowerLoss, partner)
	f.InjectServerFault(sim.ActionPowerLoss, store).EndAfter(25 * time.Second)
	f.RunFor(time.Minute)
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 1)
	knownissue.ExpectFailure(t, "fix-123", func(t knownissue.T) { assert.Equal(t, []string{partner.Name()}, page.UnreachableServers) })
}

func TestFailedStoreDrainsAfterItRebootedTogetherWithAWipedOne(t *testing.T) {
	isDrained := drainFailedStoreBesideAWipedOne(t, sim.ActionPowerLoss, false)
	knownissue.ExpectFailure(t, "fix-100", func(t knownissue.T) { assert.True(t, isDrained) })
}

func TestSearchWarnsAfterTwoOldDisksWithoutDurableMarkers(t *testing.T) {
	lossTime := searchAfterTwoOldDisks(t, 0)
	knownissue.ExpectFailure(t, "loss-1", func(t knownissue.T) { assert.NotZero(t, lossTime) })
}
