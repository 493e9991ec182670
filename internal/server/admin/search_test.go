package admin_test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
)

// searchCompletely repeats a search until every range has answered.
func (f *directoryFixture) searchCompletely(parameters string) (result directory.SearchResult) {
	f.waitUntil("all ranges answer", func() bool {
		err := f.Call(f.t.Context(), http.MethodGet, "/v1/search?"+parameters, nil, &result)
		return err == nil && result.UnansweredRangeCount == 0
	})
	return result
}

func TestSearch(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{})
	var changes []directory.HandsetChange
	var expectedNames []string
	for index := range 120 {
		expectedNames = append(expectedNames, fmt.Sprintf("Truck %d", index))
		changes = append(changes, directory.HandsetChange{Name: expectedNames[index], Tags: []string{fmt.Sprint("depot-", index%2)}})
	}
	_, err := f.ChangeHandsets(t.Context(), changes)
	require.NoError(t, err)
	require.NoError(t, f.cluster.PutGroup(t.Context(), "Équipe Nord", "Truck 1", "Truck 2"))
	require.NoError(t, f.cluster.PutGroup(t.Context(), "Équipe Sud"))

	var names []string
	for after, hasMore := "", true; hasMore; after = names[len(names)-1] {
		result := f.searchCompletely("kind=handset&text=truck&limit=7&after=" + url.QueryEscape(after))
		for _, match := range result.Matches {
			names = append(names, match.Name)
		}
		hasMore = result.HasMore
	}
	require.Equal(t, expectedNames, names)
	_, err = f.ChangeHandsets(t.Context(), []directory.HandsetChange{
		{Name: "Truck 50", DisplayName: new("Ana Núñez")}, {Name: "Truck 60", DisplayName: new("Núñez")},
		{Name: "Truck 40", DisplayName: new("Alnunez")},
	})
	require.NoError(t, err)
	after := ""
	for _, expected := range []string{"Truck 60", "Truck 50", "Truck 40"} {
		after = f.searchCompletely("kind=handset&text=nunez&limit=1&after=" + url.QueryEscape(after)).Matches[0].Name
		require.Equal(t, expected, after)
	}
	require.Equal(t, []directory.SearchMatch{{Name: "Équipe Nord", HandsetCount: 2}},
		f.searchCompletely("kind=group&text="+url.QueryEscape("NORD equipe")).Matches)
	require.Equal(t, []directory.SearchMatch{{Name: "depot-0", HandsetCount: 60}}, f.searchCompletely("kind=tag&limit=1").Matches)
	for _, parameters := range []string{"kind=server", "kind=tag&limit=201", "kind=tag&limit=-1"} {
		err := f.Call(t.Context(), http.MethodGet, "/v1/search?"+parameters, nil, nil)
		require.Equal(t, http.StatusBadRequest, httpapi.GetStatus(err), parameters)
	}

	for _, server := range f.cluster.Servers()[1:] {
		server.Kill()
	}
	f.waitUntil("the search reports the ranges without a majority", func() bool {
		var result directory.SearchResult
		err := f.Call(t.Context(), http.MethodGet, "/v1/search?kind=group", nil, &result)
		return err == nil && result.UnansweredRangeCount > 0
	})
}
