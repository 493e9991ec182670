package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/replication"
	"ringtalk/internal/testing/recordingtest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestRecordIsPlacedInTwoSitesThatNameEachOther(t *testing.T) {
	s := recordingtest.Start(t)
	press, stores := s.StoreBurst()
	assert.NotEqual(t, stores[0].Site(), stores[1].Site())
	for index, store := range stores {
		record, _, err := archive.New(store.Recordings).Read(wire.GroupID(recordingtest.GroupName), press.Token, 0)
		require.NoError(t, err)
		assert.Equal(t, stores[1-index].ID, wire.ParseID(record.Partner))
	}
}

func TestPlacementSelectsAgainAfterARefusal(t *testing.T) {
	for refusingCount, expected := range []wire.RecordingRefusal{
		wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED,
		wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED,
		wire.RecordingRefusal_RECORDING_REFUSAL_DISK_FULL,
	} {
		// The first refusingCount servers that get the record are full.
		isFull := map[wire.ID]bool{}
		placement := replication.Placement{
			Group: wire.GroupID(recordingtest.GroupName), Policy: replication.PlaceNewBurst,
		}
		placement.Send = func(server, _ wire.ID, done func(wire.RecordingRefusal)) {
			if len(isFull) < refusingCount {
				isFull[server] = true
				done(wire.RecordingRefusal_RECORDING_REFUSAL_DISK_FULL)
			} else {
				done(wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED)
			}
		}
		place := func(service *recording.Service, done func(int, wire.RecordingRefusal)) {
			service.Store.PlaceCopies(placement, done)
		}
		storedCount, refusal := recordingtest.Call(recordingtest.Start(t), place)
		assert.Equal(t, expected, refusal, "%d of 3 servers are full", refusingCount)
		assert.Equal(t, min(3-refusingCount, replication.CopyCount), storedCount)
	}
}

func TestPlacementThatNoServerAnswersTriesOnlyAFew(t *testing.T) {
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 30})
	require.NoError(t, err)
	sentCount, refusal := 0, wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED
	placement := replication.Placement{Group: wire.GroupID("north"), Policy: replication.PlaceNewReport}
	placement.Send = func(_, _ wire.ID, done func(wire.RecordingRefusal)) {
		sentCount++
		done(wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE)
	}
	server := cluster.Servers[0]
	server.Call(func() {
		server.Node.Recordings.Store.PlaceCopies(placement, func(storedCount int, result wire.RecordingRefusal) {
			assert.Zero(t, storedCount)
			refusal = result
		})
	})
	assert.Equal(t, wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE, refusal)
	assert.Equal(t, 8, sentCount)
}

func TestPartnerRefillsAnEmptiedStoreBeforeThatIsReady(t *testing.T) {
	s := recordingtest.Start(t)
	press, stores := s.StoreBurst()
	outage := s.InjectServerFault(workload.ActionKill, stores[0])
	stores[0].Recordings = archive.NewMemoryVolume()
	outage.End()
	require.Len(t, s.ListStores(press), 1)
	require.True(t, s.WaitUntil(func() bool {
		return stores[0].Node.Recordings.Store.CheckCatchUp() == nil
	}, time.Minute))
	assert.ElementsMatch(t, stores, s.ListStores(press))
}

func TestPartnerReplacesTheCopyOfAServerThatHasFailed(t *testing.T) {
	s := recordingtest.Start(t)
	press, stores := s.StoreBurst()
	s.InjectServerFault(workload.ActionKill, stores[0])
	s.RunFor(2 * time.Second)
	require.Len(t, s.ListStores(press), 2, "a restart moves nothing")
	require.True(t, s.WaitUntil(func() bool { return len(s.ListStores(press)) == 3 }, 5*time.Minute))
	assert.EqualValues(t, 1, stores[1].Node.Recordings.Stats().CopiesRestored)
}

func TestQueryNamesTheServersThatDoNotAnswer(t *testing.T) {
	s := recordingtest.Start(t)
	_, stores := s.StoreBurst()
	s.InjectServerFault(workload.ActionKill, stores...)
	search := &wire.ArchiveCall{Method: &wire.ArchiveCall_Search_{Search: &wire.ArchiveCall_Search{Limit: 1}}}
	silent, mayHideRecord := recordingtest.Call(s, func(service *recording.Service, done func([]wire.ID, bool)) {
		service.Store.AskStores(replication.NewDispatcherQuery("", search, nil), func(silent []wire.ID) {
			done(silent, service.Store.MayHideBothCopies(silent))
		})
	})
	assert.ElementsMatch(t, []wire.ID{stores[0].ID, stores[1].ID}, silent)
	assert.True(t, mayHideRecord)
}
