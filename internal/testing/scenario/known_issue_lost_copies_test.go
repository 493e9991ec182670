package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/media/recording"
	"ringtalk/internal/media/recording/archive"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestStoreWithAnOldRecordingDirectoryIsUnreachableWhileItsPartnerIsDown(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, HoldDown: 5 * time.Second})
	f.storeBursts(6)
	snapshots := map[*sim.Server]*archive.MemoryVolume{}
	for _, server := range f.Servers {
		require.False(t, server.Recordings.HasNoAudio())
		snapshots[server] = server.Recordings.Clone()
	}
	stores := f.listStorageServers(f.storeBurst(f.members[0]))
	f.InjectServerFault(workload.ActionKill, stores[1])
	f.restartWithLoss(stores[0], func(_ *testing.T, server *sim.Server) { server.Recordings = snapshots[server] })
	page, err := f.search(recording.Query{})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 6)
	knownissue.ExpectFailure(t, "fix-71", func(t knownissue.T) { assert.Contains(t, page.UnreachableServers, stores[0].Name()) })
}

func TestFailedStoreDrainsAfterItRestartedTogetherWithAWipedOne(t *testing.T) {
	f, _, partner, failed := startWithStoredBurst(t)
	f.restartWithLoss(failed, failStore)
	f.RunFor(time.Minute)
	outage := f.InjectServerFault(workload.ActionKill, failed)
	f.restartWithLoss(partner, copyLosses["empty store"])
	outage.End()
	f.RunFor(30 * time.Second)
	isDrained := f.WaitUntil(f.DrainServer(failed).IsEnded, time.Minute)
	knownissue.ExpectFailure(t, "fix-100", func(t knownissue.T) { assert.True(t, isDrained) })
}
