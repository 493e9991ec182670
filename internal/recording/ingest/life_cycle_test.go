package ingest_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording"
	"ringtalk/internal/recording/ingest"
	"ringtalk/internal/recording/replication"
	"ringtalk/internal/testing/recordingtest"
	"ringtalk/internal/testing/workload"
)

var groupID = wire.GroupID(recordingtest.GroupName)

func listBursts(s *recordingtest.Simulation, key ingest.ListingKey) (_ []*wire.BurstInfo, isPartial bool) {
	return recordingtest.Call(s, func(service *recording.Service, done func([]*wire.BurstInfo, bool)) {
		service.Bursts.ListBursts(key, func(listing *ingest.Listing) { done(listing.Bursts, listing.IsPartial) })
	})
}

func loadBurst(s *recordingtest.Simulation, token uint64) (*ingest.Burst, wire.RecordingRefusal) {
	return recordingtest.Call(s, func(service *recording.Service, done func(*ingest.Burst, wire.RecordingRefusal)) {
		service.Bursts.LoadBurst(groupID, token, replication.AskIndexedStores, done)
	})
}

func TestBurstIsListedDuringItsHoldAndLoadedOnlyAfterIt(t *testing.T) {
	s := recordingtest.Start(t)
	press := s.StartBurst(3 * time.Second)
	bursts, _ := listBursts(s, ingest.NewBurstKey(groupID, press.Token, replication.AskIndexedStores))
	require.Len(t, bursts, 1)
	assert.False(t, bursts[0].HasEnded)
	assert.Positive(t, bursts[0].PresentFrameCount)
	_, refusal := loadBurst(s, press.Token)
	assert.Equal(t, wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE, refusal)

	s.RunFor(4 * time.Second)
	burst, refusal := loadBurst(s, press.Token)
	require.Zero(t, refusal)
	assert.True(t, burst.GetInfo().IsComplete(), "the talker has stated the frame count")
	frames, err := wire.ParseAudio(burst.GetAudio())
	require.NoError(t, err)
	assert.Len(t, frames, press.FrameCount)
}

func TestBurstOfACrashedTalkerSettlesWithItsLiveFrames(t *testing.T) {
	s := recordingtest.Start(t)
	press := s.StartBurst(time.Minute)
	s.InjectHandsetFault(workload.ActionKill, s.Talker)
	s.RunFor(time.Minute) // No server has the burst in memory any more.
	burst, refusal := loadBurst(s, press.Token)
	require.Zero(t, refusal)
	assert.False(t, burst.GetInfo().IsFinal, "the talker may have captured more")
	assert.EqualValues(t, s.Listener.PlayedFrames, burst.GetInfo().PresentFrameCount)
}

func TestListingHasTheNewestBurstsFirstAndSaysWhetherItMayLackAny(t *testing.T) {
	s := recordingtest.Start(t)
	first, _ := s.StoreBurst()
	second, _ := s.StoreBurst()
	everyToken := ingest.NewRangeKey(groupID, 0, math.MaxUint64)
	bursts, isPartial := listBursts(s, everyToken)
	require.Len(t, bursts, 2)
	assert.Equal(t, []uint64{second.Token, first.Token}, []uint64{bursts[0].Token, bursts[1].Token})
	assert.False(t, isPartial)

	s.InjectServerFault(workload.ActionKill, s.Servers[1:]...)
	_, isPartial = listBursts(s, everyToken)
	assert.True(t, isPartial)
}
