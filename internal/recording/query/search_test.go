package query_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/recordingtest"
	"ringtalk/internal/testing/workload"
)

func searchRecordings(s *recordingtest.Simulation, request query.Request) (query.Page, error) {
	return recordingtest.Call(s, func(service *recording.Service, done func(query.Page, error)) {
		service.Queries.Search(request, done)
	})
}

func fetchRecording(s *recordingtest.Simulation, token uint64) (query.Recording, error) {
	return recordingtest.Call(s, func(service *recording.Service, done func(query.Recording, error)) {
		service.Queries.Fetch(recordingtest.GroupName, token, done)
	})
}

func TestSearchReturnsEachBurstOnceAndPagesNewestFirst(t *testing.T) {
	s := recordingtest.Start(t)
	var expected, actual []uint64
	for range 3 {
		press, _ := s.StoreBurst()
		expected = slices.Insert(expected, 0, press.Token)
	}
	request := query.Request{Group: recordingtest.GroupName, Limit: 2}
	for range 2 {
		page, err := searchRecordings(s, request)
		require.NoError(t, err)
		for _, entry := range page.Recordings {
			actual = append(actual, entry.Token)
		}
		request.Cursor = page.NextCursor
	}
	assert.Equal(t, expected, actual)
	assert.Empty(t, request.Cursor, "the second page is the last")
}

func TestSearchNamesItsInvalidParameter(t *testing.T) {
	s := recordingtest.Start(t)
	for expected, request := range map[string]query.Request{
		"limit is 1001":  {Limit: query.MaxSearchLimit + 1},
		"is before from": {From: time.Unix(2, 0), To: time.Unix(1, 0)},
		"cursor":         {Cursor: "7"},
	} {
		_, err := searchRecordings(s, request)
		assert.ErrorContains(t, err, expected)
	}
}

func TestFetchNeedsOneStoreAndDeniesNothingWithoutIt(t *testing.T) {
	s := recordingtest.Start(t)
	press, stores := s.StoreBurst()
	_, err := fetchRecording(s, press.Token+1)
	require.ErrorContains(t, err, "has no recording")

	s.RunFor(time.Minute) // The servers drop the burst from their memory.
	s.InjectServerFault(workload.ActionKill, stores[0])
	outage := s.InjectServerFault(workload.ActionKill, stores[1])
	_, err = fetchRecording(s, press.Token)
	require.ErrorContains(t, err, "do not answer")

	outage.End()
	s.RunFor(5 * time.Second)
	fetched, err := fetchRecording(s, press.Token)
	require.NoError(t, err)
	assert.Len(t, fetched.Frames, press.FrameCount)
}

func TestHandsetDownloadsABurstInChunks(t *testing.T) {
	s := recordingtest.Start(t)
	press, _ := s.StoreBurst()
	var downloaded [][]byte
	s.Listener.Call(func() {
		s.Listener.Core.Recordings().Download(recordingtest.GroupName, press.Token,
			func(_ *wire.BurstInfo, frames [][]byte, _ error) { downloaded = frames })
	})
	s.RunFor(time.Second)
	fetched, err := fetchRecording(s, press.Token)
	require.NoError(t, err)
	assert.Equal(t, fetched.Frames, downloaded)
}
