package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/media/recording"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestRebootedStoreAwaitsNoServerThatFailedWhileItWasDown(t *testing.T) {
	f, _, store, partner := startWithStoredBurst(t)
	f.InjectServerFault(sim.ActionPowerLoss, partner)
	f.InjectServerFault(sim.ActionPowerLoss, store).EndAfter(25 * time.Second)
	f.RunFor(time.Minute)
	page, err := f.search(recording.Query{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 1)
	knownissue.ExpectFailure(t, "fix-123", func(t knownissue.T) { assert.Equal(t, []string{partner.Name()}, page.UnreachableServers) })
}

func TestStoreThatIsUpgradedWithAnOldRecordingDirectoryIsUnreachableWhileItsPartnerIsDown(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, HoldDown: 5 * time.Second})
	snapshots := f.storeBurstsAndCloneVolumes(6)
	for _, snapshot := range snapshots {
		snapshot.SetUpgradeLineage()
	}
	stores := f.listStorageServers(f.storeBurst(f.members[0]))
	f.InjectServerFault(workload.ActionKill, stores[1])
	f.restartWithLoss(stores[0], func(_ *testing.T, server *sim.Server) { server.Recordings = snapshots[server] })
	page, err := f.search(recording.Query{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 6)
	knownissue.ExpectFailure(t, "fix-71", func(t knownissue.T) { assert.Contains(t, page.UnreachableServers, stores[0].Name()) })
}

func TestFailedStoreDrainsAfterItRebootedTogetherWithAWipedOne(t *testing.T) {
	isDrained := drainFailedStoreBesideAWipedOne(t, sim.ActionPowerLoss)
	knownissue.ExpectFailure(t, "fix-100", func(t knownissue.T) { assert.True(t, isDrained) })
}
