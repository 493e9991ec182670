package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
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

func TestStoreThatIsUpgradedWithAnOldRecordingDirectoryAwaitsAFailedPartnerWhoseCopiesWereNotReplaced(t *testing.T) {
	f, store, partner, oldVolume := startWithOldUpgradedVolume(t)
	third := f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool { return server != store && server != partner })]
	outage := f.InjectServerFault(workload.ActionKill, third)
	f.InjectServerFault(workload.ActionKill, partner)
	f.RunFor(time.Minute)
	f.restartWithLoss(store, func(_ *testing.T, server *sim.Server) { server.Recordings = oldVolume })
	outage.End()
	f.RunFor(20 * time.Second)
	page, err := f.search(query.Request{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 6)
	knownissue.ExpectFailure(t, "fix-71", func(t knownissue.T) { assert.Contains(t, page.UnreachableServers, store.Name()) })
}

func TestFailedStoreDrainsAfterItRebootedTogetherWithAWipedOne(t *testing.T) {
	isDrained := drainFailedStoreBesideAWipedOne(t, sim.ActionPowerLoss)
	knownissue.ExpectFailure(t, "fix-100", func(t knownissue.T) { assert.True(t, isDrained) })
}
