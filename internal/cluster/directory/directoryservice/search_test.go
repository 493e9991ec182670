package directoryservice_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/workload"
)

// Background work, as after a large import, can delay every answer by up to a second.
func TestSearchWaitsForRangesThatHaveAMajority(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.ChangeGroups(directory.GroupChange{Name: "north"})
	var result *directory.SearchResult
	s.Servers[0].Call(func() {
		query := directory.SearchQuery{Kind: directory.SearchGroups, Limit: 10}
		s.Servers[0].Node.Directory.Search(query, func(found directory.SearchResult, _ error) { result = &found })
	})
	s.InjectServerFault(workload.ActionPause, s.Servers...).EndAfter(700 * time.Millisecond)
	require.True(t, s.RunUntil(func() bool { return result != nil }, time.Minute))
	require.Equal(t, directory.SearchResult{Matches: []directory.SearchMatch{{Name: "north"}}}, *result)
}
